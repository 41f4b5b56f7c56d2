package books

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Job is one use of a Once id.
type Job struct {
	// Spent is the id's own write.
	Spent  Line
	Writes []Line // ascending by name; they need not repeat the ids
	// Before has the write before each of those, where it was found, which proves the old value.
	Before []Line
}

// Code implements codec.Format.
func (j *Job) Code(c *codec.Coder) {
	j.Spent.Code(c)
	c.Require(wire.IsOnce(j.Spent.Name), "not a Once id")
	codec.List(c, &j.Writes, (*Line).Code)
	codec.List(c, &j.Before, (*Line).Code)
}

// ID is without its prefix.
func (j *Job) ID() string { return string(j.Spent.Name[len(wire.OncePrefix):]) }

// Ending is how the job ended.
func (j *Job) Ending() wire.Ending { return wire.ReadMemo(j.Spent.New).Ending() }

// Confine takes out the writes and ids that a key may not read.
func (j *Job) Confine(rights cluster.Rights) {
	j.Spent.Confine(rights)
	for _, lines := range []*[]Line{&j.Writes, &j.Before} {
		*lines = slices.DeleteFunc(*lines, func(l Line) bool { return !rights.Reads(l.Name) })
		for i := range *lines {
			(*lines)[i].Confine(rights)
		}
	}
}

// Unproved names the writes of a job of which something is its maker's word.
type Unproved struct {
	// Elsewhere are certified in another shard than the id, and nothing ties them to it.
	Elsewhere []string
	// Old lack the write before them.
	Old []string
}

// Check does not show that the job has no other write.
func (j *Job) Check(f *cluster.File) (u Unproved, _ error) {
	if err := j.Spent.Check(f); err != nil {
		return u, fmt.Errorf("its id: %w", err)
	}
	before, sealed := j.Before, map[string]bool{}
	check := func(l *Line) error { // thousands of lines can share a certificate
		seal := string(codec.Append(nil, &l.Seal))
		if sealed[seal] {
			return l.Under(f)
		}
		sealed[seal] = true
		return l.Check(f)
	}
	for i := range j.Writes {
		l := &j.Writes[i]
		err := check(l)
		switch {
		case err != nil:
		case wire.IsOnce(l.Name) || i > 0 && bytes.Compare(j.Writes[i-1].Name, l.Name) >= 0:
			err = errors.New("it is repeated, or out of its order")
		case l.Seal.Batch().Shard != j.Spent.Seal.Batch().Shard:
			u.Elsewhere = append(u.Elsewhere, string(l.Name))
		case !l.sameRequest(&j.Spent):
			err = errors.New("it is of another job")
		}
		proved := l.IsFirst()
		if err == nil && len(before) > 0 && bytes.Equal(before[0].Name, l.Name) {
			var leaps bool
			if leaps, err = l.Follows(&before[0]); err == nil {
				err = check(&before[0])
			}
			proved, before = !leaps, before[1:]
		}
		if err != nil {
			return u, fmt.Errorf("its write to %q: %w", l.Name, err)
		} else if !proved {
			u.Old = append(u.Old, string(l.Name))
		}
	}
	if len(before) > 0 {
		return u, errors.New("it has an earlier write to a record that the job did not write")
	}
	return u, nil
}
