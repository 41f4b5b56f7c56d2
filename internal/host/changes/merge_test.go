package changes_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/host/changes/changestest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// bank is three shards, in which the steps of several transfers come in a random order. Each step is a batch.
type bank struct {
	t      *testing.T
	rng    *rand.Rand
	shards []*lt.Log
	busy   map[string]bool
	short  wire.ShortID
	// honest has the number of writes of each honest transfer, by its value.
	honest map[string]int
}

func newBank(t *testing.T, seed uint64) *bank {
	b, x := &bank{t: t, rng: rand.New(rand.NewPCG(seed, 0)), busy: map[string]bool{}, honest: map[string]int{}}, cluster.Generate(1, 3, 1, 3)
	for shard := range uint16(3) {
		b.shards = append(b.shards, lt.NewShard(t, x, shard))
	}
	return b
}

// take returns the first name in a shard that no other transfer has, so that a few records are written often.
func (b *bank) take(shard int, prefix string) string {
	for n := 0; ; n++ {
		if name := fmt.Sprint(prefix, n); !b.busy[name] && int(b.shards[0].File.ShardOf([]byte(name))) == shard {
			b.busy[name] = true
			return name
		}
	}
}

// anotherValue is what some rogues write under a pin, in place of what their home decides.
const anotherValue = "another value"

// transfer returns the steps of one. A rogue's come in any order after its home's grant, and it cites what it likes.
func (b *bank) transfer(rogue bool) []func() {
	b.short++
	h := b.rng.IntN(2)
	p, value := h+1+b.rng.IntN(2-h), fmt.Sprint("job ", b.short)
	home, pin, names := b.shards[h].Worker(b.short), b.shards[p].Worker(b.short), []string{b.take(h, "a/"), b.take(p, []string{"a/", "b/"}[b.rng.IntN(2)])}
	cite := func(shard int) wire.Op {
		tip := b.shards[shard].Ledger.Tip()
		if rogue {
			tip.Index = []uint64{1, tip.Index, tip.Index + 3, tip.Index + 40, math.MaxUint64}[b.rng.IntN(5)]
		}
		return wire.Op{Verb: wire.Cite, Shard: uint16(shard), Number: tip.Index, Hash: tip.Hash}
	}
	b.shards[h].Stamp(home.Frame(lt.Acquire(1, lock.Exclusive, names[0])))
	b.shards[p].Stamp(pin.Frame())
	pinning, decide, write := lt.Acquire(1, lock.Exclusive, names[1]), lt.Commit(1, value), lt.Commit(1, value)
	pinning.Verb, pinning.Across = wire.Pin, &wire.Across{Home: wire.Ref{Shard: uint16(h), Session: home.ID, Op: 1}}
	decide.Verb, decide.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: uint16(p), Session: pin.ID, Op: 1}, Writes: write.Writes}}}
	steps := []func(){
		func() { b.shards[p].Stamp(pin.Frame(pinning)) },
		func() { b.shards[h].Stamp(home.Frame(cite(p), decide)) },
		func() { b.shards[p].Stamp(pin.Frame(cite(h), write)) },
		func() { b.shards[h].Stamp(home.Frame(cite(p), wire.Op{Verb: wire.Forget, Number: 1})) },
	}
	if b.honest[value] = 2; rogue {
		delete(b.honest, value)
		write = []wire.Op{write, lt.Commit(1, anotherValue), lt.Release(1)}[b.rng.IntN(3)]
		b.rng.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
		steps = append(steps[b.rng.IntN(2):], func() { b.shards[p].Stamp(pin.Frame(write)) }, func() { b.shards[h].Stamp(home.Frame(lt.Release(1))) })
	}
	return append(steps, func() { b.busy[names[0]], b.busy[names[1]] = false, false })
}

// local commits several times in one batch.
func (b *bank) local() {
	b.short++
	shard := b.rng.IntN(3)
	name, ops := b.take(shard, "a/"), []wire.Op{}
	for n := range uint64(3) {
		value := fmt.Sprint("job ", b.short, n)
		ops, b.honest[value] = append(ops, lt.Acquire(n+1, lock.Exclusive, name), lt.Commit(n+1, value)), 1
	}
	b.shards[shard].Stamp(b.shards[shard].Worker(b.short).Frame(ops...))
	b.busy[name] = false
}

func (b *bank) run(rogues bool) {
	var open [][]func()
	for begun := 0; begun < 20 || len(open) > 0; {
		if i := b.rng.IntN(5); i < len(open) {
			open[i][0]()
			if open[i] = open[i][1:]; len(open[i]) == 0 {
				open = slices.Delete(open, i, i+1)
			}
		} else if begun++; begun <= 20 {
			b.local()
			open = append(open, b.transfer(rogues && b.rng.IntN(2) == 0))
		}
	}
}

// recorder is a ledger.Recorder that keeps all.
type recorder struct{ feed.Page }

func (*recorder) Begin(*feed.Batch)   {}
func (r *recorder) Add(d *feed.Draft) { r.Page.Add(d.Fill(new(feed.Batch))) }

// replay returns each shard's ledger at a cut, or at its end, and the changes so far.
func (b *bank) replay(cut feed.CutID) (ledgers []*ledger.Ledger, logs changestest.Logs) {
	for n, shard := range b.shards {
		l, r, batches := ledger.New(shard.File, uint16(n)), new(recorder), shard.Batches
		if l.RecordChanges(r); !cut.IsZero() {
			batches = batches[:cut.Shards[n].Batch]
		}
		for _, batch := range batches {
			_, err := l.Replay(&batch.Header, &batch.Body)
			b.must(err)
		}
		l.RecordTip()
		log, err := r.Batches()
		b.must(err)
		ledgers, logs = append(ledgers, l), append(logs, log)
	}
	return ledgers, logs
}

