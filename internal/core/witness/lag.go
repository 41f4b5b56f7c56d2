package witness

import (
	"slices"
	"time"
)

// A shard runs at the pace of its fastest f+1 witnesses. This file times how long
// grants would wait if this one were needed, which no count of batches can tell.

// lag chases the batch that f+1 peers had saved at one moment, and then the next. It goes
// by the machine's clock, since the witness's own pauses would keep grants waiting too.
type lag struct {
	index uint64
	since time.Duration // zero while there is none to chase
	worst [2]time.Duration
	span  time.Duration
}

// timeLag runs at the pace of gossip.
func (w *Witness) timeLag() {
	l, now := &w.lag, w.env.Now()
	if now/lagSpan != l.span {
		l.span, l.worst = now/lagSpan, [2]time.Duration{0, l.worst[0]}
	}
	if l.since != 0 {
		l.worst[0] = max(l.worst[0], now-l.since)
	}
	var tips []uint64
	for n := range w.peers {
		if p := &w.peers[n]; p.heard != 0 && p.Promise == w.promise() {
			tips = append(tips, p.Tip.Index)
		}
	}
	switch quorum := w.shard.Quorum(); {
	case !w.good() || w.Idle() || len(tips) < quorum:
		l.since = 0
	case l.since == 0 || w.disk.tip.Index >= l.index:
		slices.Sort(tips)
		l.index, l.since = tips[len(tips)-quorum], now
	}
}

// NoSpare reports whether the witness has lately been so far behind that grants would wait for it.
func (s *Status) NoSpare() bool { return s.Late > spareWithin }
