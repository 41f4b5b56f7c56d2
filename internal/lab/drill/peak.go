package drill

import "time"

// This file has the faults that follow a burst. A burst lasts for half of the drill's duration.

const (
	// burstTimes is the rate of a burst, as a multiple of the usual: 400,000 to 120,000.
	burstTimes = 10.0 / 3
	// returnedGap is the longest gap in grants when a witness is needed that has had time to catch up.
	returnedGap = 100 * time.Millisecond
	// restartLength is how long a cluster whose nodes were all killed should take to serve.
	restartLength = 7 * time.Second
)

func (r *run) burst() { r.load.Burst(burstTimes, func() { r.sleep(r.config.Duration / 2) }) }

// needWitnessAfterBurst has f witnesses miss a burst. They get as long again to catch up, and then another hangs.
func needWitnessAfterBurst(r *run) {
	picked := r.pickWitnesses(r.tolerated() + 1)
	r.phase("a minority of witnesses misses a burst", 0, func() {
		for _, w := range picked[1:] {
			r.pause(w)
		}
		r.burst()
	})
	r.phase("they return", returnedGap, func() {
		r.healAll()
		r.sleep(r.config.Duration / 2)
	})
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
