package follow

import (
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says which witnesses' clocks to go by, at each certified batch. Only an audit asks it, so that a wrong clock
// beside a missing witness leaves few requests in doubt. No history or restore rests on it.
//
// A pause or a long link can only make a time later, and a certificate has a right clock that was not paused.
// So the lowest signer's time stands, unless its clock is slow.

// A slow clock seems right for a batch or two when its witness is held up.
const probation = 10

// judge follows the clocks from one certified batch to the next.
type judge struct {
	quorum int
	rules  uint16 // of the batch
	last   span   // of the last batch
	// slow counts how often a witness must yet sign on time, after its clock ran backwards or lay behind a certificate.
	slow map[int]int
	// lag is how far each witness was above the last batch's time. excuse is how much of that came while the rest ran on evenly.
	lag, excuse clocks
	// former is each excuse before the witness's time last ran on, since the start of a pause looks like that too.
	former clocks
	// unsure is set from the start and after each outage, in which any clock may have jumped, until the signers prove to agree.
	unsure bool
	// disputed counts the batches for which that lasts yet after clocks have differed, since a pause can hide that for a moment.
	disputed int
	// punctual has each witness's last time that was close to a sure date, and margin its lag then.
	punctual, margin clocks
	times            clocks // each witness's last
	signed           clocks // the signers' times for the last batch
	// outvoted is how long a majority has agreed on another time than the lowest signer's.
	outvoted int64
	// outlasted is how long a majority that lies too far apart to agree has kept its spread.
	outlasted, spread int64
}

func newJudge(quorum int) *judge {
	return &judge{quorum: quorum, slow: map[int]int{}, punctual: clocks{}, margin: clocks{}, times: clocks{}, lag: clocks{}, excuse: clocks{}, former: clocks{}, unsure: true}
}

func (times clocks) around(at int64) clocks {
	rest := maps.Clone(times)
	maps.DeleteFunc(rest, func(_ int, t int64) bool { return between(t, at).width() > apart })
	return rest
}

// sound returns the times of the clocks that are not slow, lowest first.
func (j *judge) sound(times clocks) (rest []int64) {
	for n, t := range times {
		if j.slow[n] == 0 {
			rest = append(rest, t)
		}
	}
	slices.Sort(rest)
	return rest
}

// date is given a majority's times or more. logged has those of the last certificate that the log had by then.
func (j *judge) date(times clocks, signers []int, logged clocks) span {
	// Only clocks that differ can have a witness see a certificate before it was signed.
	signed := j.highest(logged)
	j.findSlow(times, logged, signed)
	own := maps.Clone(times)
	if len(signers) >= j.quorum { // a log's tail has none
		maps.DeleteFunc(own, func(n int, _ int64) bool { return !slices.Contains(signers, n) })
	}
	floor := j.last.earliest    // which a witness that ran ahead of late signers may be below
	if len(j.sound(own)) == 0 { // they have all been set back
		clear(j.slow)
		j.unsure, floor = true, 0
	}
	middle, agreed := times.middle(j.quorum)
	// A majority has a right clock, and no batch is later than that says.
	trusted := j.sound(own)[0]
	lowest := min(max(trusted, floor), middle.latest)
	step := lowest - j.last.earliest
	steady := agreed && j.steady(times, middle)
	outage := step > longStep || steady && middle.earliest-j.last.earliest > longStep
	j.unsure = j.unsure || outage
	differ := signed > min(trusted, lowest)+near
	for n, t := range own { // no certificate shows yet whether clocks differ after an outage, so any new gap counts
		differ = differ || outage && t-j.excuse[n] > lowest+near
	}

	// A paused witness's times stand still, so they agree with a wrong clock's only briefly.
	if agreed && between(middle.earliest, lowest).width() > near && (!outage || !differ || !steady) {
		j.outvoted += min(max(step, 0), near)
		agreed = j.outvoted > 3*near
	} else {
		j.outvoted = 0
	}
	when := span{lowest, lowest}
	switch {
	case agreed:
		when, j.unsure = span{middle.earliest, middle.earliest}, false
	case differ:
		when, j.unsure = span{lowest, middle.latest}, true
	case !outage && maps.Equal(logged, j.signed):
		j.unsure = false
	}
	if j.disputed = max(j.disputed-1, 0); differ && !agreed {
		j.disputed = probation
	}
	j.unsure = j.unsure || j.disputed > 0
	j.outlast(times, when, step)
	if !j.backed(when, times, own, logged) {
		when = span{min(own.least(), when.earliest), middle.latest}
	}
	backers := len(times.around(when.earliest))

	j.last, j.signed = when, own
	for n, t := range times {
		lag := t - when.earliest
		running := j.running(n, t, step)
		// No pause puts a time in a certificate that far ahead of a later batch.
		fast := when.width() <= apart && logged[n] > when.latest+apart
		// A range may start at the fast clock's own time, which does not show that it has lost its lead.
		stepped, known := j.stepped(j.times[n], t)
		lost := lag < j.excuse[n] && (when.width() <= near || stepped || !known)
		if running {
			j.former[n] = j.excuse[n]
		}
		switch {
		case agreed && !running: // a pause is no lead
			j.excuse[n] = min(j.former[n], max(lag, 0))
		case lost && stepped && j.disputed > 0: // the range may start at a slow clock's time
			j.excuse[n] = max(t-when.latest, 0)
		case agreed || fast || lost || !j.unsure && lag > j.lag[n]+near:
			j.excuse[n] = max(lag, 0)
		}
		if running && when.width() <= apart && backers >= j.quorum && -near <= lag && lag <= apart && (agreed || !outage) {
			j.punctual[n], j.margin[n] = t, max(lag, 0)
		}
		onTime := -apart <= lag && (t >= signed-near || trusted > middle.latest+near)
		if j.times[n], j.lag[n] = t, lag; agreed && lag < -near && t < signed-near {
			j.slow[n] = probation
		} else if onTime && (own[n] != 0 || running && lag < longStep) {
			j.slow[n] = max(j.slow[n]-1, 0)
		}
	}
	return when
}

// backed keeps what the judge remembers of slow clocks and excuses from dating a batch alone. A date needs a majority close to it;
// or a signer whose clock has not been stepped since it was close to a majority; or signers that have seen no certificate early.
// Times without settings cannot be held to this.
func (j *judge) backed(when span, times, own, logged clocks) bool {
	least := own.least()
	if _, known := j.stepped(least, least); !known || len(times.around(when.earliest)) >= j.quorum {
		return true
	}
	for n, t := range own.around(when.earliest) {
		if stepped, known := j.stepped(j.punctual[n], t); known && !stepped {
			return true
		}
	}
	early := slices.ContainsFunc(slices.Collect(maps.Values(logged)), func(t int64) bool { return t > least+apart })
	return !early && when.earliest <= max(least, j.last.earliest)+apart
}

// findSlow marks the clocks that lie behind a whole certificate, or have run backwards other than to lose a lead.
func (j *judge) findSlow(times, logged clocks, signed int64) {
	for n, t := range times {
		if stepped, _ := j.stepped(j.times[n], t); stepped && t >= signed-near {
			j.slow[n] = 0
		}
		mended := j.lag[n] > apart && between(t, j.last.earliest).width() <= apart
		if t < j.times[n]-near && !mended || len(logged) > 0 && t < logged.least()-near {
			j.slow[n] = probation
		}
	}
}

// outlast ends a doubt where distance keeps a majority from agreeing, but not from running in step. The clocks far below it are slow.
func (j *judge) outlast(times clocks, when span, step int64) {
	bloc := times.around(when.latest)
	maps.DeleteFunc(bloc, func(n int, t int64) bool { return !j.running(n, t, step) })
	if when.width() <= longStep || len(bloc) < j.quorum {
		j.outlasted = 0
		return
	}
	sorted := slices.Sorted(maps.Values(bloc))
	if spread := sorted[j.quorum-1] - sorted[0]; j.outlasted == 0 || between(spread, j.spread).width() > near/2 {
		j.outlasted, j.spread = 1, spread
	} else if j.outlasted += min(max(step, 0), near); j.outlasted > 3*near {
		for n, t := range times {
			if t < when.latest-longStep {
				j.slow[n] = probation
			}
		}
	}
}

// running reports whether a witness's time has moved on since the last batch. A paused one's has not.
func (j *judge) running(n int, t, step int64) bool { return t-j.times[n] > step/2 }

// steady reports whether the majority that agrees was on time for the last batch, and so has none that is still catching up.
func (j *judge) steady(times clocks, middle span) bool {
	count := 0
	for n, t := range times {
		if between(t, middle.earliest).width() <= near && between(j.lag[n], 0).width() <= near {
			count++
		}
	}
	return count >= j.quorum
}

// highest leaves out what each witness is excused for. A clock that has not been stepped has gained 1% at most.
func (j *judge) highest(times clocks) (most int64) {
	for n, t := range times {
		excuse := j.excuse[n]
		if stepped, known := j.stepped(j.punctual[n], t); known && !stepped {
			excuse = min(excuse, j.margin[n]+max(t-j.punctual[n], 0)/100)
		}
		most = max(most, t-excuse)
	}
	return most
}

// stepped is unknown for batches under the first rules.
func (j *judge) stepped(a, b int64) (stepped, known bool) {
	if !wire.ClockSettings.In(j.rules) {
		return false, false
	}
	return wire.Stepped(a, b)
}
