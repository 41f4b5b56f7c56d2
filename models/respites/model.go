// Package respites model-checks the rule that a holder stops before its locks can expire, though it lives on
// witnesses' respites. It shares no code with the product: docs/epochs.md gives the rules.
//
// It begins at a holder's last certified renewal and runs without end, for three witnesses. Any answer may be
// late or lost, a witness may restart or reboot at any time, and the leader keeps every notice for ever.
// A witness may refuse any plea. Clocks run at one rate: models/sessions has their drift, and later renewals.
// A plea arrives at once. The dating of late ones is left to TestNoRespiteEndsBeforeItsHolderStopsCountingIt.
//
//	go test ./models/respites -v
package respites

import (
	"fmt"
	"slices"
)

const (
	witnesses, quorum = 3, 2
	// In ticks.
	lease, respite = 3, 2
	// Times that have passed are told apart only up to this.
	long = 2
)

type safeguard string

const (
	keepWord     safeguard = "a witness signs no notice during its respite"
	markRespite  safeguard = "the marker has a respite before it leaves"
	waitAtReboot safeguard = "a witness without a marker waits out any respite"
	fromAsking   safeguard = "the holder counts a respite from its plea"
	inTime       safeguard = "the holder counts only a respite that cannot follow a notice"
	majority     safeguard = "the holder needs f+1 respites"
	countNotice  safeguard = "a notice changes its witness's count"
	markNotice   safeguard = "the marker has that count before the notice leaves"
	newCount     safeguard = "a witness without a marker has a new count"
	onlyGood     safeguard = "only a run in good standing signs notices"
	lastCounted  safeguard = "the holder compares with a respite that counted"
	timeNotice   safeguard = "a notice ends its witness's time without one"
	markTime     safeguard = "the marker has that time before the notice leaves"
	newTime      safeguard = "a witness without a marker counts that time from its start"
	coversGap    safeguard = "that time must reach back into the lease or the last respite"
)

var safeguards = []safeguard{keepWord, markRespite, waitAtReboot, fromAsking, inTime, majority, countNotice, markNotice, newCount, onlyGood, lastCounted, timeNotice, markTime, newTime, coversGap}

// seat is all that concerns one witness. Its times are the ticks that are left.
type seat struct {
	quiet   uint8 // of its word
	marked  uint8 // of its word, by its marker
	noticed bool
	answer  uint8 // of the respite that is on its way, or zero
	counted uint8 // of the last that the holder has counted
	// The count of notices as each knows it, or zero. Only equality matters, so rename keeps the values few.
	counts [4]uint8
	// The ticks since its last notice, as it, its marker and its answer have them.
	since [3]uint8
	// The ticks since the lease and the respites that the holder has counted ended.
	gap uint8
}

const (
	ofWitness = iota
	ofMarker
	ofAnswer
	ofHolder

	unusedCount = 5
)

func (w *seat) rename() {
	var names [unusedCount + 1]uint8
	last := uint8(0)
	for i, count := range w.counts {
		if count != 0 && names[count] == 0 {
			last++
			names[count] = last
		}
		w.counts[i] = names[count]
	}
}

type state struct {
	lease, trust uint8
	seats        [witnesses]seat
}

// unsafe means that an expiry is possible while the holder works.
func (s state) unsafe() bool { return s.notices() >= quorum && s.trust > 0 }

func (s state) notices() (notices int) {
	for _, w := range s.seats {
		if w.noticed {
			notices++
		}
	}
	return notices
}

// key is the same for states that differ only in the order of the witnesses.
func (s state) key() (key [witnesses + 1]uint64) {
	for n, w := range s.seats {
		for _, field := range slices.Concat([]uint8{w.quiet, w.marked, w.answer, w.counted, w.gap}, w.counts[:], w.since[:]) {
			key[n] = key[n]<<3 | uint64(field)
		}
		if key[n] <<= 1; w.noticed {
			key[n]++
		}
	}
	slices.Sort(key[:witnesses])
	key[witnesses] = uint64(s.lease)<<8 | uint64(s.trust)
	return key
}

type model struct{ without safeguard }

func (m model) keeps(g safeguard) bool { return g != m.without }

