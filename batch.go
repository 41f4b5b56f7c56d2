package lockledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/lockledger/lockledger/internal/host/inturn"
	"github.com/lockledger/lockledger/internal/host/through"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ErrSkipped means that a job of a [Client.Batch] did not run, since one before it has no ending yet.
var ErrSkipped = errors.New("lockledger: the job did not run, since an earlier one has no ending")

// Outcome is what [Client.Apply] has returned for one job of a batch.
type Outcome struct {
	Result *Result // nil unless Err is
	Err    error
}

// Ended reports whether the job's id has an ending: done now or before, refused by a condition, failed or called off.
func (o Outcome) Ended() bool {
	return o.Err == nil || endingOf(o.Err) != nil && !errors.Is(o.Err, ErrIDReused) && !errors.Is(o.Err, ErrTooOld)
}

// Batch applies jobs in order, so that each may depend on those before it. A job is the steps of an [Client.Apply], with one [Once] id.
// Each is saved by itself, with its own outcome and its own commit in the change feed, and other calls may come between two.
//
// A job runs only once the one before it has [Outcome.Ended]. So a payment that a condition refuses stops nothing.
// Any other error stops the batch, and is also the error of Batch. The later jobs then have [ErrSkipped], or
// [ErrUnknownOutcome] if they had been sent. Repeat the whole batch: the jobs that are done give [ErrAlreadyCommitted].
// If a job is invalid or too large, none runs. There is always an outcome for each job.
//
// Jobs whose ids and records are all in one shard are sent thousands at a time. One that spans shards,
// or gives values of 512 bytes or more in all, waits for the job before it, and so takes a round or more.
func (c *Client) Batch(ctx context.Context, jobs [][]Step) ([]Outcome, error) {
	b := &batch{client: c, jobs: jobs, shards: make([]int, len(jobs)), outcomes: make([]Outcome, len(jobs)), window: firstWindow}
	for i := range b.outcomes {
		b.outcomes[i].Err = ErrSkipped
	}
	for i := range jobs {
		if err := b.place(i); err != nil {
			b.outcomes[i].Err = err
			return b.outcomes, b.stoppedAt(i)
		}
	}
	for b.ended < len(jobs) {
		if b.runLine(ctx); b.ended < len(jobs) && !errors.Is(b.outcomes[b.ended].Err, ErrSkipped) {
			return b.outcomes, b.stoppedAt(b.ended)
		}
	}
	return b.outcomes, nil
}

const (
	// So many jobs are under way at once. A job that waits for a record wastes those behind it, so the window is about twice as long as the last line was.
	firstWindow, longestWindow = 256, 4096
	// A job with this many bytes of values may need credit, for which it may have to go as a request for its locks.
	longValues = 512
	alone      = -1
)

type batch struct {
	client   *Client
	jobs     [][]Step
	shards   []int // of each job, or alone
	outcomes []Outcome
	ended    int // how many have
	window   int
}

func (b *batch) stoppedAt(i int) error {
	return fmt.Errorf("job %d of %d: %w", i+1, len(b.jobs), b.outcomes[i].Err)
}

// place checks a job, and notes whether it can be in a line.
func (b *batch) place(i int) error {
	var p wire.Plan
	claims, err := plan(&p, nil, b.jobs[i])
	if err == nil {
		_, err = idsOf(b.jobs[i], claims, p.Memo)
	}
	switch {
	case err != nil:
		return err
	case wire.IDs(claims) != 1:
		return errTurnNeedsID
	case onlyIDs(claims):
		return errBareID
	}
	if b.shards[i] = alone; b.client.mayTakeTurn(claims, &p) {
		b.shards[i] = int(b.client.member.File.ShardOf(claims[0].Name))
	}
	return nil
}

var errTurnNeedsID = fmt.Errorf("%w: each job of a batch needs one Once id", ErrInvalid)

func (c *Client) mayTakeTurn(claims []wire.Claim, p *wire.Plan) bool {
	values := 0
	for i := range p.Changes {
		values += len(p.Changes[i].Value)
	}
	return values < longValues && !c.spans(claims)
}

// takeTurn is for any Apply that is given one. An agent's caller may not know the shards, so a job that can be in no line is only told that it is not its turn.
func (a *applying) takeTurn(turn wire.Turn) error {
	switch claims := a.grant.claims(); {
	case wire.IDs(claims) != 1:
		return errTurnNeedsID
	case a.grant.client.mayTakeTurn(claims, &a.job.Plan):
		a.job.Plan.Turn = turn
	case turn.Place > 0:
		return ErrBusy
	}
	return nil
}

// runLine sends the next jobs as one line, until one of them has no ending. It returns once all that it has sent have their outcomes.
func (b *batch) runLine(ctx context.Context) {
	first, line := b.ended, rand.Uint64()|1
	var underWay []*sentJob
	var last *sentJob
	for sent := first; sent == first || len(underWay) > 0; {
		follows := sent < len(b.jobs) && b.shards[sent] == b.shards[first] && b.shards[first] != alone
		if sent == first || follows && len(underWay) < b.window && !b.hasFailed(underWay[0]) {
			last = b.send(ctx, sent, wire.Turn{Line: line, Place: uint32(sent - first)}, last)
			underWay = append(underWay, last)
			sent++
			continue
		}
		if <-underWay[0].answered; !b.outcomes[b.ended].Ended() {
			b.window = 2 * (b.ended - first + 1)
			break
		}
		underWay, b.ended, b.window = underWay[1:], b.ended+1, min(b.window+1, longestWindow)
	}
	for _, job := range underWay {
		<-job.answered
	}
}

// hasFailed reports whether the oldest job under way has stopped the line. In an outage, each further one would take as long to fail.
func (b *batch) hasFailed(oldest *sentJob) bool {
	select {
	case <-oldest.answered:
		return !b.outcomes[b.ended].Ended()
	default:
		return false
	}
}

// sentJob is a job of a line.
type sentJob struct {
	answered chan struct{}    // closed once it has its outcome
	proved   *through.Request // by an agent
}

// send returns once the job is on its way. Before is the one ahead of it in its line, if there is one.
func (b *batch) send(ctx context.Context, i int, turn wire.Turn, before *sentJob) *sentJob {
	sent, own := make(chan struct{}), &sentJob{answered: make(chan struct{})}
	job := inturn.Job{Turn: turn, Sent: sync.OnceFunc(func() { close(sent) })}
	go func() {
		defer job.Sent()
		defer close(own.answered) // first, so that a job that fails unsent is known to have
		o := &b.outcomes[i]
		if o.Result, own.proved, o.Err = b.client.apply(inturn.With(ctx, job), b.jobs[i]); turn.Place > 0 && errors.Is(o.Err, ErrBusy) {
			o.Err = ErrSkipped
		} else if err := own.checkTurn(before); err != nil {
			*o = Outcome{Err: err}
		}
	}()
	<-sent
	return own
}

// checkTurn holds an agent to the order of two jobs whose answers it has proved.
func (j *sentJob) checkTurn(before *sentJob) error {
	if j.proved == nil || before == nil {
		return nil
	} else if <-before.answered; before.proved == nil {
		return nil // that job's error stops the batch
	}
	return j.proved.CheckTurn(before.proved)
}
