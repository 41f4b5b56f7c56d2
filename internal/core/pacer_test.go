package core_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// paced returns a Pacer that has seen many rounds of one length, and the time.
func paced(round time.Duration) (*core.Pacer, time.Duration) {
	p, now := new(core.Pacer), time.Second
	for range 100 {
		p.Started(now)
		p.Finished(now, now+round)
		now += round
	}
	return p, now
}

func depth(t *testing.T, p *core.Pacer) (n int) {
	for _, room := p.Due(0, 1); room; _, room = p.Due(n, 1) {
		if n++; n > 100 {
			t.Fatal("no bound on what is in flight")
		}
	}
	return n
}

func TestPacerFillsALongPathButNotWithoutBound(t *testing.T) {
	near, _ := paced(time.Millisecond)
	far, _ := paced(200 * time.Millisecond)
	if n, f := depth(t, near), depth(t, far); n < 1 || f <= n {
		t.Fatalf("%d in flight on a short path, %d on a long one", n, f)
	}
}

func TestPacersThatShareAnAllowanceStillOverlap(t *testing.T) {
	p, _ := paced(40 * time.Millisecond)
	alone := depth(t, p)
	p.Among = 2
	halved := depth(t, p)
	if p.Among = 64; halved > alone/2+1 || depth(t, p) < 2 {
		t.Fatalf("%d in flight alone, %d as one of two, %d as one of 64", alone, halved, depth(t, p))
	}
}

func TestPacerNeverDelaysAnEmptyPipeline(t *testing.T) {
	p, now := paced(time.Second)
	p.Started(now)
	if due, room := p.Due(0, 1); !room || due > now {
		t.Fatalf("due in %v, room %v", due-now, room)
	}
}

func TestPacerShrugsOffAnOutage(t *testing.T) {
	p, now := paced(time.Millisecond)
	before := depth(t, p)
	if p.Finished(now, now+time.Minute); p.Round() > 2*time.Millisecond || depth(t, p) != before {
		t.Fatalf("after an outage a round counts as %v, with %d in flight", p.Round(), depth(t, p))
	}
}

func TestPacerSendsMoreOftenTheMoreWaits(t *testing.T) {
	p, now := paced(2 * time.Millisecond)
	p.Gap = 200 * time.Microsecond
	p.Started(now)
	for waiting, want := range map[int]time.Duration{1: time.Millisecond, 2: 500 * time.Microsecond, 1000: p.Gap} {
		if due, room := p.Due(1, waiting); !room || due-now != want {
			t.Errorf("with %d waiting the next is due in %v, not %v; room %v", waiting, due-now, want, room)
		}
	}
}

func TestPacerSendsLessOftenWhileRoundsQueue(t *testing.T) {
	p, now := paced(2 * time.Millisecond)
	for range 200 {
		p.Finished(now, now+52*time.Millisecond)
	}
	p.Started(now)
	if due, _ := p.Due(1, 1000); (due - now).Round(time.Millisecond) != 10*time.Millisecond {
		t.Errorf("behind a queue of 50 ms the next is due in %v, not 10 ms", due-now)
	}
	far, now := paced(64 * time.Millisecond)
	far.Started(now)
	if due, _ := far.Due(1, 1000); due-now != 4*time.Millisecond {
		t.Errorf("on a long path without a queue the next is due in %v, not 4 ms", due-now)
	}
}

func TestPacersThatShareAnAllowanceShareItsLimitsToo(t *testing.T) {
	const ms = time.Millisecond
	for sharing, want := range map[int]struct{ free, queued time.Duration }{8: {4 * ms, 42 * ms}, 1: {2 * ms, 15 * ms}} {
		p, now := paced(8 * ms)
		p.Among, p.Sharing = 8, sharing
		p.Started(now)
		if due, _ := p.Due(1, 1000); due-now != want.free {
			t.Errorf("with %d on the same machines the next is due in %v, not %v", sharing, due-now, want.free)
		}
		for range 200 {
			p.Finished(now, now+60*ms)
		}
		if due, _ := p.Due(1, 1000); (due - now).Round(ms) != want.queued {
			t.Errorf("with %d behind one queue the next is due in %v, not %v", sharing, due-now, want.queued)
		}
	}
}
