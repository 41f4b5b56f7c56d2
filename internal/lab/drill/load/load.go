// Package load works a cluster through the public API alone, and records what
// its clients sent and got back for package history to check.
package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// Config describes a load.
type Config struct {
	Profile  string
	Gateways []string
	Agents   []string // the doomed clients use none
	// EveryWay has only a third of the clients use the agents, and another third the gateways.
	EveryWay bool
	// Prefix starts every record's name. No record under it may exist yet.
	Prefix string
	Seed   uint64
	Rate   int // grants a second
	// OneRoundRate is for further workers, which mostly use Get and Apply. Zero means a twentieth of Rate.
	OneRoundRate int
	Records      int // cold records, at least MinRecords
	Clients      int
	// Doomed returns a command that runs ServeDoomed. Such clients are killed
	// or paused while they hold locks. If it is nil there are none.
	Doomed func() *exec.Cmd
	// Crowded is for a load that will have a Surge or a Crowd. See ofConvoy.
	Crowded bool
	// NoDeletes is for a run that may outlast the retention, since a history cannot follow a record that is forgotten.
	NoDeletes bool
	// Shared is for a cluster in which others may have deleted records.
	Shared bool
}

// MinRecords leaves room to draw the distinct records of one request.
const MinRecords = 16

// maxErrorKinds bounds the distinct error texts that a load counts.
const maxErrorKinds = 50

// Load is a set of clients and all that they have done so far.
type Load struct {
	config  Config
	clients []*lockledger.Client
	extra   []*lockledger.Client // those of surges
	began   time.Time
	lastID  atomic.Uint64

	calls    context.Context // ends the calls that outlast Finish's patience
	endCalls context.CancelFunc
	stopping chan struct{}
	running  sync.WaitGroup

	mu      sync.Mutex
	workers []*worker
	errors  map[string]int
	// The commits so far, the time of the last, and the longest gap between two since Progress.
	commits           int
	lastCommit, pause history.Time
}

// Open connects the clients. Call Close when done.
func Open(ctx context.Context, config Config) (*Load, error) {
	l := &Load{config: config, began: time.Now(), stopping: make(chan struct{}), errors: map[string]int{}}
	l.calls, l.endCalls = context.WithCancel(context.Background())
	for i := range config.Clients {
		client, err := l.open(ctx, i)
		if err != nil {
			l.Close()
			return nil, err
		}
		l.clients = append(l.clients, client)
	}
	return l, nil
}

// open makes the nth client. Every second one commits early, so that both kinds of Update meet the faults.
func (l *Load) open(ctx context.Context, n int) (*lockledger.Client, error) {
	gateways, agents := l.config.Gateways, l.config.Agents
	if l.config.EveryWay && n%3 != 1 {
		gateways = nil
	}
	if l.config.EveryWay && n%3 != 2 {
		agents = nil
	}
	options := []lockledger.Option{lockledger.WithGateways(gateways...), lockledger.WithAgents(agents...), lockledger.WithLogger(slog.New(slog.DiscardHandler))}
	if n%2 == 0 {
		options = append(options, lockledger.WithEarlyCommits())
	}
	return lockledger.Open(ctx, l.config.Profile, options...)
}

// Close ends the workers and the clients.
func (l *Load) Close() {
	l.endCalls()
	l.running.Wait()
	var wg sync.WaitGroup
	for _, client := range slices.Concat(l.clients, l.extra) {
		wg.Go(func() { l.count(client.Close()) })
	}
	wg.Wait()
}

// Clients is how many the steady workers share.
func (l *Load) Clients() int { return len(l.clients) }

// ProbeEach returns the outcome of one read by each of those clients.
func (l *Load) ProbeEach(ctx context.Context) []error {
	outcomes := make([]error, len(l.clients))
	for n, c := range l.clients {
		_, outcomes[n] = c.Get(ctx, recordName(l.config.Prefix, firstProbe))
	}
	return outcomes
}

// Now reads the history's clock.
func (l *Load) Now() history.Time { return time.Since(l.began) }

// Errors counts, by text, the errors that the workers did not ask for.
func (l *Load) Errors() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.errors)
}

