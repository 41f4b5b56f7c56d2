package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const year = 365 * 24 * time.Hour

func dated(issued int64) wire.Terms { return wire.Terms{Issued: issued} }

// payment is an Apply that spends an id and adds one to the record "paid".
func payment(number uint64, id string, terms wire.Terms) wire.Op {
	op := lt.Add(number, wire.NoWindow, wire.OncePrefix+id, "paid")
	op.Terms = []wire.Terms{terms}
	return op
}

// ask runs operations in a new session, and returns the last thing that it is told.
func ask(l *lt.Log, ops ...wire.Op) string {
	c := l.Worker(wire.ShortID(1000 + l.Ledger.Tip().Index))
	items := l.Stamp(c.Frame(ops...)).Part(c.Short).Items()
	return describe(items[len(items)-1])
}

func pay(t *testing.T, l *lt.Log, id string, terms wire.Terms, want string) {
	t.Helper()
	if got := ask(l, payment(1, id, terms)); got != want {
		t.Fatalf("the job %q is told %q, want %q", id, got, want)
	}
}

// outlive ages the log until what has been spent so far lapses.
func outlive(l *lt.Log) { l.Age(l.File.Retention + wire.OnceWindow + 3*time.Second) }

// restored puts a new ledger with the same records, ids and horizon in the log's place.
func restored(l *lt.Log) {
	l.Ledger = restoredFrom(l.File, 0, l.Ledger)
	l.Stamp()
}

func restoredFrom(file *cluster.File, shard uint16, old ...*ledger.Ledger) *ledger.Ledger {
	l := ledger.Restored(file, shard)
	for _, from := range old {
		l.RestoreLapsed(from.Lapsed())
		for k := range from.Written {
			if k.Shard(file) == shard {
				l.Restore(&k)
			}
		}
	}
	l.EndRestore()
	return l
}

func TestADatedJobIsARepeatAndThenTooOld(t *testing.T) {
	l := onceLog(t)
	issued := l.Now - int64(time.Hour) + 1
	pay(t, l, "a", dated(issued), "applied")
	pay(t, l, "a", dated(issued), "read")
	pay(t, l, "a", dated(l.Now), "read")
	pay(t, l, "a", wire.Terms{}, "read")
	outlive(l)
	for _, verb := range []wire.Verb{wire.Acquire, wire.Try, wire.Look, wire.Apply} {
		op := lt.Add(1, wire.NoWindow, wire.OncePrefix+"a")
		op.Terms = []wire.Terms{dated(issued)}
		if op.Verb = verb; ask(l, op) != "too old" {
			t.Errorf("verb %d is not refused", verb)
		}
	}
	pay(t, l, "earlier", dated(issued-int64(year)), "too old")
	pay(t, l, "later", dated(issued+int64(time.Second)), "applied")
}

func TestADateOverAMinuteAheadIsRefused(t *testing.T) {
	l := onceLog(t)
	pay(t, l, "a", dated(l.Now+int64(wire.MaxAhead)+1), "ahead")
	pay(t, l, "a", dated(1<<63-1), "nonsense")
	pay(t, l, "a", dated(l.Now+int64(wire.MaxAhead)), "applied")
	outlive(l)
	pay(t, l, "b", dated(l.Now-int64(l.File.Retention)), "applied")
}

func TestOneSlowClockRefusesNoDate(t *testing.T) {
	l := onceLog(t)
	l.Now += int64(time.Hour)
	settleWith(l, -time.Hour)
	c := l.Worker(1)
	expect(t, l.Append(wire.Body{Frames: []wire.Frame{c.Frame(payment(1, "a", dated(l.Now)))}}), c, "applied, applied")
}

// A client and the witnesses are a year ahead for a moment.
func TestADateThatHasNotComeKeepsOnlyItsOwnID(t *testing.T) {
	l := onceLog(t)
	l.Wait(year)
	issued := l.Now
	l.Stamp(l.Worker(1).Frame(payment(1, "ahead", dated(issued)), payment(2, "beside", dated(issued-int64(2*year)))))
	l.Wait(time.Second)
	l.Wait(-year)
	for n := range 3 {
		outlive(l)
		l.Ledger = reload(t, l)
		if _, spent := l.Ledger.Memo([]byte(wire.OncePrefix + "beside")); spent {
			t.Fatal("the id beside it is kept too")
		}
		pay(t, l, "ahead", dated(issued), "read")
		pay(t, l, fmt.Sprint(n), dated(l.Now-int64(l.File.Retention)+1), "applied")
	}
	l.Wait(year)
	outlive(l)
	pay(t, l, "ahead", dated(issued), "too old")
}

