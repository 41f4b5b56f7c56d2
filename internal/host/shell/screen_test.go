package shell

import (
	"context"
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// counting is a probe that counts its screenings.
type counting struct {
	probe
	calls int
}

func (c *counting) Screen(frames []wire.Frame) []bool {
	c.calls++
	return c.probe.Screen(frames)
}

// Each link brings three frames, and every other link's second is false.
func TestFramesThatComeTogetherAreScreenedTogetherAndJudgedApart(t *testing.T) {
	l, by := newLoop(New(newNetwork(t).Coordinator(0), nil), 0), new(counting)
	l.core = by
	var links []*link
	for n := range framesPerScreening {
		links = append(links, newLink(l, core.Peer{Role: cluster.Worker, N: n}, 0))
	}
	var lot []letter
	for number := range 3 {
		for n, k := range links {
			f := new(wire.Frame)
			if n%2 == 1 && number == 1 {
				f.Ops = []byte("false")
			}
			lot = append(lot, letter{from: k, message: f})
		}
	}
	if l.screen(lot); by.calls != 3 {
		t.Errorf("%d checks, want 3", by.calls)
	}
	for i, m := range lot {
		forger := i%2 == 1
		if dropped := m.message == nil; dropped != (forger && i >= len(links)) || errors.Is(context.Cause(m.from.ctx), errScreened) != forger {
			t.Errorf("frame %d is dropped: %v, and its link has ended with %v", i, dropped, context.Cause(m.from.ctx))
		}
	}
}
