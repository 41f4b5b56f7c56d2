package sim

import (
	"math/rand/v2"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// nap is a node's last test of how late its host wakes it. As on Linux, a pause stops the nap's time too.
type nap struct {
	ends, paused time.Duration
	late         time.Duration // of the last that has ended
	pausedAt     time.Duration
	lengths      rand.PCG // apart from the world's, on which all else depends
}

func (n *nap) resume(now time.Duration) {
	if n.pausedAt < n.ends {
		n.ends, n.paused = n.ends+now-n.pausedAt, n.paused+now-n.pausedAt
	}
}

func (l *loop) Overslept() time.Duration {
	if n := &l.nap; l.w.now >= n.ends {
		n.late, n.paused, n.ends = n.paused, 0, l.w.now+time.Duration(n.lengths.Uint64()%uint64(core.LongestNap))
	}
	return l.nap.late + l.Late
}
