package witness

import "slices"

// This file keeps batches that the leader has certified without this witness, but that a client waits for.
// A client that cannot reach the leader needs f+1 witnesses to sign the same batch, and may reach no others.

// Such batches wait for the disk and for open offers as any other, so their memory needs a bound. Clients ask again with new frames.
const (
	maxAwaitedBytes = 16 << 20
	bytesPerPart    = 512 // beside its items
)

// owe lists a stored batch for its countersignature. The leader's own copy of it is nil if the batch came only from a peer.
func (w *Witness) owe(b, fromLeader *pending) {
	r := &w.round
	awaited := w.good() && b.Position.Epoch == w.promise() && w.desk.Awaits(b.result)
	o := fromLeader
	if o == nil && !awaited {
		return
	} else if o == nil {
		o = &pending{began: w.env.Wall()}
		w.giveHeader(o, &b.Header, b.Position)
	}
	if o.result, r.owed = b.result, append(r.owed, o); awaited {
		o.awaited = o.weight()
		r.boundAwaited()
	}
}

// weight is about how many bytes an owed batch keeps in memory.
func (b *pending) weight() int {
	bytes := len(b.Body)
	for i := range b.result.Parts {
		bytes += bytesPerPart
		for _, rope := range b.result.Parts[i].Unacked {
			bytes += rope.Size()
		}
	}
	return bytes
}

// boundAwaited gives up the oldest awaited batches while the later ones fill their room.
func (r *round) boundAwaited() {
	bytes := 0
	for _, b := range slices.Backward(r.owed) {
		if bytes >= maxAwaitedBytes {
			b.awaited = 0
		}
		bytes += b.awaited
	}
}

// inLog reports whether an owed batch is known to be in the log. The ledger lists only those that are not yet
// settled. But an awaited one was stored in the promised epoch, and only a later epoch can undo that (rule 8).
func (w *Witness) inLog(b *pending) bool {
	return w.Ledger.Has(b.Position) || b.awaited > 0 && b.Position.Epoch == w.promise()
}
