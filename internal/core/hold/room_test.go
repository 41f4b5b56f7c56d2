package hold_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// In these tests the leader's accomplice has the victim's enrolled key.

// onAnotherLink returns c as a copy of its profile can imitate it.
func onAnotherLink(c *lt.Client) *lt.Client {
	imitation := *c
	imitation.Short += 1000
	return &imitation
}

func TestACopyOfTheProfileCannotSpoilASessionsRelays(t *testing.T) {
	for name, junk := range map[string]func(c *lt.Client, next wire.Frame) []wire.Frame{
		"far ahead": func(_ *lt.Client, f wire.Frame) (frames []wire.Frame) {
			for f.Number = 1 << 40; len(frames) < 2000; f.Number++ {
				frames = append(frames, f)
			}
			return frames
		},
		"with a false signature": func(_ *lt.Client, f wire.Frame) []wire.Frame {
			f.Signature[0]++
			return []wire.Frame{f}
		},
		"under the enrolled key": func(c *lt.Client, f wire.Frame) []wire.Frame {
			f.Sign(c.Member.Key)
			return []wire.Frame{f}
		},
	} {
		for _, junkFirst := range []bool{true, false} {
			w := newWitness(t)
			c := w.Worker(1)
			w.holds(0, c.Frame())
			f := c.Frame(write(1))
			if !junkFirst {
				w.relay(c, f)
			}
			if w.relay(onAnotherLink(c), junk(c, f)...); junkFirst {
				w.relay(c, f)
			}
			if w.holds(late); !w.holds(late) || w.holds(late, f) {
				t.Errorf("junk %s, first %v: the write does not hold batches until it is stamped", name, junkFirst)
			}
		}
	}
}

func TestAFloodUnderOneKeyKeepsNoneOfItsOtherRelaysOut(t *testing.T) {
	padding := make([]byte, 1<<20)
	for name, flood := range map[string]struct{ links, frames, size int }{
		"one link":                  {1, 100, len(padding)},
		"links that each keep less": {3000, 1, 30 << 10},
	} {
		w := newWitness(t)
		fill := func(from wire.ShortID) {
			for n := range wire.ShortID(flood.links) {
				c := w.Worker(from + n)
				gap := c.Frame()
				f := gap.Next()
				for range flood.frames {
					f.Number, f.Ops = f.Number+1, padding[:flood.size]
					w.relay(c, f)
				}
			}
		}
		fill(10_000)
		c := w.Worker(1)
		// The second waits for the first to be stamped, since its time falls.
		first, second := c.Frame(), c.Raw(1, append(lt.Encode(write(1)), padding[:60<<10]...))
		if flood.links == 1 {
			for size := len(padding); size > 0; size /= 2 {
				last := w.Worker(wire.ShortID(1<<30 + size))
				last.Frame()
				w.relay(last, last.Raw(1, padding[:size-1]))
			}
		}
		w.relay(c, first, second)
		fill(20_000)
		if w.holds(0, first); !w.holds(late) {
			t.Errorf("%s: the write is not protected", name)
		}
	}
}
