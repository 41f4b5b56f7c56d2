package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// plan is what a worker means to do.
type plan struct {
	locks       []history.Lock
	once        uint64
	try         bool
	cancelAfter time.Duration
	hold        time.Duration
	commit      bool // moves money between the exclusive records
	closes      bool // the commit deletes the first of two records
	final       bool
}

// worker runs one job at a time, and keeps its own part of the history.
type worker struct {
	*Load
	calls  context.Context // the load's, or a child of that
	client int
	rng    *rand.Rand
	jobs   []history.Job
	err    error // of the latest call
}

// poll is how often a holder looks at Lost, and so the precision of Job.Held.
const poll = 2 * time.Millisecond

// backoff keeps a worker from spinning on a call that fails at once.
const backoff = 20 * time.Millisecond

func (w *worker) newHand() hand {
	return &localHand{client: w.clients[w.client], prefix: w.config.Prefix}
}

// do carries out p, and returns how many grants it asked for.
func (w *worker) do(p plan) int {
	if w.run(w.calls, w.newHand(), int32(w.client), p).Answer == history.Refused {
		w.rest(backoff)
	}
	return len(p.locks)
}

// insist repeats p until it succeeds, ctx ends, or the error is one that waiting cannot cure.
func (w *worker) insist(ctx context.Context, p plan) error {
	for {
		job := w.run(ctx, w.newHand(), int32(w.client), p)
		if job.End == history.Committed || job.Answer == history.Granted && !p.commit {
			return nil
		}
		if ctx.Err() != nil || errors.Is(w.err, lockledger.ErrInvalid) || errors.Is(w.err, lockledger.ErrDenied) {
			return w.err
		}
		time.Sleep(backoff)
	}
}

func (w *worker) run(ctx context.Context, h hand, client int32, p plan) *history.Job {
	job := w.begin(ctx, h, client, p)
	if job.Answer == history.Granted {
		until := job.Answered + p.hold
		for w.stillHolds(h, job) && w.Now() < until && w.rest(poll) {
			continue
		}
		w.end(ctx, h, job, p.commit && (!p.closes || bequeath(job.Locks)))
	}
	return job
}

// enter adds a job that is about to be sent to the history. It is good until the next.
func (w *worker) enter(client int32, p plan) *history.Job {
	w.jobs = append(w.jobs, history.Job{ID: w.lastID.Add(1), Client: client, Once: p.once, Locks: slices.Clone(p.locks), Final: p.final})
	job := &w.jobs[len(w.jobs)-1]
	for i := range job.Locks {
		job.Locks[i].Sum = job.Locks[i].Record >= w.firstSum()
	}
	job.Sent = w.Now()
	return job
}

// begin asks for p's locks.
func (w *worker) begin(ctx context.Context, h hand, client int32, p plan) *history.Job {
	job := w.enter(client, p)
	w.err = h.acquire(ctx, job, p.try, p.cancelAfter)
	job.Answered = w.Now()
	w.count(w.err)
	return job
}

// stillHolds reads the clock before it looks at Lost, so that a worker that is
// slow to be scheduled can only understate how long its grant was valid.
func (w *worker) stillHolds(h hand, job *history.Job) bool {
	now := w.Now()
	if !h.holding() {
		job.Lost = true
		return false
	}
	job.Held = now
	return true
}

// end gives the grant back. It commits even under a lost lock, which the
// service must then refuse unless nobody else has had the records.
func (w *worker) end(ctx context.Context, h hand, job *history.Job, commit bool) {
	if commit && !job.Locks[0].Deletes {
		w.moveMoney(job)
	}
	job.Ending = w.Now()
	w.err = h.end(ctx, job, commit)
	job.Ended = w.Now()
	job.Lost = job.Lost || errors.Is(w.err, lockledger.ErrLost)
	w.count(w.err)
	if job.End == history.Committed {
		w.committed()
	}
}

// moveMoney has the first exclusive record pay a random amount to each other one.
func (w *worker) moveMoney(job *history.Job) {
	var payer *history.Lock
	for i := range job.Locks {
		l := &job.Locks[i]
		if !l.Exclusive {
			continue
		}
		l.Writes, l.Balance = true, l.Read.Balance
		if payer == nil {
			payer = l
			continue
		}
		amount := 1 + w.rng.Int64N(1000)
		l.Balance, l.Amount = l.Balance+amount, amount
		payer.Balance, payer.Amount = payer.Balance-amount, payer.Amount-amount
	}
}
