package load

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// This file has the workers that mix Get and Apply with held locks.

// sumRecords come after those of a crowd. The first is the fee account.
const sumRecords = 8

func (l *Load) firstSum() uint32 { return l.firstOfConvoy() + uint32(l.config.Records) }

func (w *worker) sum() uint32 { return w.firstSum() + 1 + w.rng.Uint32N(sumRecords-1) }

func (w *worker) oneRoundJob() int {
	switch n := w.rng.IntN(100); {
	case n < 8:
		return len(w.get(shared(w.hot(), w.cold())).Locks)
	case n < 12:
		var all []uint32
		for i := range uint32(sumRecords) {
			all = append(all, w.firstSum()+i)
		}
		w.get(shared(all...)).AllSums = true
		return sumRecords
	case n < 22:
		p := w.mixed(w.distinct(1+w.rng.IntN(2), w.sum))
		p.hold = w.upTo(3 * time.Millisecond)
		return w.do(p)
	case n < 30:
		return w.swap()
	case n < 45:
		p := w.transfer()
		p.once = w.rng.Uint64() | 1
		w.apply(p)
		w.client, p.cancelAfter = (w.client+1)%len(w.clients), 0
		return w.apply(p)
	case n < 60:
		return w.closeAccount()
	case n < 68:
		return w.peek([]func() uint32{w.slow, w.hot, w.sum}[n%3]())
	case n < 71:
		return w.batch()
	default:
		return w.apply(w.transfer())
	}
}

// transfer may be more than its payer can afford, and its caller may give up.
func (w *worker) transfer() plan {
	p, amount := plan{locks: exclusive(append(w.distinct(2, w.sum), w.firstSum())...)}, 1+w.rng.Int64N(1000)
	// Half of the fees are refunds, or the fee account would end up with all the money.
	fee := 1 - 2*w.rng.Int64N(2)
	p.locks[0].Amount, p.locks[1].Amount, p.locks[2].Amount, p.locks[0].Floored = -amount, amount-fee, fee, true
	if w.rng.IntN(10) == 0 {
		p.cancelAfter = 1 + w.upTo(impatience)
	}
	return p
}

func (w *worker) get(locks []history.Lock) *history.Job {
	return w.read(locks, func(names []string) (*lockledger.Result, error) { return w.clients[w.client].Read(w.calls, names...) })
}

func (w *worker) peek(record uint32) int {
	w.read(shared(record), func(names []string) (*lockledger.Result, error) { return w.clients[w.client].Peek(w.calls, names[0]) }).Peeks = true
	return 1
}

func (w *worker) read(locks []history.Lock, call func(names []string) (*lockledger.Result, error)) *history.Job {
	job, names := w.enter(int32(w.client), plan{locks: locks}), w.names(locks)
	result, err := call(names)
	job.OneRound, job.Answered = true, w.Now()
	if err != nil {
		w.count(err)
		w.rest(backoff)
		return job
	}
	job.Answer = history.Granted
	for i, name := range names {
		note(&job.Locks[i], result.Token(name), result.Version(name), result.Value(name))
	}
	return job
}

func (w *worker) names(locks []history.Lock) (names []string) {
	for _, l := range locks {
		names = append(names, recordName(w.config.Prefix, l.Record))
	}
	return names
}

func (w *worker) apply(p plan) int {
	w.call(p, func(*history.Job) []lockledger.Step { return w.stepsOf(p) })
	return len(p.locks)
}

// batch is a few transfers in order. All pay the fee account, whose versions show that order.
func (w *worker) batch() (grants int) {
	first := len(w.jobs)
	var plans []plan
	var jobs [][]lockledger.Step
	for i := range 2 + w.rng.IntN(6) {
		p := w.transfer()
		p.once, p.cancelAfter = w.rng.Uint64()|1, 0
		if job := w.enter(int32(w.client), p); i > 0 {
			job.Follows = w.jobs[first+i-1].ID
		}
		plans, jobs, grants = append(plans, p), append(jobs, w.stepsOf(p)), grants+len(p.locks)
	}
	outcomes, _ := w.clients[w.client].Batch(w.calls, jobs) // its error is one of theirs
	for i, o := range outcomes {
		w.noteApply(w.calls, &w.jobs[first+i], plans[i], o.Result, o.Err)
	}
	return grants
}

