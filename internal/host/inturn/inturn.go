// Package inturn gives an Apply its turn among the jobs of a batch.
package inturn

import (
	"context"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Job is what one Apply is given.
type Job struct {
	wire.Turn
	// Sent, if set, is called once the next job's Apply could no longer pass this one on the way. It may be called again.
	Sent func()
}

type key struct{}

// With returns a context for one Apply.
func With(ctx context.Context, job Job) context.Context { return context.WithValue(ctx, key{}, job) }

// Of returns what With was given, or the zero Job.
func Of(ctx context.Context) Job {
	job, _ := ctx.Value(key{}).(Job)
	return job
}

// Sent tells the context's Job, if it has one that asks.
func Sent(ctx context.Context) {
	if job := Of(ctx); job.Sent != nil {
		job.Sent()
	}
}
