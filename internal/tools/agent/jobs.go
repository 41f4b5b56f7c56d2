package agent

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// This file reads a job's id and date from a request, and has the calls that save only a job's outcome.

// job is what a request says of the job that it belongs to.
type job struct {
	id    lockledger.Lock // zero if the request has none
	began time.Duration   // its first try, on the agent's clock, which matters only for an id without a date
}

// dates is a request that can date its job.
type dates interface {
	GetIssued() *timestamppb.Timestamp
	GetFirstTried() *agentpb.Moment
}

func (a *Agent) jobOf(ctx context.Context, once *string, r dates) (j job, err error) {
	issued, first := r.GetIssued(), r.GetFirstTried()
	if j.began = patient.Began(ctx); once != nil {
		j.id = lockledger.Once(*once)
	}
	switch {
	case issued == nil && first == nil:
	case once == nil:
		err = fmt.Errorf("%w: issued and firstTried go with a once id", lockledger.ErrInvalid)
	case issued == nil:
		j.began, err = a.firstTried(first)
	case first != nil:
		err = fmt.Errorf("%w: a job that gives issued needs no firstTried; leave that out", lockledger.ErrInvalid)
	case !issued.IsValid():
		err = fmt.Errorf("%w: issued is no time: %d seconds and %d nanoseconds", lockledger.ErrInvalid, issued.Seconds, issued.Nanos)
	default:
		j.id = j.id.Issued(issued.AsTime())
	}
	return j, err
}

// CallOff makes sure that a job never runs.
func (a *Agent) CallOff(ctx context.Context, r *agentpb.CallOffRequest) (*agentpb.CallOffResponse, error) {
	job, err := a.jobOf(ctx, &r.Once, r)
	if err != nil {
		return nil, err
	}
	ctx, done, err := a.enterToWrite(ctx, a.shards.of(&r.Once, nil))
	if err != nil {
		return nil, err
	}
	defer done()
	return new(agentpb.CallOffResponse), patient.Insist(ctx, job.began, func(ctx context.Context) error {
		return a.sessions.usual.CallOff(ctx, job.id)
	})
}

// MarkDone saves the grant's id as done, and ends the grant.
func (a *Agent) MarkDone(ctx context.Context, r *agentpb.MarkDoneRequest) (*agentpb.MarkDoneResponse, error) {
	return new(agentpb.MarkDoneResponse), a.mark(ctx, r.Grant, (*lockledger.Grant).MarkDone)
}

// MarkFailed saves the grant's id as failed, and ends the grant.
func (a *Agent) MarkFailed(ctx context.Context, r *agentpb.MarkFailedRequest) (*agentpb.MarkFailedResponse, error) {
	return new(agentpb.MarkFailedResponse), a.mark(ctx, r.Grant, (*lockledger.Grant).MarkFailed)
}

func (a *Agent) mark(ctx context.Context, grant string, outcome func(*lockledger.Grant, context.Context) error) error {
	h, err := a.holds.find(grant)
	if err != nil {
		return err
	}
	if !h.writable.hasID {
		return fmt.Errorf("%w: the grant has no once id to mark; commit or release it", lockledger.ErrInvalid)
	}
	return a.holds.end(ctx, h, func(ctx context.Context) error { return outcome(h.grant, ctx) })
}
