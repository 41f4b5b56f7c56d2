// Package patient is for the commands and the agent, whose calls wait for as long as their caller does.
package patient

import (
	"context"
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Call is what the tries of one call share. It ends only with its context: not after an outage of 30 seconds, nor at an Apply's limit.
type Call struct {
	// Repeated is true after the first try.
	Repeated bool
	// Wary is true if even the first try waits for all its shards before it takes anything.
	Wary bool
}

type key struct{}

// Of returns the Call that a context is for, or nil.
func Of(ctx context.Context) *Call {
	call, _ := ctx.Value(key{}).(*Call)
	return call
}

// Insist makes a call. It repeats it while it has done
// nothing, since an outage or a pause can cost it its place in the queue.
func Insist(ctx context.Context, try func(context.Context) error) error {
	return new(Call).Insist(ctx, try)
}

// Insist is the function of that name, for a call with settings of its own.
func (call *Call) Insist(ctx context.Context, try func(context.Context) error) error {
	for ctx = call.In(ctx); ; call.Repeated = true {
		if err := try(ctx); !Passing(err) || ctx.Err() != nil {
			return err
		}
	}
}

// In returns the context for a try of the call.
func (call *Call) In(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, call) }

type runByKey struct{}

// WithRunBy is for an Apply whose limit began in the agent's caller, and ends at that time by shell.Now.
func WithRunBy(ctx context.Context, runBy time.Duration) context.Context {
	return context.WithValue(ctx, runByKey{}, runBy)
}

// RunBy returns the limit of an Apply that begins now, or zero if it has none.
func RunBy(ctx context.Context, now time.Duration) time.Duration {
	if Of(ctx) != nil {
		return 0
	} else if runBy, given := ctx.Value(runByKey{}).(time.Duration); given {
		return min(runBy, now+wire.JobWindow)
	}
	return now + wire.JobWindow
}

// Passing reports whether a try has done nothing, and another may succeed.
func Passing(err error) bool {
	passing := errors.Is(err, session.ErrLost) || errors.Is(err, session.ErrUnavailable) && !errors.Is(err, session.ErrFrozen)
	return passing && !errors.Is(err, session.ErrUnknownOutcome)
}
