package archive

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"
)

// This file drops most of the old states. They only shorten a replay, so no answer changes.

const (
	// States that are older than this are thinned to one an hour.
	thinAfter = 48 * time.Hour
	// WarmUp is how long before its hour a claim's replay starts. The state that is kept is the last before that.
	WarmUp = time.Minute
)

// thin joins each old span that no hour needs to the one before it. It deletes their states only at its next call, for readers that have the old index.
func (w *Writer) thin(now time.Time) error {
	if err := w.removeStates(w.thinned); err != nil {
		return err
	}
	w.thinned = nil
	hour := func(s span) time.Time { return s.Time.Add(WarmUp).Truncate(time.Hour) }
	for i := range w.runs {
		r := &w.runs[i]
		var kept []span
		for n, s := range r.Spans {
			if n == 0 || n == len(r.Spans)-1 || s.Time.IsZero() || now.Sub(s.Time) < thinAfter || !hour(s).Equal(hour(r.Spans[n+1])) {
				kept = append(kept, s)
			} else {
				kept[len(kept)-1].LogBytes += s.LogBytes
				w.thinned = append(w.thinned, s.Base)
			}
		}
		r.Spans = kept
	}
	if w.thinned == nil {
		return nil
	}
	return w.saveIndex()
}

// removeUnlisted deletes the states that an earlier process had thinned.
func (w *Writer) removeUnlisted() error {
	states, err := w.a.list(w.shard, filesState)
	if err != nil || !w.begun() {
		return err
	}
	return w.removeStates(slices.DeleteFunc(states, func(base uint64) bool { return base > w.span().Base || lists(w.runs, base) }))
}

func lists(runs []run, base uint64) bool {
	return slices.ContainsFunc(runs, func(r run) bool {
		return r.Base == base || slices.ContainsFunc(r.Spans, func(s span) bool { return s.Base == base })
	})
}

func (w *Writer) removeStates(bases []uint64) error {
	for _, base := range bases {
		if err := os.Remove(w.a.path(w.shard, stateName(base))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
