package session

import (
	"errors"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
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

func newCall(issued int64) *IDs {
	return &IDs{List: []ID{{Name: []byte(jobID), Terms: wire.Terms{Issued: issued}}}}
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

// The first batch after an outage still has the time from before it.
func TestAJobIssuedDuringAnOutageIsNotAhead(t *testing.T) {
	for ahead, want := range map[time.Duration]error{0: nil, 2 * wire.MaxAhead: ErrTooEarly} {
		log := lt.New(t, cluster.Generate(1, 3, 1, 1))
		log.Age(5 * time.Second)
		a := withIDs(log, log.Ledger.Tip().Index)
		log.Now += int64(time.Hour)
		if err := a.pay(newCall(log.Now + int64(ahead))); !errors.Is(err, want) {
			t.Errorf("a date %v ahead gave %v, want %v", ahead, err, want)
		}
	}
}
