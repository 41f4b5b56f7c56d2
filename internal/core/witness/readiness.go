package witness

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file notes, with each batch, how long the witness has been ready for the leader and how long its own work took.
// Only a claim reads that. A wait for a header, a frame or an echo is not its work, so a leader gains nothing by keeping those back.

type readiness struct {
	// By the machine's clock: its start, its last turn that counts, and when it had last heard a majority.
	began, ran, heardAt time.Duration
	heard               uint16     // the peers since then
	doubt               wire.Doubt // as in a wire.Ready, up to ran
	// By the witness's clock: its last turns with no round under way and with no peer ahead, and when it could first have stored the tip.
	restedAt, levelAt, able time.Duration
	unsaved                 []unsaved
}

// unsaved is a stored batch, and when it became the witness's own work.
type unsaved struct {
	index uint64
	since time.Duration
}

// watch runs in each turn. That counts if a majority has been heard since the last, or if the peers had no duty to speak.
func (w *Witness) watch() {
	r, now := &w.readiness, w.stepped
	if bits.OnesCount16(r.heard)+1 >= w.shard.Quorum() {
		r.heard, r.heardAt = 0, now
	}
	if tip := w.Ledger.Tip(); w.count(func(p *peer) bool { return w.up(p) && p.Tip.Rank(tip) > 0 }) == 0 {
		r.levelAt = w.now
	}
	resting := len(w.round.echoes) == 0
	if resting {
		r.restedAt = w.now
	}
	if w.good() && (r.heardAt == now || resting && w.Idle() && now-r.heardAt < replica.CalmEvery+gossipEvery) {
		r.doubt, r.ran = r.doubtAt(now), now
	}
}

func (r *readiness) doubtAt(now time.Duration) wire.Doubt {
	d := core.Slept(now-r.ran, gossipEvery)
	d.Add(r.doubt)
	return d
}

// awaitsRound reports whether a round has been under way for so long that the peers must hear of this witness, even in an idle shard.
func (w *Witness) awaitsRound() bool { return w.now-w.readiness.restedAt >= gossipEvery }

// ableAt is when others had sent all that the witness needs for the tip's child and for its ancestors.
func (w *Witness) ableAt(b *pending) time.Duration {
	echoed := w.instant()
	if t := w.round.echoes[b.name]; t != nil && t.quorumAt != 0 {
		echoed = t.quorumAt
	}
	return max(w.readiness.able, b.came, echoed)
}

// nextWaited is how long the tip's child has waited for this witness alone.
func (w *Witness) nextWaited() time.Duration {
	tip := w.Ledger.Tip()
	if b := w.round.pending[tip.Index+1]; b != nil && b.came != 0 && !b.refused && b.Header.Prev == tip.Hash && !w.misdated(b) {
		return w.now - w.ableAt(b)
	}
	return 0
}

// noteStored comes before the batch's echoes are forgotten. One that the leader never sent was owed since a peer had it.
func (w *Witness) noteStored(b *pending) {
	r := &w.readiness
	r.able = w.ableAt(b)
	since := r.able
	if b.proposed == nil {
		since = r.levelAt
	}
	for n := len(r.unsaved); n > 0 && r.unsaved[n-1].index >= b.Position.Index; n-- {
		r.unsaved = r.unsaved[:n-1] // it has been undone
	}
	r.unsaved = append(r.unsaved, unsaved{b.Position.Index, since})
}

// noteSaved follows each write to the disk.
func (w *Witness) noteSaved() {
	r, now, instant := &w.readiness, w.env.Now(), w.instant()
	d, n := r.doubtAt(now), 0
	for ; n < len(r.unsaved) && r.unsaved[n].index <= w.disk.index; n++ {
		w.server.Saved(r.unsaved[n].index, wire.Ready{Clock: now - r.began, Away: d.Away, Blind: d.Blind, Work: instant - r.unsaved[n].since})
		r.doubt.Blind = 0
	}
	r.unsaved = slices.Delete(r.unsaved, 0, n)
}

// Times returns a function that signs the times of some batches. It must be called in the core's turn, and the function blocks.
func (w *Witness) Times(m *wire.FetchTimes) func() (*wire.Times, error) { return w.server.SignTimes(m) }
