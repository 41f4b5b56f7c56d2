package ledger

import (
	"math"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// This file says which spendings of an undated Once id a call must find, if the retention has ever changed.
// A call is owed the retention that was in force when it began, but a longer one brings nothing back.

// pastRetention is one that was in force until the log had an age.
type pastRetention struct{ until, length int64 }

func (p *pastRetention) code(c *codec.Coder) {
	codec.U64(c, &p.until)
	codec.U64(c, &p.length)
}

// owedSince returns the age from which spendings count for a call that began at an age. It never falls as that rises.
func (l *Ledger) owedSince(began int64) int64 {
	outlived := int64(math.MinInt64)
	for _, p := range l.pastRetentions {
		if began < p.until {
			return max(outlived, began-p.length)
		}
		outlived = max(outlived, p.until-p.length)
	}
	return max(outlived, began-int64(l.file.Remembers()))
}
