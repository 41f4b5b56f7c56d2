package session

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// past has some of the batches that the session has seen certified, newest first. A call that was
// out of reach cites one from before it began, to ask how much the log has aged since.
// While the log ages, earlier ones than these are too old to cite.
type past [wire.OnceWindow / wire.CiteWithin]struct {
	batch uint64
	seen  time.Duration
}

func (p *past) note(batch uint64, now time.Duration) {
	if p[0].batch == 0 || now-p[0].seen >= wire.CiteWithin {
		copy(p[1:], p[:])
		p[0].batch, p[0].seen = batch, now
	}
}

// CertifiedBy returns a batch that was certified by that time, or zero if the session recalls none.
func (s *Session) CertifiedBy(at time.Duration) uint64 {
	for _, p := range s.past {
		if p.seen <= at {
			return p.batch
		}
	}
	return 0
}