func (b *bank) must(err error) {
	if b.t.Helper(); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bank) wantRecords(commits []*changes.Commit, ledgers []*ledger.Ledger) {
	b.t.Helper()
	records, err := changestest.Records(commits)
	b.must(err)
	for _, l := range ledgers {
		for k := range l.Written {
			if w := records[string(k.Name)]; w.Version != k.Version || string(w.New) != string(k.Value) {
				b.t.Fatalf("%d commits leave %s at version %d, and the ledger at %d", len(commits), k.Name, w.Version, k.Version)
			}
			delete(records, string(k.Name))
		}
	}
	if len(records) > 0 {
		b.t.Fatalf("the ledgers lack %v", records)
	}
}

// readAll also demands that each honest job is one whole commit.
func (b *bank) readAll() (changestest.Logs, []*changes.Commit) {
	ledgers, logs := b.replay(feed.CutID{})
	commits, err := logs.After("", "")
	b.must(err)
	b.wantRecords(commits, ledgers)
	for _, c := range commits {
		if writes, honest := b.honest[string(c.Writes[0].New)]; honest && (len(c.Writes) != writes || c.Partial) {
			b.t.Fatalf("%s has %d of its %d writes, and Partial is %v", c.Writes[0].New, len(c.Writes), writes, c.Partial)
		}
	}
	return logs, commits
}

// wantPartsMarked fails unless all commits that share a job's value are marked.
func (b *bank) wantPartsMarked(commits []*changes.Commit) {
	b.t.Helper()
	first := map[string]*changes.Commit{}
	for _, c := range commits {
		value := string(c.Writes[0].New)
		if other := first[value]; other != nil && value != anotherValue && (!other.Partial || !c.Partial) {
			b.t.Fatalf("%s comes in parts, whose marks are %v and %v", value, other.Partial, c.Partial)
		}
		first[value] = c
	}
}

func TestEachTransferComesOnceAndEachCursorBetweenBatchesIsACut(t *testing.T) {
	for seed := range uint64(6) {
		b := newBank(t, seed)
		b.run(false)
		logs, commits := b.readAll()
		for _, prefix := range []string{"", "a/", "b/"} {
			b.must(logs.CheckResuming(b.rng, prefix, commits))
		}
		for i, c := range commits {
			var at feed.Cursor
			if b.must(at.UnmarshalText([]byte(c.Cursor))); at.Step == 0 {
				ledgers, _ := b.replay(at.Cut)
				if needs := ledger.Behind(ledgers); len(needs) > 0 {
					t.Fatalf("seed %d: %v is no cut, since it lacks %+v", seed, at, needs[0])
				}
				ledger.Complete(ledgers)
				b.wantRecords(commits[:i+1], ledgers)
			}
		}
	}
}

func TestARogueWorkerHidesNoWriteAndStopsNoReader(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(30) {
		b := newBank(t, seed)
		b.run(true)
		logs, commits := b.readAll()
		for i, c := range commits {
			rest, err := logs.After("", c.Cursor)
			b.must(err)
			b.wantPartsMarked(slices.Concat(commits[:i+1], rest))
			times := map[string]int{}
			for _, c := range slices.Concat(commits[:i+1], rest) {
				for _, w := range c.Writes {
					times[fmt.Sprint(w)]++
				}
			}
			for _, c := range commits {
				for _, w := range c.Writes {
					if n := times[fmt.Sprint(w)]; n != 1 {
						t.Fatalf("seed %d: %s comes %d times to a reader that resumes after %s", seed, w.New, n, commits[i].Cursor)
					}
				}
			}
		}
	}
}

func TestATransferThatOnlyLocksUnderThePrefixCountsAsQuiet(t *testing.T) {
	b := newBank(t, 1)
	home, pin := b.shards[0].Worker(1), b.shards[1].Worker(1)
	b.shards[0].Stamp(home.Frame(lt.Acquire(1, lock.Exclusive, b.take(0, "a/"))))
	b.shards[1].Stamp(pin.Frame())
	guard, decide := lt.Acquire(1, lock.Exclusive, b.take(1, "a/"), b.take(1, "limits/")), lt.Commit(1, "paid")
	guard.Verb, guard.Across = wire.Pin, &wire.Across{Home: wire.Ref{Session: home.ID, Op: 1}}
	decide.Verb, decide.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: 1, Session: pin.ID, Op: 1}, Writes: decide.Writes}}}
	b.shards[1].Stamp(pin.Frame(guard))
	tip := b.shards[1].Ledger.Tip()
	b.shards[0].Stamp(home.Frame(wire.Op{Verb: wire.Cite, Shard: 1, Number: tip.Index, Hash: tip.Hash}, decide))
	b.shards[1].Stamp(pin.Frame(lt.Commit(1, "paid")))

	_, logs := b.replay(feed.CutID{})
	cursors := 0
	r := changes.Reader{Source: logs, Prefix: "limits/", Progress: -1, Each: func(*changes.Commit) error { cursors++; return nil }} // always due
	_, err := r.Read(t.Context(), feed.Cursor{Cut: feed.CutID{Shards: make([]feed.Mark, 3)}})
	if batches := len(slices.Concat(logs...)); err != nil || cursors != batches+2 {
		t.Errorf("%d cursors for the start, the end and %d batches: %v", cursors, batches, err)
	}
}
