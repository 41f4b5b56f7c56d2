package agent_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

func add(name string, amount int64) *agentpb.Change {
	return &agentpb.Change{Name: name, Action: &agentpb.Change_Add{Add: amount}}
}

func TestCallsOfOneRound(t *testing.T) {
	t.Parallel()
	profile := startCluster(t).Profile()
	c, file := startAgent(t, profile, roomy), must(profiles.Load(filepath.Join(profile, cluster.FileName)))
	apply := func(once *string, changes ...*agentpb.Change) (*agentpb.ApplyResponse, error) {
		return c.Apply(t.Context(), &agentpb.ApplyRequest{Changes: changes, Once: once, Text: true, Proof: true})
	}
	debit := add("a", -60)
	debit.AtLeast = new(int64(0))
	must(apply(nil, &agentpb.Change{Name: "a", Action: &agentpb.Change_Text{Text: "100"}, IfVersion: new(uint64(0))}))
	paid := must(apply(new("1"), debit, add("b", 60)))
	if a := paid.Records["a"]; a.GetText() != "40" || a.Version != 2 || a.Token == 0 || len(must(verify.Proof(file, paid.Proof)).Entries) != 3 {
		t.Errorf("got %v", paid.Records)
	}
	expect(t, connect.CodeAlreadyExists, second(apply(new("1"), debit, add("b", 60))))
	expect(t, connect.CodeInvalidArgument, second(apply(new("1"), add("b", 1))))

	_, err := apply(new("2"), debit, add("b", 60))
	expect(t, connect.CodeFailedPrecondition, err)
	refusal, _ := errors.AsType[*connect.Error](err)
	if unmet := must(refusal.Details()[0].Value()).(*agentpb.Unmet); unmet.Name != "a" || unmet.Record.GetText() != "40" {
		t.Errorf("the detail is %v", unmet)
	}
	must(apply(nil, add("a", 100)))
	expect(t, connect.CodeFailedPrecondition, second(apply(new("2"), debit, add("b", 60))))

	expect(t, connect.CodeInvalidArgument, second(apply(new("3"))))
	for _, bad := range []*agentpb.Change{
		{Name: "b"}, {Name: "b", Action: &agentpb.Change_Delete{}}, {Name: "b", Action: &agentpb.Change_Text{}, AtLeast: new(int64(0))},
	} {
		expect(t, connect.CodeInvalidArgument, second(apply(nil, add("a", 1), bad)))
	}
	must(apply(nil, &agentpb.Change{Name: "b", Action: &agentpb.Change_Delete{Delete: true}, IfExists: new(true)}, add("c", 0)))
	g := c.lock("c", time.Minute)
	expect(t, connect.CodeInvalidArgument, c.commit(g, &agentpb.Write{Name: "c", Value: &agentpb.Write_Delete{}}))
	expect(t, ok, c.commit(g, &agentpb.Write{Name: "c", Value: &agentpb.Write_Delete{Delete: true}}))

	names := []string{"a", "b", "c"}
	for len(names) < lockledger.MaxGet {
		names = append(names, fmt.Sprint(len(names)))
	}
	all := must(c.Get(t.Context(), &agentpb.GetRequest{Names: names, Text: true})).Records
	if len(all) != len(names) || all["a"].GetText() != "140" || all["b"].Value != nil || all["c"].Value != nil || all["c"].Version != 2 {
		t.Errorf("%d records, with %v, %v and %v", len(all), all["a"], all["b"], all["c"])
	}
	expect(t, connect.CodeResourceExhausted, second(c.Get(t.Context(), &agentpb.GetRequest{Names: append(names, "more")})))
	must(verify.Proof(file, must(c.Get(t.Context(), &agentpb.GetRequest{Names: names[:3], Proof: true})).Proof))
}

func TestARefusalFitsInTheTrailersOfAnyGRPCLibrary(t *testing.T) {
	t.Parallel()
	a := startAgent(t, startCluster(t).Profile(), roomy)
	small := unixClient(a.socket, true)
	small.Transport.(*http.Transport).MaxResponseHeaderBytes = 8<<10 - 320 // to which net/http adds as much
	overGRPC, overJSON := agentpb.NewAgentClient(small, "http://agent", connect.WithGRPC()), agentpb.NewAgentClient(unixClient(a.socket, false), "http://agent", connect.WithProtoJSON())
	for _, name := range []string{strings.Repeat("\x01", lockledger.MaxName), strings.Repeat("é", lockledger.MaxName/2)} {
		for _, size := range []int{3 << 10, 3<<10 + 1, lockledger.MaxValue} {
			change := &agentpb.Change{Name: name, Action: &agentpb.Change_Text{Text: strings.Repeat("x", size)}}
			put := &agentpb.ApplyRequest{Changes: []*agentpb.Change{change}}
			version := must(a.Apply(t.Context(), put)).Records[name].Version
			change.IfVersion = new(uint64(0))
			for client, whole := range map[agentpb.AgentClient]bool{overGRPC: size <= 3<<10, overJSON: true} {
				err := second(client.Apply(t.Context(), put))
				expectOutcome(t, connect.CodeFailedPrecondition, true, err)
				refusal, _ := errors.AsType[*connect.Error](err)
				unmet := must(refusal.Details()[0].Value()).(*agentpb.Unmet)
				if got := len(unmet.Record.GetText()); unmet.Record.Version != version || unmet.ValueLeftOut == whole || (got == size) != whole {
					t.Errorf("of %d bytes at version %d, the detail has %d at %d, and left out is %v", size, version, got, unmet.Record.Version, unmet.ValueLeftOut)
				}
			}
		}
	}
}
