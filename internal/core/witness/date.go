package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds a leader to the witnesses' time of day, wherever a credential's expiry or a write's deadline depends on that.

// hearClock must see a peer's messages in their order and as they come, even while the ledger is busy.
func (w *Witness) hearClock(n int, m wire.Message) {
	switch m := m.(type) {
	case *wire.Status:
		w.clocks.Hear(n, m.Wall, w.env.Now())
	case *wire.Echo:
		w.clocks.Hear(n, m.Wall, w.env.Now())
	}
}

func (w *Witness) timeOfDay() (early, late int64, known bool) {
	now := w.env.Now()
	w.clocks.Hear(w.me, w.env.Wall(), now)
	return w.clocks.Middle(w.shard.Quorum(), now)
}

// Today is the time by which the witness refuses an expired key's own questions. It is the latest
// of three, since the log's time stands still in an outage and the witness's own clock may be slow.
func (w *Witness) Today() int64 {
	early, _, _ := w.timeOfDay()
	return max(w.env.Wall(), w.Ledger.Today(), early)
}

// misdated reports whether b's replay has served a credential that had expired when b came, or ended one that has yet to expire.
// Such a batch is not stored, and its epoch ends. That accuses nobody, since an honest batch may have come late.
//
// The echoes for b have brought f+1 clocks that were read after b was fixed. A batch that a peer has stored is in the log for good.
func (w *Witness) misdated(b *pending) bool {
	return b.dating != ledger.Dating{} && !w.bearsOut(b, b.dating) &&
		w.count(func(p *peer) bool { return p.Tip.Epoch == b.Position.Epoch && p.Tip.Index >= b.Position.Index }) == 0
}

// surelyDated reports, before b's replay has ended, that it cannot be misdated.
func (w *Witness) surelyDated(b *pending) bool {
	return w.bearsOut(b, ledger.Dating{Serves: max(w.Ledger.Today(), b.Parsed.Date), Ends: b.Parsed.Date})
}

func (w *Witness) bearsOut(b *pending, d ledger.Dating) bool {
	early, late, known := w.timeOfDay()
	came := early - int64(w.env.Now()-b.arrived)
	return known && late >= d.Ends && (d.Serves == 0 || time.Duration(came-d.Serves) < servedLate)
}

// stuckOnDate reports whether the next batch is still misdated, though every peer that is up has had time to tell its clock.
func (w *Witness) stuckOnDate() bool {
	b := w.round.pending[w.Ledger.Tip().Index+1]
	return b != nil && w.now-b.proposedAt > upFor && w.misdated(b)
}
