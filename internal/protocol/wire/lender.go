package wire

import "slices"

// A node builds every part, and most are acknowledged without its ever sending them. So a part may stay in the memory in which
// it was written, which then serves another. Nobody else sees that memory: whoever asks for the bytes gets a copy. See journal/replay-by-pages.md.

// leastLent is the length below which a copy costs less than a loan.
const leastLent = 512

// Lender has such memory. The zero Lender lends nothing.
type Lender struct {
	limit, size int // of all its memory, lent or spare
	spare       [][]byte
	loans       []*Loan // oldest first; some have ended
	now         uint64
}

// Loan is where a part's bytes are. Only one goroutine may read that part, and call End and Recall.
type Loan struct {
	bytes  []byte // nil once the part is gone
	memory []byte // the Lender's; nil once it is back
	copied bool
	since  uint64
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
	if loan.memory != nil {
		l.spare, loan.memory = append(l.spare, loan.memory), nil
	}
	if !loan.copied {
		loan.bytes = nil
	}
}

// Recall takes back what was lent before some time. Those parts get their own memory.
func (l *Lender) Recall(before uint64) {
	for ; len(l.loans) > 0 && (l.loans[0].memory == nil || l.loans[0].since < before); l.loans[0], l.loans = nil, l.loans[1:] {
		l.loans[0].keep()
		l.End(l.loans[0])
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
