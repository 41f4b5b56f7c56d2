package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/nameset"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// throng makes batches in which many sessions mostly meet nobody.
// The reference is too slow for those.
type throng struct {
	*lt.Log
	rand    *rand.Rand
	names   []string
	clients []*lt.Client
	open    [][]wire.Op // by client
	number  uint64
	acks    func(client int) uint64 // nil if each acknowledges everything
}

func newThrong(t *testing.T, seed uint64) *throng {
	x := cluster.Generate(1, 3, 1, 2)
	if seed%2 == 1 {
		x.File.Limits = func(uint16, uint64) cluster.Limits {
			return cluster.Limits{Sessions: 100, Tickets: 40, Bytes: 64 << 10, Unread: 1 << 20}
		}
	}
	g := &throng{Log: lt.NewShard(t, x, 1), rand: rand.New(rand.NewPCG(seed, 0))}
	if seed%3 == 2 {
		g.Allow(0, 64<<10<<(seed/3%8))
	}
	for i := 0; len(g.names) < 400; i++ {
		name := fmt.Sprint("r", i)
		if i%20 == 0 {
			name = wire.OncePrefix + name
		}
		if x.File.ShardOf([]byte(name)) == 1 {
			g.names = append(g.names, name)
		}
	}
	for n := range 12 {
		g.clients, g.open = append(g.clients, g.Open(wire.ShortID(n+1), x.Client(cluster.Worker, n%3))), append(g.open, nil)
	}
	return g
}

func (g *throng) value() []byte {
	sizes := []int{0, 3, 3, 3, 3, 3, 300, wire.LongValue - 1, wire.LongValue}
	return bytes.Repeat([]byte{'1' + byte(g.rand.IntN(9))}, sizes[g.rand.IntN(len(sizes))])
}

func (g *throng) closing(of wire.Op) wire.Op {
	op := lt.Commit(of.Number)
	if of.Claims[0].Mode == lock.Shared || g.rand.IntN(4) == 0 {
		return lt.Release(of.Number)
	}
	for i := range of.Claims {
		w := wire.Write{Claim: uint16(i), Delete: g.rand.IntN(6) == 0}
		if !w.Delete {
			w.Value = g.value()
		}
		op.Writes = append(op.Writes, w)
	}
	return op
}

func (g *throng) request() wire.Op {
	names := make([]string, 1+g.rand.IntN(2))
	if g.rand.IntN(40) == 0 {
		names = make([]string, 20)
	}
	for i := range names {
		names[i] = g.names[g.rand.IntN(len(g.names))]
	}
	slices.Sort(names)
	names, g.number = slices.Compact(names), g.number+1
	op := lt.Acquire(g.number, lock.Exclusive, names...)
	switch g.rand.IntN(8) {
	case 0:
		op = lt.Acquire(g.number, lock.Shared, names...)
	case 1:
		op = lt.Get(g.number, names...)
	case 2:
		op.Verb = wire.Try
	case 3:
		op.Verb, op.Across = wire.Pin, &wire.Across{Home: wire.Ref{Op: 1}}
	case 4, 5:
		op = lt.Add(g.number, 1, names...)
		for i, name := range names {
			changes := []wire.Change{op.Plan.Changes[i], {Action: wire.Put, Value: g.value()}, {Action: wire.Delete}}
			if op.Plan.Changes[i] = changes[g.rand.IntN(len(changes))]; wire.IsOnce(name) {
				op.Plan.Changes[i] = wire.Change{Action: wire.Spend}
			}
		}
	}
	return op
}

// body closes what the last one opened, releases it in case a commit is refused, and peeks at what that has left.
func (g *throng) body() wire.Body {
	body := wire.Body{Settles: g.Settle(g.Ledger.Tip())}
	if g.rand.IntN(8) == 0 {
		body.Room = g.RoomNotices(g.rand.IntN(3) == 0)
	}
	for n, c := range g.clients {
		var ops []wire.Op
		for _, op := range g.open[n] {
			ops = append(ops, g.closing(op), lt.Release(op.Number), peekAt(string(op.Claims[0].Name)))
		}
		g.open[n] = nil
		for range g.rand.IntN(10) {
			op := g.request()
			op.Nonce[0] = byte(g.rand.IntN(3))
			g.open[n] = append(g.open[n], op)
		}
		if c.Acked = 1 << 62; g.acks != nil {
			c.Acked = g.acks(n)
		}
		body.Frames = append(body.Frames, c.Frame(g.open[n]...), c.Frame(ops...))
	}
	slices.SortFunc(body.Frames, wire.CompareFrames)
	return body
}

