package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// stalling keeps a witness from storing batches, as a replay that is short of processor time would.
type stalling struct {
	replica.Recorder
	stalls bool
}

func (s *stalling) Congested() bool { return s.stalls }

// Once an offer is a second old, each echo has the witness read every batch that it has not stored.
func TestAWitnessThatLagsDoesNotReadItsBacklogForEachProposal(t *testing.T) {
	t.Parallel()
	w := start(t, sim.Config{})
	load, slow := newSteady(w), w.Witnesses[0]
	core := slow.Witness(0)
	recorder := &stalling{Recorder: core.Recorder, stalls: true}
	core.Recorder = recorder
	w.Run(1200 * time.Millisecond)

	first, last, read := w.Certified(0).Index, uint64(0), uint64(0)
	w.Tap(func(p *sim.Packet) {
		if m, ok := p.Message.(*wire.Echo); ok && p.From == slow && m.Index > max(first, last) {
			last, read = m.Index, read+m.Index-core.Ledger.Tip().Index
		}
	})
	w.Run(300 * time.Millisecond)
	if batches := w.Certified(0).Index - first; batches < 20 || read > 2*batches {
		t.Errorf("it read %d batches for %d proposals", read, batches)
	}

	recorder.stalls = false
	w.Run(200 * time.Millisecond)
	w.Witnesses[1].Kill()
	load.check(t, 100*time.Millisecond)
}