func (w *worker) stepsOf(p plan) (steps []lockledger.Step) {
	for i, name := range w.names(p.locks) {
		add := lockledger.Add(name, history.SumOf(p.locks[i].Amount, 1))
		if p.locks[i].Floored {
			add = add.AtLeast(history.SumOf(history.Floor, 0))
		}
		steps = append(steps, add)
	}
	if p.once != 0 {
		steps = append(steps, onceID(w.config.Prefix, p.once))
	}
	return steps
}

// swap is a transfer that reads first, and writes only if nobody else has meanwhile.
func (w *worker) swap() int {
	read := w.get(shared(w.distinct(2, w.sum)...))
	if read.Answer != history.Granted {
		return len(read.Locks)
	}
	p := plan{locks: slices.Clone(read.Locks)}
	p.locks[0].Amount, p.locks[1].Amount = -1, 1
	var steps []lockledger.Step
	for i, name := range w.names(p.locks) {
		l := &p.locks[i]
		l.Exclusive, l.Token = true, 0
		steps = append(steps, lockledger.Put(name, l.SumText()).IfVersion(l.VersionFloor+l.Version))
	}
	w.call(p, func(*history.Job) []lockledger.Step { return steps })
	return 2 * len(p.locks)
}

// call makes an Apply, and notes its outcome.
func (w *worker) call(p plan, steps func(*history.Job) []lockledger.Step) {
	ctx, cancel := withPatience(w.calls, p.cancelAfter)
	defer cancel()
	job := w.enter(int32(w.client), p)
	result, err := w.clients[w.client].Apply(ctx, steps(job)...)
	w.noteApply(ctx, job, p, result, err)
}

func (w *worker) noteApply(ctx context.Context, job *history.Job, p plan, result *lockledger.Result, err error) {
	job.Answered = w.Now()
	job.OneRound, job.Ending, job.Ended, job.End = true, job.Sent, job.Answered, history.CommitFailed
	for i := range job.Locks {
		job.Locks[i].Writes = true
	}
	if errors.Is(err, lockledger.ErrUnknownOutcome) {
		job.End = history.CommitUnknown
	}
	switch unmet, _ := errors.AsType[*lockledger.ConditionError](err); {
	case err == nil:
		job.Answer, job.End = history.Granted, history.Committed
		for i, name := range w.names(job.Locks) {
			job.Locks[i].Token = result.Token(name)
			if job.Locks[i].Sum {
				job.Locks[i].ReadNewSum(result.Value(name))
			}
		}
		w.committed()
	case unmet != nil && job.Locks[0].Floored:
		job.Answer = history.Unmet
		job.Locks[0].ReadHeldSum(unmet.Value, unmet.Version)
	case unmet != nil:
		job.Answer = history.Busy // a swap has lost its race
	case p.once != 0 && errors.Is(err, lockledger.ErrCondition):
		job.Answer = history.StillUnmet
	case p.once != 0 && errors.Is(err, lockledger.ErrAlreadyCommitted):
		job.Answer = history.AlreadyCommitted
	case p.cancelAfter > 0 && ctx.Err() != nil, errors.Is(err, lockledger.ErrSkipped):
		job.Answer = history.Cancelled
	default:
		noteDue(job, p.cancelAfter, err)
		w.count(err)
		w.rest(backoff)
	}
}

// noteDue marks an impatient call that its client has refused before its deadline, for want of time.
func noteDue(job *history.Job, patience time.Duration, err error) {
	if patience > 0 && patience <= impatience && errors.Is(err, context.DeadlineExceeded) {
		job.Due = job.Sent + patience
	}
}

// withPatience is for a call that gives up after d, unless that is zero.
func withPatience(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	if d == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, d)
}
