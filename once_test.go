package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// A payment adds one to a record under an id, in one of the ways that a program can.
type payment func(b *bank, id lockledger.Lock, name string) error

func payHeld(b *bank, name string, g *lockledger.Grant, err error) error {
	if err != nil {
		return err
	}
	n, _ := strconv.Atoi(string(g.Value(name)))
	g.Set(name, []byte(strconv.Itoa(n+1)))
	return g.Commit(b.ctx)
}

var payments = map[string]payment{
	"Apply": func(b *bank, id lockledger.Lock, name string) error {
		_, err := b.Apply(b.ctx, id, lockledger.Add(name, 1))
		return err
	},
	"Acquire": func(b *bank, id lockledger.Lock, name string) error {
		g, err := b.Acquire(b.ctx, id, lockledger.Exclusive(name))
		return payHeld(b, name, g, err)
	},
	"TryAcquire": func(b *bank, id lockledger.Lock, name string) error {
		g, err := b.TryAcquire(b.ctx, id, lockledger.Exclusive(name))
		for errors.Is(err, lockledger.ErrBusy) { // an earlier call's release may be on its way
			g, err = b.TryAcquire(b.ctx, id, lockledger.Exclusive(name))
		}
		return payHeld(b, name, g, err)
	},
	"Update": func(b *bank, id lockledger.Lock, name string) error {
		return b.Update(b.ctx, func(tx *lockledger.Tx) error {
			n, _ := strconv.Atoi(string(tx.Value(name)))
			tx.Set(name, []byte(strconv.Itoa(n+1)))
			return nil
		}, id, lockledger.Exclusive(name))
	},
}

// attempt is one payment, with its id and its record in given shards.
type attempt struct {
	*bank
	pay     payment
	label   string
	idShard int
	name    string
}

// attempts has each kind of payment, within a shard, and with the id in the earlier and in the later of two.
func (b *bank) attempts() (all []attempt) {
	for call, pay := range payments {
		for _, at := range [][2]int{{0, 0}, {0, 1}, {1, 0}} {
			label := fmt.Sprint(call, at)
			all = append(all, attempt{b, pay, label, at[0], b.on(at[1], label)})
		}
	}
	return all
}

func (a attempt) id(job string) lockledger.Lock { return a.idOn(a.idShard, a.label+job) }

var endings = []error{
	lockledger.ErrAlreadyCommitted, lockledger.ErrCalledOff, lockledger.ErrJobFailed, lockledger.ErrTooOld, lockledger.ErrMayHaveRun,
	lockledger.ErrInvalid, lockledger.ErrIDReused, lockledger.ErrUnknownOutcome, lockledger.ErrUnavailable,
}

// is checks that an error matches want, and none of the other endings.
func (a attempt) is(what string, err, want error) {
	a.t.Helper()
	for _, ending := range append([]error{want}, endings...) {
		if errors.Is(err, ending) != errors.Is(want, ending) {
			a.t.Fatalf("%s: %s gave %v, want %v", a.label, what, err, want)
		}
	}
}

func (a attempt) pays(id lockledger.Lock, want error) {
	a.t.Helper()
	a.is("the payment", a.pay(a.bank, id, a.name), want)
}

func (a attempt) callsOff(id lockledger.Lock, want error) {
	a.t.Helper()
	a.is("CallOff", a.CallOff(a.ctx, id), want)
}

