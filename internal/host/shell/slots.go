package shell

import (
	"container/list"
	"errors"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file shares a node's open files and memory between clients' links. One key may take
// all that is free, since all workers may share it. It gives some back when another needs them.

const (
	// A key that has more than this many times another's links makes way for it.
	greed = 7
	// About what an idle link takes, nearly all of it in TLS.
	perLink = 12 << 10
	// Links may have the memory divided by this whatever else fills it, so that a full node can still be relieved.
	linksShare = 8
	// New links are refused beyond the collector's limit. Idle ones stay, since to a witness a holder's looks idle.
	refusePercent = 90
)

var errMadeWay = errors.New("its key has far more links than another that needs one")

// Memory returns the bytes that a process could not do without, and its limit.
type Memory func() (used, limit int64)

type slots struct {
	memory Memory // nil if only files count
	files  int
	staff  int // more for operators, once the others are taken: only they can evict a crowd

	mu          sync.Mutex
	used, extra int
	byKey       map[sig.PublicKey]*list.List // of *slot, oldest first
}

type slot struct {
	socket *socket
	key    sig.PublicKey
	place  *list.Element // nil for one of the staff's
	freed  bool
}

// take returns a slot for a client's link, or else the reason why there is none.
func (s *slots) take(client core.Peer, link *socket) (*slot, answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := &slot{socket: link, key: client.Key}
	if verdict := s.room(); verdict != welcome {
		if client.Role == cluster.Operator && s.extra < s.staff {
			s.extra++
			return taken, welcome
		}
		if !s.makeWay(client.Key) {
			return nil, verdict
		}
	}
	if s.byKey == nil {
		s.byKey = map[sig.PublicKey]*list.List{}
	}
	if s.byKey[client.Key] == nil {
		s.byKey[client.Key] = list.New()
	}
	taken.place, s.used = s.byKey[client.Key].PushBack(taken), s.used+1
	return taken, welcome
}

func (s *slots) room() answer {
	switch {
	case s.used >= s.files:
		return crowded
	case s.lacksMemory():
		return noMemory
	}
	return welcome
}

func (s *slots) lacksMemory() bool {
	if s.memory == nil {
		return false
	}
	used, limit := s.memory()
	links, share := int64(s.used)*perLink, limit/linksShare
	return links >= core.NewBudget(limit, 1).Links || links > share && used >= limit/100*refusePercent
}

// makeWay closes a link of the largest key, if that is greedy beside this one. It is
// one that came last, and of those the longest silent, since a holder keeps renewing.
func (s *slots) makeWay(key sig.PublicKey) bool {
	own, largest := 1, list.New()
	if links := s.byKey[key]; links != nil {
		own += links.Len()
	}
	for _, links := range s.byKey {
		if links.Len() > largest.Len() {
			largest = links
		}
	}
	if largest.Len() <= greed*own {
		return false
	}
	e := largest.Back()
	quietest := slotAt(e)
	for range largest.Len() / (greed + 1) {
		if other := slotAt(e); other.socket.lastHeard().Before(quietest.socket.lastHeard()) {
			quietest = other
		}
		e = e.Prev()
	}
	s.evict(quietest)
	return true
}

func slotAt(e *list.Element) *slot {
	link, _ := e.Value.(*slot)
	return link
}

func (s *slots) evict(link *slot) {
	link.socket.drop(errMadeWay)
	s.free(link)
}

// give is called once a link has ended. The slot is nil if it had none.
func (s *slots) give(link *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free(link)
}

func (s *slots) free(link *slot) {
	switch {
	case link == nil:
		return
	case link.freed:
	case link.place == nil:
		s.extra--
	default:
		links := s.byKey[link.key]
		if links.Remove(link.place); links.Len() == 0 {
			delete(s.byKey, link.key)
		}
		s.used--
	}
	link.freed = true
}
