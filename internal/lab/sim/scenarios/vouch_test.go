package scenarios

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/sim"
)

// A vouched run acts before f+1 peers list it. So B, which is away, would still
// confirm the marker on A's old machine, should the move be rolled back.
func TestVouchingForAMovedDiskIsRefused(t *testing.T) { vouchAndRollBack(t, true) }
func TestVouchingInPlaceLosesNoWrite(t *testing.T)    { vouchAndRollBack(t, false) }

func vouchAndRollBack(t *testing.T, moves bool) {
	s := newService(t)
	a, b, c := s.Witnesses[0], s.Witnesses[1], s.Witnesses[2]
	a.Kill()
	a.Machine = "old"
	a.Start()
	commit(t, hold(t, s.worker(), "x"), "old")
	s.Run(time.Second)
	leader := s.Leader(0)
	away := s.Isolate(b, s.Coordinators[1-leader.Index])

	a.Kill()
	disk, marker := a.Backup(), slices.Clone(a.Markers[0])
	if a.Markers[0] = nil; moves {
		a.Machine = "new"
	}
	a.Vouch()
	if _, refused := errors.AsType[*store.MovedError](a.Failure); refused != moves {
		t.Fatalf("moved: %v, but the start gave %v", moves, a.Failure)
	}
	want := "old"
	if a.Up() {
		want = "new"
		commit(t, hold(t, s.worker(), "x"), want)
	}

	a.Restore(disk)
	if a.Machine = "old"; moves {
		a.Markers[0] = marker
	}
	away.Remove()
	cut := s.Isolate(c, leader)
	a.Start()
	read := s.worker().Acquire(sim.Shared("x"))
	s.Run(3 * time.Second)
	if cut.Remove(); !read.AwaitGrant(10*time.Second) || read.Value(0) != want {
		t.Errorf("moved: %v, and x is not %q", moves, want)
	}
}

func TestPeersRefuteTheWordForAnOldDisk(t *testing.T) {
	s := newService(t)
	a := s.Witnesses[0]
	s.Run(time.Second)
	disk := a.Backup()
	commit(t, hold(t, s.worker(), "x"), "new")
	s.Run(time.Second)
	s.Witnesses[1].Kill()
	a.Crash()
	a.Restore(disk)
	a.Load = vouched
	for range 2 {
		a.Start()
		if s.Run(time.Second); a.Failure == nil || !strings.Contains(a.Failure.Error(), "old copy") {
			t.Fatalf("the vouched start gave %v", a.Failure)
		}
	}
}

// B was away and knows nothing. It answers at once, and C, which knows, a second later.
func TestThePeerThatRefutesTheWordNeedNotAnswerFirst(t *testing.T) {
	s := newService(t)
	a, b, c := s.Witnesses[0], s.Witnesses[1], s.Witnesses[2]
	s.Run(time.Second)
	disk := a.Backup()
	b.Crash()
	commit(t, hold(t, s.worker(), "x"), "new")
	s.Run(time.Second)
	a.Crash()
	a.Restore(disk)
	far := s.Isolate(c)
	b.Vouch()
	a.Load = vouched
	a.Start()
	s.Run(time.Second)
	far.Remove()
	if s.Run(time.Second); a.Failure == nil || !strings.Contains(a.Failure.Error(), "old copy") {
		t.Fatalf("the vouched start gave %v", a.Failure)
	}
}

func TestTheWordIsTakenAtOnceWhenEveryPeerHasAnswered(t *testing.T) {
	s := newService(t)
	s.Run(time.Second)
	a := s.Witnesses[0]
	a.Crash()
	a.Vouch()
	if s.Run(200 * time.Millisecond); !good(a) {
		t.Error("it has not resumed")
	}
}

// vouched is a Node.Load, so that the witness may stop.
func vouched(cfg replica.Config) (func(core.Env) core.Core, error) {
	w, err := witness.Load(cfg, true)
	return w.Start, err
}
