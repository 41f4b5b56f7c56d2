package liar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// junk is an unsigned batch that claims to open an epoch.
func junk(from *sim.Node, epoch wire.Epoch, padding int) *wire.Batch {
	body := &wire.Body{ViewChanges: make([]wire.ViewChange, 1), Grants: make([]wire.Contested, padding/len(codec.Append(nil, new(wire.Contested))))}
	b := &wire.Batch{Body: codec.Append(nil, body)}
	b.Header = wire.Header{Epoch: epoch, Index: 1 << 40, Leader: from.Member.Credential.Key, Body: body.Hash()}
	return b
}

// catches has the leader cheat, and demands that its first lie convicts it in time.
func (w *world) catches(cheat string, charge evidence.Charge) {
	w.t.Helper()
	w.contend(20 * ms)
	w.Run(200 * ms)
	leader := w.Leader(0)
	w.cheat(leader, cheat)
	w.need("the lie", w.Until(5*time.Second, func() bool { return w.lied[leader] != 0 }))
	epoch := w.Certified(0).Epoch
	w.need(charge.String(), w.within(2*time.Second, func() bool {
		v := w.charged(w.Witnesses[0], leader, charge)
		return v != nil && v.Deposes && v.Epoch == epoch
	}))
}

func TestUnsignedJunkCrowdsOutNoLaterFinding(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Witnesses: 5})
	leader := w.Leader(0)
	for n := range 512 {
		leader.Send(0, w.Witnesses[n%5], junk(leader, wire.Epoch(1<<30+n), 0))
		leader.Send(0, w.Witnesses[n%5], junk(leader, wire.Epoch(1<<40+n), 0)) // of a set that nobody knows
		w.Run(5 * ms)
	}
	w.catches("release-unasked", evidence.WrongResult)
	w.need("another leader", w.Until(time.Second, func() bool { return w.Leader(0) != leader }))
}

func TestThreeLargeBatchesCrowdOutNoLaterProof(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := newWorld(t, sim.Config{})
	for n := range 4 {
		for _, c := range w.Coordinators {
			b := junk(c, wire.Epoch(n/3<<40+1<<30+n), 11<<20) // the last is of a set that nobody knows
			b.Header.Signature = c.Member.Key.Sign(b.Header.Digest(w.File.ID))
			c.Send(0, w.Witnesses[0], b)
		}
		w.Run(50 * ms)
	}
	w.Run(2 * time.Second)
	w.need("the junk's proof", w.charged(w.Witnesses[1], w.Leader(0), evidence.FalseOpening) != nil)
	w.catches("reorder-frames", evidence.Reordered)
}

func TestJunkAboutAComingEpochExcusesNoCheatInIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Coordinators: 1})
	leader, next := w.Leader(0), w.Certified(0).Epoch+1
	for _, n := range w.Witnesses {
		leader.Send(0, n, junk(leader, next, 0))
	}
	w.Run(50 * ms)
	leader.Restart()
	w.need("that epoch", w.Until(time.Second, func() bool { return w.Certified(0).Epoch == next }))
	w.catches("reorder-frames", evidence.Reordered)
}

// opener is a coordinator that logs no certificate. Once it may cut no other batch, it only opens
// epochs: it pads each new-view batch with copies of a true notice, and then says that it has restarted.
type opener struct {
	core.Env
	member         *cluster.Member
	book           *ledger.Ledger
	padding        []wire.Notice
	boot           wire.Run
	viewChanges    []wire.ViewChange
	newViews       int // padded
	cutAt, offerAt time.Duration
}

func (o *opener) Disconnected(core.Peer) {}

func (o *opener) toWitnesses(m wire.Message) {
	for n := range o.member.File.Shards[0].Witnesses {
		o.Send(core.Witness(n), m)
	}
}

func (o *opener) Receive(_ core.Peer, m wire.Message) {
	file := o.member.File
	s, ok := m.(*wire.ViewChange)
	if !ok || s.Epoch <= o.book.Tip().Epoch || s.Leader.Boot != o.boot {
		return
	}
	o.viewChanges = append(slices.DeleteFunc(o.viewChanges, func(old wire.ViewChange) bool { return old.Epoch != s.Epoch || old.Witness == s.Witness }), *s)
	if slices.SortFunc(o.viewChanges, func(a, b wire.ViewChange) int { return int(a.Witness) - int(b.Witness) }); !verify.Enough(&file.Shards[0], o.viewChanges) {
		return
	}
	parent := verify.Highest(o.viewChanges).Tip
	for o.book.Tip() != parent {
		o.book.Undo()
	}
	body := &wire.Body{ViewChanges: o.viewChanges}
	if parent.Index >= wire.MaxUnsettled {
		body.Notices, o.newViews = o.padding, o.newViews+1
	}
	o.viewChanges = nil
	o.cut(s.Epoch, body)
}

