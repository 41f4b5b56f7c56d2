package archive

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

// Limits say when the oldest log is dropped. Zero sets no limit.
type Limits struct {
	Keep time.Duration
	Size int64 // of all shards, which get equal shares
	// Needs, if set, returns the first batch of a shard that the book has yet to read. Log from there on is kept beyond both limits.
	Needs func(shard uint16) uint64
}

// fileBytes keeps the open file, and the one that two spans share, a small part of the size.
func (l Limits) fileBytes(shards int) int64 {
	if l.Size == 0 {
		return fileBytes
	}
	return min(max(l.Size/int64(shards)/16, 1<<20), fileBytes)
}

func sizeOf(runs []run) (total int64) {
	for _, r := range runs {
		for _, s := range r.Spans {
			total += s.StateBytes + s.LogBytes
		}
	}
	return total
}

// rotate drops the oldest spans that are beyond the limits. The newest stays, and so do log of format 1 and log that the book needs.
func (w *Writer) rotate(limits Limits) error {
	i, dropped := slices.IndexFunc(w.runs, func(r run) bool { return r.Format != 0 }), false
	for w.held = false; i >= 0 && (len(w.runs[i].Spans) > 1 || i+1 < len(w.runs)); dropped = true {
		ends := endOfOldest(w.runs[i:])
		if old := limits.Keep > 0 && !ends.IsZero() && time.Since(ends) > limits.Keep; !old && !w.oversized(limits) {
			break
		}
		r := &w.runs[i]
		if w.held = limits.Needs != nil && limits.Needs(w.shard) <= r.endOfFirstSpan(); w.held {
			break
		}
		r.Spans = r.Spans[1:]
		if len(r.Spans) > 0 {
			r.Base = r.Spans[0].Base
		} else {
			w.runs = slices.Delete(w.runs, i, i+1)
		}
	}
	if !dropped {
		return nil
	}
	var from uint64
	if i > 0 {
		from = w.runs[i-1].Last
	}
	// The index goes first, so that it never names a missing file, unless only their room lets it be written.
	err := w.saveIndex()
	if err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	if removed := w.remove(from, w.runs[i].Base); err == nil || removed != nil {
		return removed
	}
	return w.saveIndex()
}

func (r *run) endOfFirstSpan() uint64 {
	if len(r.Spans) > 1 {
		return r.Spans[1].Base
	}
	return r.Last
}

func (w *Writer) oversized(limits Limits) bool {
	return limits.Size > 0 && sizeOf(w.runs) > limits.Size/int64(len(w.a.file.Shards))
}

// endOfOldest returns a time after the first span's log, or zero. A crash can leave a span or a run without one of its own.
func endOfOldest(runs []run) time.Time {
	var later []time.Time
	for _, r := range runs {
		for _, s := range r.Spans {
			later = append(later, s.Time)
		}
		later = append(later, r.Time)
	}
	// One that is yet to come is a fast clock's, and must not keep all later log as well.
	return cmp.Or(slices.DeleteFunc(later[1:], time.Now().Before)...)
}

// remove deletes the files that hold nothing but batches after one and up to another. It goes by
// the directory, so it also finds what a crash left after the index was saved.
func (w *Writer) remove(after, upTo uint64) (failure error) {
	drop := func(kind string, batch uint64) {
		if err := os.Remove(w.a.path(w.shard, fileName(kind, batch))); !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	states, err := w.a.list(w.shard, filesState)
	for _, base := range states {
		if base >= after && base < upTo {
			drop(filesState, base)
		}
	}
	logs, again := w.a.list(w.shard, filesLog)
	for i := 0; i+1 < len(logs) && logs[i+1] <= upTo+1; i++ {
		if logs[i] > after {
			drop(filesJobs, logs[i])
			drop(filesLog, logs[i])
		}
	}
	return errors.Join(err, again, failure)
}
