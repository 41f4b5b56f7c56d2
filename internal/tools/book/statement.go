package book

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// So many commits are joined with their other shards' at once.
	joinedAtOnce = 1 << 14
	// At most so many writes on each side of a period go to prove its end. One mostly does.
	mostAround = 16
)

// Statement gives each line of the period in order. With Around it gives a run of consecutive writes, which may begin before the period and end after it.
// Without an end, the period ends with the book, unless the rest of the log is quick to replay.
func (r *Reader) Statement(ctx context.Context, q books.Question, each func(*books.Line) error) (*books.Reach, error) {
	if err := books.CheckName(q.Name); err != nil {
		return nil, err
	}
	w := &walk{Reader: r, Question: q, each: each, search: search{keys: map[string]bool{q.Name: true}}}
	w.Shard = r.Archive.File().ShardOf([]byte(q.Name))
	pieces, err := r.pieces(w.Shard)
	if err != nil {
		return nil, err
	}
	if n := len(pieces) - 1; q.To == 0 && n > 0 && pieces[n].booked == nil && pieces[n].cost > cheap && pieces[n-1].booked != nil {
		pieces, w.Unread = pieces[:n], true
	}
	first, end := overlapping(pieces, q.Period)
	for w.begun = q.After.Batch != 0; first < end-1 && pieces[first].Last < q.After.Batch; {
		first++
	}
	if first == len(pieces) && first > 0 {
		first-- // which shows how far the log goes
	}
	if q.To != 0 && !q.Around {
		w.until = q.To + int64(wire.ClocksAgree)
	}
	if w.earlier = pieces[:first]; first > 0 {
		w.next, w.Time = pieces[first-1].Last+1, pieces[first-1].times.Latest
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
	return &w.Reach, err
}

// walk goes through one record's writes.
type walk struct {
	*Reader
	books.Question
	books.Reach
	search
	each func(*books.Line) error

	earlier []piece // than those that it reads
	next    uint64  // the batch that follows the last volume, or zero
	open    []pin   // of the record, after that
	found   []*commit
	last    *books.Write // that was found
	unsure  int          // how many of the Gaps may hide no write
	begun   bool         // a line has been given
	// outside has the writes since the last of the period, or the last few before the first.
	outside []*books.Line
	given   *books.Line // the last of those
	closed  bool        // one that is outside is proved to be after the period
}

func (w *walk) read(ctx context.Context, pieces []piece) error {
	err := volumes(ctx, w.Reader, pieces, w.search, func(v *volume) ([]int64, error) { return v.pagesOf(w.Name) }, func(v *volume, pages []int64) error {
		w.enter(v)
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

// enter notes any gap before a volume.
func (w *walk) enter(v *volume) {
	if gap := (books.When{Earliest: w.Time, Latest: v.times.Earliest}); v.asked.First > max(w.next, w.firstBatch()) && w.Has(gap) {
		w.Gaps, w.unsure = append(w.Gaps, gap), w.unsure+1
	}
}

// firstBatch allows for a restored log, which has no batch 1.
func (r *Reader) firstBatch() uint64 { return 1 + uint64(min(r.Archive.File().Incarnation, 1)) }

func (w *walk) leave(v *volume) error {
	if w.next, w.Mark, w.Time = v.asked.Last+1, v.tip, v.end; v.asked.Last < v.Last {
		w.Mark, w.Time = feed.Mark{Batch: v.asked.Last}, v.times.Earliest
	}
	if w.Current = v.current || w.CurrentAt != 0; len(w.Archive.File().Shards) == 1 {
		return nil
	}
	open, err := v.openPins()
	w.open = slices.DeleteFunc(open, func(p pin) bool {
		return !slices.ContainsFunc(p.names, func(name []byte) bool { return bytes.Equal(name, []byte(w.Name)) })
	})
	return err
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
	} else if w.UpToGap && len(w.Lacks(w.Period)) > 0 {
		return errFound
	}
	if w.found = append(w.found, m); len(w.found) < joinedAtOnce {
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
		if t.home != nil { // or else its date is unknown
			l.When = w.Place(l.When)
		}
		err = w.give(ctx, l)
	}
	w.found = nil
	return err
}

func (w *walk) give(ctx context.Context, l *books.Line) error {
	switch {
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
	if w.outside = append(w.outside, l); !w.Has(l.When) {
		w.closed = w.closed || w.EndsBy(l.Seal.CertifiedFrom())
		return nil
	}
	w.closed = false
	return w.giveOutside()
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
		earlier, err := w.lastWrites(ctx, w.earlier, w.Name, func(*commit) bool { return true })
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

// lastWrites returns the last few of a record's in the latest of some pieces that has one which counts. It stops at a gap, and replays only a little.
func (r *Reader) lastWrites(ctx context.Context, pieces []piece, name string, counts func(*commit) bool) (lines []*books.Line, _ error) {
	var back []piece
	var cost int64
	for i, p := range slices.Backward(pieces) {
		if cost += p.cost; cost > cheap || i+1 < len(pieces) && p.Last+1 != pieces[i+1].First {
			break
		}
		back = append(back, p)
	}
	var found []*commit
	err := volumes(ctx, r, back, search{keys: map[string]bool{name: true}}, func(v *volume) ([]int64, error) { return v.pagesOf(name) }, func(v *volume, pages []int64) error {
		for ; len(pages) > 0 && len(found) == 0; pages = pages[:max(len(pages)-mostAround, 0)] {
			for m, err := range v.commits(pages[max(len(pages)-mostAround, 0):], name) {
				if err != nil {
					return err
				} else if m.write(name) != nil && counts(m) {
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

// settled is the earliest that a later write can be dated.
func (w *walk) settled() int64 {
	t := w.Time
	for _, p := range w.open {
		t = min(t, p.since)
	}
	return t
}

func (w *walk) finish(ctx context.Context) error {
	if err := w.settlePins(ctx); err != nil || !w.Around {
		return err
	} else if err := w.begin(ctx, nil); err != nil {
		return err
	}
	for _, l := range w.outside[:min(len(w.outside), mostAround)] {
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

// settlePins takes the reach back to before a decision whose write is yet to come, or to where a home's log ends.
func (w *walk) settlePins(ctx context.Context) error {
	legs := map[string]books.When{}
	for _, p := range w.open {
		if !w.EndsBy(p.since - int64(wire.ClocksAgree)) {
			legs[string(p.leg[:])] = books.When{Earliest: max(p.since, w.From), Latest: w.Time}
		}
	}
	decided, err := w.findLegs(ctx, legs, anyDecision, func(shard int) bool { return shard != int(w.Shard) })
	for _, home := range decided {
		w.Time, w.Current = min(w.Time, home.when.Earliest), w.Current && w.CurrentAt != 0 && home.when.Earliest > w.CurrentAt
	}
	for shard := range uint16(len(w.Archive.File().Shards)) {
		if err != nil || len(decided) == len(legs) || shard == w.Shard {
			continue
		}
		var pieces []piece
		if pieces, err = w.pieces(shard); len(pieces) == 0 {
			w.Time = w.settled()
		} else if last := pieces[len(pieces)-1]; !last.live() {
			var end int64
			end, err = w.endOf(ctx, last)
			w.Time = min(w.Time, max(end, w.settled()))
		}
	}
	return err
}

// endOf returns the time of a piece's last batch.
func (r *Reader) endOf(ctx context.Context, p piece) (int64, error) {
	if p.booked == nil {
		return p.times.Latest, nil
	}
	opened, err := r.open(ctx, p, search{})
	if len(opened) == 0 {
		return 0, err
	}
	defer closeAll(opened)
	return opened[0].end, nil
}
