package follow

import (
	"maps"
	"slices"
)

// This file says which witnesses' clocks to go by, at each certified batch. A pause or a long link can only make a time
// later, and a certificate has a right clock that was not paused. So the lowest signer's time stands, unless its clock is slow.

// clocks has a time by the number of a witness.
type clocks map[int]int64

// A slow clock seems right for a batch or two when its witness is held up.
const probation = 10

// judge follows the clocks from one certified batch to the next.
type judge struct {
	quorum int
	last   span // of the last batch
	// slow counts how often a witness must yet sign on time, after its clock ran backwards or lay behind a certificate.
	slow map[int]int
	// lag is how far each witness was above the last batch's time. excuse is how much of that came while the rest ran on evenly.
	lag, excuse clocks
	// unsure is set from the start and after each outage, in which any clock may have jumped, until the signers prove to agree.
	unsure bool
	times  clocks // each witness's last
	signed clocks // the signers' times for the last batch
	// outvoted is how long a majority has agreed on another time than the lowest signer's.
	outvoted int64
}

func newJudge(quorum int) *judge {
	return &judge{quorum: quorum, slow: map[int]int{}, times: clocks{}, lag: clocks{}, excuse: clocks{}, unsure: true}
}

// middle bounds the middle time of all witnesses, and reports whether a majority is close to it.
func (times clocks) middle(quorum int) (middle span, agreed bool) {
	sorted := slices.Sorted(maps.Values(times))
	middle = between(sorted[len(sorted)-quorum], sorted[quorum-1])
	sorted = slices.DeleteFunc(sorted, func(t int64) bool { return t < middle.earliest-near || t > middle.latest+near })
	return middle, middle.width() <= near && len(sorted) >= quorum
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
	for n, t := range times {
		if t < j.times[n]-near || len(logged) > 0 && t < slices.Min(slices.Collect(maps.Values(logged)))-near {
			j.slow[n] = probation
		}
	}
	own := maps.Clone(times)
	if len(signers) >= j.quorum { // a log's tail has none
		maps.DeleteFunc(own, func(n int, _ int64) bool { return !slices.Contains(signers, n) })
	}
	floor := j.last.earliest    // which a witness that ran ahead of late signers may be below
	if len(j.sound(own)) == 0 { // they have all been set back
		clear(j.slow)
		j.unsure, floor = true, 0
	}
	lowest := max(j.sound(own)[0], floor)
	middle, agreed := times.middle(j.quorum)
	step := lowest - j.last.earliest
	steady := agreed && j.steady(times, middle)
	outage := step > longStep || steady && middle.earliest-j.last.earliest > longStep
	j.unsure = j.unsure || outage
	latest := signed
	if outage { // no certificate shows yet whether clocks differ, so any gap counts
		latest = max(latest, j.highest(own))
	}
	differ := latest > lowest+near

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
		when, j.unsure = span{lowest, max(latest, middle.latest)}, true
	case !outage && maps.Equal(logged, j.signed):
		j.unsure = false
	}

	j.last, j.signed = when, own
	for n, t := range times {
		lag := t - when.earliest
		if agreed || lag < j.excuse[n] || !j.unsure && lag > j.lag[n]+near {
			j.excuse[n] = max(lag, 0)
		}
		if j.times[n], j.lag[n] = t, lag; agreed && lag < -near && t < signed-near {
			j.slow[n] = probation
		} else if lag >= -near && own[n] != 0 {
			j.slow[n] = max(j.slow[n]-1, 0)
		}
	}
	return when
}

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

// highest leaves out what each witness is excused for.
func (j *judge) highest(times clocks) (most int64) {
	for n, t := range times {
		most = max(most, t-j.excuse[n])
	}
	return most
}
