package book

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// So many commits, of so many bytes, are joined with their other shards' at once.
	joinedAtOnce, bytesAtOnce = 1 << 14, 32 << 20
	// At most so many writes on each side of a period go to prove its end. One mostly does.
	mostAround = 16
)

// Statement gives each line of the period in order. With Around it gives a run of consecutive writes, which may begin before the period and end after it.
func (r *Reader) Statement(ctx context.Context, q books.Question, each func(*books.Line) error) (*books.Reach, error) {
	if err := books.CheckName(q.Name); err != nil {
		return nil, err
	}
	w := r.walk(q, each)
	pieces, err := r.pieces(w.Shard)
	if err != nil {
		return nil, err
	}
	first, end := r.overlapping(ctx, pieces, q.Period)
	for w.begun = q.After.Batch != 0; first < end-1 && pieces[first].Last < q.After.Batch; {
		first++
	}
	if first == len(pieces) && first > 0 {
		first-- // which shows how far the log goes
	}
	if q.To != 0 && !q.Around {
		w.until = q.To + int64(wire.ClocksAgree)
	}
	if w.pieces, w.earlier = pieces, pieces[:first]; first > 0 {
		w.skip(pieces[first-1])
	}
	err = w.read(ctx, pieces[first:end])
	for ; err == nil && end < len(pieces) && w.wantsMore(pieces[end]); end++ {
		err = w.read(ctx, pieces[end:end+1])
	}
	if err == nil {
		err = w.finish(ctx)
	}
	if errors.Is(err, errFound) { // a gap
		err = w.flush(ctx)
	}
	w.Gaps = append(w.Gaps, w.undated...)
	return &w.Reach, err
}

// walk goes through one record's writes.
type walk struct {
	course
	search
	each func(*books.Line) error

	pieces  []piece
	earlier []piece // than those that it reads
	found   []*commit
	weight  int          // of those
	last    *books.Write // that was found
	unsure  int          // how many of the Gaps may hide no write
	undated []books.When // further gaps, in other shards
	begun   bool         // a line has been given
	// outside has the first few writes since the last of the period, or the last few before the first.
	outside []*books.Line
	given   *books.Line // the last of those
	closed  bool        // one that is outside is proved to be after the period
	skipped bool        // there are more than it has
	all     bool        // every write is given, whatever its time
}

func (r *Reader) walk(q books.Question, each func(*books.Line) error) *walk {
	r.only = q.Name
	return &walk{course: r.course(q), each: each, search: search{keys: map[string]bool{q.Name: true}}}
}

func (w *walk) read(ctx context.Context, pieces []piece) error {
	err := volumes(ctx, w.Reader, pieces, w.search, func(v *volume) ([]int64, error) { return v.pagesOf(w.Name) }, func(v *volume, pages []int64) error {
		if w.enter(v.asked.First, v.times) {
			w.unsure++
		}
		pages, err := v.from(w.After.Batch, pages)
		if err != nil {
			return err
		}
		for m, err := range v.commits(pages, w.Name) {
			if err == nil {
				err = w.add(ctx, m)
			}
			if err != nil {
				return err
			}
		}
		return w.leave(v)
	})
	if err != nil {
		return err
	}
	return w.flush(ctx)
}

func (w *walk) add(ctx context.Context, m *commit) error {
	write := m.write(w.Name)
	if write == nil { // the name is also a leg's digest
		return nil
	}
	if write.Version() == 1 || w.last != nil && write.Version() == w.last.Version()+1 {
		w.Gaps = w.Gaps[:len(w.Gaps)-w.unsure]
	}
	w.last, w.unsure = write, 0
	if index := m.seal.Batch().Index; index < w.After.Batch || index == w.After.Batch && write.Version() <= w.After.Version {
		w.Gaps = nil
		return nil
	} else if lacks, _ := w.Covers(w.Period); w.UpToGap && len(lacks.Gaps) > 0 {
		return errFound
	}
	if w.begun && len(w.outside) >= mostAround && len(w.found) == 0 && w.EndsBy(m.decided().Earliest-usuallyWithin) {
		w.skipped = true // without a join, since it is well after the period
		return nil
	}
	if w.found, w.weight = append(w.found, m), w.weight+m.size; len(w.found) < joinedAtOnce && w.weight < bytesAtOnce {
		return nil
	}
	return w.flush(ctx)
}

// flush dates the commits that have been found, and gives those that are wanted.
func (w *walk) flush(ctx context.Context) error {
	if !w.begun { // a write is decided no later than it is made, so those before the period need no join
		early := slices.IndexFunc(append(slices.Clip(w.found), nil), func(m *commit) bool { return m == nil || m.when.Latest >= w.From })
		w.found = w.found[max(early-mostAround, 0):]
	}
	transfers, err := w.join(ctx, w.found)
	for i := 0; err == nil && i < len(transfers); i++ {
		t := &transfers[i]
		l := t.line(t.own, t.own.write(w.Name))
		if t.home != nil {
			l.When = w.Place(l.When)
		} else {
			w.noteUndated(t.own.decided())
		}
		err = w.give(ctx, l)
	}
	w.found, w.weight = nil, 0
	return err
}

// noteUndated counts the log that lacks a line's decision as a gap, if that alone would tell whether the line is of the period.
func (w *walk) noteUndated(decided books.When) {
	if w.Overlaps(decided) && (decided.Earliest < w.From || w.EndsBy(decided.Latest)) {
		decided.Earliest = max(decided.Earliest, 1)
		w.undated = append(w.undated, decided)
	}
}

