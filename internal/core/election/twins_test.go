package election

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAProcessThatReturnsShowsATwin(t *testing.T) {
	for name, c := range map[string]struct {
		boots []wire.Run // after the first, which is 1
		twice bool
	}{
		"one process":        {[]wire.Run{1, 1}, false},
		"many restarts":      {[]wire.Run{2, 3, 3, 4, 5, 6, 7}, false},
		"two take turns":     {[]wire.Run{2, 1}, true},
		"three go in a ring": {[]wire.Run{2, 3, 1}, true},
	} {
		w := newWitness(1)
		for _, boot := range c.boots {
			w.Lose(0)
			w.Hear(0, wire.Offer{Boot: boot})
		}
		if w.RunsTwice(0) != c.twice || w.RunsTwice(1) {
			t.Errorf("%s: RunsTwice is %t, and %t of another", name, w.RunsTwice(0), w.RunsTwice(1))
		}
		if w.now += twinFor; w.RunsTwice(0) {
			t.Errorf("%s: it still runs twice once only one speaks", name)
		}
	}
}