// plainResult leaves out what a ledger that has been loaded does not know, or keeps in another form.
func plainResult(r *ledger.Result) ledger.Result {
	plain := *r
	plain.Parts = slices.Clone(r.Parts)
	for i := range plain.Parts {
		p := &plain.Parts[i]
		p.Since, p.Unacked = 0, slices.Clone(p.Unacked)
		for n, part := range p.Unacked {
			p.Unacked[n] = wire.RopeOf(part.Bytes())
		}
	}
	return plain
}

func TestExpressStepsChangeNoResultUndoSnapshotOrIndex(t *testing.T) {
	lengthy.Test(t)
	for seed := range *seeds {
		g := newThrong(t, seed)
		many, others := g.Ledger, followers(g.File, 1)
		follow := func(l *ledger.Ledger) {
			for _, b := range g.Batches[l.Tip().Index:] {
				if result, err := l.Replay(&b.Header, &b.Body); err != nil || !reflect.DeepEqual(plainResult(result), plainResult(b.Result)) {
					t.Fatalf("seed %d, batch %d has another result: %v", seed, b.Header.Index, err)
				}
			}
			if recordsOf(l) != recordsOf(many) || !bytes.Equal(l.SessionBytes(), many.SessionBytes()) || l.Accounts() != many.Accounts() {
				t.Fatalf("seed %d: the states differ after batch %d", seed, l.Tip().Index)
			}
		}
		feed, index := many.WatchNames(), nameset.Set{}
		feed.Scan()
		for range 5 {
			snapshot := many.Snapshot()
			for range 5 {
				body := g.body()
				for range g.rand.IntN(3) {
					many.General = mixOfSteps(g.rand.Uint64())
					g.Append(body)
					g.Undo()
				}
				many.General = mixOfSteps(g.rand.Uint64())
				g.Append(body)
			}
			chunks, err := drain(snapshot, func() {})
			if snapshot.Abandon(); err != nil {
				t.Fatal(err)
			}
			loaded, err := load(g.File, 1, chunks)
			if err != nil {
				t.Fatal(err)
			}
			for _, l := range append(others, loaded) {
				follow(l)
			}
		}
		index.Apply(feed.Upto(many.Tip().Index))
		var written []string
		for k := range others[0].Written {
			if !wire.IsOnce(k.Name) {
				written = append(written, string(k.Name))
			}
		}
		slices.Sort(written)
		if listed := bytes.Join(index.List(nil, nil, 1<<20), []byte(" ")); len(written) < 50 || string(listed) != strings.Join(written, " ") {
			t.Fatalf("seed %d: the index has %s, want %q", seed, listed, written)
		}
	}
}

// The second pass does not watch a key's limits, so only a batch that names few records has one.
func TestTheSecondPassExceedsALimitByABoundedAmount(t *testing.T) {
	const sessions, each, limit = 32, 512, 100
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 100, Tickets: limit, Bytes: 1 << 30, Unread: 1 << 30}
	}
	l := lt.NewUnder(t, x, 0, 4)
	frames := func(op func(number uint64, name string) wire.Op) (all []wire.Frame) {
		for s := range sessions {
			var ops []wire.Op
			for n := range uint64(each) {
				ops = append(ops, op(1+n, fmt.Sprint(s, "/", n)))
			}
			all = append(all, l.Worker(wire.ShortID(s+1)).Frame(ops...))
		}
		return all
	}
	l.Stamp(frames(func(n uint64, name string) wire.Op { return lt.Get(n, name) })...)
	acquires := frames(func(n uint64, name string) wire.Op { return lt.Acquire(n, lock.Shared, name) })
	oneMore := append(slices.Clone(acquires), l.Worker(sessions+1).Frame(lt.Get(1, "more")))
	for want, batch := range map[int][]wire.Frame{sessions * each: acquires, each: oneMore} {
		l.Stamp(batch...)
		if got := len(slices.Collect(l.Ledger.Locked)); got != want {
			t.Errorf("%d frames have locked %d records, want %d", len(batch), got, want)
		}
		l.Undo()
	}
}

// An operator hears of a revocation once its batch is certified. By then the key can do nothing, in any pass.
func TestNoPassServesARevokedKeyAfterTheBatchThatRevokesIt(t *testing.T) {
	l := newLog(t)
	c, operator := l.Worker(1), l.Open(2, l.Client(cluster.Operator, 0))
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a"), lt.Get(2, "b", "c", "d")))
	l.Stamp(operator.Frame(wire.RevokeOp(1, l.File, l.File.Revoke(l.Owner, c.Member.Credential.Key))))
	var got []string
	for _, it := range l.Stamp(c.Frame(lt.Commit(1, "v"), lt.Add(3, 1, "b"), lt.Get(4, "c"), lt.Acquire(5, lock.Exclusive, "d"))).Part(1).Items() {
		got = append(got, describe(it))
	}
	if want := slices.Repeat([]string{"denied"}, 4); !slices.Equal(got, want) {
		t.Errorf("%q, want %q", got, want)
	}
}
