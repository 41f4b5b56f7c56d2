// Package patient is for the commands and the agent, whose calls wait for as long as their caller does.
package patient

import (
	"context"
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
)

// ErrLapsed ends a call that can no longer be repeated safely.
var ErrLapsed = errors.New("the cluster was out of reach for longer than it remembers a once id, so nothing was done")

type key struct{}

// Is reports whether a call is to end only with its context: not after an outage of 30 seconds, nor at an Apply's limit.
func Is(ctx context.Context) bool { return ctx.Value(key{}) != nil }

// Insist makes a call with such a context, and repeats it while it has done nothing, since an outage or a pause can cost
// it its place in the queue. From lapses, unless that is zero, another's use of its Once id may have been forgotten.
func Insist(ctx context.Context, lapses time.Duration, call func(context.Context) error) error {
	for ctx = context.WithValue(ctx, key{}, true); lapses == 0 || shell.Now() <= lapses; {
		err := call(ctx)
		passing := errors.Is(err, session.ErrLost) || errors.Is(err, session.ErrUnavailable)
		if !passing || errors.Is(err, session.ErrUnknownOutcome) || ctx.Err() != nil {
			return err
		}
	}
	return ErrLapsed
}
