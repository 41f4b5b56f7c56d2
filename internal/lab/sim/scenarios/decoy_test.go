package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// relayWrite gives these witnesses a worker's first write, which the leader never stamps.
func (s *stage) relayWrite(overdue bool, nodes ...*sim.Node) {
	worker := (&lt.Log{Fixture: s.Fixture, Ledger: s.ledgerAt(s.base), Now: s.a.Wall()}).Worker(99)
	f := worker.Frame(lt.Acquire(1, lock.Exclusive, "held"))
	m := &wire.Relay{Hello: wire.Hello{Session: f.Session}, Opener: f.Opener(), Frames: []wire.Frame{f}, Overdue: overdue}
	for _, n := range nodes {
		n.Do(0, func() { n.Witness(0).Receive(core.Peer{Role: cluster.Worker, N: 99, Key: m.Opener.Key}, m) })
	}
}

// C is sent another proposal before the write, and then fetches the batch that overtakes the write.
func TestAnEarlyProposalOfAnotherBodyExcusesNoBatchFromAHold(t *testing.T) {
	for name, decoy := range map[string]bool{"with the decoy": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			if decoy {
				s.propose(s.next("decoy"), s.c)
			}
			s.relayWrite(false, s.b, s.c)
			s.Run(20 * time.Millisecond)
			late := s.next("late")
			s.propose(late, s.all...)
			s.complete(late, s.all...)
			s.flow(300*time.Millisecond, func(p *sim.Packet) bool {
				return without(p, preVote) || sim.Is[*wire.Fetch](p) || sim.Is[*wire.Fetched](p)
			}, nil)
			s.need(!slices.ContainsFunc(s.all, func(n *sim.Node) bool { return !stored(late, n) }), "all store the batch")
			s.need(len(s.certificate(late, 1).Signers) > 0, "A, which has not seen the write, countersigns")
			s.never(s.certified(late), "a batch has overtaken a write that f+1 witnesses had taken up")
		})
	}
}

// A session's first write needs the ledger, which the leader keeps busy with a proposal whose header it holds back.
func TestALateHeaderWinsNoTimeToOvertakeAFirstWrite(t *testing.T) {
	for name, overdue := range map[string]bool{"a plain relay": false, "a knock or a repeat": true} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			x := s.next("x")
			late := s.cut(x, "late", wire.Body{})
			s.propose(x, s.all...)
			s.relayWrite(overdue, s.b, s.c)
			s.Run(s.File.Tolerance + time.Millisecond)
			s.need(s.b.Witness(0).Ledger.Busy() && s.c.Witness(0).Ledger.Busy(), "the replays still wait for the header")
			s.propose(late, s.all...)
			s.complete(x, s.all...)
			s.complete(late, s.all...)
			s.Run(20 * time.Millisecond)
			s.need(s.certified(x) && stored(late, s.b) && stored(late, s.c), "the first batch is certified, and the second stored")
			s.need(len(s.certificate(late, 1).Signers) > 0, "A, which has not seen the write, countersigns")
			s.never(s.certified(late), "a batch has overtaken a write that had reached f+1 witnesses")
		})
	}
}
