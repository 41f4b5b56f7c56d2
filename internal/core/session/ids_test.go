package session

import (
	"errors"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const jobID = wire.OncePrefix + "job"

// withIDs returns a session that has been told of a batch, and has asked nothing yet.
func withIDs(log *lt.Log, batch uint64) *applying {
	a := &applying{log: log, clock: dial{now: time.Hour}}
	a.Session = New(&a.clock, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: wire.MaxLease, Observer: true})
	a.Connect(func() {})
	a.Step()
	told(a.Session, batch)
	return a
}

func (a *applying) newCall(waited time.Duration, issued int64) *IDs {
	return &IDs{Began: a.clock.now - waited, List: []ID{{Name: []byte(jobID), Terms: wire.Terms{Issued: issued}}}}
}

// ask makes one attempt of a call, and returns once it has ended or stopped sending.
func (a *applying) ask(op wire.Op, ids *IDs) error {
	a.request, a.ended, a.err = Request{Op: OpOf(op), IDs: ids, Watcher: a}, false, nil
	if op.Plan != nil {
		a.request.Job = &Job{Plan: *op.Plan}
	}
	a.Submit(&a.request)
	a.Step()
	for n := 0; n < 5 && !a.ended && len(a.frames) > 0; n++ {
		a.round()
	}
	return a.err
}

func (a *applying) pay(ids *IDs) error {
	if err := a.ask(lt.Add(0, 0, jobID, "a"), ids); err != nil || a.request.ran {
		return err
	}
	return errors.New("it has not ended")
}

// forgetful returns a log that has just forgotten the job's id.
func forgetful(t *testing.T) *lt.Log {
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Retention = 10 * time.Second
	log := lt.New(t, x)
	log.Stamp(log.Worker(2).Frame(lt.Add(1, wire.NoWindow, jobID, "a")))
	log.Age(x.File.Retention + wire.OnceWindow + 5*time.Second)
	if _, spent := log.Ledger.Memo([]byte(jobID)); spent {
		t.Fatal("the id is still remembered")
	}
	return log
}

func TestAnUndatedCallIsRefusedOnlyIfItBeganWithinTheRetention(t *testing.T) {
	for name, c := range map[string]struct {
		idle   bool // the newest batch that the client knows is from before the id was spent
		waited time.Duration
		want   error
	}{
		"a new call": {false, 0, nil}, "an idle client's new call": {true, 0, nil},
		"a late call": {false, 70 * time.Second, ErrLapsed}, "an idle client's late call": {true, 70 * time.Second, ErrLapsed},
	} {
		log := forgetful(t)
		a := withIDs(log, map[bool]uint64{false: log.Ledger.Tip().Index, true: 1}[c.idle])
		if err := a.pay(a.newCall(c.waited, 0)); !errors.Is(err, c.want) {
			t.Errorf("%s gave %v, want %v", name, err, c.want)
		}
	}
}

// The client's clock runs on in an outage, and the log's age does not.
func TestAnOutageOfTheWholeShardDoesNotMakeACallLate(t *testing.T) {
	log := forgetful(t)
	a := withIDs(log, log.Ledger.Tip().Index)
	ids := a.newCall(0, 0)
	lost := &Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, jobID)), IDs: ids, Watcher: a}
	a.Submit(lost)
	a.dateCalls()
	a.Unask(lost)
	a.clock.now += 4 * time.Minute
	a.Step()
	told(a.Session, log.Ledger.Tip().Index)
	if err := a.pay(ids); err != nil {
		t.Errorf("the call's next attempt gave %v", err)
	}
}

// The first batch after an outage still has the time from before it.
func TestAJobIssuedDuringAnOutageIsNotAhead(t *testing.T) {
	for ahead, want := range map[time.Duration]error{0: nil, 2 * wire.MaxAhead: ErrInvalid} {
		log := forgetful(t)
		a := withIDs(log, log.Ledger.Tip().Index)
		log.Now += int64(time.Hour)
		if err := a.pay(a.newCall(0, log.Now+int64(ahead))); !errors.Is(err, want) {
			t.Errorf("a date %v ahead gave %v, want %v", ahead, err, want)
		}
	}
}

// The shard's traces begin after the call does, as after an upgrade. It knows the age of a batch for under a minute.
func TestOnceAnIDIsSeenFreeOnlyALaterSpendingMatters(t *testing.T) {
	for verb, want := range map[wire.Verb]error{wire.Look: nil, wire.Acquire: nil, wire.Get: ErrLapsed} {
		x := cluster.Generate(1, 3, 1, 1)
		x.File.Retention = 10 * time.Second
		log := lt.NewUnder(t, x, 0, wire.FirstRules)
		log.Age(2 * time.Minute)
		log.Rules = wire.Rules
		log.Age(time.Second)
		a, op := withIDs(log, log.Ledger.Tip().Index), lt.Acquire(0, lock.Exclusive, jobID)
		ids := a.newCall(47*time.Second, 0)   // about the most that the traces cover
		if op.Verb = verb; verb == wire.Get { // which shows nothing about the id
			op = lt.Get(0, "a")
		}
		if err := a.ask(op, ids); err != nil {
			t.Fatal(err)
		}
		if verb == wire.Acquire {
			a.Release(&a.request)
			a.Step()
			a.round()
		}
		log.Age(58 * time.Second)
		a.clock.now += 58 * time.Second
		a.Step()
		if err := a.pay(ids); !errors.Is(err, want) {
			t.Errorf("after verb %d, the call's next attempt gave %v, want %v", verb, err, want)
		}
	}
}
