package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has what only readers outside the cluster ask.

// LastCertified is the time in the last certificate. Unlike Time, it follows clocks that are set back.
func (l *Ledger) LastCertified() int64 { return l.uptime.last }

// Pins yields each open request that another shard will decide, with its home there.
func (l *Ledger) Pins(yield func(pin, home wire.Ref) bool) {
	for _, s := range l.sessions {
		for _, req := range s.requests.Sorted() {
			if req.hasHome() && !yield(l.ref(req), req.cross.home) {
				return
			}
		}
	}
}

// Home returns the home of an open request, if that is a pin.
func (l *Ledger) Home(pin wire.Ref) (home wire.Ref, _ bool) {
	if req := l.request(pin); req != nil && req.hasHome() {
		return req.cross.home, true
	}
	return home, false
}

// Decided reports whether a transfer is committed at this home, and may not have reached its pins.
func (l *Ledger) Decided(home wire.Ref) bool { return l.recall(home).legs != nil }

// UnprovedKeys counts the sessions whose Holder is Unproved.
func (l *Ledger) UnprovedKeys() (n int) {
	for _, s := range l.sessions {
		if s.unproved {
			n++
		}
	}
	return n
}

// Matches fails unless a reader is shown the same by both ledgers. The rest of a state bears only on later batches' roots, which a replay checks.
func (l *Ledger) Matches(o *Ledger) error {
	switch {
	case l.Tip() != o.Tip() || l.time != o.time || l.LastCertified() != o.LastCertified():
		return errors.New("its batch or time differs")
	case !maps.Equal(l.revoked, o.revoked):
		return errors.New("its revoked keys differ")
	case !maps.EqualFunc(l.sessions, o.sessions, (*session).matches) || !maps.Equal(maps.Collect(l.Pins), maps.Collect(o.Pins)):
		return errors.New("its sessions differ")
	}
	records := 0
	for r := range l.Records {
		other, found := o.Record(r.Name)
		if records++; !found || r.Entry != other.Entry || !bytes.Equal(r.Value, other.Value) || !slices.Equal(slices.Collect(r.Tickets), slices.Collect(other.Tickets)) {
			return fmt.Errorf("its record %q differs", r.Name)
		}
	}
	for range o.Records {
		records--
	}
	if records != 0 {
		return errors.New("it lacks a record")
	}
	return nil
}

func (s *session) matches(o *session) bool {
	return s.key == o.key && s.start == o.start && s.stamp == o.stamp && s.evicted == o.evicted && s.dropped == o.dropped &&
		slices.EqualFunc(s.requests.Sorted(), o.requests.Sorted(), func(a, b *request) bool { return a.op == b.op }) &&
		maps.EqualFunc(s.remembered, o.remembered, func(a, b remembered) bool { return bytes.Equal(a.legs, b.legs) })
}