func TestEachEndingOfAJobIsToldApart(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b, issued := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}), time.Now().Add(-1000*time.Hour)
	for _, a := range b.attempts() {
		for n, id := range []func(string) lockledger.Lock{a.id, func(job string) lockledger.Lock { return a.id("dated " + job).Issued(issued) }} {
			a.pays(id("paid"), nil)
			a.pays(id("paid"), lockledger.ErrAlreadyCommitted)
			a.callsOff(id("paid"), lockledger.ErrAlreadyCommitted)
			a.is("a job with no record", errOf(b.Acquire(b.ctx, id("paid"))), lockledger.ErrIDReused)

			a.callsOff(id("off"), nil)
			a.callsOff(id("off"), nil)
			a.pays(id("off"), lockledger.ErrCalledOff)
			_, err := b.Acquire(b.ctx, id("off"))
			a.is("asking", err, lockledger.ErrCalledOff)

			g := b.hold(id("failed"), lockledger.Exclusive(a.name))
			g.Set(a.name, []byte("half a job"))
			b.check(g.MarkFailed(b.ctx))
			if strings.HasPrefix(a.label, "Apply") { // which is another job
				a.pays(id("failed"), lockledger.ErrIDReused)
			} else {
				a.pays(id("failed"), lockledger.ErrJobFailed)
			}
			a.callsOff(id("failed"), lockledger.ErrJobFailed)

			b.apply(lockledger.ErrCondition, id("refused"), lockledger.Add(a.name, -9).AtLeast(0))
			a.callsOff(id("refused"), nil)

			b.check(b.hold(id("elsewhere")).MarkDone(b.ctx))
			_, err = b.Acquire(b.ctx, id("elsewhere"))
			a.is("asking", err, lockledger.ErrAlreadyCommitted)
			a.callsOff(id("elsewhere"), lockledger.ErrAlreadyCommitted)
			b.has(a.name, fmt.Sprint(n+1))
		}
	}
}

func TestACallOffReadsTheMarksOfEarlierRuns(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, rules := range []uint16{cluster.EarliestRules, cluster.KnownRules} { // runs save gates only under the later
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			dir, o := t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}
			if err := local.CreateAs(dir, o, sig.GenerateKey(), func(f *cluster.File) error { f.Rules = rules; return nil }); err != nil {
				t.Fatal(err)
			}
			testMarksOfEarlierRuns(newBankIn(t, dir, o))
		})
	}
}

func testMarksOfEarlierRuns(b *bank) {
	a, direct, issued := b.attempts()[0], b.through(nil), time.Now().Add(-time.Hour)
	for _, dated := range []bool{false, true} {
		id := func(name string) lockledger.Lock {
			if dated {
				return lockledger.Once(name).Issued(issued)
			}
			return lockledger.Once(name)
		}
		for _, calledOffBefore := range []bool{false, true} {
			for marks := range 4 { // starts and failures take turns
				job := fmt.Sprint("job ", dated, calledOffBefore, marks)
				if gate := runmarks.Gate(b.cluster.File, job); gate != "" && marks > 0 {
					b.check(b.hold(id(gate)).MarkDone(b.ctx))
				}
				for n := 1; n <= marks; n++ {
					if g := b.hold(id(runmarks.Name(job, n))); n%2 == 1 {
						b.check(g.MarkDone(b.ctx))
					} else {
						b.check(g.MarkFailed(b.ctx))
					}
				}
				want, saved := lockledger.ErrMayHaveRun, lockledger.ErrTooOld
				if marks == 0 {
					want, saved = nil, lockledger.ErrCalledOff
				}
				if calledOffBefore {
					b.check(direct.CallOffAsEarlierReleases(b.ctx, id(job)))
					saved = lockledger.ErrCalledOff
				}
				a.callsOff(id(job), want)
				a.callsOff(id(job), want)
				a.pays(id(job), saved)
			}
		}
	}
	namesake := "namesake"
	if runmarks.Gate(b.cluster.File, namesake) != "" { // which would show that no run has started
		namesake = "{namesake}"
	}
	b.apply(nil, lockledger.Once(runmarks.Name(namesake, 1)), lockledger.Add("other", 1))
	a.callsOff(lockledger.Once(namesake), lockledger.ErrMayHaveRun)
	a.callsOff(lockledger.Once("early").Issued(time.Now().Add(time.Hour)), lockledger.ErrTooEarly)
}

