package drill

import (
	"slices"
	"time"
)

// This file has the faults that come in a burst, or follow one. A burst lasts for half of the drill's duration.

const (
	// burstTimes is the rate of a burst, as a multiple of the usual: 400,000 to 120,000.
	burstTimes = 10.0 / 3
	// returnedGap is the longest gap in grants when a witness is needed that has had time to catch up.
	returnedGap = 100 * time.Millisecond
	// A witness that has missed a burst should catch up in this share of its length.
	catchUpShare = 0.8
	// restartLength is how long a cluster whose nodes were all killed should take to serve.
	restartLength = 7 * time.Second
)

func (r *run) burst() { r.load.Burst(burstTimes, func() { r.sleep(r.config.Duration / 2) }) }

// killLeaderInBurst kills the leader halfway through a burst, when the standby and the clients have the least time to spare.
func killLeaderInBurst(r *run) {
	leader, half := r.leader(), r.config.Duration/4
	r.load.Burst(burstTimes, func() {
		r.phase("a burst", 0, func() { r.sleep(half) })
		r.phase("the leader fails in it", killedLeadGap, func() {
			r.kill(leader)
			r.sleep(half)
			r.awaitService()
		})
	})
	r.phase("the burst is over", witnessGap, func() { r.sleep(half) })
	r.comeBack()
}

// needWitnessAfterBurst has f witnesses miss a burst. They get as long again to catch up, and then another hangs.
func needWitnessAfterBurst(r *run) {
	picked := r.pickWitnesses(r.tolerated() + 1)
	r.phase("a minority of witnesses misses a burst", 0, func() {
		for _, w := range picked[1:] {
			r.pause(w)
		}
		r.burst()
	})
	needed := r.load.Now() + r.config.Duration/2
	r.timedPhase("they return and catch up", returnedGap, time.Duration(catchUpShare*float64(r.config.Duration/2)), func() {
		r.healAll()
		for !r.failed() && r.load.Now() < needed && slices.ContainsFunc(picked[1:], func(w *node) bool { return r.isBehind(w, picked[0]) }) {
			r.sleep(min(100*time.Millisecond, needed-r.load.Now()))
		}
	})
	if r.load.Now() < needed {
		r.phase("they have caught up", returnedGap, func() { r.sleep(needed - r.load.Now()) })
	}
	r.phase("another hangs", returnedGap, func() {
		r.pause(picked[0])
		r.sleep(faultLength)
		r.awaitService()
	})
	r.comeBack()
}

// restartAfterBurst kills every node when the log after its checkpoint is longest.
func restartAfterBurst(r *run) {
	r.sleep(r.config.Duration) // so that the witnesses' turns to write a checkpoint have gone round
	r.phase("a burst", 0, r.burst)
	for _, n := range r.nodes() {
		n.Pause() // so that all stop at one moment, however long each takes to die
	}
	for _, n := range r.nodes() {
		r.kill(n)
	}
	r.timedPhase("every node starts", 0, restartLength, func() {
		r.healAll()
		r.awaitService()
	})
	r.comeBack()
}
