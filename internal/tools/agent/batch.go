package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// Batch applies jobs in order. It is one call in the table. A caller on the stream gives each of its jobs a turn instead.
func (a *Agent) Batch(ctx context.Context, r *agentpb.BatchRequest) (*agentpb.BatchResponse, error) {
	c := newRequest()
	c.Kind, c.Label, c.other = stream.Other, r.Label, &other{name: "Batch", request: r}
	if _, err := a.unary.request(ctx, c); err != nil {
		return nil, err
	}
	reply := c.other.reply.(*agentpb.BatchResponse)
	_ = downloadOf(ctx).await(ctx, a.replies.others, min(shareOf(reply), replyRoom)) // the jobs are saved, so they are told in any case
	return reply, nil
}

func runBatch(ctx context.Context, client *lockledger.Client, r *agentpb.BatchRequest) (*agentpb.BatchResponse, error) {
	jobs := make([][]lockledger.Step, len(r.Jobs))
	for i, job := range r.Jobs {
		changes, invalid := changesOf(job.Changes)
		ids, err := idsOf(&job.Once, job.Issued)
		if err = errors.Join(invalid, err); err != nil {
			return nil, fmt.Errorf("job %d of %d: %w", i+1, len(jobs), err)
		}
		jobs[i] = (&call{Call: stream.Call{Changes: changes, Options: stream.Options{IDs: ids}}}).steps()
	}
	outcomes, err := client.Batch(ctx, jobs)
	mayHaveWritten := func(o lockledger.Outcome) bool { return o.Err == nil || errors.Is(o.Err, lockledger.ErrUnknownOutcome) }
	if err != nil && slices.ContainsFunc(outcomes, mayHaveWritten) {
		return nil, fmt.Errorf("%w: repeat the batch, which has stopped at %w", lockledger.ErrUnknownOutcome, err)
	} else if err != nil {
		return nil, err
	}
	reply := new(agentpb.BatchResponse)
	for i, o := range outcomes {
		reply.Outcomes = append(reply.Outcomes, outcomeOf(o, r.Jobs[i], r.Text))
	}
	return reply, nil
}

func outcomeOf(o lockledger.Outcome, job *agentpb.BatchJob, text bool) *agentpb.Outcome {
	if o.Err != nil {
		f := agentlink.FailureOf(o.Err)
		return &agentpb.Outcome{Code: connect.Code(f.Code).String(), Reason: f.Reason, Message: f.Message, Unmet: unmetOf(o.Err)}
	}
	records := map[string]*agentpb.Record{}
	for _, k := range job.Changes {
		records[k.Name] = record(stream.Record{Version: o.Result.Version(k.Name), Token: o.Result.Token(k.Name), Value: o.Result.Value(k.Name)}, text)
	}
	return &agentpb.Outcome{Code: "ok", Records: records}
}

func (o *other) isBatch() bool { return o != nil && o.name == "Batch" }
