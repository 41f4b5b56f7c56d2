package audit_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// This file makes claims from simulated clusters, in which it is known who caused each delay.

type bank struct {
	*sim.World
	t         *testing.T
	worker    *sim.Client
	from      time.Time
	replyTime time.Duration
}

func newBank(t *testing.T, gateways int) *bank { return newBankOf(t, sim.Config{}, gateways) }

func newBankOf(t *testing.T, cfg sim.Config, gateways int) *bank {
	t.Parallel()
	cfg.Shards, cfg.CheckpointAfter = 2, 1<<30
	b := &bank{World: sim.New(cfg), t: t, replyTime: 50 * time.Millisecond}
	for range gateways {
		b.AddGateway()
	}
	b.Run(100 * time.Millisecond)
	b.worker = b.AddClient(cluster.Worker, 0)
	for shard := range uint16(2) {
		b.worker.Get(b.name(shard))
	}
	b.Run(4 * time.Second)
	b.from = b.wall().Truncate(time.Second)
	return b
}

func (b *bank) wall() time.Time { return time.Unix(0, b.Witnesses[0].Wall()) }

func (b *bank) name(shard uint16) string {
	for n := 0; ; n++ {
		if name := fmt.Sprint("secret/", shard, "/", n); b.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

// Runs implements follow.Archive.
func (b *bank) Runs(shard uint16, f func(*ledger.Ledger, follow.Source) error) error {
	return f(ledger.New(b.File, shard), new(b.stretches(shard, math.MaxInt)))
}

// stretches returns a shard's certified log, with the witnesses' times, in stretches of at least so many batches.
func (b *bank) stretches(shard uint16, least int) (all followtest.Source) {
	var batches []*replica.Batch
	var certified []wire.Settlement
	for store := b.Witnesses[0].Witness(shard).Store; ; {
		logged := must(store.Read(uint64(len(batches)+1), 1<<30))
		if len(logged) == 0 {
			break
		}
		for _, encoded := range logged {
			batch := must(replica.Parse(b.File, encoded))
			if batch.Seen, batches = 0, append(batches, batch); batch.Parsed.Settles != nil {
				certified = append(certified, *batch.Parsed.Settles)
			}
		}
	}
	var first uint64
	for i, settles := range certified {
		last := settles.Position.Index
		if int(last-first) < least && i < len(certified)-1 {
			continue
		}
		s := &follow.Stretch{Batches: batches[first:last], Settlement: settles}
		for _, node := range b.Witnesses {
			for from := first + 1; from <= last; {
				times, err := node.Witness(shard).Times(&wire.FetchTimes{From: from, To: last})()
				if err != nil || len(times.Batches) == 0 {
					break
				}
				s.Times, from = append(s.Times, *times), times.Last.Index+1
			}
		}
		all, first = append(all, s), last
	}
	return all
}

// claim waits for the workers' reports, and returns what verify would say.
func (b *bank) claim(without ...string) *claim.Summary {
	b.t.Helper()
	b.Run(7 * time.Second)
	statements := service.Collection{}
	b.Statements(statements)
	list := func(r *audit.Request) {
		b.t.Logf("after %v, %s %d in shard %d took %v ms, of which %v are charged", r.Called.Sub(b.from), r.Class, r.Op, r.Shard, r.ProviderMS, r.ChargedMS)
	}
	c := audit.NewClaimant(b.File, audit.Terms{List: list, ReplyTime: b.replyTime, From: b.from, To: b.wall(), Without: without}, statements)
	if err := c.Archive(b.t.Context(), b, nil); err != nil || b.Err() != nil {
		b.t.Fatal(err, b.Err())
	}
	file := c.Claim().Seal(b.worker.Member)
	s, err := claim.Check(b.File, file)
	if err != nil || bytes.Contains(file, []byte("secret")) {
		b.t.Fatalf("%q: %v", file, err)
	}
	return s
}

// delay keeps some packets back for a time, which begins with the first.
func (b *bank) delay(d time.Duration, all ...sim.Match) {
	rule := b.Hold(all...)
	b.Until(time.Second, func() bool { return len(rule.Held) > 0 })
	b.Run(d)
	rule.Release()
}

func (b *bank) stall(d time.Duration, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Pause()
		b.After(d, n.Resume)
	}
}

// pauseAt stops a node for a time, once it has sent a frame.
func (b *bank) pauseAt(n *sim.Node, d time.Duration) {
	sent := false
	tap := b.Tap(func(p *sim.Packet) { sent = sent || p.From == n && sim.Is[*wire.Frame](p) })
	b.Until(time.Second, func() bool { return sent })
	tap.Remove()
	n.Pause()
	b.After(d, n.Resume)
}

func TestOnlyTheProvidersDelayIsClaimed(t *testing.T) {
	const brief, long = 150 * time.Millisecond, 2 * time.Second
	type fault struct {
		gateways int
		late     uint64
		do       func(b *bank)
	}
	faults := map[string]fault{
		"the leader holds the reply":         {0, 1, func(b *bank) { b.delay(brief, sim.From(b.Coordinators...), sim.To(b.worker.Node)) }},
		"the leader holds its gateway's":     {1, 1, func(b *bank) { b.delay(brief, sim.From(b.Coordinators...), sim.To(b.Gateways...)) }},
		"the leader answers only the bundle": {1, 1, func(b *bank) { b.delay(brief, sim.From(b.Coordinators...), sim.Is[*wire.Bulk]) }},
		"the gateway holds the reply":        {1, 0, func(b *bank) { b.delay(brief, sim.To(b.worker.Node)) }},
		"the gateway holds it for long":      {2, 0, func(b *bank) { b.delay(long, sim.From(b.Gateways...), sim.To(b.worker.Node)) }},
		"the gateway stalls":                 {1, 0, func(b *bank) { b.Gateways[0].Pause(); b.After(brief, b.Gateways[0].Resume) }},
		"the gateway stalls in the round":    {1, 0, func(b *bank) { b.pauseAt(b.Gateways[0], brief) }},
		"the gateway loses power":            {1, 0, func(b *bank) { b.Gateways[0].Crash() }},
	}
	calls := map[string]func(b *bank) *sim.Call{
		"a free lock": func(b *bank) *sim.Call { return b.worker.Acquire(sim.Exclusive(b.name(0))) },
		"a grant": func(b *bank) *sim.Call {
			holder := b.AddClient(cluster.Worker, 0)
			held := holder.Acquire(sim.Exclusive(b.name(0)))
			held.AwaitGrant(time.Second)
			call := b.worker.Acquire(sim.Exclusive(b.name(0)))
			b.Run(500 * time.Millisecond)
			held.Release()
			return call
		},
		"two shards": func(b *bank) *sim.Call { return b.worker.Acquire(sim.Exclusive(b.name(0)), sim.Exclusive(b.name(1))) },
	}
	run := func(name string, call func(*bank) *sim.Call, f fault) {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, f.gateways)
			c := call(b)
			began := b.Now()
			if f.do(b); !c.AwaitGrant(20*time.Second) || b.Now()-began < brief {
				t.Fatalf("after %v the call is granted: %v, with %v", b.Now()-began, c.Granted, c.Err)
			}
			var others []string
			for _, other := range b.Clients[1:] {
				others = append(others, other.Member.Credential.Key.String()[:8])
			}
			if s := b.claim(others...); s.Requests != 1 || s.Late != f.late || s.Unknown != 0 || s.UnservedSeconds != 0 || len(s.Without) != len(others) {
				t.Errorf("want %d late of 1, got %+v without %v", f.late, s.Figures, s.Without)
			}
		})
	}
	for what, call := range calls {
		for name, f := range faults {
			run(what+"/"+name, call, f)
		}
	}
	for _, what := range []string{"a free lock", "two shards"} {
		run(what+"/the worker is paused", calls[what], fault{0, 0, func(b *bank) { b.pauseAt(b.worker.Node, long) }})
		run(what+"/the worker stalls", calls[what], fault{0, 0, func(b *bank) { b.pauseAt(b.worker.Node, brief) }})
	}
	run("a grant/the worker is paused", calls["a grant"], fault{0, 0, func(b *bank) { b.worker.Pause(); b.After(long, b.worker.Resume) }})
}

