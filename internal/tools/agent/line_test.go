package agent_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// These tests hold an honest agent to one rule: it may delay a write that has been sent, but not refuse or cancel it.

func (s *served) client(options ...lockledger.Option) *lockledger.Client {
	c := must(lockledger.Open(s.t.Context(), s.cluster.Profile(), append(options, lockledger.WithAgents(s.address))...))
	s.t.Cleanup(func() { c.Close() })
	return c
}

func checked(c *stream.Call) *stream.Call {
	rand.Read(c.Nonce[:])
	return c
}

func apply(changes ...stream.Change) *stream.Call {
	return &stream.Call{Kind: stream.Apply, Changes: changes}
}

func testWritesBeyondAShareWait(t *testing.T, c *local.Cluster) {
	w, value := startServing(t, c, 1000).client(), bytes.Repeat([]byte{1}, 4<<10)
	var calls errgroup.Group
	for i := range 100 { // of which the share has room for ten
		calls.Go(func() error { return second(w.Apply(t.Context(), lockledger.Put(fmt.Sprint("beyond/", i%50), value))) })
	}
	expectError(t, nil, calls.Wait())
}

func testPlacesInTheLine(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 30)
	holder, s := a.worker(), a.worker()
	g := holder.hold(with(exclusive("line"), stream.Options{HoldMs: 60_000}))
	var admitted []pending
	for range s.MaxCalls() {
		admitted = append(admitted, s.begin(checked(get("line"))))
	}
	s.expect(context.DeadlineExceeded, checked(with(apply(put("late", "1")), stream.Options{TimeoutMs: 50})))
	s.expect(agentlink.ErrFull, checked(with(exclusive("try"), stream.Options{Flags: stream.NoWait})))
	given, kept := checked(apply(put("given up", "1"))), checked(apply(put("kept", "1")))
	givenUp, saved := s.begin(given), s.begin(kept)
	s.Cancel(given.Number)
	expectError(t, context.Canceled, <-givenUp)
	holder.expect(nil, ending(stream.Release, g))
	for _, answer := range append(admitted, saved) {
		expectError(t, nil, <-answer)
	}
	if r := holder.expect(nil, get("late", "given up", "kept")).Records; r[0].Value != nil || r[1].Value != nil || r[2].Value == nil {
		t.Errorf("the records are %v", r)
	}
	await(t, "the line's bytes to go", func() bool { return a.metric("stream_bytes") == 0 })
}

func testAHolderPassesTheLine(t *testing.T, c *local.Cluster) {
	s, waiting := startServing(t, c, 1000).worker(), []pending{}
	g := s.hold(with(exclusive("report"), stream.Options{HoldMs: 60_000}))
	for range 30 { // of which the share has room for ten
		waiting = append(waiting, s.begin(checked(apply(put("report", strings.Repeat("x", 4<<10))))))
	}
	waiting = append(waiting, s.begin(checked(apply(put("footnote", "1"), put("report", "1")))))
	s.expect(nil, checked(with(get("rate"), stream.Options{TimeoutMs: 30_000})))
	s.expect(context.DeadlineExceeded, checked(with(get("footnote"), stream.Options{TimeoutMs: 200})))
	s.expect(nil, ending(stream.Release, g))
	for _, answer := range waiting {
		expectError(t, nil, <-answer)
	}
}

func testWideWaitersLeaveRoom(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 1000)
	holder, waiting := a.worker(), []pending{}
	g := holder.hold(with(exclusive("wide"), stream.Options{HoldMs: 60_000}))
	for job := range 7 {
		s, changes := a.worker(), []stream.Change{put("wide", "1")}
		for leg := range 163 {
			changes = append(changes, put(fmt.Sprint("wide/", job, "/", leg), "1"))
		}
		waiting = append(waiting, s.begin(checked(apply(changes...))))
		s.settle()
	}
	a.worker().expect(nil, get("elsewhere"))
	holder.expect(nil, ending(stream.Release, g))
	for _, answer := range waiting {
		expectError(t, nil, <-answer)
	}
}

func testCloseCancelsNoWrite(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 1000)
	holder, w, paid := a.worker(), a.client(), make(chan error, 1)
	g, own := holder.hold(with(exclusive("closing"), stream.Options{HoldMs: 60_000})), must(w.Acquire(t.Context(), lockledger.Exclusive("own")))
	go func() { paid <- second(w.Apply(t.Context(), lockledger.Add("closing", 1))) }()
	await(t, "the Apply", func() bool { return a.metric("open_grants") == 3 })
	var closing sync.WaitGroup
	closing.Go(func() { w.Close() })
	<-own.Lost()
	await(t, "the release", func() bool { return a.metric("open_grants") < 3 })
	holder.expect(nil, ending(stream.Release, g))
	closing.Wait()
	expectError(t, nil, <-paid)
}

func testWaitersOfASilentStream(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 1000)
	hung, brief := a.worker(), stream.Options{HoldMs: 1000}
	var answers []pending
	for range 6 {
		answers = append(answers, hung.begin(with(exclusive("silent"), brief)))
	}
	granted := 0
	for _, answer := range answers {
		if err := <-answer; err == nil {
			granted++
		} else {
			expectError(t, agentlink.ErrStopping, err)
		}
	}
	if granted > 2 { // the first may have lapsed while the others were being sent
		t.Errorf("%d of its waiters have blocked the record in turn", granted)
	}
}

