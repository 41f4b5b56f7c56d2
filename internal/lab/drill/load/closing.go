package load

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// closeAccount deletes a record and leaves its balance to another, under held locks or
// by Get and Apply. The next transfer opens it again, which for a hot one is at once.
func (w *worker) closeAccount() int {
	records := w.distinct(2, w.cold)
	if w.rng.IntN(2) == 0 {
		records[0] = w.hot()
	}
	if w.rng.IntN(2) == 0 || w.config.NoDeletes {
		return w.do(plan{locks: exclusive(records...), commit: true, closes: !w.config.NoDeletes})
	}
	read := w.get(shared(records...))
	p := plan{locks: slices.Clone(read.Locks)}
	if read.Answer != history.Granted || !bequeath(p.locks) {
		return len(records)
	}
	for i := range p.locks {
		p.locks[i].Exclusive, p.locks[i].Token = true, 0
	}
	if w.rng.IntN(10) == 0 {
		p.cancelAfter = 1 + w.upTo(8*time.Millisecond)
	}
	names, closed, heir := w.names(p.locks), p.locks[0], p.locks[1]
	w.call(p, func(job *history.Job) []lockledger.Step {
		return []lockledger.Step{
			lockledger.Delete(names[0]).IfVersion(closed.Version),
			lockledger.Put(names[1], encode(heir.Record, history.Value{Writer: job.ID, Balance: heir.Balance})).IfVersion(heir.Version),
		}
	})
	return 2 * len(records)
}

// bequeath has the first of two records deleted, unless it has no value, since that would be no write.
func bequeath(locks []history.Lock) bool {
	closed, heir := &locks[0], &locks[1]
	if closed.Read == (history.Value{}) {
		return false
	}
	closed.Writes, closed.Deletes = true, true
	heir.Writes, heir.Balance = true, heir.Read.Balance+closed.Read.Balance
	return true
}
