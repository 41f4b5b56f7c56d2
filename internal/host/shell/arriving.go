package shell

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives clients' long messages their room in core.Budget.Arriving. The inbox
// holds a link back only once it has read a whole message, and there are thousands of links.

// A frame of many small operations is shorter than this.
const fullFrame = 128 << 10

var errStopped = errors.New("it stopped in the middle of a message whose room others need")

// arrivals counts the long messages that are being read, or wait for the core.
type arrivals struct {
	room int64

	mu      sync.Mutex
	bytes   int64
	byKey   map[sig.PublicKey]int64
	parties map[party]map[*longMessage]bool // those that have room
	waiting []*longMessage                  // by their links' places
	places  uint64                          // given so far
}

// place is a link's among those that wait. It lasts for all the frames that a client can have under way, since the
// acknowledgement of the first one's reply comes behind the last, and every node keeps that reply until then.
type place struct {
	number uint64
	left   int // bytes
}

const perPlace = 4 << 20

// party is whose messages may wait behind one another. Large writes so hold up neither other keys nor ordinary frames.
type party struct {
	key   sig.PublicKey
	large bool
}

type longMessage struct {
	link     *link
	size     int64
	admitted chan struct{}
}

func (m *longMessage) party() party { return party{m.link.peer.Key, m.size > fullFrame} }

// try takes room for a message if there is any, and otherwise returns nil. The caller calls done once the core has the message.
func (a *arrivals) try(k *link, size int) (done func()) {
	m := &longMessage{link: k, size: int64(size)}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.admit(m) {
		a.dropStopped()
		return nil
	}
	return a.until(m)
}

// await is try, but waits for room. It returns nil if the link ends first.
func (a *arrivals) await(k *link, size int) (done func()) {
	m := &longMessage{k, int64(size), make(chan struct{})}
	a.change(func() {
		if k.place.left <= 0 {
			a.places++
			k.place = place{a.places, perPlace}
		}
		k.place.left -= size
		i, _ := slices.BinarySearchFunc(a.waiting, k.place.number, func(m *longMessage, n uint64) int { return cmp.Compare(m.link.place.number, n) })
		a.waiting = slices.Insert(a.waiting, i, m)
	})
	done = a.until(m)
	for {
		select {
		case <-m.admitted:
			return done
		case <-k.ctx.Done():
			return nil
		case <-time.After(deadAfter):
			a.change(a.dropStopped)
		}
	}
}

// until returns what gives a message's room or place back. The end of its link does that too.
func (a *arrivals) until(m *longMessage) (done func()) {
	release := func() { a.change(func() { a.remove(m) }) }
	stop := context.AfterFunc(m.link.ctx, release)
	return func() {
		stop()
		release()
	}
}

// change runs f under the lock, and then admits those that have room.
func (a *arrivals) change(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
	a.waiting = slices.DeleteFunc(a.waiting, a.admit)
}

// admit lets the last message pass the room, so that the largest has its turn. A party that has none may go further.
func (a *arrivals) admit(m *longMessage) bool {
	p := m.party()
	over := a.bytes - a.room
	full := over >= wire.MaxClientMessage || over >= 0 && len(a.parties[p]) > 0
	if m.link.loop.sated || full && !a.reserved(m) {
		return false
	}
	if a.parties[p] == nil {
		a.parties[p] = map[*longMessage]bool{}
	}
	a.bytes, a.parties[p][m] = a.bytes+m.size, true
	a.byKey[p.key] += m.size
	if m.link.noteBytes(); m.admitted != nil {
		close(m.admitted)
	}
	return true
}

// reserved reports whether a message fits what the key that has most must leave to all others together.
// That key could otherwise have their relays skipped, and so help a leader to hold their writes.
func (a *arrivals) reserved(m *longMessage) bool {
	const reserve = 4 << 20
	var most, others int64
	for _, bytes := range a.byKey {
		if most, others = max(most, bytes), others+min(most, bytes); others+m.size > reserve {
			return false
		}
	}
	return a.byKey[m.link.peer.Key] < most
}

func (a *arrivals) remove(m *longMessage) {
	p := m.party()
	if !a.parties[p][m] {
		a.waiting = slices.DeleteFunc(a.waiting, func(other *longMessage) bool { return other == m })
		return
	}
	a.bytes -= m.size
	if a.byKey[p.key] -= m.size; a.byKey[p.key] == 0 {
		delete(a.byKey, p.key)
	}
	if delete(a.parties[p], m); len(a.parties[p]) == 0 {
		delete(a.parties, p)
	}
}

// dropStopped ends the links that have room and bring nothing.
func (a *arrivals) dropStopped() {
	for _, messages := range a.parties {
		for m := range messages {
			if time.Since(*m.link.lastBytes.Load()) >= deadAfter {
				m.link.cancel(errStopped)
			}
		}
	}
}

func (k *link) noteBytes() { k.lastBytes.Store(new(time.Now())) }

// sate says whether a loop's core wants no more long messages for now.
func (l *Loop) sate(sated bool) {
	if sated != l.sated {
		l.shell.arrivals.change(func() { l.sated = sated })
	}
}
