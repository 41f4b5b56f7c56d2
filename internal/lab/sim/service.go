package sim

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/service"
)

// Statements adds what the witnesses that are up would give an archive now.
func (w *World) Statements(kept service.Collection) {
	for _, n := range w.Servers() {
		for shard := range uint16(w.Shards) {
			if n.Witness(shard) == nil {
				continue
			}
			for _, s := range n.Witness(shard).Statements(0)() {
				if err := s.Check(w.FileOf(shard)); err != nil {
					w.Failf("%s: %v", n, err)
					return
				}
				kept.Add(&s)
			}
		}
	}
}

// Stalled is the true time that a shard has spent in gaps of a second or more between two certificates.
func (w *World) Stalled(shard uint16) time.Duration {
	s := w.audit.shards[shard].stalls
	if gap := w.now - s.since; gap >= time.Second {
		return s.total + gap
	}
	return s.total
}

type stalls struct {
	since, total time.Duration
	short        []shortGap
}

// shortGap is one of just under a second. Each witness times a gap by its own countersignatures, so one that lags takes it for a second.
type shortGap struct {
	length time.Duration
	ends   []int64 // by each witness's clock
}

const (
	leastShortGap = 900 * time.Millisecond
	uncounted     = 300 * time.Millisecond // no witness counts a gap's beginning
	misdated      = 400 * time.Millisecond // a diary leaves so much of a clock's error uncorrected
)

func (s *stalls) end(w *World) {
	if gap := w.now - s.since; gap >= time.Second {
		s.total += gap
	} else if gap >= leastShortGap {
		short := shortGap{length: gap}
		for _, n := range w.Witnesses {
			short.ends = append(short.ends, n.Wall())
		}
		s.short = append(s.short, short)
	}
	s.since = w.now
}

// covers returns how much of some outages the gap answers for. It answers for none at another time.
func (g shortGap) covers(outages []service.Outage) (covered time.Duration) {
	for _, o := range outages {
		from, to := time.UnixMilli(o.From), time.UnixMilli(o.To)
		if slices.ContainsFunc(g.ends, func(wall int64) bool {
			end := time.Unix(0, wall)
			return end.Sub(from) <= g.length+misdated && to.Sub(end) <= misdated
		}) {
			covered += to.Sub(from)
		}
	}
	return min(covered, g.length-uncounted)
}

// checkService demands that the witnesses charge the provider with no more time than the shard stood still.
func (r *run) checkService() {
	kept := service.Collection{}
	r.Statements(kept)
	record, ever := service.Judge(r.File, kept.Sorted()), service.Range{To: service.LastSecond}
	for shard := range uint16(r.Shards) {
		outages := slices.DeleteFunc(slices.Clone(record.Outages), func(o service.Outage) bool { return o.Shard != shard })
		unserved := record.UnservedBy(func(o *service.Outage) bool { return o.Shard == shard })
		charged := unserved.Length(ever)
		r.counts["unserved seconds"] += int(charged.Seconds())
		for _, gap := range r.audit.shards[shard].stalls.short {
			charged -= gap.covers(outages)
		}
		// No short gap holds a whole second.
		charged = max(charged, time.Duration(unserved.Whole().Count(ever))*time.Second)
		if charged.Seconds() > r.Stalled(shard).Seconds()*(1+maxDrift) {
			r.Failf("the witnesses call %v unserved, but shard %d stood still for only %v", charged, shard, r.Stalled(shard))
		}
	}
}
