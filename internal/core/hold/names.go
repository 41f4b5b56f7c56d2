package hold

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// While the link to the leader is full, a small frame is offered by its name, since the leader nearly always has it from its client.
// A leader that lacks it asks, which costs a round trip. So a link with room is never sent names.

// Late offers with fewer bytes of operations than this fill no link.
const leastQueue = 8 << 10

// full looks at the link to the leader. One that is cut does not count, since no question could come back.
func (r *Rule) full() bool {
	return r.strain.Full(r.witness.Now(), r.queued() || r.witness.Backlogged(), r.file.Tolerance) && !r.witness.CutOff()
}

// queued reports whether offers take twice as long as the quickest. Sockets do not show a queue in a router with deep buffers.
func (r *Rule) queued() bool {
	bytes := r.bytes - len(r.open)*new(relay).weight()
	return bytes >= leastQueue && len(r.open) > 0 && r.witness.Now()-r.open[0].since > 2*cmp.Or(r.trips.Path(), Patience/16)+core.UsualJitter
}

// remind names the open offers again. Few are ever lost, and on a slow link whole copies would only make the first later still.
func (r *Rule) remind() {
	if r.witness.CutOff() {
		r.Resend()
		r.detourLarge()
		return
	}
	m := new(wire.Offers)
	for _, o := range r.open {
		switch {
		case !o.open:
		case !o.sent:
			o.session.brought = 0 // the batch that brought it is slow to be stored, so it is sent after all
		case r.large(o):
			m.Frames = append(m.Frames, o.Frame) // which the witness turns into a name
		default:
			m.Names = append(m.Names, o.Name())
		}
	}
	r.resent = r.witness.Now()
	r.witness.Offer(m)
}

// byName reports whether a name may stand for a small frame, given whether the link is full.
func (r *Rule) byName(o *relay, full bool) bool {
	near := r.trips.Path() != 0 && r.trips.Path() <= core.UsualJitter
	return (full || o.ofGateway() && !r.wary() || near && len(o.Ops) >= core.LongFrame) && !r.large(o) && o.Number > max(o.session.asked, o.session.unlinked)
}

// precedesWhole reports whether a later frame of o's session goes whole among some offers. Then o must too:
// the leader is held to having a whole offer, and cannot stamp it while it lacks one before it.
func (r *Rule) precedesWhole(o *relay, offers []*relay, full bool) bool {
	return slices.ContainsFunc(offers, func(later *relay) bool {
		return later.open && later.session == o.session && later.Number > o.Number && !r.large(later) && !r.byName(later, full)
	})
}

// withNamedBefore adds to some offers the named ones that must now go whole.
func (r *Rule) withNamedBefore(offers []*relay, full bool) []*relay {
	var before []*relay
	for _, o := range r.open {
		if o.open && o.named && !slices.Contains(offers, o) && r.precedesWhole(o, offers, full) {
			before = append(before, o)
		}
	}
	return append(before, offers...)
}

// Asked says that the leader lacks a frame whose name it has been sent.
func (r *Rule) Asked(digest sig.Hash) {
	for _, o := range r.open {
		if o.open && o.sent && !r.large(o) && o.Digest() == digest && (o.named || !r.witness.Backlogged()) {
			r.spell(o)
		}
	}
}

// spell sends a named frame whole. The later ones of its session go too, since the leader skips those while it lacks this.
func (r *Rule) spell(o *relay) {
	var whole []*relay
	for _, later := range o.session.frames[o.session.find(o.Number):] {
		if later.open && later.sent {
			o.session.asked, whole = max(o.session.asked, later.Number), append(whole, later)
		}
	}
	r.send(whole)
}
