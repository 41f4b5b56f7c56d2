package shell

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (a *arrivals) queued() (n int) {
	a.change(func() { n = len(a.waiting) })
	return n
}

func newArrivals(mib int64) *arrivals {
	return &arrivals{room: mib << 20, byKey: map[sig.PublicKey]int64{}, parties: map[party]map[*longMessage]bool{}}
}

var zeros = make([]byte, wire.MaxClientMessage)

func linkOfKey(t *testing.T, key int) *link {
	k := &link{loop: new(Loop), peer: core.Peer{Key: sig.PublicKey{byte(key), byte(key >> 8)}}}
	k.ctx, k.cancel = context.WithCancelCause(t.Context())
	return k
}

func TestLongMessagesTakeOnlyTheirRoomHoweverSlowTheCoreIs(t *testing.T) {
	for name, c := range map[string]struct {
		mib        int64
		keys, want int
	}{
		"ample":     {400, 1, 300},
		"some":      {100, 1, 100},
		"little":    {4, 1, 4},
		"many keys": {4, 300, 12},
	} {
		synctest.Test(t, func(t *testing.T) {
			var readers sync.WaitGroup
			a, began := newArrivals(c.mib), time.Now()
			for i := range 300 {
				readers.Go(func() {
					m := a.await(linkOfKey(t, i%c.keys), 1<<20)
					m.add(zeros[:m.size])
					time.Sleep(time.Second)
					m.done()
				})
			}
			if synctest.Wait(); 300-a.queued() != c.want {
				t.Errorf("%s: %d are read at once, want %d", name, 300-a.queued(), c.want)
			}
			readers.Wait()
			if took := time.Since(began); took != time.Duration(300/c.want)*time.Second || a.bytes != 0 || len(a.parties) != 0 {
				t.Errorf("%s: after %v, %d bytes of %d keys still count", name, took, a.bytes, len(a.parties))
			}
		})
	}
}

func TestSendersThatHaveStoppedStarveNobody(t *testing.T) {
	for name, c := range map[string]struct {
		stopped, key, size int
		ended              bool
		want               time.Duration
	}{
		"one":                {1, 0, wire.MaxClientMessage, false, slowAfter},
		"many":               {1000, 0, wire.MaxClientMessage, false, slowAfter},
		"an ordinary frame":  {1000, 0, fullFrame, false, 0},
		"of another key":     {1000, 1, wire.MaxClientMessage, false, 0},
		"the link has ended": {1000, 0, wire.MaxClientMessage, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newArrivals(4)
			for range c.stopped {
				go a.await(linkOfKey(t, 0), wire.MaxClientMessage)
			}
			synctest.Wait()
			k, began := linkOfKey(t, c.key), time.Now()
			if c.ended {
				k.cancel(nil)
			}
			if m := a.await(k, c.size); time.Since(began) != c.want || (m == nil) != c.ended {
				t.Errorf("%s: it waits for %v, want %v", name, time.Since(began), c.want)
			}
		})
	}
}

func TestManySendersThatHaveStoppedHardlyDelayTheirKey(t *testing.T) {
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		a, began := newArrivals(8), time.Now()
		for range 100 {
			go a.await(linkOfKey(t, 0), 1<<20)
		}
		synctest.Wait()
		a.await(linkOfKey(t, 0), 1<<20)
		waited = time.Since(began)
	})
	if waited > 2*time.Second {
		t.Errorf("a large message waits for %v", waited)
	}
}

// trickle brings a message's bytes evenly over so long a time, and reports whether it has kept its room.
func trickle(m *longMessage, over time.Duration) bool {
	const every = 70 * time.Millisecond
	defer m.done()
	steps := int64(over / every)
	for i := range steps {
		select {
		case <-time.After(every):
			m.add(zeros[m.size*i/steps : m.size*(i+1)/steps])
		case <-m.link.ctx.Done():
			return false
		}
	}
	_, dropped := m.whole()
	return !dropped
}

