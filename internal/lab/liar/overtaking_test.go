package liar_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// overtakings sums up the clients' records that are exact, or the others.
func (w *world) overtakings(exact bool) (worst time.Duration, count int) {
	for _, records := range w.overtaken {
		for _, v := range records {
			e, _ := v.Exhibit.(*evidence.Overtaking)
			if lead, is := e.Lead(&e.Receipt.Item); is == exact {
				worst, count = max(worst, lead), count+int(e.Count)
			}
		}
	}
	return worst, count
}

// passWrites has a read of each record pass a write of it, the first by 40 ms and each further one by 40 more.
func (w *world) passWrites(reader *sim.Client, names ...string) (writer *sim.Client) {
	writer = w.client(0)
	w.hold(writer, sim.Exclusive("free"))
	held := w.Hold(sim.From(writer.Node))
	var last *sim.Call
	for _, name := range names {
		last = writer.Acquire(sim.Exclusive(name))
	}
	for _, name := range names {
		w.Run(40 * ms)
		reader.Get(name)
	}
	w.Run(20 * ms)
	held.Release()
	w.need("the writes", last.AwaitGrant(time.Second))
	return writer
}

func TestOneRecordHasASecondsWorstOvertakingAndTheirCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writer := w.passWrites(w.client(0), "a", "b", "c")
	w.Run(2 * time.Second)
	records := w.overtaken[writer]
	if lead, count := w.overtakings(true); len(records) != 1 || records[0].Record != "c" || count != 3 || lead < 119*ms || lead > 125*ms {
		t.Fatalf("%d records of %d overtakings, by up to %v", len(records), count, lead)
	}
	writer.Send(0, w.Witnesses[0], &wire.Evidence{Piece: records[0].Piece})
	if w.Run(time.Second); len(w.held(w.Witnesses[0]))+len(w.made[writer]) > 0 {
		t.Error("it is kept among accusations")
	}
}

func TestAPostdatedRequestHidesNoOvertaking(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	reader := w.client(0)
	reader.StepWall(30 * time.Second)
	w.passWrites(reader, "a")
	w.Run(2 * time.Second)
	if lead, count := w.overtakings(false); count != 1 || lead < 40*ms {
		t.Errorf("%d overtakings, by up to %v", count, lead)
	}
}

func TestASessionThatStopsRecordsItsLastOvertaking(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writer := w.passWrites(w.client(0), "a")
	writer.Do(0, writer.Session(0).Abandon)
	w.need("a record", w.Until(ms, func() bool { return len(w.overtaken[writer]) == 1 }))
}

func TestWritesThatKeepTheirPlaceLeaveNoRecord(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	for _, claim := range []wire.Claim{sim.Exclusive("a"), sim.Exclusive("a"), sim.Shared("a")} {
		c := w.client(0)
		w.hold(c, sim.Shared("cold"))
		w.work(c, claim, 40*ms)
	}
	if w.Run(1500 * ms); w.commits < 50 || len(w.overtaken) > 0 {
		t.Errorf("%d clients have records, after %d commits", len(w.overtaken), w.commits)
	}
}
