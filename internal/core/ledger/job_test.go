package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func jobLog(t *testing.T) *ledgertest.Log { return ledgertest.New(t, cluster.Generate(1, 3, 1, 1)) }

func wantSteps(t *testing.T, b *ledgertest.Batch, c *ledgertest.Client, want ...string) {
	t.Helper()
	var got []string
	for _, it := range b.Part(c.Short).Items() {
		got = append(got, describe(it))
	}
	if !slices.Equal(got, want) {
		t.Fatalf("batch %d has %q, want %q", b.Header.Index, got, want)
	}
}

func wantValue(t *testing.T, l *ledger.Ledger, name, want string) {
	t.Helper()
	if r, _ := l.Record([]byte(name)); string(r.Value) != want {
		t.Fatalf("%s has %.20q, want %q", name, r.Value, want)
	}
}

// reloaded returns a ledger from a snapshot of the tip.
func reloaded(t *testing.T, log *ledgertest.Log) *ledger.Ledger {
	l, err := load(log.File, 0, save(t, log.Ledger))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestAnApplyRunsOnlyWithinItsWindow(t *testing.T) {
	log := jobLog(t)
	holder, c := log.Worker(1), log.Worker(2)
	log.Age(5 * time.Second)
	cited := log.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "held"))).Header.Index
	wantSteps(t, log.Stamp(c.Frame(ledgertest.Add(1, cited, "held"), ledgertest.Add(2, cited+1, "free"))), c, "queued", "nonsense")
	log.Age(wire.JobWindow - time.Second)
	wantSteps(t, log.Stamp(c.Frame(ledgertest.Add(3, cited, "free"))), c, "applied")
	log.Age(2 * time.Second)
	log.Ledger = reloaded(t, log)
	wantSteps(t, log.Stamp(c.Frame(ledgertest.Add(4, cited, "free"))), c, "late")
	wantSteps(t, log.Stamp(holder.Frame(ledgertest.Release(1))), c, "granted", "late")
	wantValue(t, log.Ledger, "held", "")
	wantSteps(t, log.Stamp(c.Frame(ledgertest.Add(5, log.Ledger.Tip().Index, "free", "held"))), c, "applied", "applied")
	wantValue(t, log.Ledger, "free", "2")
}

func TestAnApplyWithASpentIDIsToldSoInPlaceOfAWait(t *testing.T) {
	log := jobLog(t)
	holder, c := log.Worker(1), log.Worker(2)
	job := func(op uint64, id string, memo wire.Memo) wire.Op {
		add := ledgertest.Add(op, 1, wire.OncePrefix+id, "held")
		add.Plan.Memo = memo
		return add
	}
	paid, other := wire.Memo{1: 1}, wire.Memo{1: 2}
	wantSteps(t, log.Stamp(c.Frame(job(1, "id", paid))), c, "applied", "applied")
	log.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "held")))
	wantSteps(t, log.Stamp(c.Frame(job(2, "id", paid), job(3, "id", other), job(4, "new", paid))), c, "spent", "reused", "taken", "queued")
	n := uint64(5)
	for names := namesIn(log, "", wire.MaxRecords); len(names) > 0; n++ { // until the session has no room for a ticket
		c.Acked = math.MaxInt64
		if log.Stamp(c.Frame(ledgertest.Acquire(n, lock.Shared, slices.Sorted(slices.Values(names))...))).Part(2).Items()[0].Answer != 0 {
			names = names[:len(names)/2]
		}
	}
	wantSteps(t, log.Stamp(c.Frame(job(n, "id", paid), job(n+1, "newer", paid))), c, "spent", "overloaded")
}

func TestAWaitingApplyCanHaveItsWindowForgottenUnderRules2(t *testing.T) {
	for undone, want := range map[bool]string{false: "1", true: ""} {
		log := ledgertest.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 2)
		holder, c := log.Worker(1), log.Worker(2)
		cited := log.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "held"))).Header.Index
		log.Stamp(c.Frame(ledgertest.Add(1, cited, "held")))
		if log.Stamp(c.Frame(wire.Op{Verb: wire.Forget, Number: 1})); undone {
			log.Undo()
		}
		log.Age(2 * wire.JobWindow)
		log.Ledger = reloaded(t, log)
		log.Stamp(holder.Frame(ledgertest.Release(1)))
		wantValue(t, log.Ledger, "held", want)
	}
}

