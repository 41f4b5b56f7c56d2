package history

import (
	"cmp"
	"slices"
)

// line is the calls that wait behind one another: one client's reads, or its writes.
type line struct {
	client int32
	writes bool
}

func (j *Job) line() line {
	return line{j.Client, slices.ContainsFunc(j.Locks, func(l Lock) bool { return l.Exclusive })}
}

// ExcuseHopelessCalls counts a call that was refused for want of time as cancelled, unless that was needless.
// It was if a later call in its line was granted by its deadline, and it then stays a failure.
func (h *History) ExcuseHopelessCalls() {
	lines := map[line][]*Job{}
	for i := range h.Jobs {
		if j := &h.Jobs[i]; j.Due != 0 {
			lines[j.line()] = nil
		}
	}
	for i := range h.Jobs {
		j := &h.Jobs[i]
		if jobs, wanted := lines[j.line()]; wanted && (j.Due != 0 || j.Answer == Granted) {
			lines[j.line()] = append(jobs, j)
		}
	}
	for _, jobs := range lines {
		slices.SortFunc(jobs, func(a, b *Job) int { return cmp.Compare(b.Sent, a.Sent) })
		var soonest Time // the first grant of a later call
		for _, j := range jobs {
			if j.Answer == Granted {
				soonest = min(cmp.Or(soonest, j.Answered), j.Answered)
			} else if soonest == 0 || soonest > j.Due {
				j.Answer = Cancelled
			}
		}
	}
}
