package hold

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds a leader that only the witnesses can reach. Relays keep the shard going, but slowly.

// Clients can say what they like, and may reach no other leader either. So each
// change for this reason doubles the time until the next, up to this.
const longestPause = 10 * time.Minute

type reach struct {
	// census holds the active sessions, for Patience after one has said that it has no link.
	census map[wire.SessionID]voice
	began  time.Duration

	pause, askedAt time.Duration
}

type voice struct {
	key      sig.PublicKey
	unlinked bool // it said so of its last frame in the log
}

// begin starts a census, unless one is under way or would come too soon.
func (c *reach) begin(now time.Duration) {
	if c.census == nil && now >= c.askedAt+c.pause {
		c.census, c.began = map[wire.SessionID]voice{}, now
	}
}

// count is given each part in the log, with what was relayed in its session's name. A barred session has
// no vote, and a gateway votes for its workers. Only a link that had the frame before the log speaks for it.
func (c *reach) count(p *ledger.Part, relayed []*session) {
	if c.census != nil && p.Renewed == p.Frame && p.Via == nil {
		c.census[p.Session] = voice{p.Key, slices.ContainsFunc(relayed, func(s *session) bool {
			o := s.at(p.Frame)
			return p.Frame <= s.unlinked && o != nil && o.Digest() == p.Digest
		})}
	}
}

// endCensus ends a census that is due, and reports whether most sessions of most keys have no link.
func (c *reach) endCensus(now time.Duration) (cutOff bool) {
	if now-c.began < Patience {
		return false
	}
	margins := map[sig.PublicKey]int{}
	for _, v := range c.census {
		margins[v.key] += vote(v.unlinked)
	}
	margin := 0
	for _, m := range margins {
		margin += vote(m > 0)
	}
	c.census = nil
	if margin <= 0 {
		return false
	}
	if now-c.askedAt > 2*longestPause {
		c.pause = 0
	}
	c.pause, c.askedAt = min(max(2*c.pause, Patience), longestPause), now
	return true
}

func vote(yes bool) int {
	if yes {
		return 1
	}
	return -1
}
