package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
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

// Stalled is the true time that a shard has spent in gaps of a second or more between two certificates that served it.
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
	asked        time.Duration // when a frame was first relayed in this gap, or zero
	hollow       []sig.Hash    // batches that opened an epoch over a second after that, with no frame. By the manual, they serve nobody.
}

func (a *audit) noteNeglect(p *Packet) {
	switch m := p.Message.(type) {
	case *wire.Relay:
		if s := &a.shards[p.Shard].stalls; len(m.Frames) > 0 {
			s.asked = cmp.Or(s.asked, a.w.now)
		}
	case *wire.Batch:
		s := &a.shards[p.Shard].stalls
		if s.asked == 0 || a.w.now-s.asked < time.Second {
			return
		}
		if body, err := verify.Body(m); err == nil && len(body.Frames) == 0 && len(body.ViewChanges) > 0 {
			s.hollow = append(s.hollow, m.Header.Digest(a.w.File.ID))
		}
	}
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

// certified ends the gap, unless none of the batches has served.
func (s *stalls) certified(w *World, batches []sig.Hash) {
	if !slices.ContainsFunc(batches, func(b sig.Hash) bool { return !slices.Contains(s.hollow, b) }) {
		return
	}
	if gap := w.now - s.since; gap >= time.Second {
		s.total += gap
	} else if gap >= leastShortGap {
		short := shortGap{length: gap}
		for _, n := range w.Witnesses {
			short.ends = append(short.ends, n.Wall())
		}
		s.short = append(s.short, short)
	}
	s.since, s.asked, s.hollow = w.now, 0, nil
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
