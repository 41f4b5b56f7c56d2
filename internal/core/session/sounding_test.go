package session

import (
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestOneQuickGreetingShowsThatThePathIsNoLonger(t *testing.T) {
	const ms, base, round = time.Millisecond, 5 * time.Millisecond, 150 * time.Millisecond
	log := lt.New(t, cluster.Generate(1, 3, 1, 1))
	s := New(void{}, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
	s.rounds.base, s.outbox.crowded = base, true
	for i, step := range []struct{ trip, want time.Duration }{{60 * ms, base}, {60 * ms, round}, {60 * ms, round}, {3 * ms, base}} {
		s.now += round
		s.rounds.noteDelivery(round)
		s.sound(round)
		if s.sounded(step.trip); s.rounds.base != step.want {
			t.Errorf("after greeting %d, of %v, the base is %v, want %v", i, step.trip, s.rounds.base, step.want)
		}
	}
}

func TestSlowGreetingsReopenTheWindowOnlyIfNothingIsBeingShed(t *testing.T) {
	const ms, round = time.Millisecond, 150 * time.Millisecond
	log := lt.New(t, cluster.Generate(1, 3, 1, 1))
	for shed, want := range []int{2 * firstWindow, narrowWindow} {
		s := New(void{}, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
		o := &s.outbox
		s.rounds.base, o.crowded, o.shedding.until = 5*ms, true, time.Duration(shed)*shedsFor
		for range 2 {
			s.now += round
			s.rounds.noteDelivery(round)
			s.sound(round)
			o.window.size = narrowWindow // as the long round has left it
			s.sounded(60 * ms)
		}
		if o.window.size != want {
			t.Errorf("with %d shed requests the window is %d, want %d", shed, o.window.size, want)
		}
	}
}