// Progress returns the commits so far, and the longest gap between two since it was last called.
func (l *Load) Progress() (commits int, pause time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	pause, l.pause = l.pause, 0
	return l.commits, pause
}

func (l *Load) committed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Now()
	l.commits, l.lastCommit, l.pause = l.commits+1, now, max(l.pause, now-l.lastCommit)
}

func (l *Load) count(err error) {
	if err == nil || noCount {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	text := err.Error()
	if l.errors[text] == 0 && len(l.errors) >= maxErrorKinds {
		text = "other errors"
	}
	l.errors[text]++
}

func (l *Load) newWorker() *worker {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(l.workers)
	w := &worker{Load: l, calls: l.calls, client: n % len(l.clients), rng: rand.New(rand.NewPCG(l.config.Seed, uint64(n)))}
	l.workers = append(l.workers, w)
	return w
}

// Fill writes every cold record once.
func (l *Load) Fill(ctx context.Context) error {
	records := make([]uint32, l.config.Records)
	for i := range records {
		records[i] = firstCold + uint32(i)
	}
	return l.sweep(ctx, records, plan{commit: true})
}

// AwaitService returns once a write to records of every shard has been committed.
func (l *Load) AwaitService(ctx context.Context) error {
	records := make([]uint32, probeRecords)
	for i := range records {
		records[i] = firstProbe + uint32(i)
	}
	return l.sweep(ctx, records, plan{commit: true})
}

// sweep carries out p on all the records, exclusively and many at a time,
// trying again after errors.
func (l *Load) sweep(ctx context.Context, records []uint32, p plan) error {
	const perRequest, sweepers = 256, 32
	var next atomic.Int64
	var group errgroup.Group
	for range min(sweepers, len(records)/perRequest+1) {
		w, p := l.newWorker(), p
		group.Go(func() error {
			for {
				from := int(next.Add(perRequest)) - perRequest
				if from >= len(records) {
					return nil
				}
				p.locks = exclusive(records[from:min(from+perRequest, len(records))]...)
				if err := w.insist(ctx, p); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// Finish lets the workers end their jobs, reads every record that they named,
// and returns the history. The reads are exclusive and the clients still open,
// so a lock that a client leaked makes it fail. It waits for the workers as
// long as patience, and returns the history so far even with an error.
func (l *Load) Finish(ctx context.Context, patience time.Duration) (*history.History, error) {
	close(l.stopping)
	impatient := time.AfterFunc(patience, l.endCalls)
	stop := context.AfterFunc(ctx, l.endCalls)
	defer stop()
	l.running.Wait()
	var stuck error
	if !impatient.Stop() {
		stuck = fmt.Errorf("calls were still unanswered %v after the load ended", patience)
	}

	named := l.namedRecords()
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(len(named))*100*time.Microsecond)
	defer cancel()
	sums, _ := slices.BinarySearch(named, l.firstSum())
	err := l.sweep(ctx, named[:sums], plan{final: true})
	if err == nil {
		err = l.sweep(ctx, named[sums:], plan{final: true})
	}
	if err != nil {
		err = fmt.Errorf("final read: %w", err)
	}

	h := &history.History{VersionFloors: l.config.Shared, Jobs: make([]history.Job, 0, l.lastID.Load())}
	for _, w := range l.workers {
		h.Jobs = append(h.Jobs, w.jobs...)
		w.jobs = nil
	}
	return h, errors.Join(stuck, err)
}

func (l *Load) namedRecords() []uint32 {
	seen := make([]bool, l.firstSum()+sumRecords)
	for _, w := range l.workers {
		for i := range w.jobs {
			for _, lock := range w.jobs[i].Locks {
				seen[lock.Record] = true
			}
		}
	}
	var records []uint32
	for record, named := range seen {
		if named {
			records = append(records, uint32(record))
		}
	}
	return records
}

// rest waits for d, and reports whether the load is still to go on.
func (l *Load) rest(d time.Duration) bool {
	select {
	case <-l.stopping:
		return false
	case <-l.calls.Done():
		return false
	default:
	}
	// Thousands of workers rest at once, and selecting on a shared channel
	// would have them queue for its lock.
	const nap = 100 * time.Millisecond
	time.Sleep(min(d, nap))
	return d <= nap || l.rest(d-nap)
}
