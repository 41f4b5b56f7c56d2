package agent_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
	"github.com/lockledger/lockledger/internal/tools/order"
)

func TestAgent(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := startCluster(t)
	for name, test := range map[string]func(*testing.T, *local.Cluster){
		"values": testValues, "codes": testCodes, "bad commit": testBadCommit, "limit": testLimit, "many waiters": testManyWaiters,
		"hung caller": testHungCaller, "age": testAge, "dead caller": testDeadCaller, "stopping": testStopping,
		"curl": testCurl, "token": testToken, "watch deadline": testWatchDeadline, "impatient watcher": testImpatientWatcher,
		"eviction": testEviction, "chosen age": testChosenAge, "written twice": testWrittenTwice, "compression": testCompression,
		"large requests": testLargeRequests, "stalled uploads": testStalledUploads, "reflection": testReflection, "metrics": testMetrics,
		"list": testList, "own refusals": testOwnRefusalsAreMarked, "oversized by its id": testOversizedByItsID, "retry": testRetryOfAnUndatedJob,
		"few open files": testFewOpenFiles, "idle connections": testIdleConnections, "half close": testHalfClose, "changes": testChanges, "labels": testLabels,
		"outcomes": testOutcomes, "bad dates": testBadDates, "strict JSON": testNoConditionIsPassedOverInJSON, "strict gRPC": testNoConditionIsPassedOverInGRPC,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func testValues(t *testing.T, c *local.Cluster) {
	a, binary := startAgent(t, c.Profile(), roomy), []byte{0xff, 0}
	g := must(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{"text", "binary", "empty"}, Shared: []string{"unset"}, Proof: true}))
	done := must(a.Commit(t.Context(), &agentpb.CommitRequest{Grant: g.Grant, Proof: true, Writes: []*agentpb.Write{
		text("text", "é"), text("empty", ""), {Name: "binary", Value: &agentpb.Write_Bytes{Bytes: binary}},
	}}))
	if granted, committed := must(verify.Proof(c.File, g.Proof)), must(verify.Proof(c.File, done.Proof)); len(granted.Entries) != 4 || len(committed.Entries) != 8 {
		t.Errorf("the proofs have %d and %d entries", len(granted.Entries), len(committed.Entries))
	}
	r := must(a.Get(t.Context(), &agentpb.GetRequest{Names: []string{"text", "binary", "empty", "unset"}, Text: true})).Records
	if r["text"].GetText() != "é" || !bytes.Equal(r["binary"].GetBytes(), binary) || r["empty"].Value == nil || r["unset"].Value != nil ||
		r["text"].Version != 1 || r["text"].Token <= g.Records["text"].Token {
		t.Errorf("read back %v", r)
	}
}

func testList(t *testing.T, c *local.Cluster) {
	a, client := startAgent(t, c.Profile(), roomy), must(lockledger.Open(t.Context(), c.Profile()))
	defer client.Close()
	var names []string
	for n := range 1200 {
		names = append(names, fmt.Sprintf("list/%04d", n))
	}
	for some := range slices.Chunk(append(names[:1200:1200], "list/\xff"), 200) {
		var locks []lockledger.Lock
		for _, name := range some {
			locks = append(locks, lockledger.Exclusive(name))
		}
		expect(t, ok, client.Update(t.Context(), func(tx *lockledger.Tx) error {
			for _, name := range some {
				tx.Set(name, nil)
			}
			return nil
		}, locks...))
	}
	first := must(a.List(t.Context(), &agentpb.ListRequest{Prefix: "list/"}))
	last := must(a.List(t.Context(), &agentpb.ListRequest{Prefix: "list/", After: first.Next}))
	if !slices.Equal(first.Names, names[:1000]) || !slices.Equal(last.Names, names[1000:]) || len(last.Next) > 0 ||
		len(last.BinaryNames) != 1 || string(last.BinaryNames[0]) != "list/\xff" {
		t.Errorf("the first page has %d names, and the last is %v", len(first.Names), last)
	}
}

