package hold

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// While the link to the leader is full, a small frame is offered by its name, since the leader nearly always has it from its client.
// A leader that lacks it asks, which costs a round trip. So a link with room is never sent names.

// full looks at the link to the leader.
func (r *Rule) full() bool {
	return r.strain.Full(r.witness.Now(), r.witness.Backlogged(), r.file.Tolerance)
}

// byName reports whether a name stands for a small frame, given whether the link is full.
// It never may for one frame of a session and not for a later one.
func (r *Rule) byName(o *relay, full bool) bool {
	return (full || o.ofGateway()) && !r.large(o) && o.Number > max(o.session.asked, o.session.unlinked)
}

// withNamedBefore adds to some offers the named ones that precede a whole one in its session.
// The leader is held to having a whole offer, and cannot stamp it while it lacks one before it.
func (r *Rule) withNamedBefore(offers []*relay, full bool) []*relay {
	var before []*relay
	for _, named := range r.open {
		if named.open && named.named && !slices.Contains(offers, named) && slices.ContainsFunc(offers, func(o *relay) bool {
			return o.open && o.session == named.session && o.Number > named.Number && !r.large(o) && !r.byName(o, full)
		}) {
			before = append(before, named)
		}
	}
	return append(before, offers...)
}

// Asked says that the leader lacks a frame whose name it has been sent.
func (r *Rule) Asked(digest sig.Hash) {
	for _, o := range r.open {
		if o.open && o.named && o.Digest() == digest {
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
