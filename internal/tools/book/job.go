package book

import (
	"bytes"
	"context"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
)

// Jobs returns each use of a Once id, oldest first. There are several only if the cluster had forgotten it.
// With proved, each job also has the writes before its own. If the book has the id, no other log is searched.
func (r *Reader) Jobs(ctx context.Context, id string, proved bool) ([]books.Job, *books.Reach, error) {
	name := wire.OncePrefix + id
	if err := books.CheckID(id); err != nil {
		return nil, nil, err
	}
	w := &walk{Reader: r, Question: books.Question{Name: name}, search: search{keys: map[string]bool{name: true}}}
	w.Shard = r.Archive.File().ShardOf([]byte(name))
	pieces, err := r.pieces(w.Shard)
	if err != nil {
		return nil, nil, err
	}
	booked := slices.DeleteFunc(slices.Clone(pieces), func(p piece) bool { return p.booked == nil })
	if err = w.gather(ctx, booked); err == nil && len(w.found) == 0 && len(booked) < len(pieces) {
		err = w.gatherUnbooked(ctx, pieces)
	}
	if err != nil {
		return nil, nil, err
	}
	w.noteGaps(pieces)
	transfers, err := r.join(ctx, w.found)
	jobs := make([]books.Job, len(transfers))
	for i := 0; err == nil && i < len(jobs); i++ {
		if jobs[i] = transfers[i].job(name); proved {
			err = r.addBefore(ctx, &jobs[i])
		}
	}
	return jobs, &w.Reach, err
}

// gather adds an id's commits in some pieces, and notes whether it is still locked after the last.
func (w *walk) gather(ctx context.Context, pieces []piece) error {
	return volumes(ctx, w.Reader, pieces, w.search, func(v *volume) ([]*commit, error) { return v.all(w.Name) }, func(v *volume, found []*commit) (err error) {
		w.found = append(w.found, slices.DeleteFunc(found, func(m *commit) bool { return m.write(w.Name) == nil })...)
		if v.tip.Batch > w.Mark.Batch {
			w.Mark, w.Time = v.tip, v.end
		}
		if w.open = nil; !v.booked {
			w.open, err = v.openPins()
		}
		return err
	})
}

// gatherUnbooked replays the pieces in which the archive's tables have a request for the id.
// Failing that, it replays those that a request from before the book's end or the log's start may reach into, and the witnesses' log.
func (w *walk) gatherUnbooked(ctx context.Context, pieces []piece) error {
	places, err := w.Archive.Job([]byte(w.Name))
	asked := func(i int) bool {
		return slices.ContainsFunc(places, func(at archive.Batches) bool { return at.First <= pieces[i].Last && pieces[i].First <= at.Last })
	}
	untabled := func(i int) bool {
		follows := pieces[i].First == 1 || i > 0 && pieces[i-1].Last+1 == pieces[i].First && pieces[i-1].booked == nil
		return !asked(i) && (!follows || pieces[i].live())
	}
	for _, likely := range []func(int) bool{asked, untabled} {
		w.open = nil
		for i := 0; err == nil && i < len(pieces); i++ {
			if pieces[i].booked == nil && (likely(i) || len(w.open) > 0) { // a job that holds its id may end much later
				err = w.gather(ctx, pieces[i:i+1])
			}
		}
		if len(w.found) > 0 {
			break
		}
	}
	if last := pieces[len(pieces)-1]; !last.live() && last.Last > w.Mark.Batch {
		w.Mark, w.Time = feed.Mark{Batch: last.Last}, last.times.Latest
	}
	return err
}

func (w *walk) noteGaps(pieces []piece) {
	next, reached := w.firstBatch(), int64(0)
	for _, p := range pieces {
		if p.First > next {
			w.Gaps = append(w.Gaps, books.When{Earliest: reached, Latest: p.times.Earliest})
		}
		next, reached = p.Last+1, p.times.Latest
	}
}

func (t *transfer) job(name string) books.Job {
	job := books.Job{Spent: *t.line(t.own, t.own.write(name))}
	for _, part := range append([]*commit{t.own}, t.others...) {
		for i := range part.writes {
			if w := &part.writes[i]; !wire.IsOnce(w.Name) {
				job.Writes = append(job.Writes, *t.line(part, w))
			}
		}
	}
	slices.SortFunc(job.Writes, func(a, b books.Line) int { return bytes.Compare(a.Name, b.Name) })
	return job
}

func (r *Reader) addBefore(ctx context.Context, job *books.Job) error {
	for i := range job.Writes {
		l := &job.Writes[i]
		if l.IsFirst() {
			continue
		}
		name, batch := string(l.Name), l.Seal.Batch()
		pieces, err := r.pieces(batch.Shard)
		if err != nil {
			return err
		}
		pieces = slices.DeleteFunc(pieces, func(p piece) bool { return p.First > batch.Index })
		before, err := r.lastWrites(ctx, pieces, name, func(m *commit) bool { return m.write(name).Version() < l.Version() })
		if err != nil {
			return err
		} else if len(before) == 0 {
			continue
		}
		if _, err := l.Follows(before[len(before)-1]); err == nil {
			job.Before = append(job.Before, *before[len(before)-1])
		}
	}
	return nil
}