func testMarginOfACutOffHolder(t *testing.T, c *local.Cluster) {
	const hold = 8 * time.Second
	a := startServing(t, c, 1000)
	s, sent := a.worker(), time.Now()
	promised := time.Duration(s.expect(nil, with(exclusive("cut off"), stream.Options{HoldMs: uint32(hold.Milliseconds())})).ValidMs) * time.Millisecond
	s.Close()
	a.worker().expect(nil, get("cut off"))
	if margin := time.Since(sent) - promised; margin < hold/10 {
		t.Errorf("the lock has passed on %v after its promised time", margin)
	}
}

func TestAStoppingAgentTakesTheWritesThatCrossItsNotice(t *testing.T) {
	t.Parallel()
	a := startApart(t)
	s := a.worker()
	g := s.hold(with(exclusive("held"), stream.Options{HoldMs: 60_000}))
	expectError(t, nil, syscall.Kill(a.cluster.Agents[0].PID(), syscall.SIGTERM))
	<-s.Stopping()
	s.expect(agentlink.ErrStopping, checked(get("read")))
	tried := <-s.begin(checked(with(exclusive("held"), stream.Options{Flags: stream.NoWait})))
	knownbug.Shows(t, "restart-fails-a-busy-try", errors.Is(tried, agentlink.ErrStopping), "a try is refused with no proof, so no other agent can show it to be busy")
	s.expect(nil, checked(apply(put("paid", "1"))))
	s.expect(nil, ending(stream.Renew, g))
	s.expect(nil, ending(stream.Commit, g, put("held", "1")))
	<-a.cluster.Agents[0].Exited()
}

func TestAnAgentProvesWritesAfterAChangeOfMembers(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	change := func(a *served) {
		out := filepath.Join(a.t.TempDir(), "change")
		a.command("members", "change", "--owner", a.ownerDir(), "--out", out, "--retention", "2h")
		a.command("members", "submit", "--profile", a.cluster.ProfileOf(cluster.Operator), filepath.Join(out, "order.json"))
	}
	// The worker has a profile of its own, from which it cannot learn the new file.
	worker := func(a *served) *lockledger.Client {
		w := must(lockledger.Open(a.t.Context(), must(a.cluster.Enrol("bank", cluster.Worker)), lockledger.WithAgents(a.address), lockledger.WithLease(time.Minute)))
		a.t.Cleanup(func() { w.Close() })
		return w
	}
	t.Run("while it stops", func(t *testing.T) {
		t.Parallel()
		a := startApart(t)
		g, s := must(worker(a).Acquire(t.Context(), lockledger.Exclusive("job"))), a.worker()
		change(a)
		expectError(t, nil, syscall.Kill(a.cluster.Agents[0].PID(), syscall.SIGTERM))
		<-s.Stopping()
		g.Set("job", []byte("done"))
		expectError(t, nil, g.Commit(t.Context()))
	})
	t.Run("with a hung witness", func(t *testing.T) {
		t.Parallel()
		a := startApart(t)
		w := worker(a)
		change(a)
		a.cluster.Witnesses[0].Pause()
		await(t, "a write with a short deadline", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 800*time.Millisecond)
			defer cancel()
			_, err := w.Apply(ctx, lockledger.Add("paid", 1))
			if err != nil && !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
			return err == nil
		})
	})
}

func TestWideWaitersCannotFillALocalAgent(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const legs = 16_384
	a := startAgent(t, startCluster(t).Profile(), withLease(time.Minute))
	s, wide := a.stream(), []string{"clearing"}
	g := s.hold(with(exclusive("clearing"), stream.Options{HoldMs: 60_000, Label: "holder"}))
	for leg := range legs - 1 {
		wide = append(wide, fmt.Sprint(leg))
	}
	for range agent.MaxWide / legs {
		s.begin(exclusive(wide...))
	}
	s.settle()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	expect(t, connect.CodeUnavailable, second(a.Acquire(ctx, &agentpb.AcquireRequest{Exclusive: wide})))
	s.expect(nil, with(get("free"), stream.Options{Label: "holder"}))
	s.expect(nil, ending(stream.Release, g))
	s.Close()
	a.agent.Close() // so that no hold is waited out
}

func TestAnAgentProvesATransferThatWaitedInAFreeze(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	t.Cleanup(c.Close)
	a, holder := startServing(t, c, 1000), must(lockledger.Open(t.Context(), c.Profile(), lockledger.WithLease(time.Minute)))
	defer holder.Close()
	in := func(shard int, prefix string) (name string) {
		for n := 0; name == "" || holder.ShardOf(name) != holder.Shard(shard); n++ {
			name = fmt.Sprint(prefix, n)
		}
		return name
	}
	w, from, paid := a.client(), in(0, "from"), make(chan error, 1)
	held, member := must(holder.Acquire(t.Context(), lockledger.Exclusive(from))), must(profiles.LoadMember(c.Profile()))
	go func() {
		paid <- second(w.Apply(t.Context(), lockledger.Add(from, -25), lockledger.Add(in(1, "to"), 25)))
	}()
	await(t, "the waiter", func() bool { return len(must(inspect.Lock(t.Context(), member, from)).Records[0].Tickets) == 2 })
	time.Sleep(time.Second) // for it to give back its lock in the other shard

	order := filepath.Join(t.TempDir(), "freeze.json")
	a.command("freeze", "--owner", a.ownerDir(), "--out", order)
	var freezing sync.WaitGroup
	defer freezing.Wait()
	freezing.Go(func() { a.command("freeze", "--profile", c.ProfileOf(cluster.Operator), order) })
	for shard := range 2 {
		await(t, "the freeze", func() bool {
			return errors.Is(second(holder.Get(t.Context(), in(shard, "other"))), lockledger.ErrFrozen)
		})
	}
	expectError(t, nil, held.Release(t.Context()))
	expectError(t, nil, <-paid)
}