// A leader keeps a repeat that was signed at the end of the retention, and stamps it at the time that suits it best.
func TestNoDelayLetsAnApplyOutliveItsID(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Retention = 10 * time.Second
	log := ledgertest.New(t, x)
	first := log.Worker(1)
	log.Stamp(first.Frame(lapsing(log, ledgertest.Add(1, 1, "\x00id", "paid"))))
	log.Age(x.File.Retention + 5*time.Second)
	late := log.Worker(2)
	repeat := late.Frame(ledgertest.Add(1, log.Ledger.Tip().Index, "\x00id", "paid"))
	for range 2 * wire.OnceWindow / time.Second {
		log.Append(wire.Body{Frames: []wire.Frame{repeat}})
		wantValue(t, log.Ledger, "paid", "1")
		log.Undo()
		log.Age(time.Second)
	}
	wantSteps(t, log.Stamp(first.Frame(ledgertest.Add(2, log.Ledger.Tip().Index, "\x00id", "paid"))), first, "applied", "applied")
}

func TestAJobThatWaitsIsDeniedOnceItsKeyIsRevoked(t *testing.T) {
	log := jobLog(t)
	operator, c := log.Open(1, log.Client(cluster.Operator, 0)), log.Worker(2)
	log.Stamp(operator.Frame(ledgertest.Acquire(1, lock.Exclusive, "a")))
	log.Stamp(c.Frame(ledgertest.Add(1, 1, "a"), ledgertest.Get(2, "a")))
	revoke := wire.RevokeOp(2, log.File, log.File.Revoke(log.Owner, c.Member.Credential.Key))
	wantSteps(t, log.Stamp(operator.Frame(revoke, ledgertest.Release(1))), c, "denied", "expired", "denied", "expired")
	wantValue(t, log.Ledger, "a", "")
}

// A hand-over holds only the stop's view changes.
func TestAStopRunsNoWaitingJob(t *testing.T) {
	log := jobLog(t)
	holder, c := log.Worker(1), log.Worker(2)
	log.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "fees")))
	var ops []wire.Op
	for n := range uint64(9000) {
		ops = append(ops, ledgertest.Add(n+1, 1, "fees"))
	}
	log.Stamp(c.Frame(ops...))
	log.Stamp(holder.Frame(ledgertest.Release(1)))
	if h := log.HandOver(log.ChangeWitnesses(0, 1, 3)); h.Body().Hash() != h.Header.Body {
		t.Fatal("the stop has grants")
	}
	wantValue(t, log.Ledger, "fees", "9000")
}

func TestOneReleaseFreesJobsOverSeveralBatches(t *testing.T) {
	const jobs = 20_000
	log := jobLog(t)
	holder, c := log.Worker(1), log.Worker(2)
	log.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "fees")))
	var ops []wire.Op
	for n := range uint64(jobs) {
		ops = append(ops, ledgertest.Add(n+1, 1, "fees"))
	}
	log.Stamp(c.Frame(ops...))
	log.Stamp(holder.Frame(ledgertest.Release(1)))
	wantValue(t, log.Ledger, "fees", "8192")
	loaded := reloaded(t, log)

	// The next job holds its ticket. It can neither be committed by its worker nor passed, and can still be released.
	b := log.Append(wire.Body{Frames: []wire.Frame{c.Frame(ledgertest.Commit(2*8192+1, "0"), ledgertest.Release(2*8192+1))}})
	if items := b.Part(c.Short).Items(); items[0].Op != 8193 || !slices.ContainsFunc(items, func(it wire.Item) bool { return it.Answer == wire.Nonsense }) {
		t.Fatalf("the batch starts with %+v, or lets a job be committed", items[0])
	}
	wantValue(t, log.Ledger, "fees", "16384")
	log.Undo()
	if log.Append(b.Body).Header != b.Header || !log.Ledger.Deferred() {
		t.Fatal("an undo has changed what is deferred")
	}
	if log.Stamp(); log.Ledger.Deferred() {
		t.Fatal("jobs are still deferred")
	}
	for _, b := range log.Batches[loaded.Tip().Index:] {
		if _, err := loaded.Replay(&b.Header, &b.Body); err != nil {
			t.Fatal(err)
		}
	}
	wantValue(t, loaded, "fees", fmt.Sprint(jobs-1))
}