// drip has a key take room for messages of these sizes, which then come just too fast to count as stopped.
func drip(t *testing.T, a *arrivals, key int, sizes ...int) {
	for _, size := range sizes {
		if m := a.try(linkOfKey(t, key), size, false); m != nil {
			go trickle(m, strides*slowAfter/2)
		}
	}
}

// A relay that finds no room is skipped, and its write then lacks the witnesses' protection.
func TestOneKeyLeavesRoomForTheRelaysOfOthers(t *testing.T) {
	for _, sizes := range [][]int{{wire.MaxClientMessage}, {wire.MaxClientMessage - 1, wire.MaxClientMessage, fullFrame}} {
		synctest.Test(t, func(t *testing.T) {
			a, relays := newArrivals(8), 0
			drip(t, a, 0, sizes...)
			for a.try(linkOfKey(t, 1), 64<<10, true) != nil {
				relays++
			}
			if relays < 50 || a.bytes > a.room+2*wire.MaxClientMessage {
				t.Errorf("beside %v, %d relays have room, and %d bytes count", sizes, relays, a.bytes)
			}
		})
	}
}

// The slow senders dial again whenever they lose a link.
func TestSlowSendersKeepNobodyOut(t *testing.T) {
	for name, c := range map[string]struct {
		keys, links, theirs int
		key, size           int
		within              time.Duration // if it is under slowAfter, a relay has room at once
	}{
		"two keys":                   {2, 20, wire.MaxClientMessage, 999, 64 << 10, watchEvery},
		"two keys and a large write": {2, 20, wire.MaxClientMessage, 999, 1 << 20, watchEvery},
		"seven keys":                 {7, 40, 16<<20/7 + 1, 999, 1 << 20, watchEvery},
		"a hundred keys":             {100, 100, 200 << 10, 999, 64 << 10, watchEvery},
		"keys that each have less":   {32, 32, 512 << 10, 999, 1 << 20, 2 * time.Second},
		"its own key":                {1, 100, 1 << 20, 0, 1 << 20, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newArrivals(8)
			for i := range c.links {
				go func() {
					for t.Context().Err() == nil {
						if m := a.await(linkOfKey(t, i%c.keys), c.theirs); m != nil {
							trickle(m, strides*slowAfter/2)
						}
					}
				}()
			}
			for range 5 {
				time.Sleep(1234 * time.Millisecond)
				if c.within < slowAfter {
					relay := a.try(linkOfKey(t, c.key), c.size, true)
					if relay == nil || !trickle(relay, slowAfter/2) {
						t.Fatalf("%s: a relay is skipped", name)
					}
				}
				began := time.Now()
				m := a.await(linkOfKey(t, c.key), c.size)
				if waited := time.Since(began); waited > c.within || !trickle(m, slowAfter/2) {
					t.Fatalf("%s: a message waits for %v, or loses its room", name, waited)
				}
				a.change(func() {
					if a.bytes > a.room+2*wire.MaxClientMessage {
						t.Errorf("%s: %d bytes count", name, a.bytes)
					}
				})
			}
		})
	}
}

// Eight or more messages are read at a time, so to displace one in each second wastes about an eighth. That one is sent again.
func TestWritersOnAThinLinkLoseLittleOfIt(t *testing.T) {
	const writers, each = 64, 7 * time.Second
	for _, keys := range []int{1, 3, writers} {
		synctest.Test(t, func(t *testing.T) {
			var all sync.WaitGroup
			var wasted atomic.Int64
			a := newArrivals(8)
			for i := range writers {
				all.Go(func() {
					for {
						m, began := a.await(linkOfKey(t, i%keys), 1<<20), time.Now()
						if trickle(m, each) {
							return
						}
						wasted.Add(int64(time.Since(began)))
					}
				})
			}
			if all.Wait(); time.Duration(wasted.Load()) > writers*each/4 {
				t.Errorf("%d keys send for %v in vain, and for %v to some end", keys, time.Duration(wasted.Load()), writers*each)
			}
		})
	}
}

