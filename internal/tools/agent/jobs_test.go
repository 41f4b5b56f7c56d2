package agent_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// expectRefusal is for an error of the agent's own, which has written nothing.
func expectRefusal(t *testing.T, code connect.Code, reason string, err error) {
	t.Helper()
	expectOutcome(t, code, true, err)
	if e, _ := errors.AsType[*connect.Error](err); e.Meta().Get("lockledger-reason") != reason {
		t.Errorf("%v has the marks %v, and not the reason %q", err, e.Meta(), reason)
	}
}

// overJSON returns a caller of the same agent that speaks JSON.
func (c *caller) overJSON() *caller {
	other, client := *c, unixClient(c.socket, false)
	c.t.Cleanup(client.CloseIdleConnections)
	other.AgentClient = agentpb.NewAgentClient(client, "http://agent", connect.WithProtoJSON())
	return &other
}

// datedJob adds one to a record that has the job's id for its name. Its date may be nil.
type datedJob struct {
	*caller
	id     string
	issued *timestamppb.Timestamp
}

func (j datedJob) apply() error {
	r := addOne(j.id)
	r.Once, r.Issued = &j.id, j.issued
	return second(j.Apply(j.t.Context(), r))
}

func (j datedJob) acquire(exclusive ...string) (*agentpb.AcquireResponse, error) {
	return j.Acquire(j.t.Context(), &agentpb.AcquireRequest{Exclusive: exclusive, Once: &j.id, Issued: j.issued, HoldMs: 60_000})
}

func (j datedJob) callOff() error {
	return second(j.CallOff(j.t.Context(), &agentpb.CallOffRequest{Once: j.id, Issued: j.issued}))
}

func testOutcomes(t *testing.T, c *local.Cluster) {
	const refused = connect.CodeFailedPrecondition
	grpc, ctx := startAgent(t, c.Profile(), roomy), t.Context()
	for n, a := range []*caller{grpc, grpc.overJSON(), grpc, grpc.overJSON()} {
		issued := []*timestamppb.Timestamp{timestamppb.Now(), nil}[n/2]
		job := func(name string) datedJob { return datedJob{a, fmt.Sprint(name, "/", n), issued} }

		paid := job("paid")
		expect(t, ok, paid.apply())
		expectRefusal(t, connect.CodeAlreadyExists, "", paid.apply())
		expectRefusal(t, connect.CodeAlreadyExists, "", paid.callOff())
		expectRefusal(t, connect.CodeInvalidArgument, "id-reused", second(paid.acquire("another")))
		expectRefusal(t, connect.CodeInvalidArgument, "id-reused", second(paid.acquire(paid.id)))

		held := job("held")
		expect(t, ok, a.commit(must(held.acquire(held.id)), text(held.id, "1")))
		expectRefusal(t, connect.CodeAlreadyExists, "", second(held.acquire(held.id)))
		expectRefusal(t, connect.CodeInvalidArgument, "id-reused", held.apply())

		off := job("off")
		expect(t, ok, off.callOff())
		expect(t, ok, off.callOff())
		expectRefusal(t, refused, "called-off", off.apply())
		expectRefusal(t, refused, "called-off", second(off.acquire(off.id)))
		expectRefusal(t, refused, "called-off", second(off.acquire()))

		failed := job("failed")
		g := must(failed.acquire(failed.id))
		must(a.MarkFailed(ctx, &agentpb.MarkFailedRequest{Grant: g.Grant}))
		expect(t, connect.CodeNotFound, a.commit(g, text(failed.id, "late")))
		expectRefusal(t, refused, "job-failed", second(failed.acquire(failed.id)))
		expectRefusal(t, refused, "job-failed", failed.callOff())
		if a.read(off.id).Version != unwritten || a.read(failed.id).Version != unwritten {
			t.Error("a job that was called off or failed has written")
		}

		// An id alone says neither "done" nor "called off", so its holder must choose.
		outside := job("outside")
		g = must(outside.acquire())
		expectRefusal(t, connect.CodeInvalidArgument, "", a.commit(g))
		must(a.MarkDone(ctx, &agentpb.MarkDoneRequest{Grant: g.Grant}))
		expectRefusal(t, connect.CodeAlreadyExists, "", second(outside.acquire()))
		expectRefusal(t, connect.CodeAlreadyExists, "", outside.callOff())

		g = a.lock(paid.id, time.Minute)
		expectRefusal(t, connect.CodeInvalidArgument, "", second(a.MarkFailed(ctx, &agentpb.MarkFailedRequest{Grant: g.Grant})))
		expectRefusal(t, connect.CodeInvalidArgument, "", second(a.MarkDone(ctx, &agentpb.MarkDoneRequest{Grant: g.Grant})))
		expectRefusal(t, refused, "busy", a.try(paid.id))
		expect(t, ok, a.release(g))

		unmet := addOne(paid.id)
		unmet.Changes[0].IfVersion = new(uint64(0))
		expectRefusal(t, refused, "condition", second(a.Apply(ctx, unmet)))
	}

	// A call-off that waits behind the job may yet be saved when its caller gives up.
	running := datedJob{grpc, "running", nil}
	g := must(running.acquire(running.id))
	soon, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	err := second(grpc.CallOff(soon, &agentpb.CallOffRequest{Once: running.id}))
	if e, _ := errors.AsType[*connect.Error](err); e == nil {
		t.Errorf("a call-off of a job that is running gave %v", err)
	} else if e.Meta().Get("lockledger-written") != "" {
		// That is true only if the call-off was withdrawn or never sent. Otherwise it would now run first.
		expect(t, ok, grpc.release(g))
		g = must(running.acquire(running.id))
	}
	expect(t, ok, grpc.commit(g))
	expectRefusal(t, connect.CodeAlreadyExists, "", running.callOff())
}

