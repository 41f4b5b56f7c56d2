package shell

import (
	"cmp"
	"context"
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

// arrivals counts the long messages that are being read, or wait for the core.
type arrivals struct {
	room int64

	mu      sync.Mutex
	bytes   int64
	byKey   map[sig.PublicKey]int64
	parties map[party]map[*longMessage]bool // those that have room
	waiting []*longMessage                  // by their links' places
	places  uint64                          // given so far

	watching  bool      // see watch
	swappedAt time.Time // see displace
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

// longMessage has room for its whole length, or waits for that. The room can be taken back until its last byte has come.
type longMessage struct {
	link      *link
	size      int64
	skippable bool // its link can go on without it
	// done gives its room or place back. The end of its link does that too.
	done func()

	// The arrivals guard these.
	admitted chan struct{}
	place    uint64
	number   uint64    // among all that have waited
	since    time.Time // it has had room

	mu         sync.Mutex
	bytes      []byte
	dropped    bool
	advancedAt time.Time // see strides
}

func (m *longMessage) party() party { return party{m.link.peer.Key, m.size > fullFrame} }

// try takes room for a message if there is any, and otherwise returns nil. The caller calls done once the core has the message.
func (a *arrivals) try(k *link, size int, skippable bool) *longMessage {
	m := &longMessage{link: k, size: int64(size), skippable: skippable}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.admit(m) && (!skippable || !a.force(m)) {
		return nil
	}
	m.done = a.until(m)
	return m
}

// await is try, but waits for room. It returns nil if the link ends first.
func (a *arrivals) await(k *link, size int) *longMessage {
	m := &longMessage{link: k, size: int64(size), admitted: make(chan struct{})}
	a.change(func() {
		if a.places++; k.place.left <= 0 {
			k.place = place{a.places, perPlace}
		}
		k.place.left -= size
		m.place, m.number = k.place.number, a.places
		i, _ := slices.BinarySearchFunc(a.waiting, m, byPlace)
		a.waiting = slices.Insert(a.waiting, i, m)
	})
	m.done = a.until(m)
	select {
	case <-m.admitted:
		return m
	case <-k.ctx.Done():
		return nil
	}
}

func byPlace(a, b *longMessage) int { return cmp.Compare(a.place, b.place) }

// until returns a message's done.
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
	if len(a.waiting) > 0 && !a.watching {
		a.watching = true
		time.AfterFunc(watchEvery, func() { a.change(a.watch) })
	}
}

// admit lets the last message pass the room, so that the largest has its turn. A party that has none may go further.
func (a *arrivals) admit(m *longMessage) bool {
	p := m.party()
	over := a.bytes - a.room
	full := over >= wire.MaxClientMessage || over >= 0 && len(a.parties[p]) > 0
	if m.link.loop.sated || full && !a.reserved(m) {
		return false
	}
	a.grant(m)
	return true
}

func (a *arrivals) grant(m *longMessage) {
	p := m.party()
	if a.parties[p] == nil {
		a.parties[p] = map[*longMessage]bool{}
	}
	a.bytes, a.parties[p][m] = a.bytes+m.size, true
	a.byKey[p.key] += m.size
	m.since = time.Now()
	if m.advancedAt = m.since; m.admitted != nil {
		close(m.admitted)
	}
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
		a.leaveQueue(m)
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

func (a *arrivals) leaveQueue(m *longMessage) {
	a.waiting = slices.DeleteFunc(a.waiting, func(other *longMessage) bool { return other == m })
}

// sate says whether a loop's core wants no more long messages for now.
func (l *Loop) sate(sated bool) {
	if sated != l.sated {
		l.shell.arrivals.change(func() { l.sated = sated })
	}
}
