package hold

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file bounds the memory of relays. Many processes share a key, so one that fills the key's room must
// lose its own relays, and not keep the others' out.

func (r *relays) charge(k *key, bytes int) { k.kept, r.kept = k.kept+bytes, r.kept+bytes }

// makeRoom halves the relays of the key that has the most, which spreads the cost of the search. Open offers
// stay. Those go first that protect no write, and then those of the links that keep the most.
func (r *Rule) makeRoom() {
	if r.kept <= r.Room {
		return
	}
	k := r.keys[slices.MaxFunc(slices.Collect(maps.Keys(r.keys)), func(a, b sig.PublicKey) int {
		return cmp.Or(cmp.Compare(r.keys[a].kept, r.keys[b].kept), bytes.Compare(a[:], b[:]))
	})]
	goal, kept := k.kept/2, map[*session]int{}
	for s := range k.sessions {
		for _, o := range s.frames {
			kept[s] += o.weight()
		}
	}
	sessions := slices.SortedFunc(maps.Keys(kept), func(a, b *session) int {
		return cmp.Or(cmp.Compare(kept[b], kept[a]), cmp.Compare(a.client.N, b.client.N), a.id.Compare(b.id))
	})
	for _, all := range []bool{false, true} {
		for _, s := range sessions {
			if k.kept <= goal {
				break
			}
			last := r.protected(s)
			r.drop(s, func(o *relay) bool { return !o.open && (all || o.stampedIn != 0 || o.Number > last) })
			if !s.linked && s.placed {
				r.prune(s) // or it would stay in its queue, at no cost to its key
			}
		}
	}
	r.stamped = slices.DeleteFunc(r.stamped, func(o *relay) bool { return o.session.at(o.Number) != o })
}

// protected returns the last of a session's frames that could hold a batch once those before it are stamped.
func (r *Rule) protected(s *session) uint64 {
	last := s.stamped
	if !s.placed && len(s.frames) > 0 {
		last = s.frames[0].Number - 1 // the log may well end there
	}
	if s.placed && r.citesAhead(s) {
		return last
	}
	for _, o := range s.frames[s.find(last+1):] {
		if o.Number != last+1 || r.large(o) {
			break
		}
		last++
	}
	return last
}
