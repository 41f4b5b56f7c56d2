// Package nap sleeps for less than a millisecond. In an idle process
// time.Sleep waits in the network poller, whose timeout counts whole
// milliseconds: too coarse to pace load or to imitate a short link.
package nap

import "time"

// coarse is the most by which time.Sleep overshoots in an idle process.
const coarse = 1200 * time.Microsecond

// For sleeps for at least d. The last stretch occupies a thread.
func For(d time.Duration) {
	until := time.Now().Add(d)
	if d > 2*coarse {
		time.Sleep(d - coarse)
	}
	for left := time.Until(until); left > 0; left = time.Until(until) {
		sleep(left)
	}
}
