package ledger

import "github.com/lockledger/lockledger/internal/protocol/wire"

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
