package lockledger

import (
	"context"
	"iter"
	"time"

	"github.com/lockledger/lockledger/internal/host/bookclient"
	"github.com/lockledger/lockledger/internal/protocol/books"
)

// This file asks about the past.

// ErrNoJob means that the book has no ending for a [Once] id.
var ErrNoJob = bookclient.ErrNoJob

// WithBooks gives the address of `lockledger archive --book --listen`, which answers [Client.Statement] and [Client.Job].
// The default is the environment's LOCKLEDGER_BOOKS.
func WithBooks(address string) Option { return func(c *Client) { c.books = address } }

// Line is one write of a statement.
type Line struct {
	Write
	Committed
}

// Committed is what the writes of one commit share.
type Committed struct {
	// Time is when the witnesses saw the commit. If their clocks leave that in doubt, it is the earliest
	// that it can be, or zero if that is unknown, and Latest is set.
	Time, Latest time.Time
	// Once is the job's [Once] id, or empty. If it had several, this is the first of IDs.
	Once string
	IDs  []string // sorted
	// Key is the enrolled key of the client that made the commit, in hexadecimal.
	Key string
	// Partial is set if the book lacks another shard's part of the commit, and so perhaps its ids or some of its writes.
	Partial bool
}

// Ending is how a job ended.
type Ending string

// The endings.
const (
	JobDone      Ending = "done"
	JobRefused   Ending = "refused" // a condition did not hold
	JobCalledOff Ending = "called off"
	JobFailed    Ending = "failed"
	// JobUnclear is for a job that will never run, and may have been done.
	JobUnclear Ending = "called off or marked as done"
)

// Job is what became of a [Once] id.
type Job struct {
	Committed
	Ending Ending
	Writes []Write // sorted by name
	// Earlier has any uses of the id from before the cluster forgot it, oldest first.
	Earlier []Job
}

// Statement yields a record's writes from one time up to another, in order. A zero from starts where the book does, and a zero to
// ends with every write that was acknowledged before the loop began. An error is the last thing that it yields.
//
// It checks that witnesses certified each version and value, and that no line is missing between two others.
// The times, and that no line is missing at either end, are the word of the book's keeper.
//
// It gives [ErrGap] where the book lacks some of the period, and [ErrUnavailable] if the book has yet to reach its end.
// A confined key gets only its own records, and only the ids that it may read.
func (c *Client) Statement(ctx context.Context, name string, from, to time.Time) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		err := c.readChanges(ctx, func(ctx context.Context) error {
			return c.book().WholeStatement(ctx, books.Question{Name: name, Period: books.Between(from, to)}, func(l *books.Line) error {
				if !yield(Line{writeOf(l), committedOf(l)}, nil) {
					return errLoopLeft
				}
				return nil
			})
		})
		if err != nil {
			yield(Line{}, err)
		}
	}
}

// Job returns how the job with a [Once] id ended, when, and what it wrote. It checks the proofs of the ending and of each new value.
//
// It gives [ErrNoJob] if the book has no such job from before the call, which is also [ErrGap] if it lacks some of the log.
// That is its keeper's word, so never use it to decide whether a job may run: repeat the job with its id.
//
// A forgotten id can be used again, so it gives [ErrUnavailable] if the book has yet to reach the call, even for an old job.
// If the book lacks log from after the last use that it has, it returns that use together with [ErrGap].
// It gives [ErrMayHaveRun] for a job that a client of 0.6.0 has called off after `run --once` had started it.
// A confined key may ask only for its own ids, and gets only the writes that it may read.
func (c *Client) Job(ctx context.Context, id string) (job Job, _ error) {
	err := c.readChanges(ctx, func(ctx context.Context) error {
		uses, err := c.book().WholeJobs(ctx, id)
		if len(uses) == 0 {
			return err
		}
		all := make([]Job, len(uses))
		for i, use := range uses {
			all[i] = Job{Committed: committedOf(&use.Spent), Ending: Ending(use.Ending().String())}
			for j := range use.Writes {
				all[i].Writes = append(all[i].Writes, writeOf(&use.Writes[j]))
			}
		}
		if job = all[len(all)-1]; len(all) > 1 {
			job.Earlier = all[:len(all)-1]
		}
		return err
	})
	return job, err
}

func (c *Client) book() bookclient.Client {
	return bookclient.Client{Member: c.member, Address: c.books}
}

func writeOf(l *books.Line) Write { return Write{string(l.Name), l.Old, l.New, l.Version()} }

func committedOf(l *books.Line) Committed {
	m := Committed{IDs: l.IDs(), Key: l.Key.String(), Partial: l.Partial}
	if m.Time, m.Latest = l.Times(); len(m.IDs) > 0 {
		m.Once = m.IDs[0]
	}
	return m
}