func testCodes(t *testing.T, c *local.Cluster) {
	a, reader := startAgent(t, c.Profile(), roomy), startAgent(t, c.ProfileOf(cluster.Reader), roomy)
	job := &agentpb.AcquireRequest{Exclusive: []string{"codes"}, Once: new("job")}
	g := must(a.Acquire(t.Context(), job))
	expect(t, connect.CodeFailedPrecondition, a.try("codes"))
	expect(t, ok, a.commit(g))
	expect(t, connect.CodeNotFound, a.commit(g)) // not "lost", which would invite posting it again
	expect(t, connect.CodeAlreadyExists, second(a.Acquire(t.Context(), job)))
	expect(t, connect.CodePermissionDenied, reader.try("codes"))
	expect(t, connect.CodeResourceExhausted, a.try(strings.Repeat("n", 257)))
	for _, bad := range []*agentpb.AcquireRequest{{}, {Shared: []string{""}}, {Shared: []string{"a"}, Once: new("")}, {Shared: []string{"a"}, HoldMs: 60_001},
		{Shared: []string{"a"}, LeaseMs: 300_001}, {Shared: []string{"a"}, MaxAgeMs: 99}} {
		expect(t, connect.CodeInvalidArgument, second(a.Acquire(t.Context(), bad)))
	}
}

func testBadCommit(t *testing.T, c *local.Cluster) {
	a, request := startAgent(t, c.Profile(), roomy), &agentpb.AcquireRequest{Shared: []string{"read"}, HoldMs: 60_000}
	var full []*agentpb.Write
	for i := range 17 {
		request.Exclusive = append(request.Exclusive, fmt.Sprint("w", i))
		full = append(full, text(request.Exclusive[i], strings.Repeat("x", lockledger.MaxValue)))
	}
	g, stray := must(a.Acquire(t.Context(), request)), text("w16", "stray")
	for _, bad := range []*agentpb.Write{text("read", "1"), text("other", "1"), {Name: "w1"}, stray} {
		expect(t, connect.CodeInvalidArgument, a.commit(g, stray, bad))
	}
	expect(t, connect.CodeResourceExhausted, a.commit(g, text("w0", strings.Repeat("x", lockledger.MaxValue+1))))
	expect(t, connect.CodeResourceExhausted, a.commit(g, full...))
	expect(t, connect.CodeResourceExhausted, a.commit(g, text("w0", strings.Repeat("x", 9<<20))))
	expect(t, ok, a.commit(g, full[:16]...))
	if r := must(a.Get(t.Context(), &agentpb.GetRequest{Names: []string{"w15", "w16"}})).Records; r["w15"].Version != 1 || r["w16"].Version != unwritten {
		t.Errorf("versions %d and %d", r["w15"].Version, r["w16"].Version)
	}
}

func testLimit(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), agent.Limits{Grants: 2, Age: time.Minute, Lease: roomy.Lease})
	first := a.lock("limit/1", time.Minute)
	for range 3 { // neither a failure nor a read keeps its place
		expect(t, connect.CodeFailedPrecondition, a.try("limit/1"))
		expect(t, ok, second(a.Get(t.Context(), &agentpb.GetRequest{Names: []string{"limit/3"}})))
	}
	last := a.lock("limit/2", time.Minute)
	expect(t, connect.CodeUnavailable, a.try("limit/3"))
	expect(t, connect.CodeUnavailable, second(a.List(t.Context(), &agentpb.ListRequest{Prefix: "limit/"})))
	expect(t, ok, a.release(first))
	expect(t, ok, a.try("limit/3"))
	expect(t, ok, a.release(last))
}

// More wait than an HTTP/2 connection has streams by default.
func testManyWaiters(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	g := a.lock("crowd", time.Minute)
	var readers sync.WaitGroup
	for range 400 {
		readers.Go(func() {
			r, err := a.Get(t.Context(), &agentpb.GetRequest{Names: []string{"crowd"}, Text: true})
			if got := r.GetRecords()["crowd"].GetText(); got != "new" {
				t.Errorf("read %q, %v", got, err)
			}
		})
	}
	member := must(profiles.LoadMember(c.Profile()))
	for start := time.Now(); must(inspect.Lock(t.Context(), member, "crowd")).Records[0].Waiters < 400; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			t.Fatal("the readers did not all reach the queue")
		}
	}
	expect(t, ok, a.commit(g, text("crowd", "new")))
	readers.Wait()
}

func testHungCaller(t *testing.T, c *local.Cluster) {
	a, sent := startAgent(t, c.Profile(), roomy), time.Now()
	g := a.lock("hung", 500*time.Millisecond)
	if !must(a.Watch(t.Context(), &agentpb.WatchRequest{Grant: g.Grant})).Lost {
		t.Error("the watcher was not told")
	}
	next := a.lock("hung", 0)
	if promised := time.Duration(g.ValidMs) * time.Millisecond; promised < 400*time.Millisecond || time.Since(sent) < promised {
		t.Errorf("the lock was promised for %v, and passed on after %v", promised, time.Since(sent))
	}
	expect(t, connect.CodeAborted, a.renew(g))
	expect(t, connect.CodeAborted, a.commit(g, text("hung", "late")))
	expect(t, ok, a.release(next))
}

