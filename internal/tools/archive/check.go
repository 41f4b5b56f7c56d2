package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file holds what nobody signed against the log, since readers that skip log rely on it.

// Checked returns a view whose Runs also check the tables of Once ids, and a function that checks the saved states. That must be shown every step.
func (a *Archive) Checked() (*Archive, func(*follow.Step) error, error) {
	states := make([]map[uint64]bool, len(a.file.Shards))
	for shard := range states {
		runs, err := a.index(uint16(shard))
		if err != nil {
			return nil, nil, err
		}
		states[shard] = map[uint64]bool{}
		for _, r := range runs {
			for _, s := range r.Spans {
				states[shard][s.Base] = true
			}
		}
	}
	return &Archive{dir: a.dir, file: a.file, checks: true}, func(step *follow.Step) error {
		if !states[step.Header.Shard][step.Header.Index] {
			return nil
		}
		return a.checkState(step)
	}, nil
}

func (a *Archive) checkState(step *follow.Step) error {
	shard, batch := step.Header.Shard, step.Header.Index
	saved, err := a.base(shard, batch)
	if errors.Is(err, fs.ErrNotExist) {
		if runs, unread := a.index(shard); unread == nil && !lists(runs, batch) { // it has been dropped or thinned meanwhile
			return nil
		}
	}
	if err != nil {
		return err
	}
	if err := saved.Matches(step.Ledger); err != nil {
		return fmt.Errorf("%s is not the state that the log gives: %w", a.path(shard, stateName(batch)), err)
	}
	return nil
}

// checkJobs fails unless the table of the open file has each id that a stretch names.
func (r *reader) checkJobs(s *follow.Stretch) (err error) {
	path := r.path(r.shard, fileName(filesJobs, r.first))
	for _, key := range jobKeys(nil, r.first, s) {
		if r.jobs == nil {
			if r.jobs, err = os.ReadFile(path); errors.Is(err, fs.ErrNotExist) && r.dropped(r.shard, r.at) != nil {
				return nil
			} else if err != nil {
				return err
			}
		}
		if has, _ := probe(bytes.NewReader(r.jobs), int64(len(r.jobs)), key); !has {
			return fmt.Errorf("%s lacks a Once id from the batches up to %d", path, s.Settlement.Position.Index)
		}
	}
	return nil
}

// checkNames follows the last stretch of a file. A reader takes the next name for that file's end.
func (r *reader) checkNames() (err error) {
	if r.logs == nil {
		if r.logs, err = r.list(r.shard, filesLog); err != nil {
			return err
		}
	}
	if i, _ := slices.BinarySearch(r.logs, r.first+1); i < len(r.logs) && r.logs[i] <= r.at {
		return fmt.Errorf("%s has some of its batches too", logName(r.logs[i]))
	}
	return nil
}
