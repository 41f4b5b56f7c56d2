package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/host/bookclient"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// This file passes questions about the past on to an archive's book. The agent checks the proofs, and a caller can ask for them too.

var errPageFull = errors.New("the page is full")

// Statement gives one page of a record's writes.
func (a *Agent) Statement(ctx context.Context, r *agentpb.StatementRequest) (*agentpb.StatementResponse, error) {
	return readingOther[*agentpb.StatementResponse](ctx, a, "Statement", r)
}

// Job says how a job ended.
func (a *Agent) Job(ctx context.Context, r *agentpb.JobRequest) (*agentpb.JobResponse, error) {
	return readingOther[*agentpb.JobResponse](ctx, a, "Job", r)
}

func (a *Agent) book() bookclient.Client {
	return bookclient.Client{Member: unwaited.Member(a.sessions.usual), Address: a.Books}
}

// pageOfStatement leaves an error that follows some lines to the next call. Rights are nil for a local caller.
func (a *Agent) pageOfStatement(ctx context.Context, r *agentpb.StatementRequest, rights *cluster.Rights) (*agentpb.StatementResponse, error) {
	q := books.Question{Name: r.Name, Period: books.Between(timeOrZero(r.FromTime), timeOrZero(r.ToTime))}
	if len(r.After) > 0 && codec.Decode(r.After, &q.After) != nil {
		return nil, fmt.Errorf("%w: after is not the next of a page", lockledger.ErrInvalid)
	}
	page, size, had := new(agentpb.StatementResponse), 0, q.After
	if r.Proof && had.Version > 0 {
		q.After.Version-- // so that line comes again
	}
	err := a.book().WholeStatement(ctx, q, func(l *books.Line) error {
		if size >= changesPerPage {
			return errPageFull
		} else if rights != nil {
			l.Confine(*rights)
		}
		line := entryOf(l, r.Text, l)
		if r.Proof {
			line.Proof = codec.Append(nil, l)
		}
		if l.Cursor() == had {
			page.Before = line.Proof
			return nil
		}
		page.Lines, size, q.After = append(page.Lines, line), size+proto.Size(line), l.Cursor()
		return nil
	})
	if err != nil && len(page.Lines) == 0 {
		return nil, err
	} else if err != nil {
		page.Next = codec.Append(nil, &q.After)
	}
	return page, nil
}

func (a *Agent) jobOf(ctx context.Context, r *agentpb.JobRequest, rights *cluster.Rights) (*agentpb.JobResponse, error) {
	jobs, err := a.book().WholeJobs(ctx, r.Once)
	reply := new(agentpb.JobResponse)
	for i := range jobs {
		job := &jobs[i]
		if rights != nil {
			job.Confine(*rights)
		}
		var writes []*books.Line
		for j := range job.Writes {
			writes = append(writes, &job.Writes[j])
		}
		if reply.Job != nil {
			reply.Earlier = append(reply.Earlier, reply.Job)
		}
		reply.Job = entryOf(&job.Spent, r.Text, writes...)
		if reply.Job.Ending = job.Ending().String(); r.Proof {
			reply.Job.Proof = codec.Append(nil, job)
		}
	}
	return reply, err
}

func entryOf(l *books.Line, text bool, writes ...*books.Line) *agentpb.Booked {
	commit := lockledger.Commit{IDs: l.IDs(), Key: l.Key.String(), Partial: l.Partial}
	for _, w := range writes {
		commit.Writes = append(commit.Writes, lockledger.Write{Name: string(w.Name), Old: w.Old, New: w.New, Version: w.Version()})
	}
	earliest, latest := l.Times()
	return &agentpb.Booked{Time: stampOf(earliest), Latest: stampOf(latest), Commit: committed(commit, text)}
}

func timeOrZero(stamp *timestamppb.Timestamp) time.Time {
	if stamp == nil {
		return time.Time{}
	}
	return stamp.AsTime()
}

func stampOf(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}
