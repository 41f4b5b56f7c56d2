package shell

import (
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file shares a node's open files and memory between clients' links. One key may take most of what is free,
// since all workers may share it. No link is ever taken back, since any may be a holder's, and to a witness those look idle.

const (
	// A key may have this many times the links that it leaves free.
	greed = 7
	// About what an idle link takes, nearly all of it in TLS.
	perLink = 12 << 10
	// Links may have the memory divided by this whatever else fills it, so that a full node can still be relieved.
	linksShare = 8
	// New links are refused beyond the collector's limit.
	refusePercent = 90
)

// Memory returns the bytes that a process could not do without, and its limit.
type Memory func() (used, limit int64)

type slots struct {
	memory Memory // nil if only files count
	files  int
	staff  int // more for operators, once the others are taken: only they can evict a crowd

	mu          sync.Mutex
	used, extra int
	byKey       map[sig.PublicKey]int
}

type slot struct {
	key   sig.PublicKey
	staff bool
}

// take returns a slot for a client's link, or else the reason why there is none.
func (s *slots) take(client core.Peer) (*slot, answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if verdict := s.room(s.byKey[client.Key]); verdict != welcome {
		if client.Role != cluster.Operator || s.extra >= s.staff {
			return nil, verdict
		}
		s.extra++
		return &slot{staff: true}, welcome
	}
	if s.byKey == nil {
		s.byKey = map[sig.PublicKey]int{}
	}
	s.byKey[client.Key]++
	s.used++
	return &slot{key: client.Key}, welcome
}

// room says whether a key that has so many links may open another.
func (s *slots) room(own int) answer {
	switch {
	case own/greed >= s.files-s.used:
		return crowded
	case s.lacksMemory(own):
		return noMemory
	}
	return welcome
}

func (s *slots) lacksMemory(own int) bool {
	if s.memory == nil {
		return false
	}
	used, limit := s.memory()
	links := int64(s.used) * perLink
	if int64(own/greed)*perLink >= core.NewBudget(limit, 1).Links-links {
		return true
	}
	return links > limit/linksShare && used >= limit/100*refusePercent && !s.owesRoom(own)
}

// owesRoom reports whether a key is one of those that lack their share beside the largest, which may have come before the memory filled.
func (s *slots) owesRoom(own int) bool {
	largest := 0
	for _, links := range s.byKey {
		largest = max(largest, links)
	}
	return own < largest && s.used-largest < largest/greed
}

// give is called once a link has ended. The slot is nil if it had none.
func (s *slots) give(link *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case link == nil:
	case link.staff:
		s.extra--
	default:
		s.used--
		if s.byKey[link.key]--; s.byKey[link.key] == 0 {
			delete(s.byKey, link.key)
		}
	}
}
