// Package runmarks names and finds the marks of a `run --once`, which show whether a run has started a job and left no ending.
//
// The marks are Once ids with no record, numbered from 1: a start is saved as done, and a failure as failed. So they have
// the job's date and prefix, stay out of lists and feeds, and outlast a restore. None can be written twice, so a late
// failure cannot clear another run's start. A success needs no mark, since it is saved in the job's own id.
package runmarks

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Name names a job's nth mark. A long id is shortened to leave room, and keeps any prefix to which a key can be confined.
func Name(id string, n int) string {
	if len(id) >= wire.MaxName-len("#run-9223372036854775807") {
		id = fmt.Sprintf("%s#%x", id[:cluster.MaxPrefix], sha256.Sum256([]byte(id)))
	}
	return fmt.Sprintf("%s#run-%d", id, n)
}

// mostGateTries misses a shard of 64 once in 10^27 ids.
const mostGateTries = 4096

// Gate names an id in the job's own shard that a run saves before its first mark, so that a call-off
// which finds it unused needs no other shard. It is empty if the first mark is in that shard anyway, or if runs save no gate.
//
// They do only in a cluster that has had gates from its start. Any other may have marks from before, which no gate would show.
func Gate(f *cluster.File, id string) string {
	first := f
	for first = range f.Line { //nolint:revive // the last one counts
	}
	shardOf := func(id string) uint16 { return f.ShardOf([]byte(wire.OncePrefix + id)) }
	home := shardOf(id)
	if f.Incarnation > 0 || !wire.RunGates.In(first.MaxRules()) || shardOf(Name(id, 1)) == home {
		return ""
	}
	for n := range mostGateTries {
		if name := fmt.Sprintf("%s.%d", Name(id, 0), n); shardOf(name) == home {
			return name
		}
	}
	return ""
}

// Last is the highest mark that is known to be saved.
type Last struct {
	Number  int // zero if there is none
	Started bool
}

// Note takes the error of a request for the nth mark, and reports whether that says that it is saved.
func (l *Last) Note(n int, answer error) bool {
	started := errors.Is(answer, session.ErrAlreadyCommitted)
	if !started && !errors.Is(answer, session.ErrJobFailed) {
		return false
	}
	*l = Last{n, started}
	return true
}

// Find moves on to the last mark of all. Ask requests the nth, and gives nil if it is unused.
// The last to be asked for is the first that is unused. The steps double, since a job may have failed thousands of times.
func (l *Last) Find(ask func(n int) error) error {
	for step := 1; ; {
		n := l.Number + step
		switch err := ask(n); {
		case l.Note(n, err):
			step *= 2
		case err != nil || step == 1:
			return err
		default:
			step = 1
		}
	}
}
