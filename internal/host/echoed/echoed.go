// Package echoed lets an agent make a call for a worker that checks the answer itself.
package echoed

import (
	"context"

	"github.com/lockledger/lockledger/internal/core/session"
)

type key struct{}

// With returns a context for one Acquire, TryAcquire, Read, Apply or CallOff. The trail then gathers that call's proof, and that of its commit.
func With(ctx context.Context, trail *session.Trail) context.Context {
	return context.WithValue(ctx, key{}, trail)
}

// Of returns what With was given, or nil.
func Of(ctx context.Context) *session.Trail {
	trail, _ := ctx.Value(key{}).(*session.Trail)
	return trail
}