func testWatchDeadline(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	g := a.lock("timed", time.Minute)
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	expect(t, connect.CodeDeadlineExceeded, second(a.Watch(brief, &agentpb.WatchRequest{Grant: g.Grant})))
	time.Sleep(100 * time.Millisecond) // for the agent to notice
	expect(t, connect.CodeFailedPrecondition, a.try("timed"))
	expect(t, ok, a.commit(g, text("timed", "in time")))
}

// renewUntilLost renews a grant for as long as it can while another agent waits
// for its record, and checks that every promise was kept.
func renewUntilLost(t *testing.T, c *local.Cluster, a *caller, g *agentpb.AcquireResponse, name string) {
	t.Helper()
	var sent time.Time
	var validMs uint64
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for ; ; time.Sleep(20 * time.Millisecond) {
			now := time.Now()
			r, err := a.Renew(t.Context(), &agentpb.RenewRequest{Grant: g.Grant})
			if err != nil {
				return
			}
			sent, validMs = now, r.ValidMs
		}
	})
	other := startAgent(t, c.Profile(), roomy) // which can take longer than g lasts without a renewal
	next := other.lock(name, 0)
	passed := time.Now()
	renewing.Wait()
	if early := sent.Add(time.Duration(validMs) * time.Millisecond).Sub(passed); sent.IsZero() || early > 0 {
		t.Errorf("the lock passed on %v before its promised time", early)
	}
	expect(t, connect.CodeAborted, a.renew(g))
	expect(t, ok, other.release(next))
}

func testAge(t *testing.T, c *local.Cluster) {
	const age = 2 * time.Second
	a, start := startAgent(t, c.Profile(), agent.Limits{Grants: 1, Age: age, Lease: roomy.Lease}), time.Now()
	renewUntilLost(t, c, a, a.lock("old", age/2), "old")
	if time.Since(start) < age {
		t.Errorf("renewals kept it for only %v", time.Since(start))
	}
}

func testChosenAge(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), agent.Limits{Grants: 10, Age: 200 * time.Millisecond, Lease: roomy.Lease})
	long := must(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{"ageless"}, HoldMs: 60_000, MaxAgeMs: math.MaxUint64}))
	start := time.Now()
	renewUntilLost(t, c, a, must(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{"aged"}, MaxAgeMs: 1500})), "aged")
	if time.Since(start) < 1500*time.Millisecond {
		t.Errorf("an age of 1.5 s ended after %v", time.Since(start))
	}
	expect(t, ok, a.commit(long))
}

// A transfer from p to p would otherwise keep only its credit.
func testWrittenTwice(t *testing.T, c *local.Cluster) {
	a, transfer := startAgent(t, c.Profile(), roomy), &agentpb.AcquireRequest{Exclusive: []string{"p", "p"}, Once: new("p to p")}
	expect(t, ok, a.commit(a.lock("p", 0), text("p", "100")))
	g := must(a.Acquire(t.Context(), transfer))
	expect(t, connect.CodeInvalidArgument, a.commit(g, text("p", "75"), text("p", "125")))
	for _, writes := range []string{
		`"writes": [{"name": "p", "text": "75"}, {"name": "\u0070", "bytes": "MTI1"}]`,
		`"writes": [{"name": "p", "text": "75", "text": "125"}]`,
		`"writes": [{"name": "p", "text": "75", "bytes": "MTI1"}]`,
		`"writes": [{"name": "p", "text": "75"}], "writes": [{"name": "p", "text": "125"}]`,
	} {
		if reply := curl(t, a.socket, "Commit", fmt.Sprintf(`{"grant": %q, %s}`, g.Grant, writes)); reply["code"] != "invalid_argument" {
			t.Errorf("%s gave %v", writes, reply)
		}
	}
	expect(t, ok, a.release(g))
	g = must(a.Acquire(t.Context(), transfer)) // nor is the id used up
	if p := g.Records["p"]; string(p.GetBytes()) != "100" || p.Version != 1 {
		t.Errorf("p is now %v", p)
	}
	expect(t, ok, a.release(g))
}

