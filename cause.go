package lockledger

import (
	"context"
	"errors"
	"slices"
)

var answers = []error{
	ErrBusy, ErrLost, ErrUnavailable, ErrTooLarge, ErrFull, ErrDenied, ErrUnknownOutcome, ErrAlreadyCommitted, ErrCondition, ErrIDReused, ErrInvalid, ErrClosed,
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

type interruption struct {
	text string
	is   []error
}

func (i *interruption) Error() string   { return i.text }
func (i *interruption) Unwrap() []error { return i.is }