func (w *walk) give(ctx context.Context, l *books.Line) error {
	switch {
	case w.all:
		return w.each(l)
	case !w.Around && !w.Has(l.When):
		return nil
	case !w.Around:
		w.begun = true
		return w.each(l)
	case !w.Has(l.When) && !w.begun && l.Latest < w.From:
		w.outside = append(w.outside[max(len(w.outside)+1-mostAround, 0):], l)
		return nil
	}
	if err := w.begin(ctx, l); err != nil {
		return err
	}
	if !w.Has(l.When) {
		if w.skipped = w.skipped || len(w.outside) >= mostAround; !w.skipped {
			w.outside = append(w.outside, l)
		}
		w.closed = w.closed || w.EndsBy(l.Seal.CertifiedFrom())
		return nil
	}
	err := w.giveOutside()
	if err == nil && w.skipped {
		err = w.giveSkipped(ctx, l.Cursor())
	}
	if err != nil {
		return err
	}
	w.given, w.closed, w.skipped = l, false, false
	return w.each(l)
}

// giveSkipped reads the writes up to a line again. That is needed only if clocks were set back, so that the period goes on after them.
func (w *walk) giveSkipped(ctx context.Context, upTo books.Cursor) error {
	again := w.walk(books.Question{Name: w.Name, Period: w.Period, After: w.given.Cursor()}, func(l *books.Line) error {
		if l.Version() >= upTo.Version {
			return nil
		}
		return w.each(l)
	})
	again.all, again.begun = true, true
	return again.read(ctx, slices.DeleteFunc(slices.Clone(w.pieces), func(p piece) bool { return p.Last < again.After.Batch || p.First > upTo.Batch }))
}

func (w *walk) giveOutside() (err error) {
	for i := 0; err == nil && i < len(w.outside); i++ {
		w.given, err = w.outside[i], w.each(w.outside[i])
	}
	w.outside = w.outside[:0]
	return err
}

// begin gives the writes before the period that lead up to a line, if there is one. It goes back to the last that is proved to be before.
func (w *walk) begin(ctx context.Context, next *books.Line) error {
	if w.begun {
		return nil
	}
	w.begun = true
	proves := func(l *books.Line) bool { return l.IsFirst() || l.Seal.SentBy() < w.From }
	if first := cmp.Or(append(slices.Clone(w.outside), next)...); (first == nil || !first.IsFirst()) && !slices.ContainsFunc(w.outside, proves) {
		earlier, err := w.lastWrites(ctx, w.earlier, w.Name)
		if err != nil {
			return err
		}
		w.outside = append(earlier, w.outside...)
	}
	from := len(w.outside)
	for ; from > 0 && (from == len(w.outside) || !proves(w.outside[from])); from-- {
		if next != nil {
			if _, err := next.Follows(w.outside[from-1]); err != nil { // a gap lies between them
				break
			}
		}
		next = w.outside[from-1]
	}
	w.outside = w.outside[from:]
	return w.giveOutside()
}

// backwards returns the last of some pieces, latest first. It stops at a gap, and before more than a little would be replayed.
func backwards(pieces []piece) (back []piece) {
	var cost int64
	for i, p := range slices.Backward(pieces) {
		if cost += p.cost; cost > cheap || i+1 < len(pieces) && p.Last+1 != pieces[i+1].First {
			break
		}
		back = append(back, p)
	}
	return back
}

// lastWrites returns the last few of a record's, in the latest of some pieces that has one.
func (r *Reader) lastWrites(ctx context.Context, pieces []piece, name string) (lines []*books.Line, _ error) {
	var found []*commit
	err := volumes(ctx, r, backwards(pieces), search{keys: map[string]bool{name: true}}, func(v *volume) ([]int64, error) { return v.pagesOf(name) }, func(v *volume, pages []int64) error {
		for ; len(pages) > 0 && len(found) == 0; pages = pages[:max(len(pages)-mostAround, 0)] {
			for m, err := range v.commits(pages[max(len(pages)-mostAround, 0):], name) {
				if err != nil {
					return err
				} else if m.write(name) != nil {
					found = append(found, m)
				}
			}
		}
		if len(found) > 0 {
			return errFound
		}
		return nil
	})
	if !errors.Is(err, errFound) {
		return nil, err
	}
	transfers, err := r.join(ctx, found[max(len(found)-mostAround, 0):])
	for _, t := range transfers {
		lines = append(lines, t.line(t.own, t.own.write(name)))
	}
	return lines, err
}

// wantsMore reports whether the piece after those that have been read may have a line, or a write that proves the period's end.
func (w *walk) wantsMore(next piece) bool {
	if !w.EndsBy(w.settled() - int64(wire.ClocksAgree)) {
		return true
	}
	return w.Around && !w.closed && len(w.outside) < mostAround && next.First == w.next && next.cost <= cheap
}

func (w *walk) finish(ctx context.Context) error {
	if err := w.end(ctx); err != nil || !w.Around {
		return err
	} else if err := w.begin(ctx, nil); err != nil {
		return err
	}
	for _, l := range w.outside {
		if w.given != nil {
			if _, err := l.Follows(w.given); err != nil { // a gap lies between them
				return nil //nolint:nilerr // so the end stays unproved
			}
		}
		w.given = l
		if err := w.each(l); err != nil || w.EndsBy(l.Seal.CertifiedFrom()) {
			return err
		}
	}
	return nil
}
