package core

import (
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file remembers which clients' keys have come with a program that is ready for later rules.
// An idle client has no link after a restart, so only a key's absence from here can give it away.

// The topics of the queries about that. Each has a Lot as its argument.
const (
	// SightedTopic is a gateway's or an agent's word that its callers' keys know the Lot's rules.
	SightedTopic = "sighted"
	// UnsightedTopic asks a witness for the Lot of those keys that it has not seen to know them.
	UnsightedTopic = "unsighted"
	MaxLot         = 512
)

// maxSightings bounds the memory at a few MiB. Keys beyond it count as not seen.
const maxSightings = 1 << 16

// Lot is at most MaxLot keys.
type Lot struct {
	Rules uint16          `json:"rules"`
	Keys  []sig.PublicKey `json:"keys"`
	// UnnamedAgents, in an answer, are the keys of the question that an agent without an agent's name has last reported with.
	UnnamedAgents []sig.PublicKey `json:"unnamed_agents,omitempty"`
}

// Sightings has the keys that are known to have had this program's rules since it started. The zero value is empty, and any goroutine may use it.
type Sightings struct {
	mu    sync.Mutex
	rules map[sig.PublicKey]uint16
	order []sig.PublicKey
	next  int // in order, for NextLot
}

// Note takes the rules that some keys' programs know.
func (s *Sightings) Note(rules uint16, keys ...sig.PublicKey) {
	if rules < cluster.KnownRules {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rules == nil {
		s.rules = map[sig.PublicKey]uint16{}
	}
	for _, key := range keys {
		if s.rules[key] == 0 {
			if len(s.order) == maxSightings {
				continue
			}
			s.order = append(s.order, key)
		}
		s.rules[key] = max(s.rules[key], rules)
	}
}

// Unsighted returns what is left of a lot without the keys that have been seen to know its rules.
func (s *Sightings) Unsighted(l Lot) Lot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Lot{Rules: l.Rules, Keys: slices.DeleteFunc(slices.Clone(l.Keys), func(key sig.PublicKey) bool { return s.rules[key] >= l.Rules })}
}

// NextLot goes through the keys over and over, so that a witness which restarts hears of each again.
func (s *Sightings) NextLot() Lot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == len(s.order) {
		s.next = 0
	}
	from := s.next
	s.next = min(from+MaxLot, len(s.order))
	return Lot{Rules: cluster.KnownRules, Keys: slices.Clone(s.order[from:s.next])}
}