func (o *opener) cut(epoch wire.Epoch, body *wire.Body) {
	file, parent := o.member.File, o.book.Tip()
	b := &wire.Batch{Body: codec.Append(nil, body)}
	if _, err := o.book.Extend(body, func(r *ledger.Result) (wire.Position, error) {
		b.Header = wire.Header{Rules: wire.Rules, Epoch: epoch, Index: parent.Index + 1, Leader: o.member.Credential.Key, Prev: parent.Hash, Body: body.Hash(), Root: r.Tree.Root()}
		return b.Header.Position(file.ID), nil
	}); err != nil {
		panic(err)
	}
	b.Header.Signature = o.member.Key.Sign(b.Header.Digest(file.ID))
	o.toWitnesses(b)
	o.cutAt = o.Now()
}

func (o *opener) Step() time.Duration {
	if tip := o.book.Tip(); o.cutAt != 0 && tip.Index < wire.MaxUnsettled && o.Now() >= o.cutAt+ms {
		o.cut(tip.Epoch, new(wire.Body))
	} else if o.cutAt != 0 && o.Now() > o.cutAt+50*ms {
		o.boot, o.cutAt = o.boot+1, 0
	}
	if o.Now() >= o.offerAt {
		o.offerAt = o.Now() + 20*ms
		o.toWitnesses(&wire.Offer{Boot: o.boot, Tip: o.book.Tip(), Elected: o.book.Tip().Epoch})
	}
	return o.Now() + ms
}

// startOpener makes the first coordinator one.
func startOpener(w *sim.World, padding []wire.Notice) *opener {
	o := &opener{member: w.Coordinators[0].Member, book: ledger.New(w.File, 0), padding: padding, boot: 1}
	w.Coordinators[0].Load = func(replica.Config) (func(core.Env) core.Core, error) {
		return func(env core.Env) core.Core { o.Env = env; return o }, nil
	}
	w.Coordinators[0].Restart()
	return o
}

// New-view batches are exempt from the limit on unsettled batches, and no checkpoint can pass them.
func TestPaddedNewViewsStayOutOfTheLog(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := sim.New(sim.Config{Coordinators: 1, CheckpointAfter: 1 << 20})
	notice := wire.Notice{Silent: make([]wire.Silent, 1000)}
	notice.Signature = w.Witnesses[0].Member.Key.Sign(notice.Digest(w.File.ID))
	o := startOpener(w, slices.Repeat([]wire.Notice{notice}, 16))
	w.Run(10 * time.Second)
	witness, size := w.Witnesses[0].Witness(0), 0
	batches, err := witness.Store.Read(wire.MaxUnsettled+1, 1<<30)
	for _, b := range batches {
		size += len(b)
	}
	if err != nil || w.Err() != nil || o.newViews < 10 {
		t.Fatalf("cannot stage: %d new-view batches, %v, %v", o.newViews, err, w.Err())
	}
	if cheats := witness.Status().Cheats; size > 0 || len(cheats) != 1 {
		t.Errorf("after %d padded new-view batches the log has %d bytes past the limit, and the cheats are %v", o.newViews, size, cheats)
	}
}

// Each doubling of the attack's length may add a fixed number, and no more.
func TestEmptyNewViewsComeToAnEnd(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, honest := range []string{"another coordinator", "the same key"} {
		t.Run(honest, func(t *testing.T) {
			t.Parallel()
			w := sim.New(sim.Config{Coordinators: 2})
			w.Coordinators[1].Kill()
			load := w.Coordinators[0].Load
			startOpener(w, nil)
			unsettled := func(after time.Duration) uint64 {
				w.Run(after)
				l := w.Idle(w.Witnesses[0].Witness(0).Replica)
				return l.Tip().Index - l.Settled().Index
			}
			before := unsettled(time.Minute)
			for _, more := range []time.Duration{time.Minute, 2 * time.Minute} {
				n := unsettled(more)
				if before <= wire.MaxUnsettled || n > before+32 {
					t.Fatalf("%d batches were unsettled, and %d after twice the time", before, n)
				}
				before = n
			}
			within := time.Second
			if honest == "the same key" {
				w.Coordinators[0].Load, within = load, 10*time.Second
				w.Coordinators[0].Restart()
			} else {
				w.Coordinators[1].Start()
			}
			if n := unsettled(within); n > 10 || w.Err() != nil {
				t.Errorf("%d batches are unsettled beside an honest coordinator: %v", n, w.Err())
			}
		})
	}
}
