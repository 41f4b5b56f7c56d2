package follow

import (
	"cmp"
	"context"
	"errors"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// shard is one shard's share of the taking.
type shard struct {
	*taking
	n           uint16
	asked, read *Witnesses // a replay takes over the links of read
	lookout     lookout
	replay      *Replay
	last        *wire.Batch // applied, and not yet recorded
	forged      *Fault
	// uncertified is set if the ledger ends in a batch for which no certificate was found.
	uncertified bool
}

func (s *shard) ledger() *ledger.Ledger { return s.cut.Ledgers[s.n] }

// load starts again after an outage, maxOutages times at most.
func (s *shard) load(ctx context.Context) (err error) {
	for outages := 0; ; outages++ {
		s.cut.Ledgers[s.n], err = s.read.latest(ctx, s.recorder)
		if _, away := errors.AsType[unanswered](err); !away || outages == maxOutages {
			return err
		}
		if _, err := s.lookout.vouchers(ctx, s.asked, wire.FetchVoucher{}); err != nil {
			return err
		}
	}
}

// reach replays to a batch, or to the end of a log that has stalled.
func (s *shard) reach(ctx context.Context, index uint64) error {
	for l := s.ledger(); l.Tip().Index < index; {
		if s.replay == nil {
			log := s.read.After(l.Tip())
			log.Patience, log.lookout = cutPatience, &s.lookout
			s.replay = NewReplay(ctx, s.file, s.n, l, log)
		}
		step, err := s.replay.Step()
		if errors.Is(err, errEnd) {
			s.stop()
			return nil
		}
		if err := cmp.Or(err, s.record()); err != nil {
			return err
		}
		s.last, s.forged, s.uncertified = &step.Batch.Batch, cmp.Or(s.forged, step.Forged), step.Stretch.uncertified
	}
	return nil
}

func (s *shard) record() (err error) {
	if s.last != nil {
		s.last, err = nil, s.recorder.Batch(s.last)
	}
	return err
}

func (s *shard) undo() {
	s.stop()
	s.ledger().Undo()
	s.last = nil
}

func (s *shard) stop() {
	if s.replay != nil {
		s.replay.Close()
		s.replay = nil
	}
}

func (s *shard) close() {
	s.stop()
	s.asked.Close()
	s.read.Close()
}
