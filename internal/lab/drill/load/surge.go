package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

const (
	// Tick is the stretch of time that a Tally covers.
	Tick = 500 * time.Millisecond

	surgeClients = 16
	// One job in this many is followed by one in a convoy, so that the rules are also checked where
	// hurried jobs queue with patient and doomed ones. No Tally counts those.
	mingleEvery = 100
)

// Surge is a further load on clients of its own, whose jobs are one transfer to nine reads.
type Surge struct {
	*Load
	first   int // the number of its first client in the history
	clients []*lockledger.Client
	// deadline is how long each job has, from its request to its acknowledgement.
	deadline time.Duration
	// Stalls makes Offer begin by making all its workers, with the clock running. The jobs that are due then come at once.
	Stalls bool
}

// Tally counts the jobs that fell due in one Tick, those of them that were started, and those that succeeded in time.
type Tally struct{ Due, Started, Succeeded int64 }

// A doomed job that waits for holds of 7 s keeps its place at its other record, and so does each job that waits for it.
// Those behind them would miss their deadlines at any load. So in a crowded load that record is one of these, and not a cold one.
func (l *Load) firstOfConvoy() uint32 { return uint32(firstCold + l.config.Records + watchedRecords) }
func (w *worker) ofConvoy() uint32 {
	return w.firstOfConvoy() + w.rng.Uint32N(uint32(w.config.Records))
}

// NewSurge opens a surge's clients, and as many again that only hold locks during it. Close closes them.
func (l *Load) NewSurge(ctx context.Context, deadline time.Duration) (*Surge, error) {
	s := &Surge{Load: l, first: len(l.clients) + len(l.extra), deadline: deadline}
	for i := range 2 * surgeClients {
		client, err := l.open(ctx, i)
		if err != nil {
			return nil, err
		}
		s.clients, l.extra = append(s.clients, client), append(l.extra, client)
	}
	return s, nil
}

func (s *Surge) hand(client int) (hand, int32) {
	return &localHand{client: s.clients[client], prefix: s.config.Prefix}, int32(s.first + client)
}

// job reports whether one job succeeded within the deadline.
func (s *Surge) job(w *worker, client int, deadline time.Duration, record func() uint32) bool {
	p := plan{locks: shared(record()), cancelAfter: deadline}
	if w.rng.IntN(10) == 0 {
		p.locks, p.commit, p.once = exclusive(w.distinct(2, record)...), true, w.rng.Uint64()|1
	}
	ctx, cancel := context.WithTimeout(context.Background(), deadline) // a shared parent's lock would be the bottleneck
	defer cancel()
	hand, number := s.hand(client)
	j := w.run(ctx, hand, number, p)
	return (j.End == history.Released || j.End == history.Committed) && j.Ended-j.Sent <= deadline
}

// Hold has each client, busy or idle, keep a lock while disturb runs. The history shows any that is lost.
func (s *Surge) Hold(ctx context.Context, disturb func()) error {
	for client := range s.clients {
		w := s.newWorker()
		hand, number := s.hand(client)
		held := w.begin(ctx, hand, number, plan{locks: exclusive(uint32(firstCold + s.config.Records + client))})
		if held.Answer != history.Granted {
			return w.err
		}
		defer func() {
			w.stillHolds(hand, held)
			w.end(ctx, hand, held, true)
		}()
	}
	disturb()
	return nil
}

// Capacity returns the most jobs a second that the cluster gives patient workers, once warm.
// Too few of them cannot keep fast nodes busy, and too many wait for each other's records.
// The many use the other clients, or they would narrow the windows that the surge begins with.
func (s *Surge) Capacity(ctx context.Context) float64 {
	return max(s.rate(ctx, 16_000, surgeClients), s.rate(ctx, 4000, 0))
}

func (s *Surge) rate(ctx context.Context, workers, firstClient int) float64 {
	const warm, measured = time.Second, 3 * time.Second
	var succeeded atomic.Int64
	var wg sync.WaitGroup
	from := s.Now() + warm
	for i := range workers {
		w := s.newWorker()
		wg.Go(func() {
			for s.Now() < from+measured && ctx.Err() == nil {
				if !s.job(w, firstClient+i%surgeClients, measured, w.cold) {
					time.Sleep(backoff)
				} else if now := s.Now(); from <= now && now < from+measured {
					succeeded.Add(1)
				}
			}
		})
	}
	wg.Wait()
	return float64(succeeded.Load()) / measured.Seconds()
}

// Offer starts jobs at a rate for so many ticks, whether or not earlier ones have ended.
// It does not wait for the last of them: tallies does.
func (s *Surge) Offer(ctx context.Context, rate float64, ticks int) (tallies func() []Tally) {
	counts, from, each := make([]Tally, ticks), s.Now(), rate/surgeClients
	var offering, jobs sync.WaitGroup
	for client := range surgeClients {
		offering.Go(func() {
			// With calls that keep to their deadlines, some of these are always free. Each is made when it is
			// first needed: making them all would stall the process, and with it the cluster's links, which it carries.
			idle, made := make(chan *worker, 1+int(1.5*each*s.deadline.Seconds())), 0
			for ; s.Stalls && made < cap(idle); made++ {
				idle <- s.newWorker()
			}
			for n := 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				for due := int((s.Now() - from).Seconds() * each); n < due; n++ {
					tick := int(float64(n) / each / Tick.Seconds())
					if tick >= ticks {
						return
					}
					tally := &counts[tick]
					atomic.AddInt64(&tally.Due, 1)
					if len(idle) == 0 && made < cap(idle) {
						made++
						idle <- s.newWorker()
					}
					// A job that is as old as its deadline shows only that this process is behind.
					if len(idle) == 0 || float64(due-n) > each*s.deadline.Seconds() {
						continue
					}
					atomic.AddInt64(&tally.Started, 1)
					w, mingles := <-idle, n%mingleEvery == 0
					jobs.Go(func() {
						if s.job(w, client, s.deadline, w.cold) {
							atomic.AddInt64(&tally.Succeeded, 1)
						}
						if mingles {
							s.job(w, client, s.deadline, w.ofConvoy)
						}
						idle <- w
					})
				}
			}
		})
	}
	offering.Wait()
	return func() []Tally {
		jobs.Wait()
		return counts
	}
}
