package liar_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// fewSessions has room that comes and goes, as guests start and are forgotten.
func fewSessions(t *testing.T, n int) *world {
	w := newWorld(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: n, Tickets: 1 << 20, Bytes: 1 << 20, Unread: 1 << 20, Silence: 3 * time.Second}
	}
	return w
}

// crowd starts a client for each call, and ends it with its call.
func (w *world) crowd(like *sim.Client, n int, call func(*sim.Client, int) *sim.Call) (calls []*sim.Call) {
	for i := range n {
		c := like.Another()
		k := call(c, i)
		k.Changed = func() {
			if k.Ended {
				w.After(0, c.Kill)
			} else if k.Granted {
				k.Release()
			}
		}
		calls = append(calls, k)
		w.Run(97 * ms)
	}
	w.Run(2 * time.Second)
	return calls
}

func TestACallThatFindsNoRoomIsDeniedAndLeavesNothing(t *testing.T) {
	lengthy.Test(t)
	w := fewSessions(t, 16)
	other, saved, denied := w.client(0), 0, 0
	calls := w.crowd(w.client(time.Minute), 150, func(c *sim.Client, i int) *sim.Call {
		if i%2 == 0 {
			return c.Apply(sim.Add("sum", 1, 0))
		}
		return c.Acquire(sim.Exclusive(fmt.Sprint(i)))
	})
	for i, call := range calls {
		switch {
		case errors.Is(call.Err, session.ErrDenied):
			denied++
			w.hold(other, sim.Exclusive(fmt.Sprint(i)))
		case !call.Ended || call.Err != nil:
			t.Fatalf("call %d has ended: %v, with %v", i, call.Ended, call.Err)
		case i%2 == 0:
			saved++
		}
	}
	if sum := string(w.hold(other, sim.Shared("sum")).Request.Records[0].Value); sum != strconv.Itoa(saved) || denied == 0 {
		t.Errorf("%d calls have added %s, and %d were denied", saved, sum, denied)
	}
	w.clears()
}

// All are greeted while there is room, so nothing warns them.
func TestRequestsThatWereSentWithoutRoomWaitForIt(t *testing.T) {
	w := fewSessions(t, 8)
	first := w.client(0)
	var calls []*sim.Call
	for range 10 {
		calls = append(calls, first.Another().Apply(sim.Add("sum", 1, 0)))
	}
	w.Run(10 * time.Second)
	for i, call := range calls {
		if !call.Ended || call.Err != nil {
			t.Errorf("call %d has ended: %v, with %v", i, call.Ended, call.Err)
		}
	}
	if sum := string(w.hold(w.client(0), sim.Shared("sum")).Request.Records[0].Value); sum != "10" {
		t.Errorf("ten calls have added %s", sum)
	}
	w.clears()
}

// Its first try is lost, so that the witnesses' refusals come when it is overdue. One is still on its way as the next session begins.
func TestAForgottenGuestsNextSessionIsWarned(t *testing.T) {
	w, guest, _ := shortOfSessions(t, 8)
	w.Run(6 * time.Second) // for its report of the times
	w.crowd(guest, 60, func(c *sim.Client, _ int) *sim.Call { return c.Acquire(sim.Shared("cold")) })
	from := w.Now()
	w.Drop(sim.From(guest.Node), func(*sim.Packet) bool { return w.Now() < from+100*ms })
	w.delay(10*ms, sim.From(w.Witnesses[0]), sim.To(guest.Node))
	w.delay(20*ms, sim.From(guest.Node), sim.Is[*wire.Hello])
	var first *wire.Frame
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && p.From == guest.Node && f.Start != nil {
			first = f
		}
	})
	guest.Apply(sim.Add("sum", 1, 0))
	if w.need("a new session", w.Until(time.Second, func() bool { return first != nil })); len(first.Ops) > 0 {
		t.Error("the Apply is sent in a session that may find no room")
	}
}

func TestAClientThatOpenedBeforeACrowdIsServedAfterIt(t *testing.T) {
	w := fewSessions(t, 8)
	idle := w.client(0)
	idle.Do(0, func() { idle.Session(0).Connect(func() {}) })
	w.crowd(idle, 60, func(c *sim.Client, _ int) *sim.Call { return c.Acquire(sim.Shared("a")) })
	w.Run(10 * time.Second)
	if call := idle.Apply(sim.Add("sum", 1, 0)); !call.AwaitEnd(100*ms) || call.Err != nil {
		t.Errorf("its first call has ended: %v, with %v", call.Ended, call.Err)
	}
}

// shortOfSessions returns a client whose key has left so many of its 8 sessions behind. With 8, it is a guest that has rested.
func shortOfSessions(t *testing.T, sessions int) (w *world, writer, reader *sim.Client) {
	w = fewSessions(t, 8)
	first, reader := w.client(0), w.client(0)
	w.hold(reader, sim.Shared("cold"))
	w.crowd(first, sessions, func(c *sim.Client, _ int) *sim.Call { return c.Acquire(sim.Shared("cold")) })
	w.Run(3 * time.Second)
	writer = first.Another()
	if writer.Do(0, func() { writer.Session(0).Connect(func() {}) }); sessions == 8 {
		w.commit(w.hold(writer, sim.Exclusive("warm")), "1")
		w.Run(time.Second)
	}
	w.Run(200 * ms)
	return w, writer, reader
}

// The leader hears nothing of one client for 900 ms, by whichever way it comes.
func TestAWriteOfAKeyThatIsShortOfSessionsIsNotOvertaken(t *testing.T) {
	for _, sessions := range []int{2, 6, 8} {
		w, writer, reader := shortOfSessions(t, sessions)
		w.delay(900*ms, sim.To(w.Leader(0)), func(p *sim.Packet) bool {
			return p.From == writer.Node || sim.Is[*wire.Offers](p)
		})
		write := writer.Acquire(sim.Exclusive("a"))
		w.Run(400 * ms)
		if reader.Acquire(sim.Shared("a")).AwaitGrant(100*ms) && !write.Granted {
			t.Errorf("after %d sessions: %s", sessions, answeredAhead)
		}
	}
}

func TestALeaderThatKeepsAKnockOrItsAnswerDelaysNoWrite(t *testing.T) {
	for _, sessions := range []int{6, 8} {
		for _, answer := range []bool{false, true} {
			w, writer, _ := shortOfSessions(t, sessions)
			from, to := writer.Node, w.Leader(0)
			if answer {
				from, to = to, from
			}
			w.delay(900*ms, sim.From(from), sim.To(to))
			writer.Acquire(sim.Shared("cold"))
			w.Run(ms)
			writer.Acquire(sim.Exclusive("a"))
			w.Run(30 * ms)
			if w.client(0).Acquire(sim.Shared("a")).AwaitGrant(100 * ms) {
				t.Errorf("after %d sessions, with the answer kept %v: %s", sessions, answer, answeredAhead)
			}
			w.clears()
		}
	}
}

// New clients write one after another, and the leader hears of each write 150 ms late, after a read of its record.
func TestAHabitOfOvertakingFirstWritesIsRecorded(t *testing.T) {
	for _, sessions := range []int{1, 50} { // of 64
		w := fewSessions(t, 64)
		first, reader, leader := w.client(0), w.client(0), w.Leader(0)
		w.crowd(first, sessions, func(c *sim.Client, _ int) *sim.Call { return c.Acquire(sim.Shared("cold")) })
		w.delay(150*ms, sim.To(leader), func(p *sim.Packet) bool {
			return p.From != reader.Node && (sim.Is[*wire.Frame](p) || sim.Is[*wire.Offers](p) || sim.Is[*wire.Countersigned](p))
		})
		for i := range 12 {
			name := fmt.Sprint(i)
			first.Another().Acquire(sim.Exclusive(name))
			w.Run(120 * ms)
			reader.Acquire(sim.Shared(name))
			w.Run(250 * ms)
		}
		if !w.recorded(leader, evidence.HeldWrite) {
			t.Errorf("after %d sessions, reads are put ahead of twelve writes with no record", sessions)
		}
	}
}