func testBadDates(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	for _, issued := range []*timestamppb.Timestamp{
		{}, {Seconds: time.Now().Unix(), Nanos: -1}, {Seconds: time.Now().UnixMilli()}, {Seconds: 1 << 62},
		timestamppb.New(time.Now().AddDate(584, 0, 0)), // whose nanoseconds wrap around to the recent past
	} {
		job := datedJob{a, "misdated", issued}
		for _, err := range []error{job.apply(), second(job.acquire(job.id)), job.callOff()} {
			expectRefusal(t, connect.CodeInvalidArgument, "", err)
		}
	}
	expectRefusal(t, connect.CodeOutOfRange, "too-early", datedJob{a, "misdated", timestamppb.New(time.Now().Add(time.Hour))}.apply())
	now := time.Now().In(time.FixedZone("", 3600))
	date := fmt.Sprintf(`"issued": %q`, now.Format(time.RFC3339Nano))
	post := func(fields string) (replies string) {
		for method, start := range map[string]string{"Apply": `{"changes": [{"name": "misdated", "add": 1}], `, "Acquire": `{"shared": ["misdated"], `, "CallOff": "{"} {
			_, reply := a.post(method, "application/json", []byte(start+fields+"}"))
			replies += reply
		}
		return replies
	}
	const id = `"once": "misdated", `
	for _, fields := range []string{
		date, `"once": null, ` + date, `"once": "", ` + date,
		id + `"issued": null`, id + `"issued": ""`, id + `"issued": {}`, id + fmt.Sprint(`"issued": `, now.Unix()),
		id + fmt.Sprintf(`"issued": %q`, now.Format("2006-01-02T15:04:05")), id + fmt.Sprintf(`"issued": %q`, now.Format(time.DateOnly)),
	} {
		if replies := post(fields); strings.Count(replies, `"code":"invalid_argument"`) != 3 {
			t.Errorf("%s gave %s", fields, replies)
		}
	}
	if _, reply := a.post("Apply", "application/json", []byte(`{"changes": [{"name": "misdated", "add": 1}], `+id+date+"}")); a.read("misdated").Version != 1 {
		t.Errorf("a date with a zone gave %s", reply)
	}
}
