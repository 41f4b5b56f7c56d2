package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// roomy is a cluster with one record, whose witnesses can be made short of room.
type roomy struct {
	*sim.World
	t      *testing.T
	client *sim.Client
	value  string
}

func newRoomy(t *testing.T, witnesses int) *roomy {
	w := &roomy{World: newWorld(t, sim.Config{Witnesses: witnesses}), t: t}
	w.Settle(5 * time.Second)
	w.client = w.AddClient(cluster.Worker, 0)
	w.expectGrowth(nil)
	return w
}

func (w *roomy) expectGrowth(want error) {
	w.t.Helper()
	call := w.client.Try(sim.Exclusive("a"))
	if !call.AwaitGrant(time.Second) || call.Value(0) != w.value {
		w.t.Fatalf("the record is not free with the value %q: %v", w.value, call.Err)
	}
	call.Commit(w.value + "x")
	if call.AwaitEnd(time.Second) {
		w.value += "x"
	}
	if !call.Ended || !errors.Is(call.Err, want) {
		w.t.Fatalf("a longer value gave %v, want %v", call.Err, want)
	}
}

func (w *roomy) limit(capacity int64, witnesses ...*sim.Node) {
	for _, n := range witnesses {
		n.Capacity, n.SmallDisk = capacity, true
	}
}

func TestAShardIsFullWhenTooFewWitnessesHaveRoom(t *testing.T) {
	w := newRoomy(t, 5)
	w.limit(1, w.Witnesses[3:]...)
	w.Run(time.Second)
	w.expectGrowth(nil)

	w.Witnesses[2].Kill()
	w.Run(time.Second)
	w.expectGrowth(session.ErrFull)

	data := w.Witnesses[3].Witness(0).Status().Fill.Data
	w.limit(data*105/100, w.Witnesses[3])
	w.Run(time.Second)
	w.expectGrowth(session.ErrFull)

	w.limit(data*115/100, w.Witnesses[3])
	w.Run(time.Second)
	w.expectGrowth(nil)
}

func TestALeaderThatIgnoresRoomNoticesIsReplaced(t *testing.T) {
	w := newRoomy(t, 3)
	for capacity, want := range []error{nil, session.ErrFull} {
		w.limit(int64(1-capacity), w.Witnesses...)
		w.Run(5 * time.Second)
		leader := w.Leader(0)
		deaf := w.Drop(sim.Is[*wire.RoomNotice], sim.To(leader))
		w.limit(int64(capacity), w.Witnesses...)
		if !w.Until(2*time.Second, func() bool { return w.Leader(0) != leader }) {
			t.Fatalf("%s still leads", leader)
		}
		w.Run(500 * time.Millisecond)
		w.expectGrowth(want)
		if !slices.ContainsFunc(w.Witnesses[0].Witness(0).Evidence(), func(v *evidence.Verdict) bool {
			return v.Charge == evidence.WithheldRoom && v.Accused == leader.Member.Credential.Key
		}) {
			t.Errorf("no delay record names %s", leader)
		}
		deaf.Remove()
	}
}

func TestALeaderOwesNothingForOneWitnessesNotices(t *testing.T) {
	w := newRoomy(t, 5)
	epoch, lone := w.Certified(0).Epoch, w.Witnesses[0]
	w.limit(1, lone)
	w.Drop(sim.Is[*wire.Status], sim.From(w.Witnesses[1:3]...), sim.To(lone))
	notices := 0
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.RoomNotice](p) {
			notices++
		}
	})
	w.Run(3 * time.Second)
	if w.expectGrowth(nil); notices == 0 || w.Certified(0).Epoch != epoch || len(lone.Witness(0).Evidence()) > 0 {
		t.Errorf("after %d notices, the epoch has changed or the leader is accused", notices)
	}
}

func TestAllowancesEnterTheLogWhateverTheLeaderWants(t *testing.T) {
	w := newRoomy(t, 3)
	leader := w.Leader(0)
	w.Drop(sim.Is[*wire.RoomNotice], sim.To(leader))
	for _, n := range w.Witnesses {
		n.Allowance = 1<<30 + int64(n.Index)
	}
	w.Run(3 * time.Second)
	notices := 0
	w.Tap(func(p *sim.Packet) {
		if sim.Is[*wire.RoomNotice](p) {
			notices++
		}
	})
	w.expectGrowth(nil)
	l := w.Witnesses[0].Witness(0).Ledger
	w.Run(time.Second)
	w.Until(time.Second, func() bool { return !l.Busy() })
	for _, n := range w.Witnesses {
		if got := l.Allowance(n.Index); got != uint64(n.Allowance) || notices > 0 {
			t.Errorf("the log has %d for %s, and %d more notices were sent", got, n, notices)
		}
	}
}
