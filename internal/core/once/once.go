// Package once keeps a job from being paid twice because its call waited so
// long that the id lapsed. An id with an open ticket cannot lapse, so the danger
// is the time before that: in a lower shard's queue, or in an outage. A call that
// waits therefore looks at its id now and then. If it could not, it asks whether the id has lapsed since.
package once

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// The first look must be certified this soon. A tenth of the window is left for clocks that differ.
	firstWithin = wire.OnceWindow * 9 / 10
	// LookEvery leaves room for several looks to fail. Most calls end sooner.
	LookEvery = wire.OnceWindow / 6
)

// Watch follows one call's looks at one id. Its times are those of the client's clock.
type Watch struct {
	// Had the id been committed within a retention of the call, or since, the cluster would know that until then.
	until     time.Duration
	retention time.Duration
}

// NewWatch is for a call that is made now.
func NewWatch(now, retention time.Duration) Watch { return Watch{now + firstWithin, retention} }

// Unspent notes a look that found the id unspent, at some moment between these two.
func (w *Watch) Unspent(sent, certified time.Duration) {
	if w.Covers(certified) {
		w.until = max(w.until, sent+max(firstWithin, w.retention/2))
	}
}

// Covers reports whether a look or a ticket that was certified at this time would have found every such commit.
func (w *Watch) Covers(certified time.Duration) bool { return certified <= w.until }

// Dated is when a call would have been made that had this watch with no look.
func (w *Watch) Dated() time.Duration { return w.until - firstWithin }

// Unseen is how far back a look that is sent now must reach to mend the watch. If it finds
// that the id has not lapsed within that time, it counts for a call that was made now.
func (w *Watch) Unseen(now time.Duration) time.Duration {
	return (now + firstWithin - w.until) / 9 * 10
}
