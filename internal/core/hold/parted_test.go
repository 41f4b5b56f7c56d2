package hold_test

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAClosedLinksWaitingFramesAreOfferedUpToItsLastRelease(t *testing.T) {
	for name, c := range map[string]struct {
		begun   bool
		relayed []int // of a request, its release and another request
		offered int
	}{
		"a release":          {true, []int{0, 1, 2}, 2},
		"a request alone":    {true, []int{0}, 0},
		"a gap":              {true, []int{1, 2}, 0},
		"an unknown session": {false, []int{0, 1, 2}, 0},
	} {
		for _, placed := range []bool{true, false} {
			w := newWitness(t)
			client := w.Worker(1)
			if c.begun {
				w.holds(0, client.Frame())
			}
			junk := w.flood(0, 2, wire.OfferBytes/10-1100)
			frames := []wire.Frame{client.Frame(write(1)), client.Frame(lt.Release(1)), client.Frame(write(2))}
			for _, i := range c.relayed {
				w.take(client, frames[i])
			}
			if placed {
				w.step()
			}
			w.rule.Leave(core.Peer{N: int(client.Short)})
			w.step()
			w.holds(0, junk...)
			offered := slices.DeleteFunc(w.offered, func(f wire.Frame) bool { return f.Session != client.ID })
			if len(offered) != c.offered {
				t.Errorf("%s, placed %v: %d frames are offered, want %d", name, placed, len(offered), c.offered)
			}
			if w.holds(0, offered...); w.holds(late) {
				t.Errorf("%s, placed %v: something is left that holds batches", name, placed)
			}
		}
	}
}
