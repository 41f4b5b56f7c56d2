package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file looks up where one shard's log passes a moment, by the times that a history gives. It keeps the batches up to the
// last whose date is before the moment. Where those times allow more than one answer it chooses none, and names the sides.

// A refusal lists this many cuts from each end of the log, and leaves out any between them.
const sidesAtEachEnd = 5

// ErrTooEarly means that a moment is not after the state from which a replay starts.
var ErrTooEarly = errors.New("the backup is not from before that time; give an older one")

// passage is what the log so far says about a moment.
type passage struct {
	moment int64
	// before is the last batch that is wholly before the moment, and after the first since then that is wholly from it on. Zero is none.
	// The times of those between them are ranges that hold the moment.
	before, after uint64
	// keep is the last batch whose date is before the moment.
	keep uint64
	// strict refuses a cut that would be another if the witnesses whose times are missing had given them, as they may have to a history.
	strict bool
	// unproved is why a write may be on the wrong side of that cut, and unprovedAt has the batches with such writes.
	unproved   error
	unprovedAt []uint64
	// sides has the batches at which the log comes to the moment, or gets past it.
	sides []uint64
	busy  bool // a batch since the last of those may write
	// wavered is the last side at which the log got past the moment again, without having been wholly before it in between.
	wavered uint64
	// unsettled has the batches since before that may write and have wide ranges, until a certificate that covers them is in the log.
	unsettled []scanned
	// Each of these refuses the moment. A later batch that is wholly before it ends a doubt.
	again, step, doubt, rival error
	stepAt                    uint64

	last  dated  // of the last batch that a majority has dated
	times clocks // each witness's last that shows its clock's setting
	end   span   // of the last batch
}

func (p *passage) add(b scanned) {
	p.findStep(b)
	p.findDisagreement(b)
	index := b.Header.Index
	switch {
	case b.latest < p.moment:
		if p.after != 0 && p.again == nil {
			p.again = fmt.Errorf("the log passes that time more than once: batch %d is from then on, but batch %d is from %s", p.after, index, stamp(b.latest))
		} else if p.again == nil {
			p.sides = nil
		}
		p.before, p.after, p.wavered, p.unsettled, p.doubt = index, 0, 0, nil, nil
	case b.earliest >= p.moment:
		if p.after == 0 {
			p.after = index
			p.addSide(index)
		} else if p.end.earliest < p.moment {
			p.waver(index)
		}
	default:
		if index == p.before+1 {
			p.addSide(index)
		}
		if b.mayWrite() && b.width() > near {
			p.unsettled = append(p.unsettled, b)
		}
	}
	p.place(b)
	p.end, p.busy = b.span, p.busy || b.mayWrite()
}

// place puts a batch on the side of its date. A write must be kept if it was acknowledged before the moment, and dropped if it was called later.
func (p *passage) place(b scanned) {
	proved := b.unacknowledged >= p.moment
	if b.latest < p.moment {
		p.keep, proved = b.Header.Index, true
	} else if b.date() < p.moment && (b.mayWrite() || b.width() <= near) {
		p.keep, proved = b.Header.Index, b.sentBy < p.moment && (!p.strict || b.fullyTimed())
	}
	if proved && p.keep == b.Header.Index { // all before it had been sent too
		p.unproved, p.unprovedAt = nil, nil
	} else if !proved && b.mayWrite() {
		p.unproved, p.unprovedAt = cmp.Or(p.unproved, inDoubt(b, min(b.earliest, b.unacknowledged))), append(p.unprovedAt, b.Header.Index)
	}
}

// addSide leaves out a cut that would have the same records as the last.
func (p *passage) addSide(batch uint64) {
	if p.busy || p.sides == nil {
		p.sides, p.busy = append(p.sides, batch), false
	}
}

// waver adds a side in place of the last of its kind. A slow clock that counts only now and then makes many,
// and only the last says anything: there that clock too has passed the moment.
func (p *passage) waver(batch uint64) {
	if last := len(p.sides) - 1; p.sides[last] == p.wavered {
		p.sides, p.busy = p.sides[:last], true
	}
	p.addSide(batch)
	p.wavered = batch
}

// findDisagreement tells clocks that disagree from a pause or distance, once the certificate of a batch with a wide range is in the log.
// After a pause, that certificate comes in a batch whose witnesses agree, and are past the whole range. Then the batch had no
// majority before the moment, and nobody was told of it. Without its own certificate, that is sure only under the same leader.
func (p *passage) findDisagreement(b scanned) {
	for settles := b.Parsed.Settles; settles != nil && len(p.unsettled) > 0 && p.unsettled[0].Header.Index <= settles.Position.Index; {
		wide := p.unsettled[0]
		p.unsettled = p.unsettled[1:]
		waited := len(wide.times) >= wide.quorum && (wide.signers != nil || wide.Header.Epoch == b.Header.Epoch)
		if p.doubt == nil && (!waited || b.width() > apart || b.earliest < wide.latest-near) {
			p.doubt = inDoubt(wide, wide.earliest)
		}
	}
}

func inDoubt(b scanned, earliest int64) error {
	return fmt.Errorf("the witnesses' times disagree or are missing near that time, and show only that batch %d is from between %s and %s",
		b.Header.Index, stamp(earliest), stamp(b.latest))
}

