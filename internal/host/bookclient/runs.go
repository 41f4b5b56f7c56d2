package bookclient

import (
	"context"
	"fmt"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// JobFinder returns each use of an id, oldest first.
type JobFinder interface {
	Jobs(ctx context.Context, id string, proved bool) ([]books.Job, *books.Reach, error)
}

// RefuteCallOff gives ErrMayHaveRun if an id's last use is a call-off, and the log shows that a run had started its job.
// Only a client of 0.6.0 saves such a call-off. Its proof would say that the job never ran, so nobody is given it.
func RefuteCallOff(ctx context.Context, log JobFinder, uses []books.Job) error {
	if !endsCalledOff(uses) {
		return nil
	}
	id := uses[0].ID()
	marks, _, err := log.Jobs(ctx, runmarks.Name(id, 1), false)
	if err == nil && len(marks) > 0 && !endsCalledOff(marks) {
		return fmt.Errorf("%w: %q, which was then called off", session.ErrMayHaveRun, id)
	}
	return err
}

func endsCalledOff(uses []books.Job) bool {
	return len(uses) > 0 && uses[len(uses)-1].Ending() == wire.JobCalledOff
}
