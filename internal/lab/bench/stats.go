package bench

import (
	"context"
	"errors"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// Workers count in one of several stripes, so that cores seldom want the same cache line.
const stripes = 16

// gapResolution is how old the shared time of the last grant may get before it is written again.
const gapResolution = 100 * time.Microsecond

// The classes of job. A job on one of the hottest records is also a read or a transfer.
const (
	reads = iota
	transfers
	hot
	classes
)

type classStats struct{ toGrant, toAck recorder }

func (c *classStats) add(toGrant, toAck time.Duration) {
	c.toGrant.add(toGrant)
	c.toAck.add(toAck)
}

// phaseStats counts grants, transfers and hand-offs in the phase in which they ended, the rest in that in which the job was due.
type phaseStats struct {
	grants, transfers, handOffs, collections atomic.Int64
	errors, queued, backlog, unserved        atomic.Int64
	done                                     atomic.Int64
	classes                                  [classes]classStats
	lateness                                 recorder
}

// stats lies in the bench's memory.
type stats struct {
	stripes   [stripes][]phaseStats // by phase, and one more for the drain
	gaps      []atomic.Int64        // by phase
	lastGrant *atomic.Int64
}

func newStats(m *memory, phases int) (*stats, error) {
	const line = 8 // words that keep lastGrant in a cache line of its own
	words, errWords := allocate[atomic.Int64](m, phases+2*line)
	all, err := allocate[phaseStats](m, stripes*(phases+1))
	if err := errors.Join(errWords, err); err != nil {
		return nil, err
	}
	s := &stats{gaps: words[:phases], lastGrant: &words[phases+line]}
	for i := range s.stripes {
		s.stripes[i] = all[i*(phases+1):][:phases+1]
	}
	return s, nil
}

// countCollections adds this process's garbage collections to the phases in which they ended.
func (r *run) countCollections(ctx context.Context) {
	var gc debug.GCStats
	debug.ReadGCStats(&gc)
	for phase, end := range r.ends {
		before := gc.NumGC
		r.sleepUntil(ctx, end)
		debug.ReadGCStats(&gc)
		r.stats.stripes[0][phase].collections.Add(gc.NumGC - before)
	}
}

func (s *stats) granted(now time.Duration, phase int) {
	for {
		last := s.lastGrant.Load()
		gap := now - time.Duration(last)
		if gap < gapResolution {
			return
		}
		if s.lastGrant.CompareAndSwap(last, int64(now)) {
			raise(&s.gaps[phase], gap)
			return
		}
	}
}

func (r *run) phaseReport(phase int, before, after usage) PhaseReport {
	p := PhaseReport{Phase: r.phases[phase], LongestGapMs: millis(time.Duration(r.stats.gaps[phase].Load()))}
	p.GrantsPerS /= float64(r.Part.count())
	p.HotWaiters = r.Part.share(p.HotWaiters)
	p.Began = r.start.Add(r.begin(phase))
	var toGrant, toAck [classes]samples
	var lateness samples
	var handOffs, saved int64
	for _, stripe := range r.stats.stripes {
		s := &stripe[phase]
		p.Grants += s.grants.Load()
		p.Errors += s.errors.Load()
		p.Queued += s.queued.Load()
		p.Backlog += s.backlog.Load()
		p.Unserved += s.unserved.Load()
		p.Collections += s.collections.Load()
		p.DoneS = max(p.DoneS, (time.Duration(s.done.Load()) - r.begin(phase)).Seconds())
		handOffs += s.handOffs.Load()
		saved += s.transfers.Load()
		lateness.merge(&s.lateness)
		for c := range classes {
			toGrant[c].merge(&s.classes[c].toGrant)
			toAck[c].merge(&s.classes[c].toAck)
		}
	}
	for c, report := range [classes]*ClassReport{reads: &p.Reads, transfers: &p.Transfers, hot: &p.Hottest} {
		*report = ClassReport{toAck[c].count(), toGrant[c].latency(), toAck[c].latency()}
	}
	p.Achieved, p.HandOffsPerS = float64(p.Grants)/p.Seconds, float64(handOffs)/p.Seconds
	p.Calls, p.TransfersPerS = r.Workload.calls(), float64(saved)/p.Seconds
	p.Lateness = lateness.latency()
	p.CPU = cpuPerGrant(before, after, p.Grants+handOffs)
	// The leader serves all parts, which are taken to get as many grants as this one.
	p.LeaderBytes = leaderBytes(before, after, (p.Grants+handOffs)*int64(r.Part.count()))
	return p
}

// watch returns a function that adds the time since its last call to the timeline, and shows it.
func (r *run) watch() func() {
	var lastAt time.Duration
	var lastGrants int64
	lastAcks := new(samples)
	return func() {
		at, grants, acks := r.now(), int64(0), new(samples)
		for _, stripe := range r.stats.stripes {
			for i := range stripe {
				grants += stripe[i].grants.Load()
				acks.merge(&stripe[i].classes[reads].toAck)
				acks.merge(&stripe[i].classes[transfers].toAck)
			}
		}
		s := Second{
			At:         at.Round(time.Millisecond).Seconds(),
			GrantsPerS: float64(grants-lastGrants) / (at - lastAt).Seconds(),
			P99Ms:      millis(acks.since(lastAcks).quantile(0.99)),
		}
		for _, m := range memoryOf(r.Service.Nodes) {
			s.LargestNodeMiB = max(s.LargestNodeMiB, m.FinalMiB)
		}
		r.report.Timeline = append(r.report.Timeline, s)
		lastAt, lastGrants, lastAcks = at, grants, acks
		note := ""
		if at >= r.ends[len(r.ends)-1] {
			note = "  (finishing)"
		}
		r.progress("%4.0f s %9.0f %s  p99 %8.2f ms  errors %d  violations %d%s",
			s.At, s.GrantsPerS, r.Workload.calls().rateUnit(), s.P99Ms, total(r.errors.list()), total(r.books.violations.list()), note)
	}
}
