package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The home states its commit again twice a second, and the one witness that is left gets every copy.
func TestAShardResumesUnderABacklogOfParcels(t *testing.T) {
	lengthy.Test(t)
	w := start(t, sim.Config{Shards: 2})
	c, names, values := w.AddClient(cluster.Worker, time.Second), onEachShard(w, "")[:1], []string{"x"}
	for i := range 15 {
		names, values = append(names, onEachShard(w, fmt.Sprint(i, "/"))[1]), append(values, strings.Repeat("x", 60_000))
	}
	call := hold(t, c, names)
	decided := false
	down := w.Drop(func(p *sim.Packet) bool {
		f, ok := p.Message.(*wire.Frame)
		decided = decided || ok && p.Shard == 0 && len(f.Ops) > 60_000
		return decided && p.Shard == 1 && (!p.Abroad || p.To != w.Witnesses[0])
	})
	call.Commit(values...)
	w.Run(time.Second)
	c.Kill()
	w.Run(30 * time.Second)
	for _, n := range w.Servers() {
		n.Bandwidth = 100e6 / 8
	}
	epoch, sent := w.Certified(1).Epoch, 0
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Carried); ok && !p.Abroad {
			sent += m.Size()
		}
	})
	down.Remove()
	read := w.AddClient(cluster.Worker, 0).Acquire(sim.Shared(names[1]))
	if !read.AwaitGrant(5*time.Second) || read.Value(0) != values[1] {
		t.Fatalf("the transfer is not finished: %v", read.Err)
	}
	if w.Run(10 * time.Second); w.Certified(1).Epoch > epoch+1 || sent > 32<<20 {
		t.Errorf("%d epochs, and %d MiB of parcels within the shard", w.Certified(1).Epoch-epoch, sent>>20)
	}
}

func TestRequestsOverALimitWaitQuietly(t *testing.T) {
	w := start(t, sim.Config{})
	const plenty = 1 << 28
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: plenty, Tickets: 10, Bytes: plenty, Unread: plenty, Silence: time.Hour}
	}
	holder, c := hold(t, w.AddClient(cluster.Worker, 0), []string{"a"}), w.AddClient(cluster.Worker, 0)
	var calls []*sim.Call
	for range 100 {
		calls = append(calls, c.Apply(sim.Add("a", 1, 0)))
		w.Run(5 * time.Millisecond)
	}
	w.Run(2 * time.Second)
	frames := 0
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && len(f.Ops) > 0 {
			frames++
		}
	})
	if w.Run(5 * time.Second); frames == 0 || frames > 10 {
		t.Errorf("%d frames with requests in 5 s", frames)
	}
	try := c.Try(sim.Exclusive("a"))
	if try.AwaitEnd(time.Second); !errors.Is(try.Err, session.ErrBusy) {
		t.Errorf("a Try has ended: %v, with %v", try.Ended, try.Err)
	}
	holder.Release()
	for i, call := range calls {
		if !call.AwaitEnd(2*time.Second) || call.Err != nil {
			t.Fatalf("call %d has ended: %v, with %v", i, call.Ended, call.Err)
		}
	}
}

func TestABusyClientThatHearsNothingLosesItsLocks(t *testing.T) {
	w := start(t, sim.Config{})
	holder, deaf := hold(t, w.AddClient(cluster.Worker, 0), []string{"a"}), w.AddClient(cluster.Worker, 5*time.Second)
	deaf.Acquire(sim.Exclusive("a"))
	w.Run(time.Second)
	w.Drop(sim.To(deaf.Node))
	holder.Release()
	next := w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("a"))
	for range 7 {
		deaf.Apply(sim.Add("b", 1, 0))
		w.Run(2 * time.Second)
	}
	if !next.Granted {
		t.Error("the lock has not passed on in three leases")
	}
}

func TestAReleaseInTimeIsNotLostForItsSlowAnswer(t *testing.T) {
	for late, want := range map[time.Duration]error{0: nil, 4600 * time.Millisecond: session.ErrLost} {
		w := start(t, sim.Config{})
		c := w.AddClient(cluster.Worker, 5*time.Second)
		call := hold(t, c, []string{"a"})
		outage := w.Isolate(w.Witnesses...)
		w.Run(late)
		call.Release()
		w.Run(6 * time.Second)
		outage.Remove()
		if call.AwaitEnd(10 * time.Second); !call.Ended || !errors.Is(call.Err, want) {
			t.Errorf("after %v it has ended: %v, with %v", late, call.Ended, call.Err)
		}
	}
}
