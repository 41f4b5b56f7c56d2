package sim_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A holder is sent a reply for which the shard has no room. Its frames then wait for 6 s, and the shard frees that reply.
func TestUnreadRepliesGiveWayBeforeTheirSession(t *testing.T) {
	for _, replyArrives := range []bool{true, false} {
		w := startWithLittleRoom(t)
		c, value := w.AddClient(cluster.Worker, time.Minute), strings.Repeat("x", 15_000)
		hold(t, c, []string{"long"}).Commit(value)
		holder := hold(t, c, []string{"lock"})
		w.Run(time.Second)

		asked := false
		backlog := w.Hold(sim.From(c.Node), func(*sim.Packet) bool { return asked })
		loss := w.Drop(sim.To(c.Node), func(p *sim.Packet) bool {
			asked = asked || wire.Size(p.Message) > len(value)
			return asked && !replyArrives
		})
		read := c.Get("long")
		w.Run(6 * time.Second)
		loss.Remove()
		if !replyArrives {
			w.Break(c.Node, w.Leader(0)) // or it could have lost nothing
		}
		backlog.Release()
		if !read.AwaitEnd(5*time.Second) || read.Err != nil {
			t.Fatalf("the reply arrives: %v. The read has ended: %v, with %v", replyArrives, read.Ended, read.Err)
		}
		holder.Commit("kept")
		if holder.AwaitEnd(5*time.Second) != replyArrives || errors.Is(holder.Err, session.ErrLost) == replyArrives {
			t.Errorf("the reply arrives: %v. The commit has ended: %v, with %v", replyArrives, holder.Ended, holder.Err)
		}
		if again := c.Get("long"); !again.AwaitEnd(5*time.Second) || again.Value(0) != value {
			t.Errorf("the reply arrives: %v. The next read gives %v", replyArrives, again.Err)
		}
	}
}

// Only the witnesses show the gap. The leader keeps its link busy with an old delivery, and sends no other.
func TestALeaderCannotKeepAClientWaitingForRepliesThatWereFreed(t *testing.T) {
	w := startWithLittleRoom(t)
	c, value, leader := w.AddClient(cluster.Worker, time.Minute), strings.Repeat("x", 15_000), w.Leader(0)
	var old *wire.Delivery
	w.Tap(func(p *sim.Packet) {
		if old == nil && p.To == c.Node {
			old, _ = p.Message.(*wire.Delivery)
		}
	})
	hold(t, c, []string{"long"}).Commit(value)
	hold(t, c, []string{"lock"})
	w.Run(time.Second)

	asked := false
	backlog := w.Hold(sim.From(c.Node), func(*sim.Packet) bool { return asked })
	loss := w.Drop(sim.To(c.Node), func(p *sim.Packet) bool {
		asked = asked || wire.Size(p.Message) > len(value)
		return asked
	})
	read := c.Get("long")
	w.Run(6 * time.Second)
	loss.Remove()
	w.Drop(sim.From(leader), sim.To(c.Node), func(p *sim.Packet) bool {
		d, ok := p.Message.(*wire.Delivery)
		return ok && d.Header.Index != old.Header.Index
	})
	backlog.Release()
	for began := w.Now(); !read.AwaitEnd(100 * time.Millisecond); leader.Send(0, c.Node, old) {
		if w.Now()-began > 3*time.Second || read.Ended {
			t.Fatalf("the read has no answer after %v: %v", w.Now()-began, read.Err)
		}
	}
}

func startWithLittleRoom(t *testing.T) *sim.World {
	w := start(t, sim.Config{})
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 10, Tickets: 10, Bytes: 20_000, Unread: 1 << 20, Silence: 3 * time.Second}
	}
	return w
}