// findStep looks for clocks that were set, within a second of the moment. Times that fall show that.
// Times that leap show it only together with a witness's setting, since an outage is a leap too.
func (p *passage) findStep(b scanned) {
	if len(b.times) < b.quorum {
		return
	}
	if b.set != p.last.set {
		clear(p.times)
	}
	from, to := p.last.earliest, b.earliest
	set := from != 0 && b.latest < from-apart
	for n, t := range b.times {
		if wire.ClockSettings.In(b.Header.Rules) {
			set = set || from != 0 && to > p.last.latest+longStep && wire.SteppedBy(p.times[n], t, time.Duration(to-from), time.Duration(apart))
			p.times[n] = t
		}
	}
	if skipped := between(from, to); set && p.step == nil && skipped.earliest-longStep <= p.moment && p.moment <= skipped.latest+longStep {
		p.step = fmt.Errorf("the witnesses' clocks were set near that time, from %s to %s at batch %d", stamp(from), stamp(to), b.Header.Index)
		p.stepAt = b.Header.Index
	}
	p.last = b.dated
}

// refusal says why the moment names no one cut, or is nil.
func (p *passage) refusal() error {
	if len(p.unsettled) > 0 && p.doubt == nil {
		p.doubt = inDoubt(p.unsettled[0], p.unsettled[0].earliest)
	}
	return cmp.Or(p.again, p.doubt, p.step, p.rival, p.unproved)
}

func stamp(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

// lookUp sets the least and the most that a shard may keep. It reads the log to its end, since clocks may yet be set back over the moment.
func (t *tracks) lookUp(ctx context.Context, k *track, moment time.Time) error {
	p, others, last := &passage{moment: nanos(moment), strict: !t.target.AsStatements, times: clocks{}}, new(rivals), k.start
	err := t.read(ctx, k, func(b scanned) {
		p.add(b)
		others.add(b, b.earliest >= p.moment)
		last = b.Header.Index
	})
	// Damage well after the moment is only an earlier end.
	if ctx.Err() != nil || !errors.Is(err, io.EOF) && (p.after == 0 || p.end.earliest < p.moment+longStep) {
		return err
	}
	if passed := k.Ledger.Time(); passed >= p.moment && p.again == nil {
		p.again = fmt.Errorf("the log passes that time more than once: it had reached %s before the backup", stamp(passed))
	}
	sides := p.sides
	if cmp.Or(p.again, p.doubt, p.step) == nil && p.unproved != nil {
		sides = slices.DeleteFunc(append(p.unprovedAt, p.unprovedAt[len(p.unprovedAt)-1]+1), func(batch uint64) bool { return batch > last })
	}
	if errs := bothEnds(others.errors()); len(errs) > 0 && p.before != 0 {
		more, why := t.tryErrors(ctx, k, p, errs)
		sides, p.rival = slices.Compact(slices.Sorted(slices.Values(slices.Concat(sides, more)))), why
	}
	sides = bothEnds(sides)
	if p.step != nil && !slices.Contains(sides, p.stepAt) {
		sides = append(sides, p.stepAt)
	}
	switch why := p.refusal(); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case last == k.start:
		return fmt.Errorf("%w, at the backup; one that is running can be 30 s behind", errArchiveEnds)
	case p.before == 0:
		return ErrTooEarly
	case why != nil && len(sides) > 0:
		return refuse(why, k.shard, sides...)
	case p.after == 0:
		return fmt.Errorf("%w, at %s", errArchiveEnds, stamp(p.end.earliest))
	}
	k.goal, k.limit = p.keep, max(p.keep, p.after-1)
	return nil
}

func bothEnds[T any](all []T) []T {
	if len(all) <= 2*sidesAtEachEnd {
		return all
	}
	return slices.Delete(all, sidesAtEachEnd, len(all)-sidesAtEachEnd)
}

// read gives each batch after the backup, and returns why there are no more.
func (t *tracks) read(ctx context.Context, k *track, each func(scanned)) error {
	s, err := t.scan(k.shard, k.start)
	for err == nil {
		var b scanned
		if b, err = s.next(ctx); err == nil && b.Header.Index == k.start+1 && b.Header.Prev != k.base.Hash {
			return errOtherHistory
		} else if err == nil {
			each(b)
		}
	}
	return err
}

// tryErrors looks the moment up as if the clocks had been ahead by each of errs. If that may change what is kept, it says so, and returns the further sides.
func (t *tracks) tryErrors(ctx context.Context, k *track, p *passage, errs []int64) (sides []uint64, why error) {
	tries, differs := make([]passage, len(errs)), make([]bool, len(errs))
	for i, ahead := range errs {
		tries[i] = passage{moment: p.moment + ahead, times: clocks{}}
	}
	_ = t.read(ctx, k, func(b scanned) { // the first reading has judged how it ends
		for i := range tries {
			tries[i].add(b)
			differs[i] = differs[i] || b.mayWrite() && (b.latest < tries[i].moment) != (b.Header.Index <= p.before)
		}
	})
	for i, try := range tries {
		if outside := try.before == 0 || try.after == 0; differs[i] || outside {
			sides = append(sides, slices.DeleteFunc(try.sides, func(batch uint64) bool { return batch == k.start+1 })...) // that would be before the backup
			why = cmp.Or(why, fmt.Errorf("the witnesses' clocks disagree or have been set, so most of them may have been off by %v at that time", time.Duration(errs[i]).Round(100*time.Millisecond)))
		}
	}
	return sides, why
}

// nanos is UnixNano for any year.
func nanos(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }
