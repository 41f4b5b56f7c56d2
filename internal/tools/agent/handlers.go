package agent

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// This file has the gRPC and JSON calls. Each is translated into one of the table's.

// Acquire waits for the locks, and starts their hold.
func (a *Agent) Acquire(ctx context.Context, r *agentpb.AcquireRequest) (_ *agentpb.AcquireResponse, err error) {
	c := newRequest()
	c.Kind, c.Locks = stream.Acquire, appendLocks(appendLocks(c.Locks, lock.Shared, r.Shared), lock.Exclusive, r.Exclusive)
	c.Options = stream.Options{
		Flags:  flag(stream.NoWait, r.NoWait) | flag(stream.Repeatable, r.Repeatable) | flag(stream.ProofFile, r.Proof),
		HoldMs: r.HoldMs, LeaseMs: r.LeaseMs, MaxAgeMs: r.MaxAgeMs, Label: r.Label,
	}
	if c.IDs, err = idsOf(r.Once, r.Issued); err != nil {
		return nil, err
	}
	answer, err := a.unary.request(ctx, c)
	if err != nil {
		return nil, err
	}
	reply := &agentpb.AcquireResponse{Grant: c.waiter.id, Records: recordsOf(c, answer, r.Text), ValidMs: uint64(answer.ValidMs), Proof: answer.Proof}
	out, share := downloadOf(ctx), shareOf(reply)
	if out.try(a.replies.others, share) {
		return reply, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.length, errUnread) // it has the locks meanwhile
	defer cancel()
	if err := out.await(ctx, a.replies.others, share); err != nil {
		_, _ = a.unary.about(noWaiting, reply.Grant, stream.Call{Kind: stream.Release}) // the locks go back all the same
		return nil, err
	}
	waited := clock() - c.asked
	renewed, err := a.Renew(ctx, &agentpb.RenewRequest{Grant: reply.Grant})
	if err == nil {
		reply.ValidMs = milliseconds(waited) + renewed.ValidMs
	}
	return reply, err
}

// Get reads records at one moment.
func (a *Agent) Get(ctx context.Context, r *agentpb.GetRequest) (*agentpb.GetResponse, error) {
	return reading(ctx, a, func() (*agentpb.GetResponse, error) {
		c := newRequest()
		c.Kind, c.Locks, c.Flags, c.Label = stream.Get, appendLocks(c.Locks, lock.Shared, r.Names), flag(stream.ProofFile, r.Proof)|flag(stream.Peek, r.Peek), r.Label
		answer, err := a.unary.request(ctx, c)
		if err != nil {
			return nil, err
		}
		return &agentpb.GetResponse{Records: recordsOf(c, answer, r.Text), Proof: answer.Proof}, nil
	})
}

// List gives one page of names.
func (a *Agent) List(ctx context.Context, r *agentpb.ListRequest) (*agentpb.ListResponse, error) {
	return readingOther[*agentpb.ListResponse](ctx, a, "List", r)
}

// Changes gives the next page of commits.
func (a *Agent) Changes(ctx context.Context, r *agentpb.ChangesRequest) (*agentpb.ChangesResponse, error) {
	return readingOther[*agentpb.ChangesResponse](ctx, a, "Changes", r)
}

func readingOther[Reply proto.Message](ctx context.Context, a *Agent, name string, r proto.Message) (Reply, error) {
	return reading(ctx, a, func() (none Reply, _ error) {
		c := newRequest()
		c.Kind, c.other = stream.Other, &other{name: name, request: r}
		if _, err := a.unary.request(ctx, c); err != nil {
			return none, err
		}
		return c.other.reply.(Reply), nil
	})
}

// reading answers a call that changes nothing, within the room for replies.
func reading[Reply proto.Message](ctx context.Context, a *Agent, read func() (Reply, error)) (none Reply, _ error) {
	for out := downloadOf(ctx); ; {
		done := out.keep()
		reply, err := read()
		done()
		if err != nil {
			return none, err
		}
		share := shareOf(reply)
		if out.try(a.replies.reads, share) {
			return reply, nil
		}
		// Only reading tells the size. To keep the values while waiting would bound nothing, so it
		// reads again, with some room to spare for tokens and values that have grown.
		waiting, cancel := a.room.untilStopping(ctx, 0)
		err = out.await(waiting, a.replies.reads, min(share+share/16, replyRoom))
		if cancel(); err != nil {
			return none, err
		}
	}
}

