package lockledger_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// bank is a running cluster, and a client of it.
type bank struct {
	*lockledger.Client
	t       testing.TB
	ctx     context.Context
	cluster *local.Cluster
	agents  []string // that its clients go through
}

func newBank(t testing.TB, o local.Options) *bank { return newBankIn(t, t.TempDir(), o) }

// newBankIn starts the cluster that dir has, or else a new one.
func newBankIn(t testing.TB, dir string, o local.Options) *bank {
	through := o.Agents == nil && throughAgents(t)
	if through {
		o.Agents = new(1)
	}
	cluster, err := local.Start(t.Context(), dir, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	b := &bank{t: t, ctx: lengthy.Context(t), cluster: cluster}
	if through {
		b.agents = cluster.AgentAddresses()
	}
	b.Client = b.open()
	return b
}

func (b *bank) way() lockledger.Option { return lockledger.WithAgents(b.agents...) }

func (b *bank) open() *lockledger.Client {
	c, err := lockledger.Open(b.ctx, b.cluster.Profile(), b.way())
	if err != nil {
		b.t.Fatal(err)
	}
	b.t.Cleanup(func() { c.Close() })
	return c
}

// on returns a name that is in a shard, or in the only one.
func (b *bank) on(shard int, name string) string {
	for n := 0; ; n++ {
		if name := fmt.Sprint(name, "/", n); int(b.cluster.File.ShardOf([]byte(name))) == shard%len(b.cluster.File.Shards) {
			return name
		}
	}
}

func (b *bank) apply(want error, steps ...lockledger.Step) *lockledger.Result {
	b.t.Helper()
	r, err := b.Apply(b.ctx, steps...)
	if !errors.Is(err, want) || (r == nil) != (err != nil) {
		b.t.Fatalf("Apply gave %v, want %v", err, want)
	}
	return r
}

// has takes names and values in turn, with "nil" for none.
func (b *bank) has(pairs ...string) {
	b.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		values, err := b.Get(b.ctx, pair[0])
		if err != nil {
			b.t.Fatal(err)
		}
		if (values[0] == nil) != (pair[1] == "nil") || values[0] != nil && string(values[0]) != pair[1] {
			b.t.Fatalf("%s has %q, want %s", pair[0], values[0], pair[1])
		}
	}
}

func (b *bank) hold(locks ...lockledger.Lock) *lockledger.Grant {
	b.t.Helper()
	g, err := b.Acquire(b.ctx, locks...)
	if err != nil {
		b.t.Fatal(err)
	}
	return g
}

func (b *bank) check(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func put[N int | int64](name string, n N) lockledger.Change {
	return lockledger.Put(name, strconv.AppendInt(nil, int64(n), 10))
}

func TestJobs(t *testing.T) {
	lengthy.Test(t)
	for _, shards := range []int{1, 2} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: shards})
			for name, test := range map[string]func(*bank){
				"a transfer": testTransfer, "the ends of 64 bits": testSums, "conditions": testConditions, "bad steps": testBadSteps,
				"once": testOnce, "deleting": testDeleting, "a run on an account": testRun, "a wide Get": testWideGet, "giving up": testGivingUp,
				"sums at the limit": testSumsAtTheLimit,
			} {
				t.Run(name, func(t *testing.T) {
					own := *b
					own.t = t
					test(&own)
				})
			}
		})
	}
}

