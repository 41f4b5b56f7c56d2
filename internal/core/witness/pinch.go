package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The rules refuse a key whose work in unsettled batches takes too much memory, and only the leader can settle those.
// By keeping certificates out of the log, it could have one key's writes refused while it answers another's reads.
// So after a batch with such a refusal, the witness countersigns nothing until the log has that batch's certificate.

// pinch is such a batch. Those that follow it before it is settled are not tracked, or each would cost a round.
type pinch struct {
	wire.Position
	since time.Duration
}

// notePinch is given each batch that enters the log.
func (w *Witness) notePinch(b *pending) {
	p := &w.round.pinch
	if p.since != 0 && (p.Index <= w.Ledger.Settled().Index || !w.Ledger.Has(p.Position)) {
		*p = pinch{}
	}
	if p.since == 0 && b.result.Pinched {
		*p = pinch{b.Position, w.now}
	}
}

func (p *pinch) holds(b *pending) bool { return p.since != 0 && b.Position.Index > p.Index }

// settlesNothing reports whether the leader has owed the log a certificate for over limit, counting from no earlier than since.
func (w *Witness) settlesNothing(since, limit time.Duration) bool {
	due := max(w.epoch.settled, since) + limit
	return w.now > due && !w.checksFrom(due)
}