// Apply makes all the changes or none.
func (a *Agent) Apply(ctx context.Context, r *agentpb.ApplyRequest) (_ *agentpb.ApplyResponse, err error) {
	c := newRequest()
	c.Kind, c.Flags, c.Label = stream.Apply, flag(stream.ProofFile, r.Proof), r.Label
	if c.Changes, err = changesOf(r.Changes); err != nil {
		return nil, err
	}
	if c.IDs, err = idsOf(r.Once, r.Issued); err != nil {
		return nil, err
	}
	answer, err := a.unary.request(ctx, c)
	if err != nil {
		return nil, err
	}
	reply := &agentpb.ApplyResponse{Records: recordsOf(c, answer, r.Text), Proof: answer.Proof}
	_ = downloadOf(ctx).await(ctx, a.replies.others, shareOf(reply)) // the changes are saved, so they are told in any case
	return reply, nil
}

// CallOff makes sure that a job never runs.
func (a *Agent) CallOff(ctx context.Context, r *agentpb.CallOffRequest) (_ *agentpb.CallOffResponse, err error) {
	c := newRequest()
	c.Kind = stream.CallOff
	if c.IDs, err = idsOf(&r.Once, r.Issued); err == nil {
		_, err = a.unary.request(ctx, c)
	}
	return new(agentpb.CallOffResponse), err
}

// Commit saves the writes and ends the grant, unless it refuses them.
func (a *Agent) Commit(ctx context.Context, r *agentpb.CommitRequest) (_ *agentpb.CommitResponse, err error) {
	c := stream.Call{Kind: stream.Commit, Options: stream.Options{Flags: flag(stream.ProofFile, r.Proof)}}
	if c.Changes, err = writesOf(r.Writes); err != nil {
		return nil, err
	}
	answer, err := a.unary.about(ctx, r.Grant, c)
	if err != nil {
		return nil, err
	}
	return &agentpb.CommitResponse{Proof: answer.Proof}, nil
}

// MarkDone saves the grant's id as done, and ends the grant.
func (a *Agent) MarkDone(ctx context.Context, r *agentpb.MarkDoneRequest) (*agentpb.MarkDoneResponse, error) {
	_, err := a.unary.about(ctx, r.Grant, stream.Call{Kind: stream.MarkDone})
	return new(agentpb.MarkDoneResponse), err
}

// MarkFailed saves the grant's id as failed, and ends the grant.
func (a *Agent) MarkFailed(ctx context.Context, r *agentpb.MarkFailedRequest) (*agentpb.MarkFailedResponse, error) {
	_, err := a.unary.about(ctx, r.Grant, stream.Call{Kind: stream.MarkFailed})
	return new(agentpb.MarkFailedResponse), err
}

// Release ends the grant.
func (a *Agent) Release(ctx context.Context, r *agentpb.ReleaseRequest) (*agentpb.ReleaseResponse, error) {
	_, err := a.unary.about(ctx, r.Grant, stream.Call{Kind: stream.Release})
	return new(agentpb.ReleaseResponse), err
}

// Renew starts the hold again.
func (a *Agent) Renew(ctx context.Context, r *agentpb.RenewRequest) (*agentpb.RenewResponse, error) {
	answer, err := a.unary.about(ctx, r.Grant, stream.Call{Kind: stream.Renew})
	if err != nil {
		return nil, err
	}
	return &agentpb.RenewResponse{ValidMs: uint64(answer.ValidMs)}, nil
}

// Watch waits until the grant is lost or has ended.
func (a *Agent) Watch(ctx context.Context, r *agentpb.WatchRequest) (*agentpb.WatchResponse, error) {
	lost, err := a.unary.watch(ctx, r.Grant)
	return &agentpb.WatchResponse{Lost: lost}, err
}

// Stamp gives the time of day.
func (*Agent) Stamp(context.Context, *agentpb.StampRequest) (*agentpb.StampResponse, error) {
	return &agentpb.StampResponse{NowUs: uint64(time.Now().UnixMicro())}, nil
}
