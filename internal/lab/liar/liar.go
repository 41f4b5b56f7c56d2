// Package liar is a coordinator or a gateway that cheats, for drills and tests. It holds the
// real key and speaks the real protocol: it runs the honest core, and stands
// between that and the world to hold back, rewrite and sign again.
package liar

import (
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Orders say how a liar is to cheat.
type Orders struct {
	Cheat *Cheat
	// Delay is for the cheats that sit on writes. Zero means 45 ms.
	Delay time.Duration
	Keys
	// Profiles are those of the Keys, in their order, for a liar in another process.
	Profiles [4]string
}

// Plan is one lying process. Its functions are called in a core's turn.
type Plan struct {
	// Orders returns those in force. With no Cheat the coordinator is honest.
	Orders func() Orders
	// Lied is called at the first lie of each epoch.
	Lied func()

	loot loot
}

var errStagedCrash = errors.New("the liar stages a crash")

// Load makes one shard's core.
func (p *Plan) Load(cfg replica.Config) (func(core.Env) core.Core, error) {
	c, err := members.Load(members.Config{Config: cfg, Wrap: p.wrap})
	return c.Start, err
}

func (p *Plan) wrap(honest *coordinator.Coordinator, env core.Env) core.Core {
	l := &liar{meddler: meddler{Env: halving{env, honest.Member}}, plan: p, honest: honest, file: honest.File, clients: map[wire.SessionID]core.Peer{}, puppets: map[core.Peer]*puppet{}}
	l.proposals = map[keptBack]wire.Message{}
	honest.Start(l)
	return l
}

// liar is the honest core's Env, and the Core that the world sees.
type liar struct {
	meddler
	plan        *Plan
	honest      *coordinator.Coordinator
	file        *cluster.File
	clients     map[wire.SessionID]core.Peer
	puppets     map[core.Peer]*puppet
	proposals   map[keptBack]wire.Message
	last        *wire.Batch // that the honest core cut
	firstOpened time.Duration
	term
}

// term is what the liar has done and learnt in the epoch that it last opened.
type term struct {
	epoch  wire.Epoch
	opened time.Duration
	lied   bool
	// cutOff has a bit for each witness that gets no more of the honest core's batches.
	cutOff uint16
	forged *forgery // waits for a certificate
	victim wire.SessionID
	// heldUntil keeps a session's frames in order behind one that is held back.
	heldUntil      map[wire.SessionID]time.Duration
	held           *wire.Frame
	notes          notes
	hinted         wire.Epoch
	hintAt, dripAt time.Duration
	junkEnds       time.Duration
	impostors
	troupe []*puppet // for imitate
	// hoard spends certificates from this time and this batch on.
	spendAt   time.Duration
	spendFrom uint64
	// lateParent keeps this batch back until then.
	parent   uint64
	parentAt time.Duration
}

var honesty = new(Cheat)

// cheat returns the cheat in force, which needs the lead.
func (l *liar) cheat() *Cheat {
	if c := l.plan.Orders().Cheat; c != nil && (c.Shard == l.honest.Shard || c.everywhere) && l.leads() {
		return c
	}
	return honesty
}

func (l *liar) leads() bool {
	s := l.honest.Status()
	return s.Leading && s.Epoch == l.epoch
}

func (l *liar) lie() {
	if !l.lied && l.plan.Lied != nil {
		l.plan.Lied()
	}
	l.lied = true
}

// Receive implements core.Core.
func (l *liar) Receive(from core.Peer, m wire.Message) {
	l.plan.loot.take(l.file, l.honest.Shard, m)
	switch m := m.(type) {
	case *wire.Hello:
		l.clients[m.Session] = from
	case *wire.Countersigned:
		l.countersigned(m)
	case *wire.Frame:
		if l.censored(m) || l.delayed(from, m) {
			return
		}
	case *wire.Offers:
		l.honest.Receive(from, l.heeded(m))
		return
	}
	if ignores := l.cheat().ignores; ignores != nil && ignores(l, m) {
		l.lie()
		return
	}
	if hears := l.cheat().hears; hears == nil || !hears(l, from, m) {
		l.honest.Receive(from, m)
	}
}

func (l *liar) delayed(from core.Peer, f *wire.Frame) bool {
	until := l.heldUntil[f.Session]
	if delay := l.cheat().delay; delay != nil {
		if d := delay(l, f); d > 0 {
			until = max(until, l.Now()+d)
		}
	}
	if until != 0 {
		l.holdBack(from, f, until)
	}
	return until != 0
}

func (l *liar) holdBack(from core.Peer, f *wire.Frame, until time.Duration) {
	l.heldUntil[f.Session] = until
	l.at(until, func() {
		if l.heldUntil[f.Session] == until {
			delete(l.heldUntil, f.Session)
		}
		// As an offer, it is stamped even though the witnesses hold a whole pipeline of batches for it.
		l.honest.Receive(from, f)
		if l.cheat().deaf != nil {
			l.honest.Receive(core.Witness(0), &wire.Offers{Frames: []wire.Frame{*f}})
		}
	})
}

// Disconnected implements core.Core.
func (l *liar) Disconnected(p core.Peer) { l.honest.Disconnected(p) }

// Step implements core.Core.
func (l *liar) Step() time.Duration { return l.step(l.honest) }

// Send implements core.Env.
func (l *liar) Send(to core.Peer, m wire.Message) {
	if d, ok := m.(*wire.Delivery); ok {
		d.Fill()
	}
	if p := l.puppets[to]; p != nil {
		p.receive(m)
		return
	}
	as := []wire.Message{m}
	switch half := m.(type) {
	case *wire.Proposed:
		l.proposals[keptBack{to, half.Proposal.Index}] = m
		return
	case *wire.Abridged:
		l.proposals[keptBack{to, half.Proposal.Index}] = m
		return
	case *wire.Completion:
		place := keptBack{to, half.Header.Index}
		if proposed := l.proposals[place]; proposed != nil {
			as = []wire.Message{proposed, m}
		}
		delete(l.proposals, place)
		m = half.Whole()
	}
	switch sent := m.(type) {
	case *wire.Batch:
		l.plan.loot.take(l.file, l.honest.Shard, m)
		if l.last == nil || sent.Header.Epoch != l.last.Header.Epoch || sent.Header.Index > l.last.Header.Index {
			l.last = sent
			l.cut(sent)
		}
		if l.cutOff&(1<<to.N) != 0 {
			return
		}
	case *wire.Delivery:
		l.plan.loot.take(l.file, l.honest.Shard, m)
		if l.cutOff == everyone && len(sent.Certificate.Signers) == 0 {
			return // its receipts would give away a second history
		}
		if tamper := l.cheat().delivery; tamper != nil {
			m = l.tampered(sent, tamper)
			if m == nil {
				return
			}
			as[0] = m
		}
	case *wire.Receipt:
		if l.cutOff == everyone {
			return
		}
	case *wire.Bulk:
		if tamper := l.cheat().delivery; tamper != nil {
			as = l.tamperedBulk(sent, tamper)
		}
	}
	if says := l.cheat().says; says == nil || !says(l, to, m) {
		for _, m := range as {
			l.Env.Send(to, m)
		}
	}
}

// SendFinished implements core.Env.
func (l *liar) SendFinished(to core.Peer, m wire.Message, finish func()) {
	finish()
	l.Send(to, m)
}

const everyone = 1<<16 - 1

// cut is given each new batch of the honest core, before any witness is.
func (l *liar) cut(b *wire.Batch) {
	if b.Header.Epoch != l.epoch {
		l.term = term{epoch: b.Header.Epoch, opened: l.Now(), heldUntil: map[wire.SessionID]time.Duration{}}
		l.shadowed = map[wire.SessionID]bool{}
	} else if forge := l.cheat().batch; forge != nil && !l.lied {
		if d := l.draft(b); forge(d) {
			l.lie()
		}
	}
}

// crash lets what has been sent get out first.
func (l *liar) crash() {
	l.cutOff = everyone
	l.at(l.Now()+10*time.Millisecond, func() { l.Fail(errStagedCrash) })
}
