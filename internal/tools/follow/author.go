package follow

import (
	"strings"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Author says who is behind a session. Audits and histories show nothing else of that.
type Author struct {
	Key sig.PublicKey `json:"key,omitzero"` // enrolled
	// Unproved is set if only a saved state says so.
	Unproved bool `json:"key_unproved,omitempty"`
}

// AuthorOf looks up a session that the ledger's last batch has touched.
func AuthorOf(l *ledger.Ledger, id wire.SessionID) Author {
	holder, _ := l.Holder(id)
	return Author{holder.Key, holder.Unproved}
}

// Is reports whether text, which is a key or its start, stands for the author.
func (a Author) Is(text string) bool { return strings.HasPrefix(a.Key.String(), text) }

// Label fits a column.
func (a Author) Label() string {
	if a.Key == (sig.PublicKey{}) {
		return "-"
	} else if a.Unproved {
		return a.Key.String()[:16] + "?"
	}
	return a.Key.String()[:16]
}
