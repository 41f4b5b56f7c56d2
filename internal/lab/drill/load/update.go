package load

import (
	"errors"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// This file has the workers that use Update, whose function may run on a receipt that turns out false.

var errDeclined = errors.New("the job has decided not to write")

func (w *worker) updateJob() int {
	p := w.mixed(w.distinct(1+w.rng.IntN(2), w.hot))
	switch w.rng.IntN(8) {
	case 0:
		p.cancelAfter = 1 + w.upTo(impatience)
	case 1:
		p.once = w.rng.Uint64() | 1
		w.update(p)
		w.client = (w.client + 1) % len(w.clients)
	}
	w.update(p)
	return len(p.locks)
}

// update notes what the function's last run saw and wrote. No other run can have been saved,
// and what it saw counts as granted only if Update returns nil or the function's own error.
func (w *worker) update(p plan) {
	ctx, cancel := withPatience(w.calls, p.cancelAfter)
	defer cancel()
	job, h := w.enter(int32(w.client), p), &localHand{prefix: w.config.Prefix}
	err := w.clients[w.client].Update(ctx, func(tx *lockledger.Tx) error {
		for i, name := range h.names {
			note(&job.Locks[i], 0, tx.Version(name), tx.Value(name))
		}
		if !p.commit {
			return errDeclined
		}
		w.moveMoney(job)
		for i, l := range job.Locks {
			if l.Writes {
				tx.Set(h.names[i], encode(l.Record, history.Value{Writer: job.ID, Balance: l.Balance}))
			}
		}
		return nil
	}, h.request(job)...)
	job.Answered = w.Now()
	job.OneRound, job.Ending, job.Ended, job.End = true, job.Sent, job.Answered, history.CommitFailed
	if errors.Is(err, lockledger.ErrUnknownOutcome) {
		job.End = history.CommitUnknown
	}
	switch {
	case err == nil:
		job.Answer, job.End = history.Granted, history.Committed
		w.committed()
	case errors.Is(err, errDeclined):
		job.Answer, job.End = history.Granted, history.Released
	case p.once != 0 && errors.Is(err, lockledger.ErrAlreadyCommitted):
		job.Answer, job.End = history.AlreadyCommitted, history.CommitUnknown // it may have found its own first attempt
	case p.cancelAfter > 0 && ctx.Err() != nil:
		job.Answer = history.Cancelled
	default:
		noteDue(job, p.cancelAfter, err)
		w.count(err)
		w.rest(backoff)
	}
}
