package hold

import "github.com/lockledger/lockledger/internal/protocol/wire"

// prune drops the waiting relays of a closed link, but for those up to its last release.
// Nobody will repeat that, and without it what the session has asked for stays locked for its lease.
func (r *Rule) prune(s *session) {
	last := s.lastRelease()
	r.drop(s, func(o *relay) bool { return !o.open && o.stampedIn == 0 && o.Number > last })
	if r.next(s) == nil {
		r.dequeue(s)
		r.retire(s)
	}
}

// lastRelease is the last frame that ends a request, of those that follow the log without a gap.
// It is zero if no request can reach the log through this witness, since the session has not begun.
func (s *session) lastRelease() uint64 {
	if s.stamped == 0 && s.offered == 0 {
		return 0
	}
	frames, n := s.frames[s.find(s.stamped+1):], 0
	for n < len(frames) && frames[n].Number == s.stamped+1+uint64(n) {
		n++
	}
	for n--; n >= 0; n-- {
		if endsRequest(&frames[n].Frame) {
			return frames[n].Number
		}
	}
	return 0
}

func endsRequest(f *wire.Frame) (ends bool) {
	var op wire.Op
	_ = op.ReadEach(f.Ops, func() bool { // nonsense ends nothing
		ends = op.Verb == wire.Release || op.Verb.Commits() || op.Verb == wire.Abandon
		return !ends
	})
	return ends
}
