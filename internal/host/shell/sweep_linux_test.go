package shell

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sweptLink is a worker's link to a witness, with the leader's.
type sweptLink struct {
	*probe
	t              *testing.T
	leader, worker *Conn
	sent, taken    uint64 // relays
}

func newSweptLink(t *testing.T) *sweptLink {
	n := newNetwork(t)
	s := &sweptLink{probe: n.serve(n.Witness(0)), t: t}
	s.loop.crowd.room = 1
	s.leader, s.worker = n.dial(n.Coordinator(0), core.Witness(0)), n.dial(n.Client(cluster.Worker, 0), core.Witness(0))
	return s
}

func (s *sweptLink) write(c *Conn, m wire.Message) {
	if err := c.Send(m); err != nil {
		s.t.Fatal(err)
	}
}

func (s *sweptLink) relay(bytes int) {
	s.sent++
	s.write(s.worker, &wire.Relay{Confirm: s.sent, Frames: []wire.Frame{{Number: 2, Ops: make([]byte, bytes)}}})
}

// take waits for all that was relayed, in order, and returns the last.
func (s *sweptLink) take() (last *wire.Relay) {
	for s.taken < s.sent {
		if m, ok := next(s.t, s.got).m.(*wire.Relay); ok {
			if s.taken++; m.Confirm != s.taken {
				s.t.Fatalf("relay %d has come in place of %d", m.Confirm, s.taken)
			}
			last = m
		}
	}
	return last
}

func (s *sweptLink) swept() bool {
	s.loop.sweeper.mu.Lock()
	defer s.loop.sweeper.mu.Unlock()
	return len(s.loop.sweeper.links) > 0
}

// keepBusy sends proposals and relays until the link is swept.
func (s *sweptLink) keepBusy() {
	for until := time.Now().Add(patience); !s.swept(); s.take() {
		if time.Now().After(until) {
			s.t.Fatal("the link is never swept")
		}
		s.write(s.leader, new(wire.Proposed))
		s.relay(1)
	}
}

func TestASweptRelayNeedsNoProposalAndIsDatedNoLaterThanItCame(t *testing.T) {
	s := newSweptLink(t)
	for dated := 0; dated < 20; {
		s.keepBusy()
		// No sweep can take it before the lock is free, which is over a millisecond after it has come.
		s.loop.sweeper.mu.Lock()
		swept := len(s.loop.sweeper.links) > 0
		s.relay(1)
		time.Sleep(time.Millisecond)
		s.loop.sweeper.mu.Unlock()
		if m := s.take(); swept && m.Unread < time.Millisecond {
			t.Fatalf("it counts as unread for %v", m.Unread)
		} else if swept {
			dated++
		}
	}
	eventually(t, "a quiet link is no longer swept", func() bool { return !s.swept() })
	if s.relay(1); s.take().Unread != 0 {
		t.Error("a relay that woke its reader counts as unread")
	}
}

func TestASweptLinkKeepsItsOrderWhateverItBringsAndIsSeenToEnd(t *testing.T) {
	s := newSweptLink(t)
	for range 50 {
		s.keepBusy()
		for _, bytes := range []int{1, clientLot, 1, 2 * core.LongMessage, 1} {
			s.relay(bytes)
			s.write(s.leader, new(wire.Proposed))
		}
		s.take()
	}
	s.keepBusy()
	s.worker.Close()
	if peer := next(t, s.down); peer.Role != cluster.Worker {
		t.Errorf("%v is down", peer)
	}
}