func TestClocksThatAreAheadWhileAnUndatedIDLapsesRefuseNoJob(t *testing.T) {
	l := onceLogUnder(t, 3)
	l.Stamp(spend(l))
	l.Age(5 * time.Second)
	l.Wait(year)
	outlive(l)
	l.Wait(-year)
	pay(t, l, "a", dated(l.Now-int64(l.File.Retention)), "applied")
}

func TestAJobThatWasPaidWithoutItsDateIsTooOldWithIt(t *testing.T) {
	for name, change := range map[string]func(*lt.Log){
		"under rules 3":         func(l *lt.Log) { l.Rules = 3; outlive(l) },
		"lapsed before them":    outlive,
		"restored, then lapsed": func(l *lt.Log) { restored(l); l.Rules = 3; outlive(l) },
		"lapsed, then restored": func(l *lt.Log) { outlive(l); restored(l) },
	} {
		for _, rules := range []uint16{1, 2} {
			t.Run(fmt.Sprint(name, rules), func(t *testing.T) {
				l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
				l.File.Retention = 40 * time.Second
				issued := l.Now
				l.Stamp(spend(l))
				change(l)
				l.Rules = wire.Rules
				pay(t, l, onceID[1:], dated(issued), "too old")
				pay(t, l, "new", dated(l.Now), "applied")
			})
		}
	}
}

func TestJobsThatWereIssuedWhileAClusterWasDownRunAfterItsRestore(t *testing.T) {
	l := onceLogUnder(t, 3)
	l.Stamp(spend(l))
	l.Age(5 * time.Second)
	issued := l.Now + int64(wire.MaxAhead)
	l.Now += int64(24 * time.Hour)
	restored(l)
	l.Ledger = reload(t, l)
	outlive(l)
	pay(t, l, "backlog", dated(issued), "applied")
}

func TestTermsAreMalformedUnderEarlierRules(t *testing.T) {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 2)
	c := l.Worker(1)
	expect(t, l.Stamp(c.Frame(payment(1, "a", dated(l.Now)), lt.Get(2, "paid"))), c, "nonsense")
	expect(t, l.Stamp(c.Frame(lt.Add(3, wire.NoWindow, "paid"))), c, "nonsense")
}

func TestAnApplyWithoutAWindowOutwaitsAnyHold(t *testing.T) {
	l := onceLog(t)
	holder, c, issued := l.Worker(1), l.Worker(2), l.Now
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "paid")))
	l.Stamp(c.Frame(payment(1, "a", dated(issued))))
	outlive(l)
	l.Ledger = reload(t, l)
	expect(t, l.Stamp(holder.Frame(lt.Release(1))), c, "granted, written, written")
	outlive(l)
	if got := l.Ledger.Horizon(); got != issued {
		t.Errorf("the horizon is %v from the job's date", time.Duration(got-issued))
	}
}

func TestEachEndingHasItsAnswer(t *testing.T) {
	job := payment(0, "a", wire.Terms{}).Plan.Memo
	other, alone := wire.NewMemo([]wire.Claim{{Name: []byte("other")}}, nil), wire.NewMemo(nil, nil)
	before := map[wire.Memo][4]string{
		job:                   {"spent", "reused", "spent", "spent"},
		job.Refused():         {"refused", "reused", "refused", "refused"},
		job.Failed():          {"failed", "reused", "failed", "failed"},
		wire.CallOff:          {"called off", "called off", "called off", "called off"},
		alone.Done():          {"reused", "reused", "spent", "spent"},
		alone.Done().Failed(): {"reused", "reused", "failed", "failed"},
		alone:                 {"reused", "reused", "reused", "reused"},
	}
	now := maps.Clone(before)
	now[job] = [4]string{"spent", "reused", "reused", "spent"}
	now[job.Refused()] = [4]string{"refused", "reused", "reused", "refused"}
	now[job.Failed()] = [4]string{"failed", "reused", "reused", "failed"}
	now[alone] = [4]string{"too old", "too old", "too old", "too old"}
	for rules, answers := range map[uint16]map[wire.Memo][4]string{3: before, wire.Rules: now} {
		for stored, want := range answers {
			l := onceLogUnder(t, rules)
			ask(l, lt.Acquire(1, lock.Exclusive, onceID), lt.Commit(1, string(stored[:])))
			for i, asker := range []wire.Memo{job, other, alone.Done(), wire.CallOff} {
				op := lt.Acquire(1, lock.Shared, onceID)
				if op.Verb, op.Job = wire.Look, asker; ask(l, op) != want[i] {
					t.Errorf("under rules %d, %x tells %x %q, want %q", rules, stored, asker, ask(l, op), want[i])
				}
			}
		}
	}
}

