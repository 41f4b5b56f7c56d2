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

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func addOne(name string) *agentpb.ApplyRequest {
	return &agentpb.ApplyRequest{Changes: []*agentpb.Change{{Name: name, Action: &agentpb.Change_Add{Add: 1}}}}
}

func expectOutcome(t *testing.T, code connect.Code, unwritten bool, err error) {
	t.Helper()
	expect(t, code, err)
	if e, _ := errors.AsType[*connect.Error](err); (e.Meta().Get("lockledger-written") == "no") != unwritten {
		t.Errorf("%v has the trailers %v", err, e.Meta())
	}
}

// Each code comes once from the caller's library, for a write that is saved, and once from the agent.
func testOwnRefusalsAreMarked(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	small := agentpb.NewAgentClient(unixClient(a.socket, true), "http://agent", connect.WithGRPC(), connect.WithReadMaxBytes(4))
	expectOutcome(t, connect.CodeResourceExhausted, false, second(small.Apply(t.Context(), addOne("marked"))))
	expectOutcome(t, connect.CodeResourceExhausted, true, second(a.Apply(t.Context(), addOne(strings.Repeat("n", 257)))))
	expectOutcome(t, connect.CodeResourceExhausted, true, second(a.Apply(t.Context(), addOne(strings.Repeat("n", 9<<20)))))

	g := a.lock("marked", time.Minute)
	soon, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := second(a.Apply(soon, addOne("marked")))
	if e, _ := errors.AsType[*connect.Error](err); e == nil || e.Meta().Get("lockledger-written") != "" {
		t.Errorf("a queued Apply that was given up gave %v", err)
	}
	expect(t, ok, a.release(g))

	g = a.lock("marked", time.Minute)
	stopped := make(chan struct{})
	go func() { a.stop(); close(stopped) }()
	for err = nil; err == nil; {
		err = second(a.Apply(t.Context(), addOne("marked/other")))
	}
	expectOutcome(t, connect.CodeUnavailable, true, err)
	_ = a.release(g) // it may have lapsed
	<-stopped
	expectOutcome(t, connect.CodeUnavailable, false, second(a.Apply(t.Context(), addOne("marked"))))
}

func testOversizedByItsID(t *testing.T, c *local.Cluster) {
	a, request := startAgent(t, c.Profile(), roomy), &agentpb.AcquireRequest{Once: new("brim"), HoldMs: 60_000}
	var full []*agentpb.Write
	for i := range lockledger.MaxCommit / lockledger.MaxValue {
		request.Exclusive = append(request.Exclusive, fmt.Sprint("brim/", i))
		full = append(full, text(request.Exclusive[i], strings.Repeat("x", lockledger.MaxValue)))
	}
	g := must(a.Acquire(t.Context(), request))
	for _, spare := range []int{0, 11} {
		full[0] = text("brim/0", strings.Repeat("x", lockledger.MaxValue-spare))
		expect(t, connect.CodeResourceExhausted, a.commit(g, full...))
		expect(t, connect.CodeFailedPrecondition, a.try("brim/0"))
	}
	full[0] = text("brim/0", strings.Repeat("x", lockledger.MaxValue-12))
	expect(t, ok, a.commit(g, full...))
}

func testRetryOfAnUndatedJob(t *testing.T, c *local.Cluster) {
	a, job := startAgent(t, c.Profile(), roomy), addOne("retried")
	job.Once = new("retried")
	expect(t, ok, second(a.Apply(t.Context(), job)))
	expect(t, connect.CodeAlreadyExists, second(a.Apply(t.Context(), job)))
}

func TestJobsThatComeAgainAfterTheRetentionAreNotDoneAgain(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Retention: time.Second}))
	defer c.Close()
	a := startAgent(t, c.Profile(), roomy)
	undated, dated, off := datedJob{a, "undated", nil}, datedJob{a, "dated", timestamppb.Now()}, datedJob{a, "off", timestamppb.Now()}
	expect(t, ok, errors.Join(undated.apply(), off.callOff(), dated.apply()))
	for connect.CodeOf(dated.apply()) == connect.CodeAlreadyExists {
		time.Sleep(100 * time.Millisecond)
	}
	for _, c := range []*caller{a, a.overJSON()} {
		undated.caller, dated.caller, off.caller = c, c, c
		for _, err := range []error{dated.apply(), second(dated.acquire(dated.id)), dated.callOff(), off.apply()} {
			expectRefusal(t, connect.CodeDeadlineExceeded, "too-old", err)
		}
		for _, err := range []error{undated.apply(), undated.callOff()} {
			expectRefusal(t, connect.CodeAlreadyExists, "", err)
		}
	}
	expect(t, ok, datedJob{a, "new", nil}.apply())
	expect(t, ok, datedJob{a, "new and dated", timestamppb.Now()}.apply())
}
