package book

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
)

// Jobs returns each use of a Once id, oldest first. There are several only if the cluster had forgotten it.
// With proved, each job also has the writes before its own.
func (r *Reader) Jobs(ctx context.Context, id string, proved bool) ([]books.Job, *books.Reach, error) {
	name := wire.OncePrefix + id
	if err := books.CheckID(id); err != nil {
		return nil, nil, err
	}
	r.only = ""
	w := &uses{course: r.course(books.Question{Name: name})}
	err := w.find(ctx)
	if err == nil && len(w.found) == 0 {
		err = w.unread
	}
	if err == nil {
		err = w.end(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	transfers, err := r.join(ctx, w.found)
	jobs := make([]books.Job, len(transfers))
	for i := 0; err == nil && i < len(jobs); i++ {
		if jobs[i] = transfers[i].job(name); proved {
			err = r.addBefore(ctx, &jobs[i])
		}
	}
	return jobs, &w.Reach, err
}

// uses gathers an id's commits.
type uses struct {
	course
	found  []*commit
	held   bool  // the id is locked after the last replay, and its job may end in log that has no request for it
	unread error // why the first piece that could not be replayed is a gap
}

// find reads all of the book. Of other log it replays the pieces in which the archive's tables have a request for the id,
// those that a request from the book or from before a gap may reach into, and the witnesses' log.
func (w *uses) find(ctx context.Context) error {
	pieces, err := w.pieces(w.Shard)
	var places []archive.Batches
	if err == nil && slices.ContainsFunc(pieces, func(p piece) bool { return p.booked == nil }) {
		places, err = w.Archive.Job([]byte(w.Name))
	}
	for i := 0; err == nil && i < len(pieces); i++ {
		p, first := pieces[i], i
		asked := slices.ContainsFunc(places, func(at archive.Batches) bool { return at.First <= p.Last && p.First <= at.Last })
		tabled := !p.live() && p.First == w.next && (i == 0 || pieces[i-1].booked == nil)
		if p.booked == nil && tabled && !asked && !w.held {
			w.skip(p)
			continue
		}
		for p.booked != nil && i+1 < len(pieces) && pieces[i+1].booked != nil {
			i++
		}
		if err = w.read(ctx, pieces[first:i+1]); errors.Is(err, archive.ErrUnreadable) && !p.live() {
			w.unread, err = cmp.Or(w.unread, err), nil
			if i == len(pieces)-1 { // or else the next piece shows the gap
				w.enter(p.Last+1, books.When{})
			}
		}
	}
	return err
}

func (w *uses) read(ctx context.Context, pieces []piece) error {
	look := func(v *volume) ([]*commit, error) { return v.all(w.Name) }
	return volumes(ctx, w.Reader, pieces, search{keys: map[string]bool{w.Name: true}}, look, func(v *volume, found []*commit) error {
		w.enter(v.asked.First, v.times)
		found = slices.DeleteFunc(found, func(m *commit) bool { return m.write(w.Name) == nil })
		if w.found = append(w.found, found...); len(found) > 0 && len(w.Gaps) > 0 {
			w.Gaps = []books.When{{Latest: w.Gaps[len(w.Gaps)-1].Latest}} // they can hide only earlier uses
		}
		if !v.booked {
			open, err := v.openPins()
			if w.held = len(open) > 0; err != nil {
				return err
			}
		}
		return w.leave(v)
	})
}

// job has the ids only in its own line. A commit can have hundreds, and thousands of writes.
func (t *transfer) job(name string) books.Job {
	job := books.Job{Spent: *t.line(t.own, t.own.write(name))}
	for _, part := range append([]*commit{t.own}, t.others...) {
		for i := range part.writes {
			if w := &part.writes[i]; !wire.IsOnce(w.Name) {
				job.Writes = append(job.Writes, *t.bare(part, w))
			}
		}
	}
	slices.SortFunc(job.Writes, func(a, b books.Line) int { return bytes.Compare(a.Name, b.Name) })
	return job
}
