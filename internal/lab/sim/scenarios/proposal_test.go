package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has what can happen between a batch's proposal and its header.

// propose sends only a batch's proposal, and lets the witnesses echo it to one another. It returns well within their wait for the header.
func (s *stage) propose(b *batch, nodes ...*sim.Node) {
	proposed, _ := liar.Halves(s.leaderOf(b).Member, &b.Batch)
	s.sendHalf(b, proposed, nodes)
}

// complete sends only its header.
func (s *stage) complete(b *batch, nodes ...*sim.Node) {
	_, completion := liar.Halves(s.leaderOf(b).Member, &b.Batch)
	s.sendHalf(b, completion, nodes)
}

func (s *stage) sendHalf(b *batch, half wire.Message, nodes []*sim.Node) {
	s.lets = sim.Is[*wire.Echo]
	for _, n := range nodes {
		s.leaderOf(b).Send(0, n, half)
	}
	s.Run(5 * time.Millisecond)
	s.lets = nil
}

// twin is b under another header, which the leader signs.
func (s *stage) twin(b *batch, edit func(*wire.Header)) *batch {
	twin := *b
	edit(&twin.Header)
	twin.Position = twin.Header.Position(s.File.ID)
	twin.Header.Signature = s.leaderOf(b).Member.Key.Sign(twin.Hash)
	return &twin
}

func logEnd(n *sim.Node) uint64 {
	_, last := n.Witness(0).Store.Bounds()
	return last
}

func holds(n *sim.Node, charge evidence.Charge) bool {
	return slices.ContainsFunc(n.Witness(0).Evidence(), func(v *evidence.Verdict) bool { return v.Charge == charge })
}

func TestAProposalIsReplayedAtOnceAndStoredOnlyWithItsHeader(t *testing.T) {
	for name, wait := range map[string]time.Duration{"while the replay waits": 0, "after the replay is undone": 200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			x := s.next("x")
			s.propose(x, s.all...)
			s.never(!s.a.Witness(0).Ledger.Busy(), "the replay waits for the header")
			s.Run(wait)
			s.never(wait > 0 && s.a.Witness(0).Ledger.Busy(), "a header that does not come stops the witness")
			s.never(s.a.Witness(0).Ledger.Tip() != s.base.Position || logEnd(s.a) != s.base.Index, "a batch is in the log without its header")
			sentAt := s.a.Wall()
			s.complete(x, s.all...)
			s.never(!s.certified(x), "the header does not complete the batch")
			for _, signer := range s.certificate(x, 1).Signers {
				s.never(signer.Seen < sentAt-int64(time.Millisecond), "the certificate is dated before the header was sent")
			}
			s.end()
		})
	}
}

func TestAPauseDuringAReplayDoesNotLengthenTheWaitForItsHeader(t *testing.T) {
	s := newStage(t)
	x := s.next("x")
	proposed, _ := liar.Halves(s.leaderOf(x).Member, &x.Batch)
	s.lets = sim.Is[*wire.Echo]
	for _, n := range s.all {
		s.leaderOf(x).Send(0, n, proposed)
	}
	s.need(s.Until(5*time.Millisecond, s.a.Witness(0).Ledger.Busy), "A begins to replay the proposal")
	s.lets = nil
	s.a.Pause()
	s.Run(10 * time.Second)
	s.a.Resume()
	s.Run(200 * time.Millisecond)
	s.never(s.a.Witness(0).Ledger.Busy(), "A is still deaf to its peers")
	s.end()
}

func TestAProposalWithoutItsHeaderLeavesNoTraceAfterAFailover(t *testing.T) {
	for name, befall := range map[string]func(*sim.Node){"nothing": func(*sim.Node) {}, "a kill": (*sim.Node).Restart, "a power cut": (*sim.Node).Reboot} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			x := s.next("x")
			s.propose(x, s.all...)
			s.need(s.a.Witness(0).Ledger.Busy(), "A has replayed the proposal")
			befall(s.a)
			s.end()
			s.never(s.certified(x), "it was certified")
		})
	}
}

// Such a header would share the echoes of the true one, so two batches could be stored in one place.
func TestNoOtherHeaderIsStoredForAProposal(t *testing.T) {
	for name, edit := range map[string]func(*wire.Header){
		"another file version": func(h *wire.Header) { h.FileVersion++ },
		"another body":         func(h *wire.Header) { h.Body[0]++ },
		"another root":         func(h *wire.Header) { h.Root[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			x := s.next("x")
			twin := s.twin(x, edit)
			s.propose(x, s.all...)
			s.complete(twin, s.c)
			s.complete(x, s.a, s.b)
			s.need(s.certified(x), "A and B certify the true header")
			s.never(stored(twin, s.c) || logEnd(s.c) != s.base.Index, "C has stored the other")
			s.talk(s.all...)
			s.never(!holds(s.c, evidence.Forked), "C has no proof of the fork")
			s.end()
		})
	}
}

func TestAHeaderThatIsNotSignedIsNotStored(t *testing.T) {
	s := newStage(t)
	x := s.next("x")
	s.propose(x, s.all...)
	spoilt := *x
	spoilt.Header.Signature[0]++
	s.complete(&spoilt, s.all...)
	s.never(stored(x, s.a) || logEnd(s.a) != s.base.Index, "A has stored it")
	s.end()
}

