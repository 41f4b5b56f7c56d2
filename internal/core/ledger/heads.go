package ledger

import "github.com/lockledger/lockledger/internal/protocol/wire"

// An entry's hash is needed only by its record's next step and by the end of its part.
// So entries wait, and are hashed together, which is faster. Their records are headless meanwhile.

// At most this many wait, so that their records are still in the nearest cache.
const maxUnhashed = 32

// unhashed is a record whose last entry has yet to be hashed.
type unhashed struct {
	record *record
	part   *wire.PartWriter // that shows the entry, if any
	item   int              // its place there
}

// hashLater must follow each new entry.
func (l *lane) hashLater(r *record) {
	if len(l.unhashed) == maxUnhashed {
		l.hashEntries()
	}
	r.headless, l.unhashed = true, append(l.unhashed, unhashed{record: r})
}

// show returns a session's part, to which the caller must add the last entry.
func (l *lane) show(s *session) *wire.PartWriter {
	part, last := l.touch(s), &l.unhashed[len(l.unhashed)-1]
	last.part, last.item = part, part.Items()
	return part
}

// hashEntries gives the entries that wait their hashes, in their records and their parts.
func (l *lane) hashEntries() {
	for _, u := range l.unhashed {
		*(*wire.Packed)(l.hasher.Add(&u.record.head, len(wire.Packed{}))) = u.record.last
	}
	l.hasher.Flush()
	for _, u := range l.unhashed {
		if u.record.headless = false; u.part != nil {
			u.part.SetHash(u.item, &u.record.head)
		}
	}
	l.unhashed = emptied(l.unhashed)
}

// needHead brings a headless record's head up to date. After a load or an undo, its entry is not among those that wait.
func (l *lane) needHead(r *record) {
	if l.hashEntries(); r.headless {
		r.head, r.headless = r.last.Hash(), false
	}
}
