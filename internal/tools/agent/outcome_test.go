package agent_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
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

func testRetryPastTheRetention(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	ago := func(d time.Duration) uint64 { return uint64(time.Now().Add(-d).UnixMilli()) }
	job := addOne("retried")
	job.Once, job.FirstTriedMs = new("retried"), ago(c.File.Retention+time.Second)
	expect(t, connect.CodeDeadlineExceeded, second(a.Apply(t.Context(), job)))
	expect(t, connect.CodeDeadlineExceeded, second(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{"retried"}, Once: job.Once, FirstTriedMs: job.FirstTriedMs})))
	job.FirstTriedMs = ago(c.File.Retention / 2)
	if version := must(a.Apply(t.Context(), job)).Records["retried"].Version; version != 1 {
		t.Errorf("written %d times", version)
	}
}

// The job was first tried while its id was remembered, and the retry comes once that has lapsed.
func TestARetryKeepsItsFirstTrysWatchOnTheID(t *testing.T) {
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Retention: time.Second}))
	defer c.Close()
	a := startAgent(t, c.Profile(), roomy)
	job := addOne("paid")
	job.Once = new("paid")
	must(a.Apply(t.Context(), job))
	redelivered := time.Now()
	ask := &agentpb.AcquireRequest{Exclusive: []string{"paid"}, Once: job.Once, HoldMs: 100}
	for connect.CodeOf(second(a.Acquire(t.Context(), ask))) == connect.CodeAlreadyExists {
		time.Sleep(100 * time.Millisecond)
	}
	job.FirstTriedMs = uint64(time.Now().Add(-55 * time.Second).UnixMilli())
	ask.FirstTriedMs = job.FirstTriedMs
	expect(t, connect.CodeDeadlineExceeded, second(a.Apply(t.Context(), job)))
	expect(t, connect.CodeDeadlineExceeded, second(a.Acquire(t.Context(), ask)))
	ask.NoWait, ask.Exclusive = true, nil
	if err := second(a.Acquire(t.Context(), ask)); err == nil {
		t.Error("a retry that does not wait is granted")
	}

	// A call may have lain in the socket for all of a pause, whatever its caller's clock says, and even if it is the agent's first.
	for _, job.FirstTriedMs = range []uint64{0, uint64(time.Now().Add(time.Minute).UnixMilli())} {
		paused := startAgent(t, c.Profile(), roomy)
		for limit := time.Now().Add(time.Minute); !paused.agent.StandStill(2 * time.Minute); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatal("an idle agent would not notice a pause")
			}
		}
		expect(t, connect.CodeDeadlineExceeded, second(paused.Apply(t.Context(), job)))
	}

	job.Once, job.FirstTriedMs = new("unpaid"), uint64(time.Now().Add(-30*time.Second).UnixMilli())
	expect(t, ok, second(a.Apply(t.Context(), job)))

	job.Once, job.FirstTriedMs = new("paid"), uint64(redelivered.UnixMilli())
	expect(t, connect.CodeDeadlineExceeded, second(a.Apply(t.Context(), job)))
	job.FirstTriedMs = uint64(redelivered.Add(time.Hour).UnixMilli())
	knownbug.Shows(t, "fast-caller-clock-hides-retries", second(a.Apply(t.Context(), job)) == nil, "a late retry pays again if its caller's clock is ahead")
}

func TestACallerWhoseClockIsBehindIsServed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := startAgent(t, c.Profile(), roomy)
	job := addOne("a")
	job.Once, job.FirstTriedMs = new("right"), uint64(time.Now().UnixMilli())
	must(a.Apply(t.Context(), job))
	job.Once, job.FirstTriedMs = new("behind"), uint64(time.Now().Add(-c.File.Retention-time.Second).UnixMilli())
	refused := connect.CodeOf(second(a.Apply(t.Context(), job))) == connect.CodeDeadlineExceeded
	knownbug.Shows(t, "slow-caller-clock-refuses-jobs", refused, "the first try of a new job is refused as too late")
}

func TestARepeatedCallOffIsMarked(t *testing.T) {
	t.Parallel()
	a := startAgent(t, startCluster(t).Profile(), roomy)
	job := addOne("a")
	job.Once = new("paid")
	must(a.Apply(t.Context(), job))
	g := must(a.Acquire(t.Context(), &agentpb.AcquireRequest{Once: new("off"), HoldMs: 60_000}))
	must(a.Commit(t.Context(), &agentpb.CommitRequest{Grant: g.Grant}))
	for id, want := range map[string]string{"paid": "", "off": "yes"} {
		err := second(a.Acquire(t.Context(), &agentpb.AcquireRequest{Once: &id}))
		expect(t, connect.CodeAlreadyExists, err)
		if e, _ := errors.AsType[*connect.Error](err); e == nil || e.Meta().Get("lockledger-called-off") != want {
			t.Errorf("%s: %v does not have the mark %q", id, err, want)
		}
	}
}
