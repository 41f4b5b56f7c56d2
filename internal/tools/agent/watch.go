package agent

import (
	"context"
	"errors"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

var errNoNewValue = errors.New("the record has no new value yet")

// WatchRecord waits for a record's next value.
func (a *Agent) WatchRecord(ctx context.Context, r *agentpb.WatchRecordRequest) (*agentpb.WatchRecordResponse, error) {
	return readingOther[*agentpb.WatchRecordResponse](ctx, a, "WatchRecord", r)
}

// nextValue keeps nothing between calls, so each begins with a read, and any agent can take the next.
func (a *Agent) nextValue(ctx context.Context, r *agentpb.WatchRecordRequest) (*agentpb.WatchRecordResponse, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for w, err := range a.sessions.usual.Watch(ctx, r.Name) {
		switch {
		case errors.Is(context.Cause(ctx), errNoNewValue):
		case err != nil:
			return nil, err
		case r.After == nil || w.Version != *r.After:
			w.Old = nil
			return &agentpb.WatchRecordResponse{Write: committed(lockledger.Commit{Writes: []lockledger.Write{w}}, r.Text).Writes[0]}, nil
		default: // only now, so that an outage is not taken for a quiet record
			defer time.AfterFunc(answerWithin, func() { cancel(errNoNewValue) }).Stop()
		}
	}
	return new(agentpb.WatchRecordResponse), nil
}