func TestACallOffOfAFinishedJobLeavesItsMarksAlone(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1})
	a := attempt{bank: b}
	b.apply(nil, lockledger.Once("paid"), lockledger.Add("ann", 1))
	a.callsOff(lockledger.Once("paid"), lockledger.ErrAlreadyCommitted)
	b.check(b.hold(lockledger.Once(runmarks.Name("paid", 1))).Release(b.ctx))
}

func TestAnAgentProvesARefusalToAWorkerThatHasNotTriedTheID(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	early := lockledger.Once("early").Issued(time.Now().Add(time.Hour))
	attempt{bank: b}.is("the call-off", b.through(b.cluster.AgentAddresses()).CallOffAsEarlierReleases(b.ctx, early), lockledger.ErrTooEarly)
}

func TestAnObservedCallMayHaveAUsedAndAnUnusedID(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1})
	var events []string
	c, err := lockledger.Open(b.ctx, b.cluster.Profile(), b.way(), lockledger.WithObserver(func(e lockledger.Event) { events = append(events, e.Step) }))
	b.check(err)
	defer c.Close()
	used, add := lockledger.Once("used"), lockledger.Add("n", 1)
	b.apply(nil, used, add)
	if _, err := c.Apply(b.ctx, used, lockledger.Once("unused"), add); !errors.Is(err, lockledger.ErrIDReused) || len(events) != 1 {
		t.Errorf("it gives %v, and the events %q", err, events)
	}
}

func TestAnIDIsDoneOnlyForItsOwnKindOfJob(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	for _, a := range b.attempts() {
		paid, applied := a.id("paid"), strings.HasPrefix(a.label, "Apply")
		a.pays(paid, nil)
		for call, pay := range payments {
			want := lockledger.ErrIDReused
			if applied == (call == "Apply") {
				want = lockledger.ErrAlreadyCommitted
			}
			a.is("its id in "+call, pay(b, paid, a.name), want)
		}
		a.is("its id with a shared lock", errOf(b.Acquire(b.ctx, paid, lockledger.Shared(a.name))), lockledger.ErrIDReused)
		a.callsOff(paid, lockledger.ErrAlreadyCommitted)

		other := a.id("not done")
		if applied {
			b.check(b.hold(other, lockledger.Exclusive(a.name)).MarkFailed(b.ctx))
		} else {
			b.apply(lockledger.ErrCondition, other, lockledger.Add(a.name, -9).AtLeast(0))
		}
		a.pays(other, lockledger.ErrIDReused)
		b.has(a.name, "1")
	}
}

func TestAnIDThatAnEarlierReleaseSavedUnderHeldLocksIsDoneOnlyForSuchAJob(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	for _, a := range b.attempts() {
		paid, want := a.id("paid"), lockledger.ErrAlreadyCommitted
		if strings.HasPrefix(a.label, "Apply") {
			want = lockledger.ErrIDReused
		}
		g := b.hold(paid, lockledger.Exclusive(a.name))
		g.SaveIDAsEarlierReleases()
		b.check(payHeld(b, a.name, g, nil))
		b.has(a.name, "1")
		a.pays(paid, want)
		holder := b.hold(lockledger.Exclusive(a.name)) // so that the shard answers, and not the client
		a.pays(paid, want)
		b.check(holder.Release(b.ctx))
		a.callsOff(paid, lockledger.ErrAlreadyCommitted)
		b.has(a.name, "1")
	}
}

func TestABadDateWritesNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b, now := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}), time.Now()
	for _, a := range b.attempts() {
		for _, date := range []time.Time{{}, time.Unix(0, 0), time.UnixMilli(now.Unix()), now.AddDate(200, 0, 0), time.Unix(now.UnixMilli(), 0)} {
			a.pays(a.id("job").Issued(date), lockledger.ErrInvalid)
			a.callsOff(a.id("job").Issued(date), lockledger.ErrInvalid)
		}
		a.pays(a.id("job").Issued(now.Add(5*time.Minute)), lockledger.ErrTooEarly)
		a.callsOff(a.id("job").Issued(now.Add(5*time.Minute)), lockledger.ErrTooEarly)
		a.pays(a.id("job").Issued(time.Now().Add(50*time.Second)), nil) // a producer's clock may be a little ahead
		b.has(a.name, "1")
	}
	id, record := lockledger.Once("job"), lockledger.Exclusive("a")
	for _, locks := range [][]lockledger.Lock{{record.Issued(now)}, {record, id, id.Issued(now)}, {record, id.Issued(now), id.Issued(now.Add(1))}} {
		if _, err := b.Acquire(b.ctx, locks...); !errors.Is(err, lockledger.ErrInvalid) {
			t.Errorf("%v gave %v", locks, err)
		}
	}
	b.apply(lockledger.ErrInvalid, lockledger.Add("a", 1), id, id.Issued(now))
	b.apply(nil, lockledger.Add("a", 1), id.Issued(now), id.Issued(now))
}

// Saving an id alone once stood both for calling its job off and for marking it done.
func TestABareIDIsRefusedAndStaysFree(t *testing.T) {
	c, ctx, id := openWorker(t), t.Context(), lockledger.Once(time.Now().String())
	_, applied := c.Apply(ctx, id)
	updated := c.Update(ctx, func(*lockledger.Tx) error { return errors.New("the function has run") }, id)
	g, err := c.Acquire(ctx, id)
	if err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{applied, updated, g.Commit(ctx)} {
		if !errors.Is(err, lockledger.ErrInvalid) || !strings.Contains(err.Error(), "CallOff") {
			t.Errorf("got %v", err)
		}
	}
	if err := g.MarkDone(ctx); err != nil {
		t.Errorf("the grant that was refused a Commit gives %v", err)
	}
}

