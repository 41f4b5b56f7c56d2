package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Writes may leave in so many uncertified bundles. Those last until the first is overdue, and the witnesses answer it.
const maxBundles = 256

// Uplink is a gateway's own session, whose frames are bundles. It finds the
// leader, relays, sends again and makes evidence as any other session does.
type Uplink struct{ *Session }

// uplink is what a session notes only for a gateway.
type uplink struct {
	skipped     []wire.Outcome
	probe       uint64 // the last frame that the witnesses were asked to answer
	probed      wire.SessionID
	certificate wire.Certificate // of the last certified delivery
	receipted   wire.Epoch       // the latest of which workers have been given receipts
	// By each set that they end or skip: the hand-overs that it has checked, and when it may ask again for another.
	handOvers map[uint32]*wire.HandOver
	fetchAt   map[uint32]time.Duration
}

// Cargo is what one bundle carries.
type Cargo struct {
	Frames []wire.Frame
	MACs   []sig.MAC // for each frame, one for each witness
	// These are as in wire.MACs.
	Urgent, Receipts bool
	Awaits           []wire.Await // the parts that the witnesses are to deliver too
}

// NewUplink returns a session that sends nothing until Prod is called.
func NewUplink(env core.Env, cfg Config) *Uplink {
	s := New(env, cfg)
	s.uplink, s.outbox.pacer = new(uplink), core.Pacer{Gap: bundleGap}
	s.uplink.handOvers, s.uplink.fetchAt = map[uint32]*wire.HandOver{}, map[uint32]time.Duration{}
	return &Uplink{s}
}

// HandOver returns the one that ends a set, for a worker. If that came before the
// session's time, it returns nil and asks the witnesses, so the worker must ask again.
func (u *Uplink) HandOver(set uint32) *wire.HandOver {
	h, now := u.uplink.handOvers[set], u.env.Now()
	if h == nil && set < u.file.Set() && u.file.OfSet(set) != nil && now >= u.uplink.fetchAt[set] {
		u.uplink.fetchAt[set] = now + redialAfter
		u.toWitnesses(&wire.FetchHandOver{Set: set})
	}
	return h
}

// wants reports whether a worker has asked for the hand-over that ends a set, or for a later set that it may have skipped.
func (u *uplink) wants(ends uint32) bool {
	for set := range u.fetchAt {
		if set >= ends && u.handOvers[set] == nil {
			return u.handOvers[ends] == nil
		}
	}
	return false
}

func (u *uplink) keep(h *wire.HandOver, next *cluster.File) {
	for f := range next.Previous.Line {
		if f.Set() >= h.Header.Epoch.Set() {
			u.handOvers[f.Set()] = h
		}
	}
}

// Witnesses is how many the shard has.
func (u *Uplink) Witnesses() int { return len(u.relays.witnesses) }

// Made is the number of the session's last frame.
func (u *Uplink) Made() uint64 { return u.number }

// Stamped is the number of its last certified frame.
func (u *Uplink) Stamped() uint64 { return u.stamp.Frame }

// LastSent is when the last frame was made.
func (u *Uplink) LastSent() time.Duration { return u.outbox.pacer.Last() }

// Joins counts the times that the session has turned to a new leader, or to a new link to the same one.
func (u *Uplink) Joins() int { return u.link.joins }

// Unlinked reports whether only the witnesses answer.
func (u *Uplink) Unlinked() bool { return u.link.unlinked() }

// InTouch reports whether most witnesses answer, even if the shard has no leader.
func (u *Uplink) InTouch() bool {
	asked := u.relays.queue.since
	return u.link.cited && (!u.Stalled() || asked == 0 || u.env.Now()-asked < overdueAfter)
}

// Welcome shows the session's last certificate.
func (u *Uplink) Welcome() *wire.Welcome {
	return &wire.Welcome{Gateway: u.Current(), Header: u.header, Certificate: u.uplink.certificate}
}

// Skipped returns what certified parts have said about carried frames since the last call.
func (u *Uplink) Skipped() []wire.Outcome {
	skipped := u.uplink.skipped
	u.uplink.skipped = nil
	return skipped
}

