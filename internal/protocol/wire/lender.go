package wire

import (
	"slices"
	"sync/atomic"
	"weak"
)

// A node builds every part, and most are acknowledged without its ever sending them. So a part may stay in the memory in which
// it was written, which then serves another. Whoever asks for the bytes gets a copy, but for a link that will say when it has written them.
// See journal/replay-by-pages.md.

// leastLent is the length below which a copy costs less than a loan.
const leastLent = 512

// Lender has such memory. The zero Lender lends nothing.
type Lender struct {
	limit, size int // of all its memory, lent or spare
	spare       [][]byte
	loans       []*Loan // oldest first; some have ended
	unreturned  []unreturned
	now         uint64
}

// Loan is where a part's bytes are. Only one goroutine may read that part, and call End and Recall.
type Loan struct {
	bytes   []byte // nil once the part is gone
	memory  []byte // the Lender's; nil once it is back
	copied  bool
	since   uint64
	readers atomic.Int32 // messages that have yet to leave; see Rope.Shown
}

// unreturned is memory that a message still had when its loan ended. That may wait in a slow link, or be lost.
// The memory is never used again, and counts until the collector has it.
type unreturned struct {
	memory weak.Pointer[byte]
	size   int
}

// Begin gives the time of the next loans, in any unit, and the most memory that the Lender may have.
func (l *Lender) Begin(now uint64, limit int) {
	for l.now, l.limit = now, limit; l.size > limit && len(l.spare) > 0; {
		l.takeSpare()
	}
}

// lend returns w's part. It takes w's memory, if it may have that much more.
func (l *Lender) lend(w *PartWriter) Rope {
	part := Rope{values: w.values, size: w.Size()}
	if len(w.buf) < leastLent || l.size+cap(w.buf) > l.limit+cap(l.nextSpare()) {
		part.bytes = slices.Clone(w.buf)
		return part
	}
	part.loan = &Loan{bytes: w.buf, memory: w.buf, since: l.now}
	l.loans, l.size = append(l.loans, part.loan), l.size+cap(w.buf)
	w.buf = l.takeSpare()[:0]
	return part
}

func (l *Lender) nextSpare() []byte {
	if len(l.spare) == 0 {
		return nil
	}
	return l.spare[len(l.spare)-1]
}

func (l *Lender) takeSpare() []byte {
	memory := l.nextSpare()
	if memory != nil {
		l.spare[len(l.spare)-1] = nil
		l.spare, l.size = l.spare[:len(l.spare)-1], l.size-cap(memory)
	}
	return memory
}

// End takes back the memory of a part that nobody needs any more. Unless it has been copied, it is then gone.
func (l *Lender) End(loan *Loan) {
	switch {
	case loan.memory == nil:
	case loan.readers.Load() == 0:
		l.spare = append(l.spare, loan.memory)
	default:
		l.unreturned = append(l.unreturned, unreturned{weak.Make(&loan.memory[0]), cap(loan.memory)})
	}
	if loan.memory = nil; !loan.copied {
		loan.bytes = nil
	}
}

// Recall takes back what was lent before some time. Those parts get their own memory.
func (l *Lender) Recall(before uint64) {
	for ; len(l.loans) > 0 && (l.loans[0].memory == nil || l.loans[0].since < before); l.loans[0], l.loans = nil, l.loans[1:] {
		l.loans[0].keep()
		l.End(l.loans[0])
	}
	if last := len(l.unreturned) - 1; last >= 0 { // one at a time, in turns
		if u := &l.unreturned[l.now%uint64(last+1)]; u.memory.Value() == nil {
			l.size -= u.size
			*u, l.unreturned = l.unreturned[last], l.unreturned[:last]
		}
	}
}

func (loan *Loan) keep() {
	if !loan.copied {
		loan.bytes, loan.copied = slices.Clone(loan.bytes), true
	}
}

func (loan *Loan) read() []byte {
	if loan.bytes == nil {
		panic("wire: a part is read after its memory has gone back")
	}
	return loan.bytes
}

// Left says that a message has been encoded for the last time. Its sender need not say so.
func Left(m Message) {
	d, _ := m.(*Delivery)
	for i := 0; d != nil && i < len(d.Ropes); i++ {
		if loan := d.Ropes[i].shown; loan != nil {
			d.Ropes[i] = Rope{}
			loan.readers.Add(-1)
		}
	}
}
