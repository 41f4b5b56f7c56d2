package follow

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Dates is what each witness has signed about one batch, by the witness's number.
type Dates []wire.Handled

// Dates returns those of the batch at an offset.
func (s *Stretch) Dates(offset int) (d Dates) {
	for i := range s.Times {
		t := &s.Times[i]
		if at := offset - s.Offset(t); at >= 0 && at < len(t.Batches) {
			d = append(d, make(Dates, max(0, int(t.Witness)+1-len(d)))...)
			d[t.Witness] = t.Batches[at]
		}
	}
	return d
}

// middle bounds the middle of what all witnesses would say, which a minority can neither raise nor lower. The bounds meet if none is missing.
func (d Dates) middle(quorum int, says func(witness int, h wire.Handled) (int64, bool)) (least, most int64, ok bool) {
	all := make([]int64, 0, 16)
	for n, h := range d {
		if v, ok := says(n, h); ok && h.Seen != 0 {
			all = append(all, v)
		}
	}
	if len(all) < quorum {
		return 0, 0, false
	}
	slices.Sort(all)
	return all[len(all)-quorum], all[quorum-1], true
}

// Seen is when the witnesses saw the batch at the earliest, or zero if too few can say.
func (d Dates) Seen(quorum int) int64 {
	seen, _, _ := d.middle(quorum, func(_ int, h wire.Handled) (int64, bool) { return h.Seen, true })
	return seen
}

// Took is how long the witnesses took at least from seeing the batch to countersigning it.
func (d Dates) Took(quorum int) (time.Duration, bool) {
	took, _, ok := d.middle(quorum, func(_ int, h wire.Handled) (int64, bool) { return h.Signed - h.Seen, h.Signed != 0 })
	return time.Duration(took), ok
}

// Since bounds the time from an earlier batch to this one. Each witness measures it on its own clock, so no two need agree.
// One whose clock was set meanwhile counts as missing, if the rules of the earlier batch show that.
func (d Dates) Since(earlier Dates, rules uint16, quorum int) (least, most time.Duration, ok bool) {
	from, to, ok := d.middle(quorum, func(n int, h wire.Handled) (int64, bool) {
		if n >= len(earlier) || earlier[n].Seen == 0 {
			return 0, false
		}
		stepped, _ := wire.Stepped(earlier[n].Seen, h.Seen)
		return h.Seen - earlier[n].Seen, !stepped || !wire.ClockSettings.In(rules)
	})
	return max(0, time.Duration(from)), max(0, time.Duration(to)), ok
}