// smallWitness has room for one long message.
func smallWitness(t *testing.T, n *network) *probe {
	w := n.start(n.Witness(0))
	w.shell.KeepTo(core.Budget{Arriving: 1}, 1)
	if err := w.shell.serve(n.ports["witness-0"]); err != nil {
		t.Fatal(err)
	}
	return w
}

func TestANodeWithoutRoomLeavesLongMessagesInTheirSockets(t *testing.T) {
	n := newNetwork(t)
	w := smallWitness(t, n)
	var links []*Conn
	for range 16 {
		links = append(links, n.dial(n.Client(cluster.Worker, 0), core.Witness(0)))
	}
	release := hold(t, w)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer release()
	for _, c := range links {
		senders.Go(func() {
			if err := c.Send(&wire.Frame{Number: 2, Ops: make([]byte, 1<<20)}, &wire.Hello{}); err != nil {
				t.Error(err)
			}
		})
	}
	eventually(t, "a long message waits", func() bool { return w.shell.arrivals.queued() > 0 })
	release()
	seen := map[core.Peer]bool{}
	for range 2 * len(links) {
		got := next(t, w.got)
		if _, large := got.m.(*wire.Frame); large == seen[got.from] {
			t.Fatalf("a %T is out of order", got.m)
		}
		seen[got.from] = true
	}
}

func TestARelayWithoutRoomKeepsNoPleaWaiting(t *testing.T) {
	n := newNetwork(t)
	w := smallWitness(t, n)
	c := n.dial(n.Client(cluster.Worker, 0), core.Witness(0))
	relay := wire.Append(nil, &wire.Relay{Frames: []wire.Frame{{Number: 2, Ops: make([]byte, 50<<10)}}})
	for _, sated := range []bool{true, false} {
		told := make(chan bool, 1)
		w.loop.Do(func() { w.loop.sate(sated); told <- true })
		next(t, told)
		var err error
		for gone := 0; gone < len(relay) && err == nil; {
			gone, err = c.sendPiece(relay, gone)
		}
		if err := errors.Join(err, c.Send(new(wire.Plea))); err != nil {
			t.Fatal(err)
		}
		if _, first := next(t, w.got).m.(*wire.Plea); first != sated {
			t.Errorf("without room: %v, but the relay was skipped: %v", sated, first)
		}
	}
}

func TestARelayThatLosesItsRoomKeepsItsLink(t *testing.T) {
	n := newNetwork(t)
	w := smallWitness(t, n)
	relayOf := func(size int) *wire.Relay {
		return &wire.Relay{Frames: []wire.Frame{{Number: 2, Ops: zeros[:size]}}}
	}
	// Nobody decodes this one.
	endless := append([]byte{relayTag}, zeros[1:]...)
	var slow []*Conn
	for key := range 2 {
		c := n.dial(n.Client(cluster.Worker, key), core.Witness(0))
		if _, err := c.sendPiece(endless, 0); err != nil {
			t.Fatal(err)
		}
		slow = append(slow, c)
		eventually(t, "it has room", func() (has bool) {
			a := &w.shell.arrivals
			a.change(func() { has = len(a.byKey) == key+1 })
			return has
		})
	}
	if err := n.dial(n.Client(cluster.Worker, 2), core.Witness(0)).Send(relayOf(50 << 10)); err != nil {
		t.Fatal(err)
	}
	if m, ok := next(t, w.got).m.(*wire.Relay); !ok || len(m.Frames[0].Ops) != 50<<10 {
		t.Fatal("the third key's relay has not come")
	}
	var err error
	for gone := core.PieceBytes; gone < len(endless) && err == nil; {
		gone, err = slow[1].sendPiece(endless, gone)
	}
	if err := errors.Join(err, slow[1].Send(new(wire.Plea))); err != nil {
		t.Fatal(err)
	}
	if _, ok := next(t, w.got).m.(*wire.Plea); !ok {
		t.Error("the plea behind the dropped relay has not come")
	}
}
