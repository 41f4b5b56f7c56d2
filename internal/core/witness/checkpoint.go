package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says when the replica may write a checkpoint.

// rota is the witness's place among those that want to write one.
type rota struct {
	at     time.Duration // when it may begin, or zero
	last   int           // the witness that wrote the last one
	urgent bool          // the one that it has begun could not wait for its turn
}

// MaySave lets one witness write at a time, so that a round can do without
// another that is slow for a moment. When that is too few, up to f do.
// Each waits a different time after another has finished, or all would begin. The order goes
// round, so that no witness's log grows long. One that is behind or has yet to
// rejoin writes none: it should catch up, and may have to send a live snapshot.
func (w owner) MaySave(times int64) bool {
	if w.rota.urgent = times >= replica.Overdue; w.rota.urgent {
		return true
	}
	others := w.count(func(p *peer) bool { return w.up(p) && p.Saving })
	if others >= w.shard.Quorum()-1 || others > 0 && times < 3 || !w.good() || w.behindBy(nearTip) {
		w.rota.at = 0
		return false
	}
	if w.rota.at == 0 {
		w.rota.at = w.now + time.Duration((w.me+len(w.peers)-w.rota.last-1)%len(w.peers))*3*gossipEvery
	}
	if w.now < w.rota.at {
		return false
	}
	w.rota.at, w.gossipAt, w.rota.last = 0, 0, w.me
	return true
}

// MaySupplement needs no turn, since a supplement takes little of the disk.
func (w owner) MaySupplement() bool { return w.good() && !w.behindBy(nearTip) }

// saveFor begins a checkpoint out of turn, for a witness that refills. A coordinator could slow the shard by asking, so it gets none.
func (w *Witness) saveFor(peer core.Peer, m *wire.Fetch) {
	if peer.Role == cluster.Witness && w.good() && !w.behindBy(nearTip) {
		w.SaveNow()
		w.env.Send(peer, &wire.Fetched{From: m.From, Checkpoint: w.Writing()})
	}
}

// putOffCheckpoint gives up the one under way if the witness has fallen far behind. Catching up
// changes records faster than a checkpoint takes their old state, so it would wait for the disk.
func (w *Witness) putOffCheckpoint() {
	if w.Saving() && !w.rota.urgent && !w.ShortOfRoom() && w.behindBy(wire.MaxUnsettled) {
		w.AbandonCheckpoint()
	}
}

// behindBy reports whether a peer that is up has over so many batches more.
func (w *Witness) behindBy(batches uint64) bool {
	return w.count(func(p *peer) bool { return w.up(p) && p.Tip.Index > w.Ledger.Tip().Index+batches }) > 0
}

func (w owner) Commit(writer core.StateWriter, index uint64) func() error {
	if w.disk.index < index {
		return nil
	}
	return w.changes.Before(w.commitChecked(writer, index), index)
}
