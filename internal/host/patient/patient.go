// Package patient is for the commands and the agent, whose calls wait for as long as their caller does.
package patient

import (
	"context"
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
)

// Call is what the tries of one call share. It ends only with its context: not after an outage of 30 seconds, nor at an Apply's limit.
type Call struct {
	// Repeated is true after the first try.
	Repeated bool
	// IDs are the call's Once ids, which the client keeps here. A try that began afresh could miss a commit that has been forgotten since.
	IDs *session.IDs
}

type (
	key      struct{}
	beganKey struct{}
)

// Since dates a call that was asked for before it reaches the client, whether or not it is to wait.
func Since(ctx context.Context, began time.Duration) context.Context {
	return context.WithValue(ctx, beganKey{}, began)
}

// Began returns when a context's call was asked for.
func Began(ctx context.Context) time.Duration {
	if began, dated := ctx.Value(beganKey{}).(time.Duration); dated {
		return began
	}
	return shell.Now()
}

// Of returns the Call that a context is for, or nil.
func Of(ctx context.Context) *Call {
	call, _ := ctx.Value(key{}).(*Call)
	return call
}

// Insist makes a call that was asked for at began. It repeats it while it has done
// nothing, since an outage or a pause can cost it its place in the queue.
func Insist(ctx context.Context, began time.Duration, try func(context.Context) error) error {
	call := new(Call)
	for ctx = context.WithValue(Since(ctx, began), key{}, call); ; call.Repeated = true {
		err := try(ctx)
		passing := errors.Is(err, session.ErrLost) || errors.Is(err, session.ErrUnavailable) && !errors.Is(err, session.ErrFrozen)
		if !passing || errors.Is(err, session.ErrUnknownOutcome) || errors.Is(err, session.ErrLapsed) || ctx.Err() != nil {
			return err
		}
	}
}