// steps offers each step, with a text that is formatted with its witness.
func (m model) steps(s state, offer func(text string, witness int, next state)) {
	offer("a tick passes%.0v", 0, m.tick(s))
	for n, w := range s.seats {
		with := func(text string, change func(*seat)) {
			next := s
			change(&next.seats[n])
			next.seats[n].rename()
			offer(text, n, next)
		}
		with("witness %d gives a respite", func(w *seat) {
			w.counts[ofAnswer], w.since[ofAnswer] = w.counts[ofWitness], w.since[ofWitness]
			if w.quiet, w.answer = respite, respite; m.keeps(markRespite) {
				w.marked = respite
			}
		})
		with("witness %d restarts", func(w *seat) {
			w.quiet, w.counts[ofWitness], w.since[ofWitness] = w.marked, w.counts[ofMarker], w.since[ofMarker]
		})
		with("witness %d reboots", func(w *seat) {
			if w.quiet, w.marked = 0, 0; m.keeps(waitAtReboot) {
				w.quiet, w.marked = respite, respite
			}
			count := uint8(unusedCount)
			if !m.keeps(newCount) {
				count = max(w.counts[ofHolder], 1)
			}
			w.counts[ofWitness], w.counts[ofMarker] = count, count
			if w.since[ofWitness], w.since[ofMarker] = long, long; m.keeps(newTime) {
				w.since[ofWitness], w.since[ofMarker] = 0, 0
			}
		})
		if s.lease == 0 && (w.quiet == 0 || !m.keeps(keepWord)) {
			with("witness %d signs a notice", func(w *seat) {
				if w.noticed = true; m.keeps(countNotice) {
					w.counts[ofWitness] = unusedCount
				}
				if m.keeps(markNotice) {
					w.counts[ofMarker] = w.counts[ofWitness]
				}
				if m.keeps(timeNotice) {
					w.since[ofWitness] = 0
				}
				if m.keeps(markTime) {
					w.since[ofMarker] = 0
				}
			})
			if !m.keeps(onlyGood) {
				with("witness %d signs a notice in a run that ends without having replaced its marker", func(w *seat) { w.noticed = true })
			}
		}
		if w.answer > 0 {
			offer("the holder hears witness %d", n, m.hear(s, n))
		}
	}
}

func (m model) tick(s state) state {
	left := []*uint8{&s.lease, &s.trust}
	for n := range s.seats {
		w := &s.seats[n]
		w.since[ofWitness], w.since[ofMarker] = min(w.since[ofWitness]+1, long), min(w.since[ofMarker]+1, long)
		if s.lease == 0 && w.counted == 0 {
			w.gap = min(w.gap+1, long)
		}
		if left = append(left, &w.quiet, &w.marked, &w.counted); m.keeps(fromAsking) {
			left = append(left, &w.answer)
		}
	}
	for _, ticks := range left {
		*ticks = max(*ticks, 1) - 1
	}
	for n := range s.seats {
		if w := &s.seats[n]; w.answer == 0 { // nobody reads these now
			w.counts[ofAnswer], w.since[ofAnswer] = 0, 0
			w.rename()
		}
	}
	return s
}

func (m model) hear(s state, n int) state {
	w := &s.seats[n]
	counts := s.lease > 0 || w.counted > 0 || w.counts[ofAnswer] == w.counts[ofHolder] || !m.keeps(inTime)
	counts = counts || w.since[ofAnswer] > w.gap || w.since[ofAnswer] > 0 && !m.keeps(coversGap)
	if counts {
		w.counted, w.gap = max(w.counted, w.answer), 0
	}
	if counts || !m.keeps(lastCounted) {
		w.counts[ofHolder] = w.counts[ofAnswer]
	}
	w.answer, w.counts[ofAnswer], w.since[ofAnswer] = 0, 0, 0
	w.rename()
	var ends [witnesses]uint8
	for n, w := range s.seats {
		ends[n] = w.counted
	}
	slices.Sort(ends[:])
	enough := ends[witnesses-quorum]
	if !m.keeps(majority) {
		enough = ends[witnesses-quorum+1]
	}
	if s.trust > 0 {
		s.trust = max(s.trust, enough)
	}
	return s
}

type visit struct {
	state
	parent, witness int
	text            string
}

// search visits the states breadth first, and returns them with a shortest way to one that is unsafe, if there is any.
func (m model) search() (visits []visit, trace []string) {
	first := seat{counts: [4]uint8{ofWitness: 1, ofMarker: 1}}
	visits = []visit{{state: state{lease, lease, [witnesses]seat{first, first, first}}}}
	seen := map[[witnesses + 1]uint64]bool{visits[0].key(): true}
	for i := 0; i < len(visits); i++ {
		if visits[i].unsafe() {
			for ; i > 0; i = visits[i].parent {
				trace = append(trace, fmt.Sprintf(visits[i].text, visits[i].witness))
			}
			slices.Reverse(trace)
			break
		}
		m.steps(visits[i].state, func(text string, witness int, next state) {
			// A holder that has stopped never starts again.
			if key := next.key(); next.trust > 0 && !seen[key] {
				seen[key], visits = true, append(visits, visit{next, i, witness, text})
			}
		})
	}
	return visits, trace
}
