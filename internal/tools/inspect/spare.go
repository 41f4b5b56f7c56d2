package inspect

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// This file decides whether a shard could carry on without one of its witnesses.

const (
	// Clients that write dial a restarted witness within 10 s, each in its own time. Those that have lost
	// a majority of their links dial at once, and so do all whose frames the handshakes have made overdue.
	redialledWithin = 15 * time.Second
	// So many sessions cost a restarted witness about a third of a second of one core.
	manySessions = 500
)

// awaitingClients names the witnesses that a crowd is still dialling. No other should stop meanwhile.
func awaitingClients(shards []Shard) (names []string) {
	sessions := map[string]int{}
	for i := range shards {
		for _, name := range shards[i].names(shards[i].restarting) {
			if sessions[name] += shards[i].Sessions; sessions[name] >= manySessions && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// restarting reports whether a witness has just started, or has just stopped and so may be about to.
func (s *Shard) restarting(w *Seat) bool {
	if w.reachable() {
		return w.Awake < redialledWithin
	}
	return s.count(func(peer *Seat) bool { ago, heard := peer.Heard[w.Name]; return heard && ago < redialledWithin }) > 0
}

// canSpare reports whether a quorum of the others keep up, and hear the leader and each other. A witness
// stores a batch only with a quorum's echoes, so one that hears fewer of the rest is no help.
func (s *Shard) canSpare(stopped *Seat) bool {
	if set, _ := reportedSet(s.Witnesses); set != s.file.Set() {
		return false // the shard has just gone on to witnesses that were not asked
	}
	rest := s.names(func(w *Seat) bool { return w != stopped && s.carries(w) && !w.NoSpare() && w.hearsLeader() })
	for len(rest) >= s.Quorum {
		linked := s.names(func(w *Seat) bool { return slices.Contains(rest, w.Name) && s.heardAmong(w, rest) >= s.Quorum-1 })
		if len(linked) == len(rest) {
			return s.outlasts(rest)
		}
		rest = linked
	}
	return false
}

// hearsLeader is false for a witness that gets the log only from its peers. It keeps up, but countersigns for nobody.
func (w *Seat) hearsLeader() bool {
	_, hears := w.Coordinators[w.Leader]
	return hears
}

// heardAmong returns how many of the named witnesses one hears.
func (s *Shard) heardAmong(w *Seat, names []string) int {
	return s.count(func(other *Seat) bool {
		return slices.Contains(names, other.Name) && slices.Contains(w.Hears, other.Name)
	})
}

// adviseOnLinks names the links that are down between working witnesses, or to their leader.
func adviseOnLinks(shards []Shard) (advice []string) {
	for i := range shards {
		s := &shards[i]
		for n := range s.Witnesses {
			w := &s.Witnesses[n]
			unheard := s.names(func(other *Seat) bool { return other != w && s.follows(other) && !slices.Contains(w.Hears, other.Name) })
			if !w.hearsLeader() {
				unheard = append(unheard, w.Leader)
			}
			if s.follows(w) && len(unheard) > 0 {
				advice = append(advice, fmt.Sprintf("%s does not hear %s in shard %d. Check the network between them", w.Name, strings.Join(unheard, ", "), s.Number))
			}
		}
	}
	return advice
}
