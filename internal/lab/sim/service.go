package sim

import (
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

// Stalled is the true time that a shard has spent in gaps of about a second or more between two certificates.
func (w *World) Stalled(shard uint16) time.Duration {
	s := w.audit.shards[shard].stalls
	s.end(w.now)
	return s.total
}

type stalls struct{ since, total time.Duration }

// Each witness times a gap by its own countersignatures, so one that lags takes a slightly shorter gap for a second. It does not count that gap's beginning.
const shortestGap, uncounted = 900 * time.Millisecond, 300 * time.Millisecond

func (s *stalls) end(now time.Duration) {
	if gap := now - s.since; gap >= time.Second {
		s.total += gap
	} else if gap >= shortestGap {
		s.total += gap - uncounted
	}
	s.since = now
}

// checkService demands that the witnesses charge the provider with no more seconds than the shard stood still.
func (r *run) checkService() {
	kept := service.Collection{}
	r.Statements(kept)
	record := service.Judge(r.File, kept.Sorted())
	for shard := range uint16(r.Shards) {
		charged := record.UnservedBy(func(o *service.Outage) bool { return o.Shard == shard }).Length(service.Range{To: service.LastSecond})
		if r.counts["unserved seconds"] += int(charged.Seconds()); charged.Seconds() > r.Stalled(shard).Seconds()*(1+maxDrift) {
			r.Failf("the witnesses call %v unserved, but shard %d stood still for only %v", charged, shard, r.Stalled(shard))
		}
	}
}
