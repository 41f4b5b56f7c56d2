package audit

import (
	"maps"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file adds up the provider's shares of a carried call's rounds. Each is timed at a gateway, in its own shard's log.

// callID is what all the reports of one call share.
type callID struct {
	key         sig.PublicKey
	lead        uint64
	took, doubt time.Duration
}

// chargedRound is one whose call has yet to be reported.
type chargedRound struct{ charged, called time.Duration }

// otherRounds is the provider's share of the rounds that overlapped a call's leading one, and of the rest.
type otherRounds struct{ beside, apart time.Duration }

// carriedCall is a late one, of whose leading round too little is charged.
type carriedCall struct {
	row
	id      callID
	charged time.Duration
}

// noteRound follows the charge for a request's first answer.
func (s *session) noteRound(r *request) {
	if r.role != wire.Following || r.charged == 0 || !s.named {
		return
	}
	if s.rounds == nil {
		s.rounds = map[lead]chargedRound{}
	}
	s.rounds[lead{r.op, r.class == commits || r.class == releases}] = chargedRound{r.charged, r.called}
}

// forgetRounds allows for a call that then waits for a lock in another shard.
func (s *session) forgetRounds() {
	maps.DeleteFunc(s.rounds, func(_ lead, r chargedRound) bool { return s.clock-r.called > time.Hour })
}

// joinRounds takes the reports that say which calls a session's rounds were part of.
func (m *meter) joinRounds(s *session, calls []wire.Call) {
	for _, c := range calls {
		key := lead{c.Op, c.Kind == wire.CallEnd}
		if round, ok := s.rounds[key]; ok && m.chargedRound != nil && c.Took > m.ReplyTime {
			m.mu.Lock()
			m.chargedRound(callID{s.author.Key, c.Rounds &^ wire.BesideLead, c.Took, c.Doubt}, c.Rounds&wire.BesideLead != 0, round.charged)
			m.mu.Unlock()
		}
		delete(s.rounds, key)
	}
}

func (c *Claimant) addRound(id callID, besideLead bool, charged time.Duration) {
	sum := c.rounds[id]
	if besideLead {
		sum.beside += charged
	} else {
		sum.apart += charged
	}
	c.rounds[id] = sum
}

func (c *Claimant) judgeCarried() {
	for _, call := range c.carried {
		if others := c.rounds[call.id]; max(call.charged, others.beside)+others.apart > c.tally.ReplyTime {
			c.counts[call.row].Late++
		} else {
			c.counts[call.row].LateApart++
		}
	}
	c.carried = nil
}
