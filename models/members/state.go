package main

import (
	"iter"
	"math/bits"
)

const (
	capN, capSet, capEpoch, capHeader, capViewChange = 7, 4, 10, 28, 64

	none  = 255 // no echo yet in the promised epoch
	muted = 254 // resumed on a marker: no echo until a later epoch
)

// A group has one bit for each witness.
type group uint8

func one(w uint8) group          { return 1 << w }
func (g group) has(w uint8) bool { return g>>w&1 == 1 }
func (g group) size() int        { return bits.OnesCount8(uint8(g)) }
func (g group) first() uint8     { return uint8(bits.TrailingZeros8(uint8(g))) }

func (g group) each() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for g != 0 && yield(g.first()) {
			g &= g - 1
		}
	}
}

func (g group) String() (names string) {
	for w := range g.each() {
		names += string(rune('A' + w))
	}
	return names
}

// The owner has signed all these sets from the start. Set 0 is in force, and each other one is an order.
var (
	members  []group
	everyone group
)

func f(set uint8) int { return members[set].size() / 2 }

type witness struct {
	set, promise, tip uint8 // on its disk; epochs count from 0 in each set
	flagged           bool  // on its disk: epoch rule 10's mark of an empty start
	floor             uint8 // beside its key: it takes no part in a lower set
	echo, run         uint8
	good              bool
	left              marker // on a machine that it has moved away from

	// Facts about its whole past, which no witness can read.
	preVoted [capSet]uint8 // 1 + its highest promise in each set that it ever entered
	damaged  [capSet]bool
	replaced uint8 // a bit for each set in which f+1 peers have listed a run after its first
}

type marker struct {
	valid, seeded           bool
	set, promise, tip, stop uint8
	headers                 uint8 // how many there were when it left
}

type header struct {
	set, epoch, parent, index uint8
	newView                   bool
	order                     uint8 // not 0: this is a stop, and hands over to that set
	late                      bool  // it is above its own set's stop
	hasty                     bool  // a stop that lists no majority, though nobody has restarted since its last view change
	listed                    group // a stop: whose present boot nonce it holds
	seeded                    group // a stop: whose present machine has the seed of its first run
	fresh, echoes             group
	certified                 uint8  // 1 + the lowest epoch that certifies it, or 0
	line                      uint32 // itself and its ancestors
	signers                   [capEpoch]group
}

// A view change records the true runs at signing. Which of them it lists, and which order it names, is left to
// the adversary until it is used.
type viewChange struct {
	set, epoch, by, tip uint8
	good, flagged       bool
	run                 [capN]uint8
}

// Every echo, view change and countersignature stays usable for ever. The coordinator has no state: it may
// build any header at any time.
type state struct {
	w                [capN]witness
	nh, ns, restarts uint8
	h                [capHeader]header
	viewChanges      [capViewChange]viewChange
}

func initial() (s state) {
	s.nh = 1
	s.h[0] = header{newView: true, echoes: members[0], certified: 1, line: 1}
	for w := range everyone.each() {
		if members[0].has(w) {
			s.w[w] = witness{good: true, preVoted: [capSet]uint8{1}}
		} else {
			s.w[w] = witness{echo: none, flagged: off.keepFlag}
		}
	}
	return s
}

func (s *state) extends(h, ancestor uint8) bool { return s.h[h].line>>ancestor&1 == 1 }

// voters returns the members that work in a set now, and those of them in good standing.
func (s *state) voters(set uint8) (all, good group) {
	for w := range members[set].each() {
		if x := &s.w[w]; x.set == set && x.floor <= set {
			all |= one(w)
			if x.good {
				good |= one(w)
			}
		}
	}
	return all, good
}
