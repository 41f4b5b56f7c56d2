package ledger

import "github.com/lockledger/lockledger/internal/protocol/wire"

// An entry has only the hash of a value, the limits go by its length, and a job reads it only if it is short enough to be a number.
// So a ledger can replay and check every batch without the longer values. See journal/backup-in-outline.md.

// zeros stand for those values.
var zeros [wire.MaxValue]byte

// Outline has an empty ledger keep only the length of each longer value. Its memory then does not grow with the
// values. It shows zeros in their place, also in its parts, and cannot be saved.
func (l *Ledger) Outline() {
	assert(l.table.slots == 0, "an outline of a ledger that has records")
	l.table.outline = true
}

// Outline has the Loader make an outline. It must come before the first chunk.
func (ld *Loader) Outline() { ld.item.l.Outline() }

// IsOutline reports whether the ledger lacks values, and so must accuse nobody.
func (l *Ledger) IsOutline() bool { return l.table.outline }
