package shell

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// This file takes room back from unfinished long messages, when another message has none. How long a message keeps its room
// would otherwise be up to its sender. A relay that loses its room is skipped, and any other message ends its link.

const (
	// A message has stopped if it goes for slowAfter without another of this many parts. At that pace it would take four minutes.
	strides    = 256
	slowAfter  = time.Second
	watchEvery = slowAfter / 10
)

var errDisplaced = errors.New("it was slow to send a long message whose room others need")

// add is given the message's bytes as they come.
func (m *longMessage) add(b []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.dropped {
		return
	}
	if m.bytes == nil {
		m.bytes = make([]byte, 0, min(m.size, fullFrame))
	} else if len(m.bytes)+len(b) > cap(m.bytes) {
		m.bytes = append(make([]byte, 0, m.size), m.bytes...)
	}
	stride, had := int(m.size/strides), len(m.bytes)
	if m.bytes = append(m.bytes, b...); len(m.bytes)/stride > had/stride {
		m.advancedAt = time.Now()
	}
}

// whole follows the last add.
func (m *longMessage) whole() (bytes []byte, dropped bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes, m.dropped
}

// progress reports whether bytes of the message have yet to come, and whether it has stopped.
func (m *longMessage) progress(now time.Time) (unfinished, stopped bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	unfinished = int64(len(m.bytes)) < m.size
	return unfinished, unfinished && now.Sub(m.advancedAt) >= slowAfter
}

// watch runs for as long as messages wait. The first of each party may displace others.
func (a *arrivals) watch() {
	a.watching = false
	if !slices.ContainsFunc(a.waiting, func(m *longMessage) bool { return !m.link.loop.sated }) {
		return
	}
	a.dropStopped()
	a.waiting = slices.DeleteFunc(a.waiting, a.admit)
	tried := map[party]bool{}
	for _, m := range slices.Clone(a.waiting) {
		if m.link.loop.sated || tried[m.party()] {
			continue
		}
		if tried[m.party()] = true; a.displace(m) {
			a.leaveQueue(m)
		}
	}
}

// force finds room for a message that cannot wait, and reports whether it has.
func (a *arrivals) force(m *longMessage) bool {
	if m.link.loop.sated {
		return false
	}
	a.dropStopped()
	return a.displace(m)
}

// dropStopped drops the messages that have stopped.
func (a *arrivals) dropStopped() {
	now, losers := time.Now(), map[party]bool{}
	for p, messages := range a.parties {
		for m := range messages {
			if _, stopped := m.progress(now); stopped {
				a.drop(m)
				losers[p] = true
			}
		}
	}
	a.sendBack(losers)
}

// displace gives m the room of the latest unfinished messages of the key that has most, and reports whether it could.
//
// That key gives way at once if it has over twice as much as m's would, unless m can wait and its party is being read.
// Otherwise only messages that have taken longer than slowAfter do, and only for one other in that time.
// So on a thin link, where all are slow, all but the latest are finished.
func (a *arrivals) displace(m *longMessage) bool {
	now, p, losers := time.Now(), m.party(), map[party]bool{}
	defer a.sendBack(losers)
	urgent, maySwap := m.skippable || len(a.parties[p]) == 0, now.Sub(a.swappedAt) >= slowAfter
	for before := a.bytes; !a.admit(m); {
		if a.bytes+m.size <= before {
			a.grant(m)
			break
		}
		switch loser := a.latestOfFullestKey(now); {
		case loser == nil:
			return false
		case urgent && a.byKey[loser.link.peer.Key] > 2*(a.byKey[p.key]+m.size):
			a.drop(loser)
			losers[loser.party()] = true
		case maySwap && now.Sub(loser.since) >= slowAfter:
			a.drop(loser)
			losers[loser.party()], a.swappedAt = true, now
		default:
			return false
		}
	}
	return true
}

// latestOfFullestKey returns the unfinished message that the key with most room has begun last, or nil.
func (a *arrivals) latestOfFullestKey(now time.Time) (latest *longMessage) {
	var most int64
	for _, bytes := range a.byKey {
		most = max(most, bytes)
	}
	for p, messages := range a.parties {
		if a.byKey[p.key] < most {
			continue
		}
		for m := range messages {
			if unfinished, _ := m.progress(now); unfinished && (latest == nil || m.since.After(latest.since)) {
				latest = m
			}
		}
	}
	return latest
}

// drop takes a message's room, and frees its bytes.
func (a *arrivals) drop(m *longMessage) {
	a.remove(m)
	m.mu.Lock()
	m.bytes, m.dropped = nil, true
	m.mu.Unlock()
	if !m.skippable {
		m.link.cancel(errDisplaced)
	}
}

// sendBack moves these parties' waiting messages to the end of the queue, the newest first. Senders often stop together,
// and each would have to be read before that shows. A message that has begun since then is not from one of them.
func (a *arrivals) sendBack(parties map[party]bool) {
	if len(parties) == 0 {
		return
	}
	back := slices.DeleteFunc(slices.Clone(a.waiting), func(m *longMessage) bool { return !parties[m.party()] })
	slices.SortFunc(back, func(a, b *longMessage) int { return cmp.Compare(b.number, a.number) })
	for _, m := range back {
		a.places++
		m.place, m.link.place.number = a.places, a.places
	}
	slices.SortFunc(a.waiting, byPlace)
}