func TestWaitingValuesCountAgainstTheirSession(t *testing.T) {
	log := jobLog(t)
	holder, c := log.Worker(1), log.Worker(2)
	log.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "a")))
	put := func(n uint64) wire.Op {
		op := ledgertest.Add(n, 1, "a")
		op.Plan.Changes[0] = wire.Change{Action: wire.Put, Value: make([]byte, wire.MaxValue)}
		return op
	}
	for n := range uint64(256) {
		c.Acked = n
		wantSteps(t, log.Stamp(c.Frame(put(n+1))), c, "queued")
	}
	log.Ledger = reloaded(t, log)
	wantSteps(t, log.Stamp(c.Frame(put(257))), c, "overloaded")
	wantSteps(t, log.Stamp(c.Frame(ledgertest.Release(1), put(258))), c, "queued")
}

func TestAGetIsRefusedIfItsValuesCouldNotBeDelivered(t *testing.T) {
	log := jobLog(t)
	var names []string
	for n := range wire.MaxGetBytes/wire.MaxValue + 1 {
		names = append(names, fmt.Sprintf("%04d", n))
		log.Ledger.Restore(&ledger.Kept{Name: []byte(names[n]), Value: []byte(strings.Repeat("x", wire.MaxValue)), Version: 1})
	}
	c, hold := log.Worker(1), ledgertest.Get(2, names...)
	hold.Verb = wire.Hold
	wantSteps(t, log.Stamp(c.Frame(ledgertest.Get(1, names...), hold)), c, "too large", "too large")
	wantSteps(t, log.Stamp(c.Frame(ledgertest.Get(3, names[1:]...))), c, slices.Repeat([]string{"read"}, len(names)-1)...)
}

func TestADeletedRecordKeepsItsVersionAndIsInNoExport(t *testing.T) {
	log := jobLog(t)
	c, commit := log.Worker(1), ledgertest.Commit(2, "", "")
	commit.Writes[0].Delete = true
	log.Stamp(c.Frame(ledgertest.Add(1, 1, "deleted", "empty"), ledgertest.Acquire(2, lock.Exclusive, "deleted", "empty"), commit))
	was, _ := log.Ledger.Record([]byte("deleted"))
	log.Now += int64(log.File.Retention)
	log.Age(2 * wire.OnceWindow)
	log.Ledger = reloaded(t, log)
	if kept := slices.Collect(log.Ledger.Written); len(kept) != 1 || string(kept[0].Name) != "empty" {
		t.Fatalf("an export would have %+v", kept)
	}
	c = log.Worker(2)
	again := log.Stamp(c.Frame(ledgertest.Add(1, log.Ledger.Tip().Index, "deleted"))).Part(c.Short).Entries[0]
	if again.HasValue || again.After.Version != 3 || again.Ticket != was.Ticket+1 {
		t.Fatalf("after %+v came %+v", was.Entry, again)
	}
}

func TestTheLongestRetentionKeepsIDs(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Retention = 1<<63 - 1
	log := ledgertest.New(t, x)
	c := log.Worker(1)
	for op := range uint64(3) {
		log.Stamp(c.Frame(ledgertest.Add(op+1, log.Ledger.Tip().Index, "\x00id", "paid")))
		log.Age(5 * time.Second)
	}
	wantValue(t, log.Ledger, "paid", "1")
}

// Only the hash of its content tells an empty value from none, and hashes are put off.
func TestAJobFindsAnEmptyValueThatItsOwnBatchHasWritten(t *testing.T) {
	log := jobLog(t)
	c, replace := log.Worker(1), ledgertest.Add(2, 1, "a")
	replace.Plan.Changes[0] = wire.Change{Action: wire.Put, IfExists: true, Value: []byte("new")}
	log.Stamp(c.Frame(ledgertest.Acquire(1, lock.Exclusive, "a"), ledgertest.Commit(1, ""), replace))
	wantValue(t, log.Ledger, "a", "new")
}