func TestMarkingNeedsAnIDAndLosesNoWrite(t *testing.T) {
	c, ctx, record := openWorker(t), t.Context(), lockledger.Exclusive("marked")
	g, err := c.Acquire(ctx, record)
	if err != nil {
		t.Fatal(err)
	}
	refusals := []error{g.MarkDone(ctx), g.MarkFailed(ctx), c.CallOff(ctx, record), c.CallOff(ctx, lockledger.Lock{})}
	if err = g.Release(ctx); err == nil {
		g, err = c.Acquire(ctx, record, lockledger.Once(time.Now().String()))
	}
	if err != nil {
		t.Fatal(err)
	}
	g.Set("marked", []byte("1"))
	for i, err := range append(refusals, g.MarkDone(ctx)) {
		if !errors.Is(err, lockledger.ErrInvalid) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}

func TestCallOffWaitsForAJobThatIsUnderWay(t *testing.T) {
	c, ctx := openWorker(t), t.Context()
	for want, end := range map[error]func(*lockledger.Grant, context.Context) error{
		nil: (*lockledger.Grant).Release, lockledger.ErrAlreadyCommitted: (*lockledger.Grant).Commit, lockledger.ErrJobFailed: (*lockledger.Grant).MarkFailed,
	} {
		id := lockledger.Once(time.Now().String()).Issued(time.Now())
		g, err := c.Acquire(ctx, id, lockledger.Exclusive("under way"))
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(50*time.Millisecond, func() { _ = end(g, ctx) })
		if err := c.CallOff(ctx, id); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// The cluster keeps an id for a minute beyond its retention.
func TestADatedJobThatComesAfterTheRetentionIsRefused(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b, issued := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Retention: time.Second}), time.Now()
	all := b.attempts()
	for _, a := range all {
		a.pays(a.id("kept"), nil)
		a.pays(a.id("paid").Issued(issued), nil)
		a.callsOff(a.id("off").Issued(issued), nil)
	}
	// This job runs until its date has become too old. A call-off waits for it, whether it comes before then or after.
	slow, calledOff := lockledger.Once("slow").Issued(issued), make(chan error, 2)
	running, err := b.Acquire(b.ctx, slow)
	if err != nil {
		t.Fatal(err)
	}
	go func() { calledOff <- b.CallOff(b.ctx, slow) }()
	for _, a := range all {
		for errors.Is(errOf(b.Acquire(b.ctx, a.id("off").Issued(issued))), lockledger.ErrCalledOff) {
			time.Sleep(100 * time.Millisecond)
		}
		for _, job := range []string{"paid", "off", "never seen"} {
			a.pays(a.id(job).Issued(issued), lockledger.ErrTooOld)
			a.callsOff(a.id(job).Issued(issued), lockledger.ErrTooOld)
		}
		old, add := a.id("paid").Issued(issued), lockledger.Add(a.name, 1)
		a.is("an old id beside a new one", errOf(b.Apply(b.ctx, old, a.id("unused"), add)), lockledger.ErrIDReused)
		a.is("an old id beside a done one", errOf(b.Acquire(b.ctx, old, a.id("kept"), lockledger.Exclusive(a.name))), lockledger.ErrIDReused)
		a.is("two old ids", errOf(b.Apply(b.ctx, old, a.id("off").Issued(issued), add)), lockledger.ErrTooOld)
		a.pays(a.id("new").Issued(time.Now()), nil)
		a.pays(a.id("undated"), nil)
		a.pays(a.id("kept"), lockledger.ErrAlreadyCommitted)
		a.callsOff(a.id("kept"), lockledger.ErrAlreadyCommitted)
		// A call-off that lacks the job's date cannot say how it ended, and still stops it.
		a.callsOff(a.id("paid"), lockledger.ErrTooOld)
		a.pays(a.id("paid"), lockledger.ErrTooOld)
		a.callsOff(a.id("never seen"), nil)
		b.has(a.name, "4")
	}
	go func() { calledOff <- b.CallOff(b.ctx, slow) }()
	if _, err := b.TryAcquire(b.ctx, slow); !errors.Is(err, lockledger.ErrBusy) {
		t.Errorf("a repeat of the running job gets %v", err)
	}
	if err := running.MarkDone(b.ctx); err != nil {
		t.Fatal(err)
	}
	for range cap(calledOff) {
		if err := <-calledOff; !errors.Is(err, lockledger.ErrAlreadyCommitted) {
			t.Errorf("calling off the running job gives %v", err)
		}
	}
}

func errOf[T any](_ T, err error) error { return err }

func TestACallIsDoneOnlyIfAllItsIDsAre(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	for call, post := range map[string]func(name string, one, two lockledger.Lock) error{
		"Apply": func(name string, one, two lockledger.Lock) error {
			return errOf(b.Apply(b.ctx, one, two, lockledger.Add(name, 1)))
		},
		"Acquire": func(name string, one, two lockledger.Lock) error {
			g, err := b.Acquire(b.ctx, one, two, lockledger.Exclusive(name))
			return payHeld(b, name, g, err)
		},
		"Update": func(name string, one, two lockledger.Lock) error {
			return b.Update(b.ctx, func(*lockledger.Tx) error { return nil }, one, two, lockledger.Exclusive(name))
		},
	} {
		for _, at := range [][2]int{{0, 0}, {0, 1}, {1, 0}} {
			a := attempt{bank: b, label: fmt.Sprint(call, at), name: b.on(0, fmt.Sprint(call, at))}
			id := func(shard int, job string) lockledger.Lock { return b.idOn(at[shard], a.label+job) }
			done, fresh, other, off := id(0, "done"), id(1, "fresh"), id(0, "other"), id(1, "off")
			b.check(errors.Join(post(a.name, done, done), b.CallOff(b.ctx, off)))
			a.is("a done id beside a new one", post(a.name, done, fresh), lockledger.ErrIDReused)
			a.is("a done id beside one that is called off", post(a.name, done, off), lockledger.ErrIDReused)
			a.is("a new id beside one that is called off", post(a.name, other, off), lockledger.ErrIDReused)
			a.is("two new ids", post(a.name, other, fresh), nil)
			a.is("their repeat", post(a.name, other, fresh), lockledger.ErrAlreadyCommitted)
			a.is("two that were done apart", post(a.name, done, fresh), lockledger.ErrAlreadyCommitted)
		}
	}
}

func TestACallOffTellsHowAJobThatSharedItsCallHasEnded(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	for amount, want := range map[int64]struct{ first, callOff error }{
		10:  {nil, lockledger.ErrAlreadyCommitted},
		-10: {lockledger.ErrCondition, nil},
	} {
		a := attempt{bank: b, label: fmt.Sprint(amount)}
		one, two := b.idOn(0, a.label), b.idOn(1, a.label)
		deposit := lockledger.Add(b.on(1, a.label), 10)
		b.apply(want.first, one, lockledger.Add(b.on(0, a.label), amount).AtLeast(0), two, deposit)
		b.apply(lockledger.ErrIDReused, two, deposit)
		a.callsOff(two, want.callOff)
	}
}

func TestAJobThatHasActedElsewhereIsRecordedThoughItsContextHasEnded(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	over, cancel := context.WithDeadline(b.ctx, time.Now())
	defer cancel()
	for n, end := range []struct {
		call func(*lockledger.Grant, context.Context) error
		want error
	}{
		{(*lockledger.Grant).Commit, lockledger.ErrAlreadyCommitted},
		{(*lockledger.Grant).MarkDone, lockledger.ErrAlreadyCommitted},
		{(*lockledger.Grant).MarkFailed, lockledger.ErrJobFailed},
	} {
		for _, at := range [][2]int{{0, 0}, {0, 1}, {1, 0}} {
			locks := []lockledger.Lock{b.idOn(at[0], fmt.Sprint("letter", n, at)), lockledger.Exclusive(b.on(at[1], "order"))}
			if err := end.call(b.hold(locks...), over); err != nil && !errors.Is(err, lockledger.ErrUnknownOutcome) {
				t.Fatalf("call %d in shards %v gave %v", n, at, err)
			}
			if _, err := b.Acquire(b.ctx, locks...); !errors.Is(err, end.want) {
				t.Fatalf("after call %d in shards %v, the repeat gets %v", n, at, err)
			}
		}
	}
}

// endingContext ends just after it has first been asked.
type endingContext struct {
	context.Context //nolint:containedctx // it is one
	cancel          context.CancelFunc
}

func (c endingContext) Err() error {
	defer c.cancel()
	return c.Context.Err()
}

func TestAContextThatEndsAsAMarkBeginsDoesNotFreeTheID(t *testing.T) {
	t.Parallel()
	b, id := newBank(t, local.Options{Witnesses: 3, Coordinators: 1}), lockledger.Once("letter")
	ctx, cancel := context.WithCancel(b.ctx)
	if err := b.hold(id).MarkDone(endingContext{ctx, cancel}); !errors.Is(err, lockledger.ErrUnknownOutcome) {
		b.check(err)
	}
	attempt{bank: b}.is("the repeat", errOf(b.Acquire(b.ctx, id)), lockledger.ErrAlreadyCommitted)
}

func TestTheCommitOfAJobThatHasActedElsewhereOutlastsALongOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	receipt := b.on(1, "receipt")
	jobs := [][]lockledger.Lock{{b.idOn(0, "marked")}, {b.idOn(0, "patient")}, {b.idOn(0, "reserving"), lockledger.Exclusive(receipt)}}
	marked, patient, reserving := b.hold(jobs[0]...), b.hold(jobs[1]...), b.hold(jobs[2]...)
	reserving.Set(receipt, make([]byte, 2000))
	b.cluster.Coordinators[0].Pause()
	time.Sleep(7 * time.Second) // after a lease of silence the sessions keep commits unsent
	brief, cancel := context.WithTimeout(b.ctx, 100*time.Millisecond)
	defer cancel()
	for _, err := range []error{marked.MarkDone(brief), reserving.Commit(brief), patient.MarkDone(t.Context())} {
		attempt{bank: b}.is("a commit in the outage", err, lockledger.ErrUnknownOutcome)
	}
	time.Sleep(2 * time.Second)
	b.cluster.Coordinators[0].Resume()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, job := range jobs {
		attempt{bank: b}.is("the repeat", errOf(b.Acquire(ctx, job...)), lockledger.ErrAlreadyCommitted)
	}
}

