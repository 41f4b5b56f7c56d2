package inspect_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/cli"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// There are more locks than one turn of the witness looks at, and a longer queue than is listed.
func TestLocksAreCountedAndBounded(t *testing.T) {
	const requests, each, waiters = 12, 250, listing.MaxListed + 20
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := must(local.Start(ctx, t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	defer c.Close()
	member := must(profiles.LoadMember(c.ProfileOf(cluster.Reader)))
	var waiting sync.WaitGroup
	defer waiting.Wait()
	client := must(lockledger.Open(ctx, c.Profile(), lockledger.WithLease(time.Minute)))
	defer client.Close()

	before := inspect.Status(ctx, member)
	for r := range requests {
		var locks []lockledger.Lock
		for n := range each {
			locks = append(locks, lockledger.Exclusive(fmt.Sprint(r*each+n)))
		}
		must(client.Acquire(ctx, locks...))
	}
	hot := fmt.Sprint(requests*each - 1)
	for range waiters {
		waiting.Go(func() { _, _ = client.Acquire(ctx, lockledger.Shared(hot)) }) // until Close
	}
	for must(inspect.Lock(ctx, member, hot)).Records[0].Waiters < waiters {
		time.Sleep(10 * time.Millisecond)
	}

	all := must(inspect.Locks(ctx, member))
	if first := all.Records[0]; all.Locked != requests*each || len(all.Records) != listing.MaxListed || string(first.Name) != hot || first.Holders != 1 {
		t.Errorf("%d locked and %d listed, first %+v", all.Locked, len(all.Records), first)
	}
	queue := must(inspect.Lock(ctx, member, hot)).Records[0].Tickets
	if len(queue) != listing.MaxListed || !queue[0].Held || queue[1].Held || queue[0].Session != client.Session() {
		t.Errorf("%d tickets, starting with %+v", len(queue), queue[:2])
	}
	after := inspect.Status(ctx, member)
	rate, _ := after.Rate(before)
	if drawn := rate * after.At.Sub(before.At).Seconds(); int(drawn+0.5) != requests*each+waiters {
		t.Errorf("the rate comes to %v tickets", drawn)
	}

	last := must(lockledger.Open(ctx, c.Profile()))
	defer last.Close()
	waiting.Go(func() { _, _ = last.Acquire(ctx, lockledger.Shared(hot)) })
	for must(inspect.Lock(ctx, member, hot)).Records[0].Waiters == waiters {
		time.Sleep(10 * time.Millisecond)
	}
	queue = nil
	if its := must(inspect.LocksOf(ctx, member, last.Session())); its.Locked == 1 {
		queue = its.Records[0].Tickets
	}
	if len(queue) != 4 || queue[3].Session != last.Session() {
		t.Errorf("the session at the end of the queue is found with %+v", queue)
	}
}

func TestALongWaitComesBeforeALongQueue(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := must(local.Start(ctx, t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}))
	defer c.Close()
	member := must(profiles.LoadMember(c.ProfileOf(cluster.Reader)))
	var waiting sync.WaitGroup
	defer waiting.Wait()
	client := must(lockledger.Open(ctx, c.Profile(), lockledger.WithLease(time.Minute)))
	defer client.Close()

	for range 5 {
		must(client.Acquire(ctx, lockledger.Shared("popular")))
	}
	stuck := must(client.Acquire(ctx, lockledger.Exclusive("stuck")))
	for range 2 {
		waiting.Go(func() { _, _ = client.Acquire(ctx, lockledger.Exclusive("stuck")) }) // until Close
	}
	// Each witness times stalls by itself, and any may answer, so one listing must show both the stall and the order.
	var listed []listing.Lock
	for !slices.ContainsFunc(listed, func(l listing.Lock) bool { return l.Stalled >= 2*time.Second }) {
		time.Sleep(50 * time.Millisecond)
		listed = must(inspect.Locks(ctx, member)).Records
	}
	if l := listed[0]; string(l.Name) != "stuck" || l.Tickets[0].Session != client.Session() {
		t.Errorf("first is %+v", l)
	}
	if err := stuck.Release(ctx); err != nil {
		t.Fatal(err)
	}
	for l := must(inspect.Lock(ctx, member, "stuck")).Records[0]; l.Waiters != 1 || l.Stalled != 0; {
		if l = must(inspect.Lock(ctx, member, "stuck")).Records[0]; l.Waiters == 1 && l.Stalled >= 2*time.Second {
			t.Fatalf("the queue has moved, and is still said to have stalled for %v", l.Stalled)
		}
	}

	// One witness on an empty disk knows nothing of these locks.
	for _, w := range c.Witnesses {
		w.Kill()
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(c.Witnesses[2].Dir(), "data")), c.Witnesses[2].Start()); err != nil {
		t.Fatal(err)
	}
	for inspect.ShardStatus(ctx, member, 0).Witnesses[2].Standing == inspect.Unreachable && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	if locks, err := inspect.Lock(ctx, member, "stuck"); err == nil {
		t.Errorf("an emptied witness is believed: %+v", locks)
	}
}

