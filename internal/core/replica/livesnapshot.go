package replica

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file sends a live snapshot, which is a witness's state from memory, to a leader
// that its shard waits for. A checkpoint would leave that leader up to a minute of log to replay.

const (
	// ChunkBytes is about the size of a chunk of a live snapshot or a backup.
	ChunkBytes = 1 << 20
	// A receiver has at most this many chunks of a live snapshot from each sender on their way, or waiting to be loaded.
	liveWindow = WindowBytes / ChunkBytes
)

// liveSnapshot is one on its way out. It lasts only while the log stands still,
// so it neither slows a round nor puts off a checkpoint.
type liveSnapshot struct {
	to       core.Peer
	share    wire.Share
	tip      wire.Position
	snapshot *ledger.Snapshot // nil until the uncertified batches have been read
	taken    [][]byte         // from the snapshot, and not yet sent
	last     bool             // the snapshot has no more
	// first is random, so that a receiver never joins the chunks of two snapshots.
	first int64
	sent  []*wire.Chunk // the last few, in case they are lost
}

// ServeLiveSnapshot answers a request for a chunk of a wire.LiveSnapshot. The owner says whether one may begin, and learns if it did.
func (r *Replica) ServeLiveSnapshot(to core.Peer, m *wire.FetchChunk, mayBegin bool) (began bool) {
	l := r.liveSnapshot
	same := l != nil && l.to == to && l.share == m.Share
	if m.Offset == 0 && (!same && mayBegin || same && len(l.sent) > 0 && l.sent[0].Offset != 0) {
		r.endLiveSnapshot() // its receiver has been replaced, or starts over
		l, same = nil, false
	}
	switch {
	case same && (m.Offset == 0 || m.Offset>>32 == l.first>>32):
		r.sendLiveChunk(m.Offset)
	case l == nil && m.Offset == 0 && mayBegin && r.saving == nil && r.refill == nil:
		r.beginLiveSnapshot(to, m.Share)
		return true
	default:
		r.env.Send(to, &wire.Chunk{FetchChunk: *m})
	}
	return false
}

func (r *Replica) beginLiveSnapshot(to core.Peer, share wire.Share) {
	l := &liveSnapshot{to: to, share: share, tip: r.Ledger.Tip(), first: int64(r.env.Rand()>>33|1) << 32}
	r.liveSnapshot = l
	r.abandon(r.supplementing)
	from := r.Ledger.Fixed() + 1
	var logged [][]byte
	var err error
	r.env.Go(func() { logged, err = r.Store.Read(from, math.MaxInt32) }, func() {
		r.stepLiveSnapshot()
		if r.liveSnapshot != l {
			return
		}
		begun := false
		if err == nil {
			begun = r.snapshotCertified(logged)
		}
		if !begun {
			r.endLiveSnapshot()
			r.env.Send(to, &wire.Chunk{FetchChunk: wire.FetchChunk{Checkpoint: wire.LiveSnapshot, Share: share}})
			return
		}
		r.env.Log().Info("lending the state", "coordinator", to.N, "batch", l.snapshot.Position.Index, "share", share.N+1, "of", max(share.Of, 1))
		r.sendLiveChunk(0)
	})
}

// snapshotCertified begins the snapshot at the last certified batch, since the receiver
// could not undo a later one. The log must hold all of those, to put the ledger back as it was.
func (r *Replica) snapshotCertified(logged [][]byte) bool {
	fixed := r.Ledger.Fixed()
	if uint64(len(logged)) != r.Ledger.Tip().Index-fixed {
		return false
	}
	batches := make([]*Batch, len(logged))
	for i := range logged {
		var err error
		if batches[i], err = Parse(r.File, logged[i]); err != nil || !r.Ledger.Has(batches[i].Position) {
			return false
		}
	}
	for range batches {
		r.Ledger.Undo()
	}
	r.liveSnapshot.snapshot = r.Ledger.SnapshotOf(r.liveSnapshot.share)
	for _, b := range batches {
		if _, err := r.Ledger.Replay(&b.Header, b.Parsed); err != nil {
			r.env.Fail(fmt.Errorf("batch %d does not replay a second time: %w", b.Position.Index, err))
			return false
		}
	}
	return true
}

func (r *Replica) sendLiveChunk(offset int64) {
	l := r.liveSnapshot
	if i := slices.IndexFunc(l.sent, func(c *wire.Chunk) bool { return c.Offset == offset }); i >= 0 {
		r.env.Send(l.to, l.sent[i])
		return
	}
	var next int64
	if n := len(l.sent); n > 0 {
		next = l.sent[n-1].Next
		if next == 0 {
			return
		}
	}
	if l.snapshot == nil || offset != next {
		return
	}
	asked := wire.FetchChunk{Checkpoint: wire.LiveSnapshot, Offset: offset, Share: l.share}
	reply := &wire.Chunk{FetchChunk: asked, Next: max(offset, l.first) + 1, At: l.snapshot.Position}
	var parts [][]byte
	for size := 0; size < ChunkBytes && reply.Next != 0; {
		if len(l.taken) == 0 {
			var err error
			if l.taken, l.last, err = l.snapshot.Next(); err != nil {
				r.endLiveSnapshot()
				return
			}
		}
		parts, size = append(parts, l.taken[0]), size+len(l.taken[0])
		l.taken = l.taken[1:]
		if l.last && len(l.taken) == 0 {
			reply.Next = 0
		}
	}
	reply.Bytes = bytes.Join(parts, nil)
	l.sent = append(slices.Delete(l.sent, 0, max(len(l.sent)-liveWindow, 0)), reply)
	r.env.Send(l.to, reply)
}

func (r *Replica) stepLiveSnapshot() {
	if l := r.liveSnapshot; l != nil && (l.tip != r.Ledger.Tip() || r.refill != nil) {
		r.endLiveSnapshot()
	}
}

func (r *Replica) endLiveSnapshot() {
	if r.liveSnapshot != nil && r.liveSnapshot.snapshot != nil {
		r.liveSnapshot.snapshot.Abandon()
	}
	r.liveSnapshot = nil
}