func TestRepliesThatTheWitnessesOutageDelaysAreListedApart(t *testing.T) {
	b := newBank(t, 0)
	for _, n := range b.Witnesses[1:] {
		n.Pause()
		b.After(3*time.Second, n.Resume)
	}
	b.worker.Get(b.name(0))
	b.Run(3 * time.Second)
	if s := b.claim(); s.Counts != (claim.Counts{Requests: 1, LateApart: 1}) || s.UnservedSeconds != 0 || s.Shards[0].UnvouchedSeconds < 3 {
		t.Errorf("%+v", s)
	}
}

func TestAFailoverCountsAgainstTheCoordinatorThatFailed(t *testing.T) {
	for gateways := range 2 {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			b := newBank(t, gateways)
			failed := b.Leader(0)
			failed.Pause()
			b.worker.Get(b.name(0))
			s := b.claim()
			if r := s.Coordinators; len(r) != 1 || r[0].Coordinator != failed.Name || r[0].Late != 1 || b.Leader(0) == failed {
				t.Errorf("%s has failed, and the claim has %+v", failed, r)
			}
		})
	}
}

func TestAnOutageAtMidnightIsSplitByDay(t *testing.T) {
	b := newBank(t, 0)
	step := b.wall().Truncate(24 * time.Hour).Add(24*time.Hour - 10*time.Second).Sub(b.wall())
	for _, n := range b.Witnesses {
		n.StepWall(step)
	}
	b.Run(4500 * time.Millisecond)
	for _, n := range b.Coordinators {
		n.Crash()
		b.After(9*time.Second, n.Start)
	}
	b.worker.Get(b.name(0))
	b.Run(12 * time.Second)
	b.worker.Get(b.name(0))
	s := b.claim()
	var got []string
	for _, r := range s.Days {
		got = append(got, fmt.Sprint(r.Day, " ", r.Coordinator, " ", r.UnservedSeconds, " ", r.Late))
	}
	want := []string{"2027-01-15 coordinator-0 5 1", "2027-01-15 coordinator-1 5 0", "2027-01-16 coordinator-0 3 0", "2027-01-16 coordinator-1 3 0"}
	if !slices.Equal(got, want) || s.UnservedSeconds != 8 || s.Counts != (claim.Counts{Requests: 2, Late: 1}) {
		t.Errorf("the days are %q, and all is %+v", got, s.Figures)
	}
}

func TestShortStallsOfTheBanksOwnProcessesAreNotClaimed(t *testing.T) {
	for who, call := range map[string]func(*bank){
		"most witnesses": func(b *bank) {
			b.stall(80*time.Millisecond, b.Witnesses[1:]...)
			b.worker.Get(b.name(0))
		},
		"a waiter": func(b *bank) {
			held := b.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(b.name(0)))
			held.AwaitGrant(time.Second)
			b.worker.Acquire(sim.Exclusive(b.name(0)))
			b.Run(50 * time.Millisecond)
			b.stall(150*time.Millisecond, b.worker.Node)
			held.Release()
		},
	} {
		t.Run(who, func(t *testing.T) {
			b := newBank(t, 0)
			call(b)
			if s := b.claim(); s.Late != 0 || s.LateApart != 1 {
				t.Errorf("%+v", s.Counts)
			}
		})
	}
}