// B has echoed y. If x's header let it echo a child of x, that echo would count for x too.
func TestAnEchoFollowsOnlyTheHeaderOfTheLastOne(t *testing.T) {
	s := newStage(t)
	x, y := s.next("x"), s.next("y")
	child := s.cut(x, "", wire.Body{})
	s.propose(x, s.a)
	s.propose(y, s.b, s.c)
	s.complete(x, s.a, s.b)
	s.complete(y, s.c)
	s.need(stored(y, s.c), "C stores y")
	s.propose(child, s.a, s.b)
	s.complete(child, s.a)
	s.never(s.echoed(child, s.b) || stored(x, s.a), "an epoch has two chains")
	s.end()
}

// C never hears the echoes of the rival, nor any header from the leader.
func TestAProposalThatTheLogContradictsIsProved(t *testing.T) {
	s := newStage(t)
	x, y := s.next("x"), s.next("y")
	proposed, _ := liar.Halves(s.leaderOf(y).Member, &y.Batch)
	s.leaderOf(y).Send(0, s.c, proposed)
	s.certify(x, s.a, s.b)
	s.flow(time.Second, func(p *sim.Packet) bool {
		return without(p, preVote) || sim.Is[*wire.Fetch](p) || sim.Is[*wire.Fetched](p)
	}, func() bool { return stored(x, s.c) })
	s.need(stored(x, s.c), "C catches up")
	s.never(!holds(s.c, evidence.Forked), "C has no proof of the fork")
	s.end()
}

// No witness has the echoes to replay the batch, so none finds the false root by itself.
func TestEchoesShowTheWitnessesOneAnothersHeaders(t *testing.T) {
	s := newStageOf(t, 5)
	x := s.next("x")
	s.give(x, s.a)
	s.give(s.twin(x, func(h *wire.Header) { h.Root[0]++ }), s.b)
	s.need(!holds(s.b, evidence.Forked), "B has seen one header")
	s.flow(100*time.Millisecond, sim.Is[*wire.Echo], nil)
	s.never(!holds(s.b, evidence.Forked), "B has no proof of the fork")
	s.end()
}

func TestALostHalfOfABatchCostsNoEpoch(t *testing.T) {
	for name, half := range map[string]sim.Match{"proposal": sim.Is[*wire.Proposed], "header": sim.Is[*wire.Batch]} {
		for _, witnesses := range []int{1, 3} {
			t.Run(fmt.Sprintf("the %s, to %d", name, witnesses), func(t *testing.T) {
				w := newWorld(t, sim.Config{Witnesses: 3})
				client := w.AddClient(cluster.Worker, 0)
				commit(t, hold(t, client, "x"), "first")
				epoch := w.Certified(0).Epoch
				w.After(10*time.Millisecond, w.Drop(half, sim.To(w.Witnesses[:witnesses]...)).Remove)
				commit(t, hold(t, client, "x"), "second")
				index := w.Certified(0).Index
				if !w.Until(200*time.Millisecond, func() bool { return logEnd(w.Witnesses[0]) >= index }) || w.Certified(0).Epoch != epoch {
					t.Errorf("a witness is left at batch %d of %d, in epoch %d", logEnd(w.Witnesses[0]), index, w.Certified(0).Epoch)
				}
			})
		}
	}
}

func TestALeaderThatKeepsHeadersBackIsReplacedAsASilentOneIs(t *testing.T) {
	for name, dropped := range map[string]sim.Match{"headers": sim.Is[*wire.Batch], "whole batches": sim.IsBatch} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sim.Config{Witnesses: 3})
			client := w.AddClient(cluster.Worker, 0)
			commit(t, hold(t, client, "x"), "first")
			began := w.Now()
			w.Drop(sim.From(w.Leader(0)), dropped)
			commit(t, hold(t, client, "x"), "second")
			if took := w.Now() - began; took > 800*time.Millisecond { // the log may stand still for 600 ms
				t.Errorf("a write takes %v", took)
			}
		})
	}
}

// The leader has proposed many batches before the write is made, and keeps the log growing with their headers alone.
func TestDrippingHeadersWinsALeaderNoTimeToHoldAWrite(t *testing.T) {
	w := newWorld(t, sim.Config{Witnesses: 3})
	client := w.AddClient(cluster.Worker, 0)
	hold(t, client, "keeps the shard busy")
	leader := w.Leader(0)
	headers := w.Hold(sim.From(leader), sim.Is[*wire.Batch])
	for i := range 15 {
		client.Acquire(sim.Shared(fmt.Sprint(i)))
		w.Run(25 * time.Millisecond)
	}
	headers.Remove()
	w.Drop(sim.From(leader), sim.IsBatch)
	w.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("x"))
	base := logEnd(w.Witnesses[0])
	for _, p := range headers.Held {
		w.After(time.Duration(p.Header().Index-base-1)*300*time.Millisecond, func() { w.Deliver(p) })
	}
	if !w.Until(1600*time.Millisecond, func() bool { return holds(w.Witnesses[0], evidence.WithheldFrame) }) {
		t.Errorf("no delay record after %d batches", logEnd(w.Witnesses[0])-base)
	}
}