func TestTheRepeatOfAJobWhoseRecordsHaveGrownIsToldThatItIsDone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1})
	applied, held := []lockledger.Step{lockledger.Once("applied")}, []lockledger.Lock{lockledger.Once("held")}
	for i := range 600 {
		applied, held = append(applied, lockledger.Put(fmt.Sprint(i), nil)), append(held, lockledger.Exclusive(fmt.Sprint(i)))
	}
	b.apply(nil, applied...)
	b.check(b.hold(held...).MarkDone(b.ctx))
	for first := 0; first < 600; first += 15 {
		var grow []lockledger.Step
		for i := range 15 {
			grow = append(grow, lockledger.Put(fmt.Sprint(first+i), make([]byte, 60_000)))
		}
		b.apply(nil, grow...)
	}
	b.apply(lockledger.ErrAlreadyCommitted, applied...)
	attempt{bank: b}.is("the repeat", errOf(b.Acquire(b.ctx, held...)), lockledger.ErrAlreadyCommitted)
	outcomes, err := b.Batch(b.ctx, [][]lockledger.Step{applied, {lockledger.Once("next"), lockledger.Add("bank", 1)}})
	if err != nil || !errors.Is(outcomes[0].Err, lockledger.ErrAlreadyCommitted) || outcomes[1].Err != nil {
		t.Errorf("a batch that begins with it gives %v: %v", outcomes, err)
	}
	applied[0] = lockledger.Once("new")
	b.apply(lockledger.ErrTooLarge, applied...)
}