func TestAMemoWithoutChangesFitsAnApplyOnlyBeforeRules5(t *testing.T) {
	records := []wire.Claim{{Mode: lock.Exclusive, Name: []byte("a")}}
	memo := func(changes []byte) wire.Memo { return wire.NewMemo(records, changes) }
	held, put := memo(wire.UnknownChanges(records)), memo(wire.EncodeChanges(wire.Change{Action: wire.Put}))
	for _, c := range []struct {
		rules  uint16
		stored wire.Memo
		want   [3]string // to a job under held locks, the command put, and an Apply
	}{
		{4, memo(nil), [3]string{"spent", "spent", "spent"}},
		{5, memo(nil), [3]string{"spent", "spent", "reused"}},
		{5, wire.Memo{}, [3]string{"spent", "spent", "spent"}}, // of format 1
		{5, wire.Unclear, [3]string{"too old", "too old", "too old"}},
		{5, wire.CallOff, [3]string{"called off", "called off", "called off"}},
		{4, held, [3]string{"spent", "reused", "reused"}},
		{5, held, [3]string{"spent", "reused", "reused"}},
		{5, put, [3]string{"reused", "spent", "spent"}},
	} {
		l := onceLogUnder(t, c.rules)
		ask(l, lt.Acquire(1, lock.Exclusive, onceID), lt.Commit(1, string(c.stored[:])))
		for i, asker := range []wire.Memo{held, put, put.OfApply()} {
			op := lt.Acquire(1, lock.Shared, onceID)
			if op.Verb, op.Job = wire.Look, asker; ask(l, op) != c.want[i] {
				t.Errorf("under rules %d, %x tells %x %q, want %q", c.rules, c.stored, asker, ask(l, op), c.want[i])
			}
		}
	}
}

// deliveries sends a pool of dated jobs again and again to one shard, whose clocks do anything.
type deliveries struct {
	*lt.Log
	t      *testing.T
	rand   *rand.Rand
	jobs   []int64 // their dates
	rates  [3]int64
	off    [3]int64
	holder *lt.Client // has the ticket of a job's id, and commits it later
	held   int
	seen   map[string]int
}

// Each job adds one to a record of its own, so a restore or an undo takes back the count with the payment.
func (d *deliveries) job(n int) wire.Op {
	op := lt.Add(1, wire.NoWindow, wire.OncePrefix+fmt.Sprint(n), fmt.Sprint("paid/", n))
	op.Terms = []wire.Terms{dated(d.jobs[n])}
	return op
}

func (d *deliveries) batch(frames ...wire.Frame) *lt.Batch {
	const step = int64(time.Second)
	d.Now += step
	s := d.Settle(d.Ledger.Tip())
	for i := range s.Certificate.Signers {
		d.off[i] += (d.rates[i] - 1) * step
		s.Certificate.Signers[i].Seen += d.off[i]
	}
	body := wire.Body{Settles: s, Frames: frames}
	if d.rand.IntN(10) == 0 {
		before := d.Ledger.Horizon()
		d.Append(body)
		if d.Undo(); d.Ledger.Horizon() != before {
			d.t.Fatal("an undo leaves the horizon changed")
		}
	}
	return d.Append(body)
}

func (d *deliveries) deliver(n int) {
	c, op := d.Worker(wire.ShortID(1+len(d.Batches))), d.job(n)
	if d.holder == nil && d.rand.IntN(4) == 0 {
		op.Verb = wire.Try
	}
	items := d.batch(c.Frame(op)).Part(c.Short).Items()
	last := items[len(items)-1]
	if d.seen[describe(last)]++; last.Kind == lock.Taken {
		d.holder, d.held = c, int(last.After.Version)
	}
}

