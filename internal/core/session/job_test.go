package session

import (
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// dial is void with a clock that can be set.
type dial struct {
	void
	now  time.Duration
	wall int64
}

func (d *dial) Wall() int64 { return d.wall }

func (d *dial) Now() time.Duration { return d.now }

// applying is a session with one Apply, before a log whose frames the test stamps.
type applying struct {
	*Session
	deaf
	log     *lt.Log
	clock   dial
	request Request
	ended   bool
	err     error
}

func (a *applying) Ended(err error) { a.ended, a.err = true, err }

// startApply sends an Apply that adds one to "a" and to "b", once the witnesses have told of a batch.
func startApply(log *lt.Log, batch uint64) *applying {
	a := &applying{log: log, clock: dial{now: time.Second, wall: log.Now}}
	a.Session = New(&a.clock, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second, Observer: true})
	op := lt.Add(0, 0, "a", "b")
	a.request = Request{Op: OpOf(op), Job: &Job{Plan: *op.Plan}, RunBy: time.Hour, Watcher: a}
	a.Submit(&a.request)
	a.Step()
	told(a.Session, batch)
	a.Step()
	return a
}

// round has the session's open frames certified.
func (a *applying) round() {
	var frames []wire.Frame
	for _, f := range a.frames {
		frames = append(frames, *f.Frame)
	}
	a.Receive(core.Coordinator(0), a.log.Stamp(frames...).Deliver(1, a.stamp.Seq))
	a.clock.now += 10 * time.Millisecond
	a.Step()
}

// The witnesses here certify what one plan gives, and the caller has asked for another.
func TestTheCallerChecksWhatAnApplyHasWritten(t *testing.T) {
	for name, asked := range map[string]wire.Change{
		"the same":          {Action: wire.Add, Amount: 1},
		"another sum":       {Action: wire.Add, Amount: 2},
		"a floor":           {Action: wire.Add, Amount: 1, Floor: 2},
		"another version":   {Action: wire.Add, Amount: 1, IfVersion: true, Version: 7},
		"an existing value": {Action: wire.Add, Amount: 1, IfExists: true},
		"a deletion":        {Action: wire.Delete},
	} {
		for _, waits := range []bool{false, true} {
			log := lt.New(t, cluster.Generate(1, 3, 1, 1))
			holder := log.Worker(2)
			if waits {
				log.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "b")))
			}
			a := startApply(log, 1)
			a.request.Job.Plan.Changes[1] = asked
			if a.round(); waits {
				a.Receive(core.Coordinator(0), log.Stamp(holder.Frame(lt.Release(1))).Deliver(1, a.stamp.Seq))
			}
			if want := map[bool]error{false: ErrUnknownOutcome}[name == "the same"]; !a.ended || !errors.Is(a.err, want) {
				t.Errorf("%s, waiting %v: ended %v with %v, want %v", name, waits, a.ended, a.err, want)
			}
		}
	}
}

func TestAnApplyThatIsSentAgainIsTimedFromItsCall(t *testing.T) {
	log := lt.New(t, cluster.Generate(1, 3, 1, 1))
	log.Age(wire.OnceWindow)
	a := startApply(log, 1)
	a.clock.now += 3 * time.Second
	a.round()
	var timing wire.Timing
	timing.Read(a.frames[len(a.frames)-1].Frame)
	if kept, _ := timing.Kept(2); kept < 3*time.Second || len(timing.Calls) != 1 || timing.Calls[0] != (wire.Call{Op: 1, Kind: wire.CallRepeated}) {
		t.Errorf("it reports %+v", timing)
	}
}

func TestAnApplyIsNeverSentAgainInANewSession(t *testing.T) {
	a := startApply(lt.New(t, cluster.Generate(1, 3, 1, 1)), 1)
	for n := range 2 {
		a.Receive(core.Witness(n), &wire.Lead{Epoch: 1, Known: true, Refused: a.Current()})
	}
	if !errors.Is(a.err, ErrUnknownOutcome) || !a.outbox.empty() {
		t.Fatalf("it ended with %v, and %d requests wait", a.err, len(a.outbox.unsent()))
	}
}