func testTransfer(b *bank) {
	from, to, fees := b.on(0, "from"), b.on(1, "to"), b.on(1, "fees")
	b.apply(nil, put(from, 100))
	r := b.apply(nil, lockledger.Add(from, -25).AtLeast(0), lockledger.Add(to, 24), lockledger.Add(fees, 1), lockledger.Once("transfer"))
	if n, ok := r.Int(from); n != 75 || !ok || string(r.Value(to)) != "24" || r.Version(from) != 2 || r.Version(fees) != 1 {
		b.t.Fatalf("the result has %d and %q, at versions %d and %d", n, r.Value(to), r.Version(from), r.Version(fees))
	}
	b.has(from, "75", to, "24", fees, "1")
	proof, err := verify.Proof(b.cluster.File, r.Proof())
	b.check(err)
	written := map[string]string{}
	for _, e := range proof.Entries {
		if e.Kind == lock.Applied {
			e.Content = e.Wrote
		}
		if e.Kind.Writes() {
			written[string(e.Name)] = string(e.Value)
		}
	}
	if len(written) != 4 || written[from] != "75" || written[to] != "24" || written[fees] != "1" {
		b.t.Fatalf("the proof shows %q", written)
	}
	if _, err := verify.Proof(b.cluster.File, bytes.ReplaceAll(r.Proof(), []byte("\x00\x0275"), []byte("\x00\x0295"))); !errors.Is(err, verify.ErrValue) {
		b.t.Fatalf("a proof with another new value gave %v", err)
	}
}

func testSums(b *bank) {
	const least, most = math.MinInt64, math.MaxInt64
	name, other := b.on(1, "sum"), b.on(0, "counted")
	done := 0
	for _, c := range []struct {
		start   int64
		amounts []int64
		floor   int64
		want    int64
		err     error
	}{
		{most - 1, []int64{1}, least, most, nil},
		{most, []int64{1}, least, most, lockledger.ErrInvalid},
		{most, []int64{1}, 0, most, lockledger.ErrInvalid},
		{least + 1, []int64{-1}, least, least, nil},
		{least, []int64{-1}, least, least, lockledger.ErrInvalid},
		{least, []int64{-1}, 0, least, lockledger.ErrCondition},
		{-1, []int64{least}, 0, -1, lockledger.ErrCondition},
		{0, []int64{least}, least, least, nil},
		{0, []int64{most}, most, most, nil},
		{-1, []int64{most}, most, -1, lockledger.ErrCondition},
		{5, []int64{-7, 2}, 0, 0, nil},
		{5, []int64{-3, -3}, 0, 5, lockledger.ErrCondition},
		{least, []int64{most, most, 1}, least, most, nil},
		{most, []int64{least, least, 1}, least, least, nil},
		{most, []int64{least, least}, least, most, lockledger.ErrInvalid},
		{0, []int64{most, most, 2}, least, 0, lockledger.ErrInvalid},
		{7, []int64{most, most, most, least, least, least}, 0, 4, nil},
	} {
		b.apply(nil, put(name, c.start))
		steps := []lockledger.Step{lockledger.Add(other, 1), lockledger.Add(name, c.amounts[0]).AtLeast(c.floor)}
		for _, amount := range c.amounts[1:] {
			steps = append(steps, lockledger.Add(name, amount))
		}
		if b.apply(c.err, steps...); c.err == nil {
			done++
		}
		b.has(name, fmt.Sprint(c.want), other, fmt.Sprint(done))
	}
	for _, value := range []string{"", "1.5", " 1", "1\n\n", "\n1", "0x10", "1_000", "9223372036854775808", `{"balance":1}`} {
		b.apply(nil, lockledger.Put(name, []byte(value)))
		b.apply(lockledger.ErrInvalid, lockledger.Add(other, 1), lockledger.Add(name, 0))
		b.has(name, value, other, fmt.Sprint(done))
	}
}

func testConditions(b *bank) {
	rate, account := b.on(0, "rate"), b.on(1, "account")
	b.apply(lockledger.ErrCondition, put(rate, 1), lockledger.Add(account, 5).IfExists())
	v := b.apply(nil, put(rate, 2).IfVersion(0), put(account, 3)).Version(rate)
	b.apply(lockledger.ErrCondition, put(rate, 4).IfVersion(0), lockledger.Delete(account))
	_, err := b.Apply(b.ctx, put(rate, 5), lockledger.Add(account, -4).AtLeast(0))
	if e, ok := errors.AsType[*lockledger.ConditionError](err); !ok || e.Name != account || string(e.Value) != "3" || e.Version != 1 {
		b.t.Fatalf("got %#v", err)
	}
	b.has(rate, "2", account, "3")
	b.apply(nil, put(rate, 6).IfVersion(v), lockledger.Delete(account).IfExists())
	b.apply(lockledger.ErrCondition, lockledger.Delete(account).IfExists())
	b.has(rate, "6", account, "nil")
}