func testEviction(t *testing.T, c *local.Cluster) {
	a, operator := startAgent(t, c.Profile(), roomy), must(profiles.LoadMember(c.ProfileOf(cluster.Operator)))
	g := a.lock("evicted", time.Minute)
	session := must(inspect.Lock(t.Context(), operator, "evicted")).Records[0].Tickets[0].Session
	expect(t, ok, errors.Join(order.Evict(t.Context(), operator, *must(inspect.ClientOf(t.Context(), operator, session)))...))
	expect(t, connect.CodePermissionDenied, a.try("beside the evicted"))
	expectHealth(t, a, grpchealth.StatusNotServing, "evicted")
	renewUntilLost(t, c, a, g, "evicted")
}

func testStopping(t *testing.T, c *local.Cluster) {
	a, other, sent := startAgent(t, c.Profile(), roomy), startAgent(t, c.Profile(), roomy), time.Now()
	busy, idle := a.lock("stop/busy", time.Minute), a.lock("stop/idle", 1500*time.Millisecond)
	go a.stop()
	expect(t, connect.CodeUnavailable, second(a.Get(t.Context(), &agentpb.GetRequest{Names: []string{"stop/busy"}})))
	expect(t, connect.CodeUnavailable, second(a.List(t.Context(), &agentpb.ListRequest{Prefix: "stop/"})))
	expect(t, connect.CodeUnavailable, a.renew(busy))
	expectHealth(t, a, grpchealth.StatusNotServing, "stopping")
	expect(t, ok, a.commit(busy, text("stop/busy", "saved")))
	expect(t, ok, other.release(other.lock("stop/idle", 0)))
	expectKept(t, sent, idle.ValidMs)
}

func TestOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := startCluster(t)
	a := startAgent(t, c.Profile(), withLease(2*time.Second))
	// This lease must not run out before the commit is sent, however slowly curl starts.
	patient := startAgent(t, c.Profile(), withLease(time.Minute))
	sent, beside, watched := patient.lock("b", time.Minute), a.lock("c", time.Minute), a.lock("a", time.Minute)
	if watched.ValidMs > 3000 {
		t.Errorf("%d ms are promised, on a lease of 2 s", watched.ValidMs)
	}
	for _, w := range c.Witnesses {
		w.Kill()
	}
	// The watcher must be told though a commit of its session has no outcome. On a slow machine the lease ends first.
	if code := curl(t, a.socket, "Commit", fmt.Sprintf(`{"grant":%q}`, beside.Grant), "-H", "Connect-Timeout-Ms: 300")["code"]; code != "unknown" && code != "aborted" {
		t.Errorf("a commit near the lease's end gave %v", code)
	}
	// With curl, only the agent keeps the deadline, so its own answer is seen.
	reply := curl(t, patient.socket, "Commit", fmt.Sprintf(`{"grant":%q}`, sent.Grant), "-H", "Connect-Timeout-Ms: 300")
	if reply["code"] != "unknown" {
		t.Errorf("a commit without an outcome gave %v", reply)
	}
	if !must(a.Watch(t.Context(), &agentpb.WatchRequest{Grant: watched.Grant})).Lost {
		t.Error("the watcher was not told")
	}
	expect(t, connect.CodeAborted, a.renew(watched))
	expect(t, connect.CodeAborted, a.commit(watched, text("a", "late")))
}

func TestChosenLeaseOutlastsAnOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := startCluster(t)
	a := startAgent(t, c.Profile(), withLease(2*time.Second))
	long := must(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{"long"}, HoldMs: 60_000, LeaseMs: 60_000}))
	if long.ValidMs < 45_000 {
		t.Errorf("%d ms are promised, on a lease of a minute", long.ValidMs)
	}
	expectHealth(t, a, grpchealth.StatusServing, "ok")
	usual := a.lock("usual", time.Minute)
	for _, w := range c.Witnesses {
		w.Pause()
	}
	if !must(a.Watch(t.Context(), &agentpb.WatchRequest{Grant: usual.Grant})).Lost {
		t.Error("the usual lease outlasted the outage")
	}
	expectHealth(t, a, grpchealth.StatusNotServing, "no grant within")
	expect(t, ok, a.renew(long))
	for _, w := range c.Witnesses {
		w.Resume()
	}
	expect(t, ok, a.commit(long, text("long", "kept")))
}

// unwritten is the version of a record that nobody has written, in a cluster that has forgotten none.
const unwritten = 1 << 62
