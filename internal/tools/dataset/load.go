package dataset

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
)

const chunkBytes = 128 << 10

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
	// Revive has it write deleted records too, unless they are deleted during the run.
	Revive bool

	rows      []Row
	mu        sync.Mutex
	counts    Counts
	differing []*Row
}

// NewLoader returns a Loader that has done nothing.
func NewLoader(t *Table) *Loader { return &Loader{rows: t.Rows, counts: Counts{Rows: len(t.Rows)}} }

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

// Load keeps each request within one shard, where it needs one round to lock and one to commit.
func (l *Loader) Load(ctx context.Context, client *lockledger.Client, file *cluster.File) error {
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
			return l.retry(ctx, client, rows)
		})
	}
	for i := 0; i < len(l.rows) && ctx.Err() == nil; i++ {
		row := &l.rows[i]
		c := &chunks[file.ShardOf([]byte(row.Name))]
		c.rows, c.bytes = append(c.rows, row), c.bytes+len(row.Value)
		if len(c.rows) == lockledger.MaxRecords || c.bytes >= chunkBytes {
			send(c.rows)
			c.rows, c.bytes = nil, 0
		}
	}
	for _, c := range chunks {
		if len(c.rows) > 0 {
			send(c.rows)
		}
	}
	err := group.Wait()
	if err == nil && l.Counts().Done() < len(l.rows) {
		err = context.Cause(ctx)
	}
	return err
}

func (l *Loader) retry(ctx context.Context, client *lockledger.Client, rows []*Row) error {
	sent := map[string]uint64{}
	for {
		err := l.load(ctx, client, rows, sent)
		if ctx.Err() != nil || errors.Is(err, lockledger.ErrFrozen) || !errors.Is(err, lockledger.ErrLost) && !errors.Is(err, lockledger.ErrUnknownOutcome) && !errors.Is(err, lockledger.ErrUnavailable) {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// load is one try. Sent has the versions over which earlier tries have sent their writes, which may have been saved.
func (l *Loader) load(ctx context.Context, client *lockledger.Client, rows []*Row, sent map[string]uint64) error {
	locks := make([]lockledger.Lock, len(rows))
	for i, row := range rows {
		locks[i] = lockledger.Exclusive(row.Name)
	}
	g, err := client.Acquire(ctx, locks...)
	if err != nil {
		return err
	}
	var differing []*Row
	loaded := 0
	for _, row := range rows {
		if value := g.Value(row.Name); value == nil && l.mayWrite(g.Version(row.Name), sent[row.Name]) {
			g.Set(row.Name, []byte(row.Value))
			sent[row.Name] = g.Version(row.Name)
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
func (l *Loader) mayWrite(version, sentOver uint64) bool {
	if sentOver != 0 {
		return version == sentOver
	}
	return l.Revive || job.Written(version) == 0
}
