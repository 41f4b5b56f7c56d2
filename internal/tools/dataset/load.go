package dataset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
)

// A chunk is small enough to hold up no other call.
const chunkBytes, chunkRows = 128 << 10, 256

// Counts says what has become of a table's rows.
type Counts struct {
	Rows    int `json:"rows"`
	Loaded  int `json:"loaded"`
	Present int `json:"already_present"` // with the same value
	Differ  int `json:"differ"`          // left with another value, or deleted
	// FirstDiffering names some of those, by line.
	FirstDiffering []string `json:"first_differing,omitempty"`
}

// Done counts the rows whose outcome is known.
func (c Counts) Done() int { return c.Loaded + c.Present + c.Differ }

// Loader writes the rows whose records have never been written. So it is safe to
// run again, and a second run resumes the first.
type Loader struct {
	// Revive has it write deleted records too, if they are found deleted in a pass before the first write.
	Revive bool

	table     *Table
	mu        sync.Mutex
	counts    Counts
	differing []*Row
	revivable map[string]uint64 // the versions that that pass has found
}

// NewLoader returns a Loader that has done nothing.
func NewLoader(t *Table) *Loader {
	return &Loader{table: t, counts: Counts{Rows: t.Len()}, revivable: map[string]uint64{}}
}

// Counts may be called while Load runs.
func (l *Loader) Counts() Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	counts := l.counts
	for _, row := range l.differing {
		counts.FirstDiffering = append(counts.FirstDiffering, fmt.Sprintf("line %d: %q", row.Line, row.Name))
	}
	return counts
}

// Load returns once every row's outcome is known, or with the first error.
func (l *Loader) Load(ctx context.Context, client *lockledger.Client, file *cluster.File) error {
	if l.Revive {
		err := l.inChunks(ctx, file, func(ctx context.Context, rows []*Row) error {
			return retry(ctx, func() error { return l.findDeleted(ctx, client, rows) })
		})
		if err != nil {
			return err
		}
	}
	return l.inChunks(ctx, file, func(ctx context.Context, rows []*Row) error {
		sent := map[string]sending{}
		return retry(ctx, func() error { return l.load(ctx, client, rows, sent) })
	})
}

// inChunks keeps each request within one shard, where it needs one round to lock and one to commit.
func (l *Loader) inChunks(ctx context.Context, file *cluster.File, do func(context.Context, []*Row) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pace := newPace()
	chunks := make([]struct {
		rows  []*Row
		bytes int
	}, len(file.Shards))
	send := func(rows []*Row) {
		pace.begin()
		group.Go(func() error {
			began := time.Now()
			defer func() { pace.end(time.Since(began)) }()
			return do(ctx, rows)
		})
	}
	for row := range l.table.Rows() {
		if ctx.Err() != nil {
			return cmp.Or(group.Wait(), context.Cause(ctx))
		}
		c := &chunks[file.ShardOf([]byte(row.Name))]
		c.rows, c.bytes = append(c.rows, &row), c.bytes+len(row.Value)
		if len(c.rows) == chunkRows || c.bytes >= chunkBytes {
			send(c.rows)
			c.rows, c.bytes = nil, 0
		}
	}
	for _, c := range chunks {
		if len(c.rows) > 0 {
			send(c.rows)
		}
	}
	return cmp.Or(group.Wait(), l.table.Err())
}

func retry(ctx context.Context, try func() error) error {
	for {
		err := try()
		if ctx.Err() != nil || errors.Is(err, lockledger.ErrFrozen) || !errors.Is(err, lockledger.ErrLost) && !errors.Is(err, lockledger.ErrUnknownOutcome) && !errors.Is(err, lockledger.ErrUnavailable) {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func locksOf(rows []*Row, mode func(string) lockledger.Lock) []lockledger.Lock {
	locks := make([]lockledger.Lock, len(rows))
	for i, row := range rows {
		locks[i] = mode(row.Name)
	}
	return locks
}

func (l *Loader) findDeleted(ctx context.Context, client *lockledger.Client, rows []*Row) error {
	g, err := client.Acquire(ctx, locksOf(rows, lockledger.Shared)...)
	if err != nil {
		return err
	}
	l.mu.Lock()
	for _, row := range rows {
		if version := g.Version(row.Name); g.Value(row.Name) == nil && job.Written(version) != 0 {
			l.revivable[row.Name] = version
		}
	}
	l.mu.Unlock()
	return g.Release(ctx)
}

// sending is a write that may have been saved.
type sending struct {
	over          uint64 // the record's version
	at, retention time.Duration
}

// inDoubt reports whether the write may have been saved, deleted and forgotten. Half the retention is left for clocks to err.
func (s sending) inDoubt(version uint64, retention time.Duration) bool {
	return s.over != 0 && version != s.over && job.Written(version) == 0 && shell.Now()-s.at >= min(s.retention, retention)/2
}

// load is one try. Sent has the writes of earlier ones.
func (l *Loader) load(ctx context.Context, client *lockledger.Client, rows []*Row, sent map[string]sending) error {
	g, err := client.Acquire(ctx, locksOf(rows, lockledger.Exclusive)...)
	if err != nil {
		return err
	}
	var differing []*Row
	loaded, now, retention := 0, shell.Now(), client.Retention()
	for _, row := range rows {
		if sent[row.Name].inDoubt(g.Version(row.Name), retention) {
			_ = g.Release(ctx) // the import ends either way
			return fmt.Errorf("line %d: the import was held up for too long to tell whether %q was loaded and then deleted", row.Line, row.Name)
		}
		if value := g.Value(row.Name); value == nil && l.mayWrite(row.Name, g.Version(row.Name), sent[row.Name].over) {
			g.Set(row.Name, []byte(row.Value))
			sent[row.Name] = sending{g.Version(row.Name), now, retention}
			loaded++
		} else if value == nil || string(value) != row.Value {
			differing = append(differing, row)
		}
	}
	if err := g.Commit(ctx); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts.Loaded += loaded
	l.counts.Differ += len(differing)
	l.counts.Present += len(rows) - loaded - len(differing)
	l.differing = append(l.differing, differing...)
	slices.SortFunc(l.differing, func(a, b *Row) int { return a.Line - b.Line })
	l.differing = l.differing[:min(len(l.differing), maxNamed)]
	return nil
}

// mayWrite decides for a record with no value. If its version has changed since a write was sent, somebody may have deleted that write.
// But the version of a name with no known write also changes when other names are forgotten.
func (l *Loader) mayWrite(name string, version, sentOver uint64) bool {
	return job.Written(version) == 0 || version == cmp.Or(sentOver, l.revivable[name])
}
