package ledger

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// Facts that still matter are stated again this often, in uptime. So none
	// has to outlast a lost message or a restart, and no leader has a say.
	restateEvery = int64(500 * time.Millisecond)
	// A parcel takes facts up to this size, and one more. The rest wait to be restated.
	parcelBytes = 1 << 20
	// One certificate adds at most this to the uptime.
	maxUptimeStep = int64(100 * time.Millisecond)
)

// uptime adds up the steps between certificates' times. Log time would not do:
// after clocks are set back it stands still, and pins would stay for as long.
type uptime struct{ total, last int64 }

func (u *uptime) advance(now int64) {
	u.total, u.last = u.total+min(max(now-u.last, 0), maxUptimeStep), now
}

// parcel is one being filled.
type parcel struct {
	facts []wire.Fact
	bytes int
}

// state puts a fact into this batch's parcel for the other shard.
func (l *Ledger) state(f wire.Fact) {
	if l.work.parcels == nil {
		l.work.parcels = make([]parcel, len(l.file.Shards))
	}
	if p := &l.work.parcels[f.To()]; p.bytes < parcelBytes {
		p.facts, p.bytes = append(p.facts, f), p.bytes+f.Size()
	}
}

func (w *work) takeParcels() (parcels []wire.Parcel) {
	for to, p := range w.parcels {
		if len(p.facts) > 0 {
			parcels = append(parcels, wire.Parcel{To: uint16(to), Facts: p.facts})
		}
	}
	w.parcels = nil
	return parcels
}

func compareFacts(a, b wire.Fact) int {
	if order := a.Home.Compare(b.Home); order != 0 {
		return order
	}
	return a.Pin.Compare(b.Pin)
}

func (m remembered) facts(home wire.Ref) (facts []wire.Fact) {
	for _, leg := range m.decode() {
		facts = append(facts, wire.Fact{Kind: wire.Committed, Home: home, Pin: leg.Pin, Writes: wire.PackWrites(leg.Writes)})
	}
	return facts
}

// unpack applies what another shard has certified.
func (l *Ledger) unpack(m *wire.Carried) {
	l.follow(&l.carried, l.work.journal.carried, m.Origin().Shard, m.Headers[0].Cite(l.file.ID))
	answered := map[*session]answers{}
	unpin := func(f wire.Fact) {
		if s := l.unpin(f); s != nil {
			answered[s] = answers{answered[s].n + 1, max(answered[s].newest, f.Pin.Op)}
		}
	}
	for _, f := range m.Parcel.Facts {
		switch f.Kind {
		case wire.IsOrphan, wire.IsSignersOrphan:
			l.state(l.outcome(f, m.Headers[0].Rules))
		case wire.Committed:
			unpin(f)
			l.state(wire.Fact{Kind: wire.Finished, Home: f.Home, Pin: f.Pin})
		case wire.Aborted:
			unpin(f)
		case wire.IsSealed:
			l.setFreeze(freeze{cluster.Sealed, f.Home.Op})
		case wire.IsComplete:
			l.below.completed = max(l.below.completed, f.Home.Op)
		case wire.Finished:
			l.finished(f.Home, f.Pin)
		}
	}
	l.askNext(m.Origin().Shard, answered)
}

func (l *Ledger) request(r wire.Ref) *request {
	if s := l.sessions[r.Session]; s != nil {
		return s.requests.Get(r.Op)
	}
	return nil
}

func (l *Ledger) recall(home wire.Ref) remembered {
	if s := l.sessions[home.Session]; s != nil {
		return s.remembered[home.Op]
	}
	return remembered{}
}

// outcome answers an orphan at once. Waiting for an open home to close could
// deadlock, so instead that home can no longer commit with it. Another client's pin has no
// part in the home's transfer, and does not stop it. The rules are those under which the question was asked.
func (l *Ledger) outcome(question wire.Fact, rules uint16) wire.Fact {
	home, pin := question.Home, question.Pin
	for _, f := range l.recall(home).facts(home) {
		if f.Pin == pin {
			return f
		}
	}
	if s := l.sessions[home.Session]; s != nil && s.mayOwn(question, min(rules, l.rules)) {
		l.abort(s, home.Op, pin)
	}
	return wire.Fact{Kind: wire.Aborted, Home: home, Pin: pin}
}

// mayOwn reports whether an orphan may be a pin of s's client. It must never be false for one that is.
func (s *session) mayOwn(orphan wire.Fact, rules uint16) bool {
	if orphan.Kind == wire.IsSignersOrphan {
		return orphan.Key == s.start.Signer
	}
	return orphan.Key == s.key && (!wire.OrphansNameSigner.In(rules) || !s.oneSigner())
}

// unpin ends a pin by its own home's outcome. If that was an orphan, it returns its session.
func (l *Ledger) unpin(f wire.Fact) (bereft *session) {
	req := l.request(f.Pin)
	if req == nil || !req.pinned() || req.cross.home != f.Home || f.Kind == wire.Aborted && !req.isOrphan() {
		return nil
	}
	if l.touch(req.session); req.isOrphan() {
		req.session.orphans--
		bereft = req.session
	}
	if writes := f.Writes.Unpack(); f.Kind == wire.Committed && l.writable(req, writes) && !l.overfills(req, writes) {
		l.close(req, committed, writes)
	} else {
		l.close(req, expired, nil)
		l.wake(req)
	}
	return bereft
}

// finished drops one leg of a remembered commit.
func (l *Ledger) finished(home, pin wire.Ref) {
	m := l.recall(home)
	legs := m.decode()
	i := slices.IndexFunc(legs, func(leg wire.Leg) bool { return leg.Pin == pin })
	if i < 0 {
		return
	}
	s, rest := l.sessions[home.Session], remembered{}
	if len(legs) > 1 {
		rest = newRemembered(m.at, slices.Delete(legs, i, i+1))
		rest.owed = slices.Concat(m.owed[:i], m.owed[i+1:])
	}
	l.noteForgotten(s, m.owed[i:i+1])
	l.remember(s, home.Op, m, rest)
}
