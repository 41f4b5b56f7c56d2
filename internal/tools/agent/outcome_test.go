package agent_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent"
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

// ago is a moment as a caller gives it.
func (c *caller) ago(age time.Duration) *agentpb.Moment {
	return &agentpb.Moment{Stamp: must(c.Stamp(c.t.Context(), new(agentpb.StampRequest))).Stamp, AgeMs: uint64(age.Milliseconds())}
}

// standStill makes the agent find that it has just been paused.
func (c *caller) standStill(d time.Duration) {
	for limit := time.Now().Add(time.Minute); !c.agent.StandStill(d); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			c.t.Fatal("an idle agent would not notice a pause")
		}
	}
}

// shortOfFiles accepts nothing for so long after it is first asked to.
type shortOfFiles struct {
	queue
	length time.Duration
	first  time.Time
}

type queue interface {
	net.Listener
	syscall.Conn
}

func (l *shortOfFiles) Accept() (net.Conn, error) {
	if l.first.IsZero() {
		l.first = time.Now()
	}
	if time.Since(l.first) < l.length {
		return nil, syscall.EMFILE
	}
	return l.queue.Accept()
}

func TestAnAgentThatCouldNotAcceptDatesItsCallsFromBeforeThat(t *testing.T) {
	t.Parallel()
	const shortage = 4 * time.Second
	c, socket := startCluster(t), socketPath(t)
	l := must(agent.ListenUnix(socket))
	waiting, _ := l.Listener.(queue)
	l.Listener = &shortOfFiles{queue: waiting, length: shortage}
	conn := must(net.Dial("unix", socket))
	defer conn.Close()
	must(fmt.Fprint(conn, "GET /healthz HTTP/1.0\r\n\r\n"))
	a, _ := serve(t, l, nil, c.Profile(), roomy)
	must(conn.Read(make([]byte, 1)))
	if waited := a.MayHaveWaited(); waited < shortage-time.Second {
		t.Errorf("a call that waited for %v is taken to have waited for %v", shortage, waited)
	}
}

func testRetryPastTheRetention(t *testing.T, c *local.Cluster) {
	a, retention := startAgent(t, c.Profile(), roomy), c.File.Retention
	job := addOne("retried")
	job.Once = new("retried")
	for _, job.FirstTried = range []*agentpb.Moment{
		a.ago(retention + time.Second),
		{Stamp: a.agent.StampOf(retention + time.Second)},
		{Stamp: a.agent.StampOf(retention / 2), AgeMs: uint64((retention/2 + time.Second).Milliseconds())},
		{Stamp: a.agent.StampOf(0), AgeMs: math.MaxUint64},
	} {
		expect(t, connect.CodeDeadlineExceeded, second(a.Apply(t.Context(), job)))
		expect(t, connect.CodeDeadlineExceeded, second(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{"retried"}, Once: job.Once, FirstTried: job.FirstTried})))
	}
	for stamp, code := range map[string]connect.Code{
		startAgent(t, c.Profile(), roomy).ago(0).Stamp: connect.CodeNotFound,
		a.agent.StampOf(-time.Hour):                    connect.CodeInvalidArgument,
		"":                                             connect.CodeInvalidArgument,
	} {
		job.FirstTried = &agentpb.Moment{Stamp: stamp}
		expectOutcome(t, code, true, second(a.Apply(t.Context(), job)))
	}
	job.FirstTried = a.ago(retention / 2)
	if version := must(a.Apply(t.Context(), job)).Records["retried"].Version; version != 1 {
		t.Errorf("written %d times", version)
	}
}

// useManyIDs keeps a shard as busy as 500 jobs a second would for a minute.
func useManyIDs(t *testing.T, c *local.Cluster) {
	client := must(lockledger.Open(t.Context(), c.Profile()))
	defer client.Close()
	var jobs errgroup.Group
	jobs.SetLimit(500)
	for n := range 30_000 {
		jobs.Go(func() error {
			return second(client.Apply(t.Context(), lockledger.Once(fmt.Sprint("busy/", n)), lockledger.Add("busy", 1)))
		})
	}
	expect(t, ok, jobs.Wait())
}

// Jobs are paid, and come again once their ids have lapsed. A new job comes then too.
func TestARetryKeepsItsFirstTrysWatchOnTheID(t *testing.T) {
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Retention: time.Second}))
	defer c.Close()
	a := startAgent(t, c.Profile(), roomy)
	useManyIDs(t, c)
	dated, off := datedJob{a, "dated", timestamppb.Now()}, datedJob{a, "off", timestamppb.Now()}
	expect(t, ok, errors.Join(dated.apply(), off.callOff()))
	job := addOne("paid")
	job.Once = new("paid")
	sent := time.Now()
	must(a.Apply(t.Context(), job))
	redelivered, onItsWay := time.Now(), a.ago(0)
	ask := &agentpb.AcquireRequest{Exclusive: []string{"paid"}, Once: job.Once, HoldMs: 100}
	for connect.CodeOf(second(a.Acquire(t.Context(), ask))) == connect.CodeAlreadyExists {
		time.Sleep(100 * time.Millisecond)
	}
	// That has taken 61 s of the log's age, which stands still in a stall. So this is 55 s of it, and the id has lapsed since.
	job.FirstTried = a.ago(time.Since(sent) - 6*time.Second)
	ask.FirstTried = job.FirstTried
	expectRefusal(t, connect.CodeDeadlineExceeded, "lapsed", second(a.Apply(t.Context(), job)))
	expectRefusal(t, connect.CodeDeadlineExceeded, "lapsed", second(a.Acquire(t.Context(), ask)))
	ask.NoWait, ask.Exclusive = true, nil
	if err := second(a.Acquire(t.Context(), ask)); err == nil {
		t.Error("a retry that does not wait is granted")
	}

	// A call without a date or a stamp may have lain in the socket for all of a pause, even if it is the agent's first.
	paused := startAgent(t, c.Profile(), roomy)
	paused.standStill(2 * time.Minute)
	job.FirstTried = nil
	expect(t, connect.CodeDeadlineExceeded, second(paused.Apply(t.Context(), job)))

	// That refuses no new job, however busy the shard was.
	expect(t, ok, datedJob{paused, "new", nil}.apply())
	expect(t, ok, datedJob{paused, "new and dated", timestamppb.Now()}.apply())

	// A job with a date needs neither a stamp nor the agent's pauses.
	for _, c := range []*caller{a, a.overJSON()} {
		dated.caller, off.caller = c, c
		for _, err := range []error{dated.apply(), second(dated.acquire(dated.id)), dated.callOff(), off.apply()} {
			expectRefusal(t, connect.CodeDeadlineExceeded, "too-old", err)
		}
	}

	// The time since the first try counts, whether it passed before the stamp or after.
	for _, job.FirstTried = range []*agentpb.Moment{a.ago(time.Since(redelivered)), onItsWay} {
		expect(t, connect.CodeDeadlineExceeded, second(a.Apply(t.Context(), job)))
	}

	job.Once, job.FirstTried = new("unpaid"), a.ago(30*time.Second)
	expect(t, ok, second(a.Apply(t.Context(), job)))

	// A call with a stamp is not taken for one that lay in the socket. This id has just lapsed, so that would refuse it.
	paused.standStill(2 * time.Minute)
	job.Once, job.FirstTried = new("paid"), paused.ago(0)
	expect(t, ok, second(paused.Apply(t.Context(), job)))
}
