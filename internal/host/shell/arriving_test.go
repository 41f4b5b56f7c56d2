package shell

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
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

func linkOfKey(t *testing.T, key int) *link {
	k := &link{loop: new(Loop), peer: core.Peer{Key: sig.PublicKey{byte(key), byte(key >> 8)}}}
	k.ctx, k.cancel = context.WithCancelCause(t.Context())
	return k
}

func TestLongMessagesTakeOnlyTheirRoomHoweverSlowTheyAre(t *testing.T) {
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
					done := a.await(linkOfKey(t, i%c.keys), 1<<20)
					time.Sleep(time.Second)
					done()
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
		"one":                {1, 0, wire.MaxClientMessage, false, deadAfter},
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
			if done := a.await(k, c.size); time.Since(began) != c.want || (done == nil) != c.ended {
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
	knownbug.Shows(t, "frozen-writers-delay-their-key", waited > 2*time.Second, "a large message waits for "+waited.String())
}

// drip has a key take room for messages of these sizes, of which a byte then comes every second.
func drip(t *testing.T, a *arrivals, key int, sizes ...int) {
	for _, size := range sizes {
		k := linkOfKey(t, key)
		a.try(k, size)
		go func() {
			for k.ctx.Err() == nil {
				select {
				case <-time.After(time.Second):
					k.noteBytes()
				case <-k.ctx.Done():
				}
			}
		}()
	}
}

// A relay that finds no room is skipped, and its write then lacks the witnesses' protection.
func TestOneKeyLeavesRoomForTheRelaysOfOthers(t *testing.T) {
	for _, sizes := range [][]int{{wire.MaxClientMessage}, {wire.MaxClientMessage - 1, wire.MaxClientMessage, fullFrame}} {
		synctest.Test(t, func(t *testing.T) {
			a, relays := newArrivals(8), 0
			drip(t, a, 0, sizes...)
			for a.try(linkOfKey(t, 1), 64<<10) != nil {
				relays++
			}
			if relays < 50 || a.bytes > a.room+2*wire.MaxClientMessage {
				t.Errorf("beside %v, %d relays have room, and %d bytes count", sizes, relays, a.bytes)
			}
		})
	}
}

func TestSlowSendersOfTwoKeysDelayNoThird(t *testing.T) {
	var admitted bool
	synctest.Test(t, func(t *testing.T) {
		a, k := newArrivals(8), linkOfKey(t, 2)
		drip(t, a, 0, wire.MaxClientMessage)
		drip(t, a, 1, wire.MaxClientMessage)
		defer time.AfterFunc(time.Minute, func() { k.cancel(nil) }).Stop()
		admitted = a.await(k, 64<<10) != nil
	})
	knownbug.Shows(t, "slow-senders-keep-their-room", !admitted, "a long message waits for over a minute")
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
