package ledger

import (
	"bytes"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a wide request from copying its records' values three times: into its part, the undo and the feed's notes.
// Each of those lists takes copies while it is short, which is fastest. After that, all refer to one copy. No rule depends on it.

const (
	// A list takes copies up to this many bytes.
	copiedPerList = 1 << 20
	// A shorter value is always copied, since three references and an allocation would save little.
	leastShared = 256
)

// refersTo reports whether a list of so many bytes should refer to a value, and not copy it.
func refersTo(value []byte, listed int) bool {
	return len(value) >= leastShared && (len(value) >= wire.LongValue || listed >= copiedPerList)
}

// lasting is given r's value, and returns it in memory that never changes.
func (l *Ledger) lasting(r *record, value []byte) []byte {
	if r.apart {
		return value
	}
	w := &l.work
	if w.copies == nil {
		w.copies = map[slot][]byte{}
	}
	if !bytes.Equal(w.copies[r.slot], value) { // it may have been written since
		w.copies[r.slot] = bytes.Clone(value)
	}
	return w.copies[r.slot]
}

// shareWithPart is given r's content, which a session is about to be granted.
func (l *Ledger) shareWithPart(s *session, r *record, k *wire.Content) {
	if len(k.Value) >= leastShared && refersTo(k.Value, l.touch(s).Size()) {
		k.Value, k.Lasts = l.lasting(r, k.Value), true
	}
}