func testBadSteps(b *bank) {
	add := lockledger.Add("bad", 1)
	for _, steps := range [][]lockledger.Step{
		nil, {nil}, {lockledger.Change{}}, {add, lockledger.Exclusive("x")}, {add, lockledger.Shared("x")}, {add, lockledger.Once("")},
		{add, put("bad", 1)}, {lockledger.Delete("bad"), add}, {put("bad", 1), put("bad", 1)}, {put("bad", 1).AtLeast(0)},
		{add.IfVersion(0), add.IfVersion(1)}, {add.IfVersion(1).IfVersion(0)}, {add, lockledger.Add("", 1)}, {add, lockledger.Delete("\x00id")},
	} {
		b.apply(lockledger.ErrInvalid, steps...)
	}
	var heavy []lockledger.Step
	for i := range lockledger.MaxCommit/lockledger.MaxValue + 1 {
		heavy = append(heavy, lockledger.Put(fmt.Sprint("heavy/", i), make([]byte, lockledger.MaxValue)))
	}
	for _, steps := range [][]lockledger.Step{
		{add, lockledger.Put("x", make([]byte, lockledger.MaxValue+1))}, {add, put(strings.Repeat("n", lockledger.MaxName+1), 1)},
		slices.Repeat([]lockledger.Step{add}, lockledger.MaxRecords+1), heavy,
	} {
		b.apply(lockledger.ErrTooLarge, steps...)
	}
	b.has("bad", "nil", "heavy/0", "nil")
	b.apply(nil, heavy[1:]...)
	reader, err := lockledger.Open(b.ctx, b.cluster.ProfileOf(cluster.Reader), b.way())
	b.check(err)
	defer reader.Close()
	if _, err := reader.Apply(b.ctx, add); !errors.Is(err, lockledger.ErrDenied) {
		b.t.Fatalf("a reader's Apply gave %v", err)
	}
}

func testSumsAtTheLimit(b *bank) {
	for _, waits := range []bool{false, true} {
		counter := b.on(1, fmt.Sprint("counter/", waits))
		apply := func(want error, amount int64) {
			b.t.Helper()
			steps := []lockledger.Step{lockledger.Add(counter, amount), lockledger.Put(b.on(0, "document"), make([]byte, lockledger.MaxValue-2))}
			for i := range lockledger.MaxCommit/lockledger.MaxValue - 1 {
				steps = append(steps, lockledger.Put(b.on(0, fmt.Sprint("document/", i)), make([]byte, lockledger.MaxValue)))
			}
			if waits {
				holder := b.hold(lockledger.Exclusive(counter))
				time.AfterFunc(200*time.Millisecond, func() { _ = holder.Release(b.ctx) })
			}
			b.apply(want, steps...)
		}
		apply(nil, 99)
		apply(lockledger.ErrTooLarge, 1)
		b.has(counter, "99")
	}
}

