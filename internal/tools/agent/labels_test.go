package agent_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func testLabels(t *testing.T, c *local.Cluster) {
	a, member := startAgent(t, c.Profile(), roomy), must(profiles.LoadMember(c.Profile()))
	hold := func(n int) (g *agentpb.AcquireResponse, shown string) {
		name := fmt.Sprint("labelled/", n)
		g = must(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{name}, HoldMs: 60_000, Label: fmt.Sprint("worker-", n)}))
		return g, must(inspect.Lock(t.Context(), member, name)).Records[0].Tickets[0].Label
	}
	var grants []*agentpb.AcquireResponse
	for n := range agent.MaxLabelled {
		g, shown := hold(n)
		if grants = append(grants, g); shown != fmt.Sprint("worker-", n) {
			t.Fatalf("worker %d is shown as %q", n, shown)
		}
	}
	if _, shown := hold(100); !strings.HasSuffix(shown, fmt.Sprintf("[%d]", os.Getpid())) {
		t.Errorf("one label too many is shown as %q, and not as the agent's", shown)
	}
	expect(t, ok, a.release(grants[5]))
	await(t, "the release", func() bool { return a.metric("open_grants") == agent.MaxLabelled })
	if _, shown := hold(102); shown == "worker-102" {
		t.Error("a label has lost its session between two of its calls")
	}
	a.agent.OutlastLabels()
	if _, shown := hold(101); shown != "worker-101" {
		t.Errorf("a new label beside an idle one is shown as %q", shown)
	}
	expect(t, ok, a.commit(grants[0], text("labelled/0", "still held")))
	expect(t, connect.CodeInvalidArgument, second(a.Get(t.Context(), &agentpb.GetRequest{Names: []string{"x"}, Label: strings.Repeat("x", 101)})))
}

func testAnEvictedLabel(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 1000)
	stuck, other := a.client(lockledger.WithLabel("stuck")), a.worker()
	must(stuck.Acquire(t.Context(), lockledger.Exclusive("evicted")))
	a.command("evict", "--profile", c.ProfileOf(cluster.Operator), stuck.Session())
	expectError(t, lockledger.ErrDenied, second(stuck.Get(t.Context(), "next")))
	other.expect(nil, get("next"))
	a.worker().expect(nil, get("next"))
	select {
	case <-other.Stopping():
		t.Error("another caller has been sent away")
	default:
	}
}
