package book

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestMain(m *testing.M) { os.Exit(archivetest.WithOwnCache(m)) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// bank makes the logs of three shards, and notes what it has written.
type bank struct {
	*cluster.Fixture
	t       *testing.T
	now     int64
	logs    []*lt.Log
	workers []*lt.Client
	sources []followtest.Source
	op      uint64
	home    int                  // which of a job's shards decides it, counted round from the lowest
	posted  map[string][]posting // by record
	jobs    map[string][]posting // by id
}

// posting is what a line should say.
type posting struct {
	name, once, old, new string
	version              uint64
	time                 int64
}

func postingOf(l *books.Line) posting {
	return posting{string(l.Name), strings.Join(l.IDs(), ","), string(l.Old), string(l.New), l.Version(), l.Latest}
}

func newBank(t *testing.T) *bank {
	b := &bank{Fixture: cluster.Generate(1, 3, 1, 3), t: t, posted: map[string][]posting{}, jobs: map[string][]posting{}}
	b.File.Retention = time.Second
	b.File.Sign(b.Owner)
	for shard := range uint16(3) {
		l := lt.NewShard(t, b.Fixture, shard)
		b.logs, b.workers, b.now = append(b.logs, l), append(b.workers, l.Worker(1)), l.Now
		b.sources = append(b.sources, followtest.Source{followtest.Stretch(l, 1, len(l.Batches))})
	}
	return b
}

// stamp makes a batch, a second after the last of any shard.
func (b *bank) stamp(shard uint16, ops ...wire.Op) {
	l := b.logs[shard]
	b.now += int64(time.Second)
	if l.Now = b.now; len(ops) == 0 {
		l.Stamp()
	} else {
		l.Stamp(b.workers[shard].Frame(ops...))
	}
	b.sources[shard] = append(b.sources[shard], followtest.Stretch(l, len(l.Batches), len(l.Batches)))
}

func (b *bank) idle() {
	for shard := range uint16(len(b.logs)) {
		b.stamp(shard)
	}
}

func (b *bank) cite(shard uint16) wire.Op {
	tip := b.logs[shard].Ledger.Tip()
	return wire.Op{Verb: wire.Cite, Shard: shard, Number: tip.Index, Hash: tip.Hash}
}

// decide commits a job at its home. The function that it returns has the other shards write.
func (b *bank) decide(id string, names ...string) (finish func()) {
	b.op++
	op, claims, values := b.op, map[uint16][]string{}, map[uint16][]string{}
	memo := wire.NewMemo(nil, []byte(id)).DoneElsewhere()
	for _, name := range append([]string{wire.OncePrefix + id}, slices.Sorted(slices.Values(names))...) {
		shard, value := b.File.ShardOf([]byte(name)), fmt.Sprint(name, " by ", id)
		if wire.IsOnce(name) {
			value = string(memo[:])
		}
		claims[shard], values[shard] = append(claims[shard], name), append(values[shard], value)
	}
	shards := slices.Sorted(maps.Keys(claims))
	home := shards[b.home%len(shards)]
	shards = slices.Insert(slices.DeleteFunc(shards, func(n uint16) bool { return n == home }), 0, home)
	commit := lt.Commit(op, values[home]...)
	b.stamp(home, lt.Acquire(op, lock.Exclusive, claims[home]...))
	var cites []wire.Op
	if len(shards) > 1 {
		commit.Verb, commit.Across = wire.Decide, new(wire.Across)
	}
	for _, shard := range shards[1:] {
		pin := lt.Acquire(op, lock.Exclusive, claims[shard]...)
		pin.Verb, pin.Across = wire.Pin, &wire.Across{Home: wire.Ref{Shard: home, Session: b.workers[home].ID, Op: op}}
		b.stamp(shard, pin)
		leg := wire.Leg{Pin: wire.Ref{Shard: shard, Session: b.workers[shard].ID, Op: op}, Writes: lt.Commit(op, values[shard]...).Writes}
		cites, commit.Across.Legs = append(cites, b.cite(shard)), append(commit.Across.Legs, leg)
	}
	b.stamp(home, append(cites, commit)...)
	for _, name := range slices.Sorted(slices.Values(names)) {
		p := posting{name, id, "", fmt.Sprint(name, " by ", id), uint64(len(b.posted[name]) + 1), b.now}
		if p.version > 1 {
			p.old = b.posted[name][p.version-2].new
		}
		b.posted[name], b.jobs[id] = append(b.posted[name], p), append(b.jobs[id], p)
	}
	decided := b.cite(home)
	return func() {
		for _, shard := range shards[1:] {
			b.stamp(shard, decided, lt.Commit(op, values[shard]...))
		}
	}
}

// name returns the nth of a shard's.
func (b *bank) name(prefix string, shard uint16) string {
	for n := 0; ; n++ {
		if name := fmt.Sprint(prefix, n); b.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

// settle makes jobs on a few accounts, in and across shards.
func (b *bank) settle(rng *rand.Rand, jobs int) {
	for range jobs {
		accounts := rng.Perm(6)[:1+rng.IntN(3)]
		var names []string
		for _, n := range accounts {
			names = append(names, fmt.Sprint("acct/", n))
		}
		b.home++
		b.decide(fmt.Sprint("pay-", b.op+1), names...)()
	}
	b.idle()
}

var shape = archivetest.Shape{PerFile: 2, PerSpan: 17}

func (b *bank) archive() *archive.Archive {
	a, err := archive.Open(archivetest.Write(b.t, b.File, shape, b.sources...), b.File)
	check(b.t, err)
	return a
}

// saved is an archive that has ended.
type saved struct{ *archive.Archive }

func (s saved) Reader() (*archive.Archive, error) { return s.Archive, nil }
func (saved) Saved() <-chan struct{}              { return nil }

func writeBook(t *testing.T, a *archive.Archive) {
	t.Helper()
	last := make(chan struct{})
	close(last)
	check(t, (&Keeper{Log: saved{a}, Logger: slog.Default()}).Run(t.Context(), last))
}

// grow books a bank's log a few batches at a time, so that there are volumes of two levels.
func (b *bank) grow() *archive.Archive {
	dir := b.t.TempDir()
	for n, more := 1, true; more; n += 2 {
		var some []followtest.Source
		more = false
		for _, source := range b.sources {
			some, more = append(some, source[:min(n, len(source))]), more || n < len(source)
		}
		archivetest.Extend(b.t, dir, b.File, shape, some...)
		a, err := archive.Open(dir, b.File)
		check(b.t, err)
		if writeBook(b.t, a); !more {
			return a
		}
	}
	return nil
}

// statement returns the lines of a period, and what their proofs show if those were asked for.
func statement(t *testing.T, r *Reader, q books.Question) (lines []posting, _ *books.Statement, _ *books.Reach, _ error) {
	s := &books.Statement{File: r.Archive.File(), Name: []byte(q.Name), Period: q.Period}
	reach, err := r.Statement(t.Context(), q, func(l *books.Line) error {
		if q.Has(l.When) {
			lines = append(lines, postingOf(l))
		} else if !q.Around {
			t.Errorf("version %d is outside the period", l.Version())
		}
		if !q.Around {
			return nil
		}
		return s.Add(l)
	})
	return lines, s, reach, err
}

func (b *bank) within(name string, p books.Period) []posting {
	return slices.DeleteFunc(slices.Clone(b.posted[name]), func(l posting) bool { return !p.Has(books.When{Earliest: l.time, Latest: l.time}) })
}
