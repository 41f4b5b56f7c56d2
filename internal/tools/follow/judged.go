package follow

import (
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file dates stretches for an audit. A batch has the time that a history gives it, unless that is a wide range.
// Then it has that of the clocks which a judge trusts.

// judgedDater dates one shard's stretches, in order: first the batches that have a certificate, and then those between.
type judgedDater struct {
	*judge
	set    uint32 // whose clocks the judge follows
	plain  *dater
	before int64  // the earliest time of the last batch that had one
	logged clocks // the times in the last certificate in the log
	middle span   // of the last batch that was judged
}

func newJudgedDater(before int64) *judgedDater {
	return &judgedDater{plain: newDater(before), before: before}
}

func (d *judgedDater) date(s *Stretch, quorum quorums) []dated {
	all := d.plain.date(s, quorum)
	for i, judged := range d.judged(s, quorum) {
		b := &all[i]
		if b.width() <= near {
			continue
		}
		if len(b.times.around(b.latest)) >= quorum(b.set) { // no judge overrules a majority
			judged.latest = b.latest
		}
		b.span = span{b.clamp(judged.earliest), b.clamp(judged.latest)}
	}
	return all
}

func (d *judgedDater) judged(s *Stretch, quorum quorums) []dated {
	all, from := s.times(), 0
	offered, rivals := make([][]int64, len(all)), make([]int64, len(all))
	for i := range all {
		b, rival := &all[i], int64(0)
		if d.judge == nil || b.set != d.set {
			d.judge, d.set, d.logged, from = newJudge(quorum(b.set)), b.set, nil, i
		}
		if settles := s.Batches[i].Parsed.Settles; settles != nil && settles.Certificate.Epoch.Set() == b.set {
			d.logged = signedBy(settles)
		}
		if b.signers == nil && i < len(all)-1 {
			continue
		}
		if len(b.times) >= d.quorum {
			d.rules = s.Batches[i].Header.Rules
			b.span = d.judge.date(b.times, b.signers, d.logged)
			rival = d.rival(b.times)
		}
		for ; from <= i; from++ { // only now is it known whose clock has jumped meanwhile
			offered[from], rivals[from] = d.offer(all[from].times), rival
		}
	}
	// The rest lie between their neighbours: at a time that a witness gives, if that fits.
	d.fill(all, func(i int, bounds span) span {
		for _, t := range offered[i] {
			if bounds.earliest-near <= t && t <= bounds.latest+near {
				return span{t, t}
			}
		}
		return span{}
	})
	d.before = d.fill(all, func(_ int, bounds span) span { return bounds })
	for i := range all {
		all[i].latest = max(all[i].latest, rivals[i])
	}
	return all
}

// rival returns a signer's time that lies far after the date of the batch that has just been judged, or zero.
// Either that signer was held up, or the earlier one's clock has lost as much in a stall. Both times then bound the date.
func (d *judgedDater) rival(times clocks) int64 {
	middle, _ := times.middle(d.quorum)
	highest := d.highest(d.signed)
	if d.leapt(middle) { // an excuse from before may be what a pause has left
		highest = slices.Max(slices.Collect(maps.Values(d.signed)))
	}
	d.middle = middle
	if rival := min(highest, middle.latest); rival > d.last.latest+apart {
		return rival
	}
	return 0
}

// leapt reports whether the middle time shows a stall. While clocks differ, its later end is enough.
// Under the first rules every step of a clock looks like that, and too much would be in doubt.
func (d *judgedDater) leapt(middle span) bool {
	return wire.ClockSettings.In(d.rules) && d.middle != (span{}) &&
		middle.latest-d.middle.latest > apart && (d.disputed > 0 || middle.earliest-d.middle.earliest > apart)
}

// offer returns the times that a batch may have, best first.
func (d *judgedDater) offer(times clocks) []int64 {
	if d.last.width() > near { // the clocks are in doubt
		return nil
	}
	timely := maps.Clone(times)
	maps.DeleteFunc(timely, func(n int, _ int64) bool { return d.lag[n] < -near })
	sound := d.sound(timely)
	if len(times) < d.quorum {
		return sound
	}
	if middle, agreed := times.middle(d.quorum); agreed && len(sound) > 0 && middle.earliest <= sound[0]+near {
		return append([]int64{middle.earliest}, sound...)
	}
	return sound
}

// fill offers each unknown span the bounds that the known ones give. It returns the earliest time of the last known.
func (d *judgedDater) fill(all []dated, choose func(i int, bounds span) span) int64 {
	before := d.before
	for i := 0; i < len(all); i++ {
		next := i
		for next < len(all) && all[next].span == (span{}) {
			next++
		}
		bounds := span{before, before} // only a log's tail has no certificate after it
		if next < len(all) {
			bounds, before = between(before, all[next].latest), all[next].earliest
		}
		if bounds.earliest == 0 { // the log has just begun
			bounds.earliest = before
		}
		for ; i < next; i++ {
			all[i].span = choose(i, bounds)
		}
	}
	return before
}