func (d *deliveries) step() {
	switch roll := d.rand.IntN(100); {
	case roll < 15:
		d.jobs = append(d.jobs, d.Now+d.off[d.rand.IntN(3)]+d.rand.Int64N(int64(3*time.Minute))-int64(90*time.Second))
		d.deliver(len(d.jobs) - 1)
	case roll < 60:
		d.deliver(d.rand.IntN(len(d.jobs)))
	case roll < 70 && d.holder != nil:
		// The ledger refuses this commit if the id is spent.
		d.batch(d.holder.Frame(lt.Commit(1, "", fmt.Sprint(d.held+1)), lt.Release(1)))
		d.holder = nil
	case roll < 72:
		d.rates[d.rand.IntN(3)] = d.rand.Int64N(5)
	case roll < 73:
		by := d.rand.Int64N(int64(20*time.Minute)) - int64(10*time.Minute)
		for i := range 1 + d.rand.IntN(3) {
			d.off[i] += by
		}
	case roll < 74:
		d.rates, d.off = [3]int64{1, 1, 1}, [3]int64{}
	case roll < 78:
		d.Ledger = reload(d.t, d.Log)
	case roll < 79:
		restored(d.Log)
		d.holder = nil
		d.seen["restored"]++
	default:
		d.batch()
	}
	for k := range d.Ledger.Written {
		if !wire.IsOnce(k.Name) && string(k.Value) != "1" {
			d.t.Fatalf("%s is %s", k.Name, k.Value)
		}
	}
}

func TestADatedJobIsNeverPaidTwiceWhateverTheClocksDo(t *testing.T) {
	lengthy.Test(t)
	seen := map[string]int{}
	for seed := range *seeds {
		d := &deliveries{Log: onceLog(t), t: t, rand: rand.New(rand.NewPCG(seed, 9)), rates: [3]int64{1, 1, 1}, seen: seen}
		d.jobs = []int64{d.Now}
		for range 1500 {
			d.step()
		}
	}
	for _, event := range []string{"applied", "read", "taken", "too old", "ahead", "restored"} {
		if seen[event] < 10 {
			t.Errorf("%q came only %d times", event, seen[event])
		}
	}
}

func TestARestoreToMoreShardsRefusesWhatAnyOldOneForgot(t *testing.T) {
	const jobs = 30
	l := onceLog(t)
	issued := l.Now
	for n := range jobs {
		if pay(t, l, fmt.Sprint(n), dated(issued+int64(n)*int64(time.Second)), "applied"); n == jobs/2 {
			outlive(l)
		}
	}
	x := cluster.Generate(1, 3, 1, 3)
	x.File.Retention = l.File.Retention
	for shard := range uint16(3) {
		s := lt.NewShard(t, x, shard)
		s.Ledger, s.Now = restoredFrom(x.File, shard, ledger.New(l.File, 0), l.Ledger), l.Now
		s.Ledger = reload(t, s)
		s.Stamp()
		for _, want := range []string{"spent", "too old"} {
			for n := range jobs {
				op := lt.Acquire(1, lock.Shared, wire.OncePrefix+fmt.Sprint(n))
				op.Verb, op.Terms = wire.Look, []wire.Terms{dated(issued + int64(n)*int64(time.Second))}
				if x.File.ShardOf(op.Claims[0].Name) != shard {
					continue
				}
				if got := ask(s, op); n > jobs/2 && got != want || n <= jobs/2 && got != "too old" {
					t.Errorf("shard %d tells job %d %q", shard, n, got)
				}
			}
			outlive(s)
		}
	}
}

// A restored id was spent before its new log began, and its trace must say so.
func TestARestoredIDThatHasLapsedRefusesNoNewCall(t *testing.T) {
	l := onceLogUnder(t, 3)
	pay(t, l, "a", wire.Terms{}, "applied")
	l.Age(l.File.Retention + wire.OnceWindow - 5*time.Second)
	restored(l)
	l.Age(10 * time.Second)
	l.Ledger = reload(t, l)
	since := func(waited time.Duration) wire.Terms {
		return wire.Terms{Since: lt.SinceCall(l.Ledger.Tip().Index, waited)}
	}
	pay(t, l, "a", since(wire.OnceWindow+10*time.Second), "forgotten")
	pay(t, l, "a", since(0), "applied")
}