// Prod sends an empty frame. If the session has no batch to cite yet, it asks for one instead.
func (u *Uplink) Prod() {
	if u.wake(); u.reach() {
		u.send(nil)
	}
}

// Probe sends an empty frame that the witnesses answer too, unless one is under way. It reports whether it has.
// Every earlier bundle is then known to be certified within a round, whatever the leader keeps back.
func (u *Uplink) Probe() bool {
	if u.uplink.probed == u.Current() && u.uplink.probe > u.Stamped() {
		return false
	}
	u.wake()
	u.relay()
	u.send(nil)
	u.uplink.probed, u.uplink.probe = u.Current(), u.number
	for i := range u.relays.witnesses {
		if w := &u.relays.witnesses[i]; w.up {
			m := u.relayOf(w.relayed, u.number)
			m.Overdue, w.relayed = true, u.number
			u.env.Send(w.Peer, m)
		}
	}
	return true
}

// Path is the shortest round of late.
func (u *Uplink) Path() time.Duration { return u.outbox.pacer.Path() }

// Restart drops the uncertified bundles, and goes on under a new id.
func (u *Uplink) Restart(why error) { u.restart(why) }

// Due is when the next bundle may leave. A write waits for no answer, or a leader could keep it from the witnesses by giving none.
func (u *Uplink) Due(now time.Duration, full, hasWrite bool) time.Duration {
	due, room := u.outbox.pacer.Due(len(u.frames), core.MaxInFlight)
	switch {
	case u.bytes >= maxUncertified, !room && !full && (len(u.frames) >= maxBundles || !hasWrite):
		return now + time.Hour // a delivery comes first
	case !u.mayCarry():
		return now + core.BacklogEvery
	case full:
		return now
	}
	return due
}

// Carry sends a bundle to the leader, and returns its number. The next Step relays it, as it does a write.
func (u *Uplink) Carry(c *Cargo) uint64 {
	u.wake()
	u.await(c.Awaits)
	f := u.frameOf(nil, c.Frames)
	macs := u.macs(f)
	macs.List, macs.Urgent, u.lastWrite = append(macs.List, c.MACs...), c.Urgent, f.Number
	macs.Receipts = c.Receipts
	macs.Relayed = u.relaysTo(f)
	u.toLeader(macs)
	u.toLeader(f)
	return f.Number
}

// await asks the witnesses for workers' parts. One copy of a large reply is enough, and each frame asks another witness for it.
func (u *Uplink) await(list []wire.Await) {
	if len(list) == 0 {
		return
	}
	for _, w := range u.relays.witnesses {
		m := &wire.Awaited{Opener: *u.first, List: slices.Clone(list)}
		for i := range m.List {
			if a := &m.List[i]; int(a.Frame%uint64(u.Witnesses())) != w.N {
				a.Limit = limitOf(smallCopy)
			}
		}
		u.env.Send(w.Peer, m)
	}
}

// Vouches reports whether workers may be given a Bulk. They would blame the gateway for one that its leader has not signed.
func (u *Uplink) Vouches(from core.Peer, m *wire.Bulk) bool {
	d := m.Deliveries[0]
	if u.wake(); from.Role == cluster.Witness {
		return true
	}
	if u.pestered(from, d) || !u.inSet(from, d.Header.Epoch) {
		return false
	}
	if len(d.Certificate.Signers) == 0 {
		u.uplink.receipted = max(u.uplink.receipted, d.Header.Epoch)
	}
	// The proof of a false receipt needs the leader's signature on its header, and on that of the certified delivery.
	spoilt := d.Header.Epoch <= u.uplink.receipted && verify.Header(u.file, &d.Header) != nil
	if spoilt || d.Header.Shard != u.Shard || !verify.Delivered(u.file, d) {
		u.refuse(from, d, verify.ErrHeader)
		return false
	}
	return true
}

// HandOn gives the witnesses a worker's proof.
func (u *Uplink) HandOn(v *evidence.Verdict) {
	if u.novel(v.Accusation) {
		u.submit(v)
	}
}