func testOnce(b *bank) {
	from, to := b.on(0, "payer"), b.on(1, "payee")
	pay := func(id string, amount int64) []lockledger.Step {
		return []lockledger.Step{lockledger.Add(from, -amount).AtLeast(0), lockledger.Add(to, amount), lockledger.Once(id)}
	}
	b.apply(lockledger.ErrCondition, pay("early", 10)...)
	b.apply(nil, put(from, 100))
	if _, err := b.Apply(b.ctx, pay("early", 10)...); err != lockledger.ErrCondition { //nolint:errorlint // it is to be bare
		b.t.Fatalf("a refused job, repeated after money had come, gave %v", err)
	}
	if _, err := b.Acquire(b.ctx, lockledger.Exclusive(from), lockledger.Exclusive(to), lockledger.Once("early")); !errors.Is(err, lockledger.ErrIDReused) {
		b.t.Fatalf("its id under held locks gave %v", err)
	}
	b.apply(nil, pay("paid", 10)...)
	b.apply(lockledger.ErrAlreadyCommitted, pay("paid", 10)...)
	for _, id := range []string{"paid", "early"} {
		b.apply(lockledger.ErrIDReused, pay(id, 11)...)
		b.apply(lockledger.ErrIDReused, lockledger.Add(to, 10), lockledger.Once(id))
	}
	// An error that is no condition's is not remembered.
	b.apply(lockledger.ErrInvalid, lockledger.Add(to, math.MaxInt64), lockledger.Add(from, 0), lockledger.Once("fresh"))
	b.apply(nil, pay("fresh", 1)...)
	b.has(from, "89", to, "11")
}

func testDeleting(b *bank) {
	first, name := b.on(0, "gone/first"), b.on(1, "gone/name")
	b.apply(nil, put(first, 1))
	r := b.apply(nil, lockledger.Put(name, nil))
	b.has(name, "")
	g := b.hold(lockledger.Exclusive(first), lockledger.Exclusive(name), lockledger.Exclusive("gone/never"))
	g.Delete(name)
	g.Delete("gone/never")
	b.check(g.Commit(b.ctx))
	_, err := verify.Proof(b.cluster.File, g.Proof())
	b.check(err)
	b.has(name, "nil")
	b.check(b.Update(b.ctx, func(tx *lockledger.Tx) error {
		if tx.Delete(first); tx.Value(first) != nil {
			return errors.New("a deleted record has a value")
		}
		return nil
	}, lockledger.Exclusive(first)))
	for name, err := range b.List(b.ctx, "gone/") {
		b.t.Fatalf("List gave %q, %v", name, err)
	}
	again := b.apply(nil, lockledger.Add(name, 2), put("gone/never", 1).IfVersion(0))
	if again.Version(name) != 3 || again.Token(name) <= g.Token(name) || g.Token(name) <= r.Token(name) {
		b.t.Fatalf("version %d, and tokens %d, %d and %d", again.Version(name), r.Token(name), g.Token(name), again.Token(name))
	}
	b.apply(nil, lockledger.Delete("gone/never"))
	var listed []string
	for name, err := range b.List(b.ctx, "gone/") {
		b.check(err)
		listed = append(listed, name)
	}
	if !slices.Equal(listed, []string{name}) {
		b.t.Fatalf("List gave %q", listed)
	}
}

