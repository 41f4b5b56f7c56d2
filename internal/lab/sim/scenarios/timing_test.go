package scenarios

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var timings = flag.Uint64("timings", 6, "how many seeds TestTimingAloneMisleadsNoWorker runs")

// Coordinators hold and repeat what they send and get, for about a lease, and fail over. Each commit
// appends its name to its records, so the last values show exactly which were saved.
func TestTimingAloneMisleadsNoWorker(t *testing.T) {
	lengthy.Test(t)
	for seed := range *timings {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mistime(t, seed)
		})
	}
}

type attempt struct {
	*sim.Call
	id      string
	names   []string
	granted bool
	letGo   bool // it has called Commit or Release
	commits bool
	lostAt  time.Duration
}

func mistime(t *testing.T, seed uint64) {
	const lease = time.Second
	w, rng := sim.New(sim.Config{Seed: seed, Shards: 1 + int(seed%2)}), rand.New(rand.NewPCG(seed, 3))
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	nearLease := func() time.Duration { return lease*7/10 + upTo(lease/2) }
	records, working := []string{"a", "b", "c", "d"}, true

	var attempts []*attempt
	last := map[string]*attempt{}
	var work func(c *sim.Client)
	work = func(c *sim.Client) {
		a := &attempt{id: fmt.Sprintf("<%d>", len(attempts))}
		var claims []wire.Claim
		for _, i := range rng.Perm(len(records))[:1+rng.IntN(2)] {
			a.names, claims = append(a.names, records[i]), append(claims, sim.Exclusive(records[i]))
		}
		slices.Sort(a.names)
		a.Call, attempts = c.Acquire(claims...), append(attempts, a)
		end := func(commits bool) {
			if a.letGo || a.Ended {
				return
			}
			if a.letGo, a.commits = true, commits; !commits {
				a.Release()
				return
			}
			var values []string
			for i := range a.names {
				values = append(values, a.Value(i)+a.id)
			}
			a.Commit(values...)
		}
		if rng.IntN(4) == 0 {
			w.After(upTo(2*lease), func() { end(false) })
		}
		a.Changed = func() {
			if a.Lost && a.lostAt == 0 {
				a.lostAt = w.Now()
			}
			if a.Granted && !a.granted {
				if a.granted = true; !a.Valid() {
					t.Errorf("%s is granted after its lease", a.id)
				}
				for _, name := range a.names {
					if b := last[name]; b != nil && !b.letGo && !a.letGo && (b.lostAt == 0 || w.Now()-b.lostAt < lease/10-time.Millisecond) {
						t.Errorf("%s gets %s at %v, and %s was told at %v", a.id, name, w.Now(), b.id, b.lostAt)
					}
					last[name] = a
				}
				w.After([]time.Duration{0, upTo(lease / 10), nearLease(), upTo(3 * lease)}[rng.IntN(4)], func() { end(rng.IntN(5) > 0) })
			}
			if a.Ended && working {
				w.After(upTo(lease/10), func() { work(c) })
			}
		}
	}
	var clients []*sim.Node
	for range 4 {
		c := w.AddClient(cluster.Worker, lease)
		clients = append(clients, c.Node)
		work(c)
		work(c)
	}

	var meddle func()
	meddle = func() {
		if !working {
			return
		}
		w.After(upTo(lease), meddle)
		victim, shard := clients[rng.IntN(len(clients))], uint16(rng.IntN(w.Shards))
		var match sim.Match
		switch rng.IntN(8) {
		case 0:
			w.Coordinators[rng.IntN(2)].Restart()
			return
		case 1:
			match = sim.Is[*wire.Notice]
		case 2:
			match = sim.From(w.Coordinators...)
		case 3, 4: // the witnesses cannot reach it either, or nothing would expire
			match = sim.To(victim)
		default:
			match = sim.From(victim)
		}
		rule := w.Hold(match, func(p *sim.Packet) bool { return p.Shard == shard })
		w.After(nearLease()*time.Duration(1+rng.IntN(2)), func() {
			held := rule.Held
			rule.Release()
			w.After(upTo(2*lease), func() {
				for _, p := range held {
					w.Deliver(p)
				}
			})
		})
	}
	meddle()
	w.Run(15 * time.Second)
	working = false
	w.Until(time.Minute, func() bool { return !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.Ended }) })
	w.Run(5 * time.Second)

	final, reader := map[string]string{}, w.AddClient(cluster.Worker, 0)
	for _, name := range records {
		final[name] = hold(t, reader, name).Value(0)
	}
	saved, lost := 0, 0
	for _, a := range attempts {
		copies := 0
		for _, name := range a.names {
			copies += strings.Count(final[name], a.id)
		}
		whole, acknowledged := copies == len(a.names), a.commits && a.Err == nil
		if !a.Ended || copies != 0 && !whole || whole != acknowledged && !errors.Is(a.Err, session.ErrUnknownOutcome) {
			t.Errorf("%s is in %d of %v; it has ended: %v, with %v", a.id, copies, a.names, a.Ended, a.Err)
		}
		if whole {
			saved++
		} else if errors.Is(a.Err, session.ErrLost) {
			lost++
		}
	}
	if t.Logf("%d calls, %d saved, %d lost", len(attempts), saved, lost); w.Err() != nil || saved == 0 {
		t.Error("nothing was saved, or:", w.Err())
	}
}

// The reader holds the lower shard, and hears nothing more of it. Its Get of the higher one is kept back until a transfer has come between.
func TestAGetWhoseHoldHasExpiredShowsNoHalfTransfer(t *testing.T) {
	w := newWorld(t, sim.Config{Shards: 2})
	names := w.File.Probes()
	worker, reader := w.AddClient(cluster.Worker, time.Second), w.AddClient(cluster.Reader, time.Second)
	inShard := func(n uint16) sim.Match { return func(p *sim.Packet) bool { return p.Shard == n } }
	higher := w.Hold(sim.From(reader.Node), inShard(1))
	get := reader.Get(names[0], names[1])
	if !w.Until(soon, func() bool { return len(higher.Held) > 0 }) {
		t.Fatal("the lower shard is never held")
	}
	lower := w.Hold(func(p *sim.Packet) bool { return p.From == reader.Node || p.To == reader.Node }, inShard(0))
	transfer := worker.Acquire(sim.Exclusive(names[0]), sim.Exclusive(names[1]))
	transfer.AwaitGrant(soon)
	if transfer.Commit("new", "new"); !transfer.AwaitEnd(soon) {
		t.Fatal("the transfer fails:", transfer.Err)
	}
	higher.Release()
	w.Run(2 * time.Second)
	lower.Release()
	if get.AwaitGrant(soon) {
		t.Errorf("the Get has %q and %q", get.Value(0), get.Value(1))
	} else if !errors.Is(get.Err, session.ErrLost) {
		t.Errorf("the Get ends with %v, not ErrLost", get.Err)
	}
}
