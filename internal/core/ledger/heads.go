package ledger

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// An entry's hash is needed only by its record's next step and by the end of its part. So entries wait,
// and are hashed together, which is faster. Meanwhile their records are headless, and one that
// has been given a value still has the old hash of its content.

// unhashed is the entries that wait. They are few enough for their records to stay in the nearest cache.
type unhashed struct {
	entries [32]unhashedEntry
	inPlace [32]sig.InPlace // the same, as a Hasher takes them
	n       int
	echoes  [32]unhashedEcho
	echoed  int
	asked   []byte
}

// unhashedEcho is an echo that lacks its tag.
type unhashedEcho struct {
	part  *wire.PartWriter
	item  wire.Mark
	asked sig.Hash
}

// unhashedEntry is its record's last.
type unhashedEntry struct {
	record *record
	part   *wire.PartWriter // that shows it, if any
	item   wire.Mark        // its place there
	writes bool
	value  sig.Hash // if it writes
}

func (u *unhashed) last() *unhashedEntry { return &u.entries[u.n-1] }

// needUnhashed must come before add.
func (l *Ledger) needUnhashed() {
	if l.unhashed.n == len(l.unhashed.entries) {
		l.hashEntries()
	}
}

func (u *unhashed) add(r *record) *unhashedEntry {
	e := &u.entries[u.n]
	u.inPlace[u.n] = r.inPlace()
	u.n, e.record, e.writes, r.headless = u.n+1, r, false, true
	return e
}

// hashWrite gives the last entry the content that a write leaves. It must come before show. A long value lies in a frame or a plan, and so outlasts the wait.
func (l *Ledger) hashWrite(write *wire.Write) {
	u := l.unhashed.last()
	if u.writes = len(write.Value) > 0; u.writes {
		l.hasher.AddAny(&u.value, write.Value)
	} else { // only that hash tells an empty value from none, so it cannot wait
		l.entry.After.Content = write.Content(l.table.name(u.record)).Hash()
		*u.record.last.Content() = l.entry.After.Content
	}
}

// show returns a session's part, to which the caller must add the last entry.
func (l *Ledger) show(s *session) *wire.PartWriter {
	u := l.unhashed.last()
	u.part = l.touch(s)
	u.item = u.part.Mark()
	return u.part
}

// echo adds the echo of an operation's nonce to its part.
func (l *Ledger) echo(s *session, op *wire.Op, answer wire.Answer) {
	all := &l.unhashed
	if all.echoed == len(all.echoes) {
		l.hashEntries()
	}
	u := &all.echoes[all.echoed]
	u.part, u.item = s.part, s.part.BeginEcho(op.Number, answer)
	all.echoed, all.asked = all.echoed+1, op.AppendAsked(all.asked[:0])
	if len(all.asked) > sig.MaxShort {
		u.asked, all.asked = sig.Sum(all.asked), emptied(all.asked)
	} else {
		copy(l.hasher.Add(&u.asked, len(all.asked)), all.asked)
	}
}

// hashEntries completes the entries and echoes that wait, in their records and their parts.
func (l *Ledger) hashEntries() {
	entries, h := l.unhashed.entries[:l.unhashed.n], &l.hasher
	h.Flush()
	for i := range l.unhashed.echoed {
		u := &l.unhashed.echoes[i]
		u.part.CompleteEcho(h, u.item, wire.Tag(u.asked[:]))
		u.part = nil
	}
	for i := range entries {
		if u := &entries[i]; u.writes {
			wire.AddContent(h, u.record.last.Content(), l.table.name(u.record), &u.value)
		}
	}
	h.SumInPlace(l.unhashed.inPlace[:len(entries)])
	for i := range entries {
		u := &entries[i]
		if u.record.headless = false; u.part != nil {
			u.part.Complete(u.item, &u.record.last, &u.record.head)
			u.part = nil
		}
	}
	l.unhashed.n, l.unhashed.echoed = 0, 0
}

// needHeads is needHead for many records, while no entry waits. Most are headless, since a load or a lone release leaves them so.
func (l *Ledger) needHeads(records []*record) {
	messages := l.unhashed.inPlace[:0]
	for _, r := range records {
		if !r.headless {
			continue
		}
		if messages, r.headless = append(messages, r.inPlace()), false; len(messages) == cap(messages) {
			l.hasher.SumInPlace(messages)
			messages = messages[:0]
		}
	}
	l.hasher.SumInPlace(messages)
}

// needHead brings a headless record up to date. After a load, an undo or a lone release, its entry is not among those that wait.
func (l *Ledger) needHead(r *record) {
	for i := range l.unhashed.n {
		if l.unhashed.entries[i].record == r {
			l.hashEntries()
			return
		}
	}
	r.head, r.headless = r.last.Hash(), false
}