// Two hundred workers take 1 each from a balance of 100, beside a holder and a reader.
func testRun(b *bank) {
	from, to := b.on(1, "run"), b.on(0, "takings")
	b.apply(nil, put(from, 100), put(to, 0))
	var workers, others sync.WaitGroup
	var paid, refused atomic.Int64
	beside := func(f func() error) {
		others.Go(func() {
			for paid.Load()+refused.Load() < 200 && !b.t.Failed() {
				if err := f(); err != nil {
					b.t.Error(err)
				}
			}
		})
	}
	holder := b.hold(lockledger.Exclusive(from))
	clients := []*lockledger.Client{b.Client, b.open()}
	for i := range 200 {
		workers.Go(func() {
			switch r, err := clients[i%2].Apply(b.ctx, lockledger.Add(from, -1).AtLeast(0), lockledger.Add(to, 1)); {
			case errors.Is(err, lockledger.ErrCondition):
				refused.Add(1)
			case err != nil:
				b.t.Error(err)
			default:
				left, _ := r.Int(from)
				if _, err := verify.Proof(b.cluster.File, r.Proof()); err != nil || string(r.Value(to)) != fmt.Sprint(100-left) {
					b.t.Errorf("%d left beside %s, with a proof that gives %v", left, r.Value(to), err)
				}
				paid.Add(1)
			}
		})
	}
	beside(func() error {
		return b.Update(b.ctx, func(tx *lockledger.Tx) error { tx.Set(from, tx.Value(from)); return nil }, lockledger.Exclusive(from))
	})
	beside(func() error {
		values, err := b.Get(b.ctx, from, to)
		if err != nil {
			return err
		}
		if left, _ := strconv.Atoi(string(values[0])); left < 0 || string(values[1]) != fmt.Sprint(100-left) {
			return fmt.Errorf("read %q", values)
		}
		return nil
	})
	b.has("elsewhere", "nil") // a round, in which the workers queue
	b.check(holder.Release(b.ctx))
	workers.Wait()
	others.Wait()
	if paid.Load() != 100 || refused.Load() != 100 {
		b.t.Fatalf("%d were paid and %d refused", paid.Load(), refused.Load())
	}
	b.has(from, "0", to, "100")
}

func testWideGet(b *bank) {
	names := make([]string, lockledger.MaxGet+1)
	for i := range names {
		names[i] = fmt.Sprintf("wide/%0*d", lockledger.MaxName-len("wide/"), i)
	}
	if _, err := b.Get(b.ctx, names...); !errors.Is(err, lockledger.ErrTooLarge) {
		b.t.Fatalf("got %v", err)
	}
	names = names[1:]
	b.apply(nil, put(names[7], 7))
	r, err := b.Read(b.ctx, names...)
	b.check(err)
	if string(r.Value(names[7])) != "7" || r.Version(names[7]) != 1 || r.Value(names[8]) != nil {
		b.t.Fatalf("read %q and %q", r.Value(names[7]), r.Value(names[8]))
	}
	if proof, err := verify.Proof(b.cluster.File, r.Proof()); err != nil || len(proof.Entries) != len(names) {
		b.t.Fatalf("the proof gave %v", err)
	}
}

func testGivingUp(b *bank) {
	name := b.on(0, "awaited")
	holder := b.hold(lockledger.Exclusive(name))
	ctx, cancel := context.WithTimeout(b.ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := b.Apply(ctx, lockledger.Add(name, 1)); !errors.Is(err, lockledger.ErrUnknownOutcome) || errors.Is(err, context.DeadlineExceeded) {
		b.t.Fatalf("an Apply that was sent gave %v", err)
	}
	if _, err := b.Apply(ctx, lockledger.Add(name, 1)); !errors.Is(err, context.DeadlineExceeded) {
		b.t.Fatalf("one that was not gave %v", err)
	}
	b.awaitWithdrawal()
	closing, ended := b.open(), make(chan error)
	go func() {
		_, err := closing.Apply(b.ctx, lockledger.Add(name, 1))
		ended <- err
	}()
	b.has(b.on(0, "elsewhere"), "nil")
	want := lockledger.ErrClosed
	if b.agents != nil {
		b.awaitWaiters(1)
		want = lockledger.ErrUnknownOutcome // a withdrawal has no proof
	}
	closing.Close()
	if err := <-ended; !errors.Is(err, want) {
		b.t.Fatalf("one whose client was closed gave %v", err)
	}
	b.awaitWithdrawal()
	b.check(holder.Release(b.ctx))
	b.has(name, "nil")
}

// awaitWithdrawal waits for an agent, which withdraws a call only after its worker has returned. It does not wait for an Apply's own 54 s.
func (b *bank) awaitWithdrawal() {
	if b.agents != nil {
		soon, cancel := context.WithTimeout(b.ctx, 20*time.Second)
		defer cancel()
		(&bank{b.Client, b.t, soon, b.cluster, b.agents}).awaitWaiters(0)
	}
}
