package load

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// The records, by number. Each kind has its own workers, so that a long hold
// or a dead holder does not bring the whole load to a halt.
const (
	firstSlow, slowRecords   = 0, 4 // held long
	firstHot, hotRecords     = 4, 8
	queueRecord              = 12
	firstProbe, probeRecords = 16, 240 // enough to reach every shard
	firstCold                = 256
	watchedRecords           = 2048 // after the cold ones
)

// A call that is cancelled has up to this long, which is about the time of its grant.
const impatience = 8 * time.Millisecond

// Start sets the workers going, until Finish.
func (l *Load) Start() {
	const hotWorkers, slowWorkers, oneRoundWorkers, doomedWorkers = 32, 6, 32, 3
	rate := float64(l.config.Rate)
	l.employ(l.coldWorkers(), 0.98*rate, (*worker).coldJob)
	l.employ(hotWorkers, 0.02*rate, (*worker).hotJob)
	l.employ(slowWorkers, 50, (*worker).slowJob)
	l.employ(oneRoundWorkers, cmp.Or(float64(l.config.OneRoundRate), 0.05*rate), (*worker).oneRoundJob)
	if l.config.Doomed != nil {
		l.employ(doomedWorkers, 4, (*worker).doomedJob)
	}
}

func (l *Load) coldWorkers() int { return min(max(l.config.Rate/10, 16), 25_000) }

// Burst raises the rate to so many times the usual while during runs, with as many workers again.
func (l *Load) Burst(times float64, during func()) {
	var over atomic.Bool
	defer over.Store(true)
	l.employUntil(over.Load, l.coldWorkers(), (times-1)*float64(l.config.Rate), (*worker).coldJob)
	during()
}

// Watch adds a worker that keeps reading a record of the shard, which no other names.
// The others use every shard, so all of them soon wait for one that has stopped.
func (l *Load) Watch(shard uint16, shardOf func(name []byte) uint16) (record uint32) {
	first := uint32(firstCold + l.config.Records)
	for record = first; record < first+watchedRecords-1 && shardOf([]byte(recordName(l.config.Prefix, record))) != shard; {
		record++
	}
	l.employ(1, 500, func(w *worker) int { return w.do(plan{locks: shared(record)}) })
	return record
}

// employ starts n workers that together ask for rate grants a second, in
// Poisson arrivals. A worker that was held up does not make up for all of it.
func (l *Load) employ(n int, rate float64, job func(*worker) (grants int)) {
	l.employUntil(func() bool { return false }, n, rate, job)
}

func (l *Load) employUntil(over func() bool, n int, rate float64, job func(*worker) (grants int)) {
	const maxArrears = time.Second
	perGrant := float64(time.Second) * float64(n) / rate
	for range n {
		w := l.newWorker()
		l.running.Go(func() {
			// With one context for all, the workers would queue for its lock.
			var cancel context.CancelFunc
			w.calls, cancel = context.WithCancel(l.calls)
			defer cancel()
			due, grants := l.Now(), 1
			for {
				now := l.Now()
				due = max(due, now-maxArrears) + time.Duration(w.rng.ExpFloat64()*perGrant*float64(grants))
				if !l.rest(due-now) || over() {
					return
				}
				grants = job(w)
			}
		})
	}
}

func (w *worker) coldJob() int {
	switch n := w.rng.IntN(100); {
	case n < 80:
		return w.do(plan{locks: shared(w.cold())})
	case n < 92:
		return w.do(plan{locks: exclusive(w.distinct(2, w.cold)...), commit: true})
	case n < 94:
		return w.do(w.mixed(w.distinct(3+w.rng.IntN(6), w.cold)))
	case n < 96:
		return w.redeliver(exclusive(w.distinct(2, w.cold)...))
	default:
		return w.do(w.impatient(w.mixed(w.distinct(2, w.cold))))
	}
}

// IsColdRead reports whether a job asks for one cold record, shared. It hardly ever waits for another job, so its time is the cluster's.
func (l *Load) IsColdRead(j *history.Job) bool {
	first := &j.Locks[0]
	return len(j.Locks) == 1 && !first.Exclusive && first.Record >= firstCold && first.Record < firstCold+uint32(l.config.Records) && j.Client != DoomedClient
}

func (w *worker) hotJob() int {
	switch n := w.rng.IntN(100); {
	case n < 40:
		return w.do(plan{locks: shared(w.hot())})
	case n < 47:
		return w.updateJob()
	case n < 55:
		return w.do(plan{locks: exclusive(w.hot(), w.cold()), commit: true})
	case n < 70:
		// Holding a while gives an overlap something to overlap with.
		p := w.mixed(w.distinct(2+w.rng.IntN(2), w.hot))
		p.hold = w.upTo(5 * time.Millisecond)
		return w.do(p)
	case n < 80:
		return w.redeliver(exclusive(w.distinct(2, w.hot)...))
	default:
		return w.do(w.impatient(w.mixed(w.distinct(1+w.rng.IntN(2), w.hot))))
	}
}

func (w *worker) slowJob() int {
	p := w.mixed(w.distinct(1+w.rng.IntN(2), w.slow))
	switch n := w.rng.IntN(100); {
	case n < 2:
		p.hold = 7 * time.Second // past the default lease, which must be renewed
	case n < 70:
		p.hold = w.upTo(300 * time.Millisecond)
	default:
		p = w.impatient(p)
	}
	return w.do(p)
}

// redeliver posts one transfer under a Once id, and then again through another client.
func (w *worker) redeliver(locks []history.Lock) int {
	p := plan{locks: locks, commit: true, once: w.rng.Uint64() | 1}
	if w.rng.IntN(4) == 0 {
		// The first delivery may give up, and then the second must go through.
		w.do(w.impatient(p))
	} else {
		w.do(p)
	}
	w.client = (w.client + 1) % len(w.clients)
	return w.do(p)
}

// mixed locks each record in a random mode, and mostly commits.
func (w *worker) mixed(records []uint32) plan {
	p := plan{locks: shared(records...)}
	for i := range p.locks {
		if w.rng.IntN(3) > 0 {
			p.locks[i].Exclusive, p.commit = true, true
		}
	}
	p.commit = p.commit && w.rng.IntN(5) > 0
	return p
}

// impatient makes p a TryAcquire, or cancels it at about the time of its grant.
func (w *worker) impatient(p plan) plan {
	p.try = w.rng.IntN(2) == 0
	if !p.try {
		p.cancelAfter = 1 + w.upTo(impatience)
	}
	return p
}

func (w *worker) cold() uint32 { return firstCold + w.rng.Uint32N(uint32(w.config.Records)) }
func (w *worker) hot() uint32  { return firstHot + w.rng.Uint32N(hotRecords) }
func (w *worker) slow() uint32 { return firstSlow + w.rng.Uint32N(slowRecords) }

func (w *worker) upTo(d time.Duration) time.Duration { return time.Duration(w.rng.Int64N(int64(d))) }

func (w *worker) distinct(n int, draw func() uint32) []uint32 {
	records := make([]uint32, 0, n)
	for len(records) < n {
		if r := draw(); !slices.Contains(records, r) {
			records = append(records, r)
		}
	}
	return records
}

func shared(records ...uint32) []history.Lock {
	locks := make([]history.Lock, len(records))
	for i, r := range records {
		locks[i].Record = r
	}
	return locks
}

func exclusive(records ...uint32) []history.Lock {
	locks := shared(records...)
	for i := range locks {
		locks[i].Exclusive = true
	}
	return locks
}
