package audit

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// term is the time from which a coordinator led, in Unix nanoseconds.
type term struct {
	from   int64
	leader sig.PublicKey
}

// terms ascend by batch.
type terms []term

func (t *terms) add(step *follow.Step) {
	if n := len(*t); !step.Header.Leaderless() && (n == 0 || (*t)[n-1].leader != step.Header.Leader) {
		from := step.Earliest.UnixNano()
		if inDispute(step.When) { // calls are then dated by their workers, who set their clocks by certificates
			_, certificate := step.Stretch.Certify(step.Offset)
			from = min(max(from, certificate.Median()), step.Latest.UnixNano())
		}
		*t = append(*t, term{from, step.Header.Leader})
	}
}

// at returns who had last led at some time. So a failover counts against the coordinator that failed, and not the one that took over.
func (t terms) at(when int64) sig.PublicKey {
	for len(t) > 1 && t[len(t)-1].from > when {
		t = t[:len(t)-1]
	}
	return t.last()
}

func (t terms) last() sig.PublicKey { return t[len(t)-1].leader }