func TestSurveyNoticesALeaderThatOnlyWitnessesReach(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := must(local.Start(ctx, t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}))
	defer c.Close()
	member := must(profiles.LoadMember(c.ProfileOf(cluster.Reader)))
	if s := inspect.Survey(ctx, member); s.Shards[0].Slow != "" || s.Coordinators[0].Version != build.Version || s.Witnesses[0].Version != build.Version {
		t.Errorf("got %+v", s)
	}
	if err := c.Coordinators[0].Restart("--listen", "127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	s := inspect.Survey(ctx, member)
	for ; !s.Serving && ctx.Err() == nil; s = inspect.Survey(ctx, member) {
		time.Sleep(20 * time.Millisecond)
	}
	if !strings.Contains(s.Shards[0].Slow, "coordinator-0, cannot be reached from here") {
		t.Errorf("got %+v", s)
	}
}

func TestAShardThatIsDownHidesNoOthersHolders(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := must(local.Start(ctx, t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	defer c.Close()
	client := must(lockledger.Open(ctx, c.Profile(), lockledger.WithLease(time.Minute)))
	defer client.Close()
	must(client.Acquire(ctx, lockledger.Exclusive("a")))

	// The operator looks for the other shard's witnesses where nothing listens any more.
	operator, gone := must(profiles.LoadMember(c.ProfileOf(cluster.Operator))), must(net.Listen("tcp", "127.0.0.1:0"))
	gone.Close()
	up := operator.File.ShardOf([]byte("a"))
	down := &operator.File.Shards[1-up]
	down.Witnesses = slices.Clone(down.Witnesses)
	for n := range down.Witnesses {
		down.Witnesses[n].Address = gone.Addr().String()
	}

	locks, err := inspect.Locks(ctx, operator)
	if locks == nil || locks.Locked != 1 || err == nil {
		t.Fatalf("the locks are %+v: %v", locks, err)
	}
	if client, err := inspect.ClientOf(ctx, operator, locks.Records[0].Tickets[0].Session); client == nil || err == nil {
		t.Errorf("the client is %v: %v", client, err)
	}
	if hot, err := inspect.Hottest(ctx, operator, 1); hot == nil || err == nil {
		t.Errorf("the hottest are %v: %v", hot, err)
	}
}

// The member has learned a file from the first shard, and the second has yet to hand over to it.
func TestAShardIsJudgedByItsOwnFile(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := must(local.Start(ctx, t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	defer c.Close()
	member := must(profiles.LoadMember(c.ProfileOf(cluster.Reader)))
	next, others := member.File.Next(2), cluster.Generate(1, 3, 1, 2).File
	next.Coordinators = others.Coordinators
	next.Coordinators[0].Name = "successor"
	for n, w := range others.Shards[1].Witnesses {
		next.Shards[1].Witnesses[n].Key = w.Key
	}
	member.File, member.Trust = next, cluster.NewTrust([]*cluster.File{next, member.File})

	s := inspect.Status(ctx, member).Shards[1]
	for ; !s.Serving && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		s = inspect.Status(t.Context(), member).Shards[1]
	}
	if !s.Serving || s.Leader != "coordinator-0" {
		t.Errorf("shard 1 has the leader %q, and the problem %q", s.Leader, s.Problem)
	}
}

func TestAShardIsJudgedByItsOwnSetThoughTheProfileIsAhead(t *testing.T) {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 5, Coordinators: 1}))
	defer c.Close()
	member := must(profiles.LoadMember(c.ProfileOf(cluster.Reader)))
	member.File = member.File.Next(2)
	member.File.Shards[0].Witnesses = member.File.Shards[0].Witnesses[:3]
	member.File.Sign(must(c.Owner()))
	if s := inspect.ShardStatus(t.Context(), member, 0); len(s.Witnesses) != 5 || s.Quorum != 3 {
		t.Errorf("it needs %d of %d witnesses, want 3 of 5", s.Quorum, len(s.Witnesses))
	}
}
