package hold

import "github.com/lockledger/lockledger/internal/base/sig"

// While the link to the leader is full, a small frame is offered by its name, since the leader nearly always has it from its client.
// A leader that lacks it asks, which costs a round trip. So a link with room is never sent names.

// full looks at the link to the leader.
func (r *Rule) full() bool {
	return r.strain.Full(r.witness.Now(), r.witness.Backlogged(), r.file.Tolerance)
}

// byName reports whether a name may stand for a small frame.
func (r *Rule) byName(o *relay) bool { return !r.large(o) && !o.asked && o.Number > o.session.unlinked }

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
			later.asked, whole = true, append(whole, later)
		}
	}
	r.send(whole)
}
