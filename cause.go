package lockledger

import (
	"context"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/core/session"
)

var answers = []error{
	ErrBusy, ErrLost, ErrUnavailable, ErrTooLarge, ErrFull, ErrDenied, ErrUnknownOutcome, ErrAlreadyCommitted, ErrCondition, ErrIDReused, ErrInvalid, ErrClosed,
	ErrCalledOff, ErrJobFailed, ErrTooOld, ErrMayHaveRun, ErrTooEarly, ErrSkipped,
}

// ended is the error of a context that has ended. Its cause may be another call's answer, as in an
// errgroup. That must not pass for this call's, so such a cause is given only as text.
func ended(ctx context.Context) error {
	err, cause := ctx.Err(), context.Cause(ctx)
	switch {
	case slices.ContainsFunc(answers, func(answer error) bool { return errors.Is(cause, answer) }):
		return &interruption{err.Error() + " by another error (" + cause.Error() + ")", []error{err}}
	case errors.Is(cause, err):
		return cause
	}
	return &interruption{cause.Error(), []error{err, cause}}
}

// fromFunction returns the error of Update's function. If that holds what another call was told about its own
// job, it must not pass for this job's outcome, so the result matches all that it did but those outcomes.
func fromFunction(err error) error {
	if _, ofAnID := errors.AsType[*session.IDError](err); ofAnID || session.IsUnknown(err) {
		return &foreign{err}
	}
	return err
}

var outcomes = []error{ErrUnknownOutcome, ErrAlreadyCommitted, ErrCalledOff, ErrJobFailed, ErrTooOld, ErrMayHaveRun, ErrIDReused}

type foreign struct{ err error }

func (f *foreign) Error() string      { return "lockledger: Update's function has failed: " + f.err.Error() }
func (f *foreign) As(target any) bool { return errors.As(f.err, target) }

func (f *foreign) Is(target error) bool {
	return !slices.Contains(outcomes, target) && errors.Is(f.err, target)
}

type interruption struct {
	text string
	is   []error
}

func (i *interruption) Error() string   { return i.text }
func (i *interruption) Unwrap() []error { return i.is }
