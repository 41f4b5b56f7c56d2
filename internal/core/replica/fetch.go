package replica

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/ahead"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A reply should begin to come within this time. It may then take any time, while its bytes keep coming.
	fetchTimeout = 250 * time.Millisecond
	// A message that has begun to come may pause for this long, which lets TCP send a lost packet again twice.
	stallLimit = time.Second
)

// Arriving reports whether a message from p is on its way in. Whatever p has sent since waits behind it.
func (r *Replica) Arriving(p core.Peer) bool {
	at := r.env.Arriving(p)
	return at != 0 && r.env.Now()-at < stallLimit
}

// awaits reports whether a reply that should have begun by the deadline may still come.
func (r *Replica) awaits(source core.Peer, deadline time.Duration) bool {
	return deadline != 0 && (r.env.Now() < deadline || r.Arriving(source))
}

// fetch is the state of catching up from a witness's log.
type fetch struct {
	source   core.Peer
	from     uint64
	end      uint64        // of the source's log, as last heard
	deadline time.Duration // zero with no request out
	misses   int           // requests in a row that went unanswered
	larger   uint8         // see wire.Fetch
	asked    time.Duration
	idle     time.Duration // since when it has only waited for the reply
	// refilled is set from a refill until the replica has caught up. Another refill would
	// leave it as far behind again, for ever if checkpoints come faster than it copies them.
	refilled bool
	// forked is set once the source's log has turned out not to extend the tip.
	// Fetching then starts over at the last certified batch, and collects the
	// source's branch from where it parts with ours.
	forked bool
	next   uint64
	branch []*Batch
}

// Fetch asks a witness, whose log ends at tip, for what this replica lacks. It
// does nothing while an earlier request may still be answered.
func (r *Replica) Fetch(source core.Peer, tip wire.Position) {
	f := &r.fetch
	f.refilled = f.refilled && r.Ledger.Tip().Index < f.end
	f.end = tip.Index
	if r.refill != nil || r.awaits(f.source, f.deadline) || r.Congested() {
		return
	}
	if f.deadline != 0 {
		f.misses, f.larger = f.misses+1, 0
	}
	if source != f.source {
		f.forked, f.branch = false, nil
	}
	mine := r.Ledger.Tip()
	if !f.forked && tip.Index <= mine.Index && tip.Index > r.certified() && !r.Ledger.Has(tip) {
		r.startOver()
	}
	f.source, f.from = source, mine.Index+1
	if f.forked {
		f.from = f.next
	}
	r.ask()
}

func (r *Replica) ask() {
	f := &r.fetch
	f.asked = r.env.Now()
	f.idle, f.deadline = f.asked, f.asked+fetchTimeout<<min(f.misses, 3)
	r.env.Send(f.source, &wire.Fetch{From: f.from, Larger: f.larger})
}

// askAhead asks for the next reply, so that it travels while this one is replayed. Replies
// grow until their replay covers the round trip, but only on a link that brings them well in time.
func (r *Replica) askAhead(from uint64) {
	f, now := &r.fetch, r.env.Now()
	if took := now - f.asked; took < fetchTimeout/3 && now-f.idle > took/8 {
		f.larger = min(f.larger+1, wire.MaxLarger)
	}
	f.from = from
	r.ask()
}

// Source returns the witness that last answered, so that the owner can stay with it.
func (r *Replica) Source() (core.Peer, bool) {
	f := &r.fetch
	return f.source, f.deadline == 0 || r.awaits(f.source, f.deadline)
}

// Retarget forgets the request that is out, so that Fetch can ask another witness at once.
func (r *Replica) Retarget() { r.fetch.deadline = 0 }

func (r *Replica) startOver() {
	r.fetch.forked, r.fetch.next, r.fetch.branch = true, r.certified()+1, nil
}

// certified is the last batch of the ledger that no witness's log can exclude.
func (r *Replica) certified() uint64 { return max(r.Ledger.Fixed(), r.shared) }

func (r *Replica) fetched(from core.Peer, m *wire.Fetched) {
	f := &r.fetch
	if m.From == pastTheLog {
		r.surveyed(from, m)
		return
	}
	if from != f.source || m.From != f.from || f.deadline == 0 || r.refill != nil {
		return
	}
	f.deadline, f.misses = 0, 0
	if m.Checkpoint > r.certified() && (m.From < m.First || r.Ledger.Tip().Index == 0 || r.refillIsShorter(m)) {
		r.refillFromNewest(m.Checkpoint, from)
		return
	}
	if len(m.Batches) == 0 {
		f.forked, f.branch = false, nil
	}
	// It is long if one more batch would pass the usual size. More then follow, though a source that is still loading has not told of them.
	long := sizeOf(m.Batches)*(len(m.Batches)+1) > r.LogPerReply*len(m.Batches)
	if next := m.From + uint64(len(m.Batches)); f.forked || next == m.From {
		f.larger = 0
	} else if (next <= f.end || long) && r.owner.Wants(next) {
		r.askAhead(next)
	}
	if !r.takeAll(from, m.Batches, long) {
		f.deadline, f.larger = 0, 0 // what it has asked for ahead no longer follows
	}
	f.idle = r.env.Now()
}

func sizeOf(batches [][]byte) (bytes int) {
	for _, b := range batches {
		bytes += len(b)
	}
	return bytes
}

// takeAll has another core parse a long reply meanwhile, which is a tenth of the work.
func (r *Replica) takeAll(from core.Peer, batches [][]byte, long bool) bool {
	type parsed struct {
		*Batch
		err error
	}
	file := r.File
	all := func(yield func(parsed) bool) {
		for _, logged := range batches {
			if b, err := Parse(file, logged); !yield(parsed{b, err}) {
				return
			}
		}
	}
	if long {
		all = ahead.Of(all, len(batches))
	}
	for b := range all {
		if b.err != nil {
			r.env.Log().Error("a witness sent a batch that does not parse", "witness", from.N, "err", b.err)
			return false
		}
		if more := r.take(b.Batch); !more || !r.fetch.forked && r.Congested() {
			return false
		}
	}
	return true
}

// take handles one fetched batch, and reports whether the next is of any use.
func (r *Replica) take(b *Batch) bool {
	f := &r.fetch
	f.next = b.Position.Index + 1
	if len(f.branch) == 0 && (r.Ledger.Has(b.Position) || b.Position.Index <= r.Ledger.Fixed()) {
		return true
	}
	if n := len(f.branch); n > 0 && !b.follows(f.branch[n-1].Position) {
		r.startOver()
		return false
	}
	f.branch = append(f.branch, b)
	parent, ok := r.Ledger.At(f.branch[0].Position.Index - 1)
	if !ok || !f.branch[0].follows(parent) {
		r.startOver()
		return false
	}
	atParent := parent == r.Ledger.Tip()
	if !atParent && r.owner.MayRewind(parent, f.branch) {
		atParent = r.Rewind(parent)
	}
	if !atParent {
		f.forked = true
		if len(f.branch) > 2*wire.MaxUnsettled {
			r.startOver()
			return false
		}
		return true
	}
	branch := f.branch
	f.forked, f.branch = false, nil
	for _, b := range branch {
		b.Seen = 0
		if !r.owner.Adopt(b) {
			return false
		}
	}
	return true
}
