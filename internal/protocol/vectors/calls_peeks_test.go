package vectors

import (
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (v *callVector) sees(value string, version uint64) {
	v.Shows = &shownVector{Answer: wire.Done, Granted: []recordVector{{optional([]byte(value), value != ""), version, 0}}}
}

func (all *calls) ofPeeks() {
	peek := with(locking(wire.Peek, lock.Shared, payee), func(op *wire.Op) { op.Name = []byte(payee) })
	old := with(peek, func(op *wire.Op) { op.Nonce[0]++ })
	home, next := &wire.Ref{Session: stranger.Session, Op: 7}, &wire.Ref{Session: stranger.Session, Op: 8}
	versions := map[string]uint64{"100": 3, "125": 4, "": job.Unwritten(2)}
	// Each is shown in the batch with that index.
	seen := func(index uint64, value string, home *wire.Ref) clipped {
		it := sightItem(peek.Tag(), payee, value, home)
		it.Value = encode(new(with(it.Sight(), func(s *wire.Sight) { s.Version = versions[value] })))
		p := partOf(busy, it)
		return clipped{under(showAt(0, p), func(h *wire.Header) { h.Rules, h.Shard, h.Index = 5, 1, index }).Place, p, []int{1}}
	}
	asked := func(shard uint16, nonce wire.Nonce, home *wire.Ref, a wire.Answer) clipped {
		return clip(shard, echoOf(wire.Op{Verb: wire.IsOpen, Nonce: nonce, Across: &wire.Across{Home: *home}}, a))
	}
	pinned := seen(5, "100", home)
	all.add("a peek", peek, seen(5, "100", nil)).sees("100", 3)
	all.add("a peek at no value", peek, seen(5, "", nil)).sees("", versions[""])
	all.add("a peek with no proof", peek).answers(verify.Unproved)
	all.add("an old peek", peek, clip(1, sightItem(old.Tag(), payee, "90", nil))).fails("call")
	all.add("a peek at another record", peek, clip(1, sightItem(new(with(peek, func(op *wire.Op) { op.Name = []byte(payer) })).Tag(), payer, "90", nil))).fails("call")
	all.add("a peek in another shard", peek, clip(0, sightItem(peek.Tag(), payee, "90", nil))).fails("call")
	all.add("a grant for a peek", peek, clip(1, granting(0, payee, lock.Read, lock.Shared), echoOf(peek, 0))).fails("call")
	get := locking(wire.Get, lock.Shared, payee)
	all.add("a peek for a Get", get, clip(1, sightItem(get.Tag(), payee, "90", nil), echoOf(get, 0))).fails("call")
	all.add("a peek that is forbidden", peek, clip(1, echoOf(peek, wire.Forbidden))).answers(wire.Forbidden)
	all.add("a peek at a pin", peek, pinned).answers(verify.Unproved)
	all.add("the pin's home is open", peek, pinned, asked(0, peek.Nonce, home, wire.Busy)).sees("100", 3)
	all.add("the pin's home has ended", peek, pinned, asked(0, peek.Nonce, home, wire.NotOpen)).answers(verify.Unproved)
	all.add("the pin's home was open before the call", peek, pinned, asked(0, old.Nonce, home, wire.Busy)).answers(verify.Unproved)
	all.add("another request is open", peek, pinned, asked(0, peek.Nonce, next, wire.Busy)).answers(verify.Unproved)
	all.add("another shard says that it is open", peek, pinned, asked(1, peek.Nonce, home, wire.Busy)).answers(verify.Unproved)
	all.add("the pin is still there", peek, pinned, seen(6, "100", home)).answers(verify.Unproved)
	all.add("the pin has gone", peek, pinned, seen(6, "125", nil)).sees("125", 4)
	all.add("another pin has taken its place", peek, pinned, seen(6, "125", next)).sees("125", 4)
	all.add("the same, with the sights swapped", peek, seen(6, "125", next), pinned).sees("125", 4)
	all.add("the old sight is shown last, in a later batch", peek, seen(6, "125", nil), seen(7, "100", home)).sees("125", 4)
	all.add("the same, for a record that had no value", peek, seen(6, "100", nil), seen(7, "", home)).sees("100", 3)
}
