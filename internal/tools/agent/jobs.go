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

// idOf returns a request's id with its date, or a zero Lock if it has none.
func idOf(once *string, issued *timestamppb.Timestamp) (id lockledger.Lock, err error) {
	if once != nil {
		id = lockledger.Once(*once)
	}
	switch {
	case issued == nil:
	case once == nil:
		err = fmt.Errorf("%w: issued goes with a once id", lockledger.ErrInvalid)
	case !issued.IsValid():
		err = fmt.Errorf("%w: issued is no time: %d seconds and %d nanoseconds", lockledger.ErrInvalid, issued.Seconds, issued.Nanos)
	default:
		id = id.Issued(issued.AsTime())
	}
	return id, err
}

// Stamp gives the time of day. Older callers also need a stamp for firstTried, which has no effect.
func (*Agent) Stamp(context.Context, *agentpb.StampRequest) (*agentpb.StampResponse, error) {
	return &agentpb.StampResponse{Stamp: "unused", NowUs: uint64(time.Now().UnixMicro())}, nil
}

// CallOff makes sure that a job never runs.
func (a *Agent) CallOff(ctx context.Context, r *agentpb.CallOffRequest) (*agentpb.CallOffResponse, error) {
	id, err := idOf(&r.Once, r.Issued)
	if err != nil {
		return nil, err
	}
	ctx, done, err := a.enterToWrite(ctx, a.shards.of(&r.Once, nil))
	if err != nil {
		return nil, err
	}
	defer done()
	return new(agentpb.CallOffResponse), patient.Insist(ctx, func(ctx context.Context) error {
		return a.sessions.usual.CallOff(ctx, id)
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