func TestCloseLetsTheCommitOfAnIDReserveRoomInAnotherShard(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	for n := range 5 {
		worker, receipt := b.open(), b.on(1, fmt.Sprint("receipt", n))
		job := []lockledger.Lock{b.idOn(0, fmt.Sprint("letter", n)), lockledger.Exclusive(receipt)}
		g, err := worker.Acquire(b.ctx, job...)
		b.check(err)
		g.Set(receipt, make([]byte, 2000))
		brief, cancel := context.WithTimeout(b.ctx, 100*time.Microsecond)
		if err := g.Commit(brief); !errors.Is(err, lockledger.ErrUnknownOutcome) {
			b.check(err)
		}
		cancel()
		closing := time.Now()
		b.check(worker.Close())
		gaveUp := time.Since(closing) >= session.LastCall
		if _, err := b.Acquire(b.ctx, job...); !errors.Is(err, lockledger.ErrAlreadyCommitted) && !gaveUp {
			t.Fatalf("Close did not wait for the commit, and the repeat gets %v", err)
		}
	}
}

func TestAnApplyWaitsForItsOtherIDsOnlyUntilItsLimit(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	done, held, pay := b.idOn(0, "done"), b.idOn(1, "held"), lockledger.Add(b.on(0, "payee"), 1)
	b.check(errOf(b.Apply(b.ctx, done, pay)))
	g, err := b.Acquire(b.ctx, held)
	b.check(err)
	if err := b.ApplyWithin(b.ctx, 2*time.Second, done, held, pay); !errors.Is(err, session.ErrLate) {
		t.Errorf("it gave %v", err)
	}
	b.check(g.Release(b.ctx))
}
