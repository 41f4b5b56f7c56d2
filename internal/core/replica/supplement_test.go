package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// restarted loads what a power cut leaves, and returns how many batches a start would have to replay.
func (s *loaded) restarted(t *testing.T) (behind uint64) {
	t.Helper()
	was := s.disk
	s.disk = was.Clone()
	s.disk.Crash()
	r := s.start(t)
	s.disk, behind = was, s.log.Ledger.Tip().Index-r.Ledger.Tip().Index
	if got, want := r.Logged()+int64(behind)*9*mib/100, s.r.Logged(); got < want*99/100 && !s.r.Saving() {
		t.Errorf("a start counts %d bytes of log towards the next checkpoint, and not %d", got, want)
	}
	for _, b := range s.log.Batches[r.Ledger.Tip().Index:] {
		if _, err := r.Ledger.Replay(&b.Header, &b.Body); err != nil {
			t.Fatal(err)
		}
	}
	if err := r.Ledger.Matches(s.log.Ledger); err != nil {
		t.Fatal(err)
	}
	return behind
}

func TestSupplementsLeaveAStartLittleToReplay(t *testing.T) {
	s := newLoaded(t)
	checkpoint := s.checkpoint()
	for n := range 4 {
		s.write(n)
		s.run(time.Second/4, 9*mib)
	}
	if behind := s.restarted(t); behind > 50 || s.checkpoint() != checkpoint {
		t.Errorf("a start would replay %d batches, with a checkpoint that is %d old", behind, s.log.Ledger.Tip().Index-s.checkpoint())
	}
}

func TestWhatASupplementLeftUnwrittenComesWithTheNext(t *testing.T) {
	s := newLoaded(t)
	for n := range 40 {
		s.write(n)
		if s.run(time.Second/50, 9*mib); n < 30 {
			s.r.AbandonCheckpoint()
		}
	}
	s.run(time.Second/2, 9*mib)
	if behind := s.restarted(t); behind > 50 {
		t.Errorf("a start would replay %d batches", behind)
	}
}

func TestASupplementThatDoesNotLoadCostsOnlyTime(t *testing.T) {
	s := newLoaded(t)
	w, err := s.r.Store.NewSupplement(s.checkpoint(), core.Supplemented{Index: s.checkpoint()})
	if err == nil {
		err = errors.Join(w.Write([]byte("whole, but no state")), w.Install())
	}
	if err != nil {
		t.Fatal(err)
	}
	s.disk.Kill()
	for range 2 {
		if tip := s.start(t).Ledger.Tip().Index; tip != s.checkpoint() {
			t.Errorf("it starts at batch %d, with a checkpoint of batch %d", tip, s.checkpoint())
		}
	}
}
