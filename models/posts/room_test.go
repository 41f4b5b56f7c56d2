package posts

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

// This file models what the other search leaves out: a home with a limit on tickets, a lower shard that dies, and a home that is silent to one worker.
// All jobs pay from one record in the lower shard. A reader needs only a ticket in the home.

const (
	opensHalf  explore.Rule = "P4: opens take at most half of the home's room"
	roomFirst  explore.Rule = "P4: a job keeps no pin while it waits for room to open"
	orphansPin explore.Rule = "P5: a job gives up its pins without its home's answer"
)

const tickets = 2 // the home's limit

// payment says which of its three requests a job has in the shards.
type payment struct {
	open, pin, post bool
	ran             bool
	cutOff          bool // its worker hears nothing more from the home
}

type room struct {
	payments  [maxJobs]payment
	read      bool
	lowerDown bool
}

func (r room) count(has func(payment) bool) (n int) {
	for _, p := range r.payments {
		if has(p) {
			n++
		}
	}
	return n
}

func roomModel(m *explore.Mover[room]) {
	now := m.Now
	opens, pins := now.count(func(p payment) bool { return p.open }), now.count(func(p payment) bool { return p.pin })
	hasRoom := opens+now.count(func(p payment) bool { return p.post }) < tickets
	for j, p := range now.payments {
		step := func(allowed bool, next payment, what string) {
			if allowed {
				m.Must(func(r *room) { r.payments[j] = next }, "job %d %s", j, what)
			}
		}
		asks, mayOpen := !p.ran && !p.cutOff, hasRoom && (opens < tickets/2 || !m.Keeps(opensHalf))
		step(asks && !p.open && mayOpen, payment{open: true, pin: p.pin}, "opens")
		step(asks && pins == 0 && !now.lowerDown, payment{open: p.open, pin: true}, "takes its pin")
		step(asks && !p.open && !mayOpen && !now.lowerDown && m.Keeps(roomFirst), payment{}, "gives its pin back")
		step(asks && p.open && p.pin && hasRoom, payment{open: true, pin: true, post: true}, "posts")
		step(p.post, payment{pin: p.pin, ran: true, cutOff: p.cutOff}, "runs")
		step(p.ran && !p.cutOff && !now.lowerDown, payment{ran: true}, "writes its pin")
		step(p.cutOff, payment{pin: p.pin, ran: p.ran, cutOff: true}, "loses its lease at home")
		step(p.cutOff && !now.lowerDown && m.Keeps(orphansPin), payment{open: p.open, ran: p.ran, cutOff: true}, "has the witnesses end its pin")
		m.May(func(r *room) { r.payments[j].cutOff = true }, "the home falls silent to job %d", j)
	}
	if hasRoom {
		m.Must(func(r *room) { r.read = true }, "the reader is served")
	}
	m.May(func(r *room) { r.lowerDown = true }, "the lower shard dies")
	m.Done(now.read && (now.lowerDown || now.count(func(p payment) bool { return p.pin || !p.ran && !p.cutOff }) == 0))
}

func TestWorkEndsWithLittleRoomAndASilentHome(t *testing.T) {
	explore.Holds(t, "three payments", roomModel)
	for _, rule := range []explore.Rule{opensHalf, roomFirst, orphansPin} {
		explore.Needs(t, rule, roomModel, explore.Progress)
	}
}
