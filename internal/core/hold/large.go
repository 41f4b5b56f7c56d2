package hold

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A large frame is offered by its name, since one copy is enough for the leader. It holds batches all the same.

func (r *Rule) large(o *relay) bool { return o.Large(len(r.file.Shards[r.shard].Witnesses)) }

// named lists the open offers that are large, and the next to be. The leader's question costs each a round trip, which so is shared by two.
func (r *Rule) named() []*relay {
	list := slices.DeleteFunc(slices.Clone(r.open), func(o *relay) bool { return !o.open || !r.large(o) })
	return append(list, r.bulkyNext()...)
}

// bulkyNext lists the large frame that is next to be offered, if there is one.
func (r *Rule) bulkyNext() []*relay {
	if len(r.bulky) > 0 {
		if o := r.next(r.bulky[0]); o != nil && r.large(o) {
			return []*relay{o}
		}
	}
	return nil
}

// Named is what the leader is sent in place of large frames.
func (r *Rule) Named() *wire.Named {
	m := new(wire.Named)
	for _, o := range r.named() {
		m.Frames = append(m.Frames, o.Name())
	}
	return m
}

// Heard says that the leader has had those names, so that they need no detour.
func (r *Rule) Heard() {
	for _, o := range r.open {
		if r.large(o) {
			o.passed.detoured = true
		}
	}
}

// Frame returns a frame that is offered or named, or stamped and not yet settled, or nil.
func (r *Rule) Frame(digest sig.Hash) *wire.Frame {
	for _, list := range [][]*relay{r.open, r.bulkyNext(), r.stamped} {
		if i := slices.IndexFunc(list, func(o *relay) bool { return o.Digest() == digest }); i >= 0 {
			return &list[i].Frame
		}
	}
	return nil
}

// waitBehindLarge withdraws the offers that follow a large one of their session. No leader can stamp those before it has spread that.
func (r *Rule) waitBehindLarge() {
	for _, o := range r.open {
		if o.open && r.large(o) {
			r.withdrawAfter(o.session, o.Number)
		}
	}
	r.sweep()
}

// withdrawAfter has a session's offers after a frame wait for their turn again.
func (r *Rule) withdrawAfter(s *session, number uint64) {
	for _, later := range s.frames[s.find(number+1):] {
		if later.open {
			r.withdraw(later)
			later.first = 0
		}
	}
	s.offered = number
}

// detourLarge sends each open large offer through the peers, once. It is for a witness that the leader cannot ask for it.
func (r *Rule) detourLarge() {
	for _, o := range r.open {
		if o.open && r.large(o) && !o.passed.rerouted {
			o.passed.rerouted = true
			r.witness.Detour(&wire.Offers{Frames: []wire.Frame{o.Frame}})
		}
	}
}
