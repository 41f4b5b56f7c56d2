package dataset

import (
	"testing"
	"time"
)

// The link serves one request at a time, in their order.
func TestAnImportKeepsItsQueueWithinALeaseOnAnyLink(t *testing.T) {
	for each, want := range map[time.Duration]int{time.Millisecond: mostInFlight, 200 * time.Millisecond: 4, 2 * time.Second: 1} {
		p := newPace()
		var began []time.Duration
		var now, longest time.Duration
		most := 0
		for range 200 {
			for len(p.turns) > 0 {
				p.begin()
				began = append(began, now)
			}
			most, now = max(most, len(began)), now+each
			p.end(now - began[0])
			longest, began = max(longest, now-began[0]), began[1:]
		}
		if most < want || most > mostInFlight || longest > 2*time.Second {
			t.Errorf("at %v a request, up to %d are in flight, and one takes %v", each, most, longest)
		}
	}
}
