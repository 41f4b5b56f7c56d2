package profiles

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestAProfileKeepsEachShardsFileAndNeverGoesBack(t *testing.T) {
	x, dir := cluster.Generate(1, 3, 1, 2), t.TempDir()
	second := x.ChangeWitnesses(0, 1, 3)
	third, key := second.ChangeOwner(), x.Client(cluster.Worker, 0).Key
	if err := errors.Join(SaveKey(dir, key), Issue(x.File, dir, x.Owner, key.Public(), cluster.Worker)); err != nil {
		t.Fatal(err)
	}
	load := func() *cluster.Member {
		m, err := LoadMember(dir)
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	quick, slow := load(), load()
	for i, step := range []struct {
		process *cluster.Member
		shard   uint16
		file    *cluster.File
		want    [2]uint32
	}{
		{quick, 0, third.File, [2]uint32{3, 0}},
		{slow, 0, second.File, [2]uint32{3, 0}},
		{slow, 1, second.File, [2]uint32{3, 2}},
		{quick, 1, third.File, [2]uint32{3, 3}},
	} {
		step.process.Adopt(step.shard, step.file)
		if err := step.process.SaveTrust(); err != nil {
			t.Fatal(err)
		}
		m := load()
		if got := [2]uint32{m.In(0).File.Set(), m.In(1).File.Set()}; got != step.want || m.File.Version != 3 {
			t.Fatalf("after step %d a new process trusts the sets %v, and has version %d", i, got, m.File.Version)
		}
	}
	if _, err := os.Stat(filepath.Join(dir, behindName)); err == nil {
		t.Error("the note outlasts the change")
	}
}

func TestAnOlderClusterFileTakesNoProfileBack(t *testing.T) {
	x, dir := cluster.Generate(1, 3, 1, 2), t.TempDir()
	key := x.Client(cluster.Worker, 0).Key
	copyIn := func(from *cluster.Fixture) *cluster.Member {
		failed := errors.Join(Issue(from.File, dir, from.Owner, key.Public(), cluster.Worker), Save(from.File, filepath.Join(dir, cluster.FileName)))
		m, err := LoadMember(dir)
		if failed != nil || err != nil {
			t.Fatal(failed, err)
		}
		return m
	}
	if err := SaveKey(dir, key); err != nil {
		t.Fatal(err)
	}
	m := copyIn(x)
	m.Adopt(0, x.ChangeWitnesses(0, 1, 3).File)
	if err := m.SaveTrust(); err != nil {
		t.Fatal(err)
	}
	if m = copyIn(x); m.In(0).File.Set() != 2 || m.In(1).File.Set() != 0 {
		t.Errorf("after a renewal it trusts the sets %d and %d", m.In(0).File.Set(), m.In(1).File.Set())
	}
	if f, err := Load(filepath.Join(dir, cluster.FileName)); err != nil || f.Version != 2 {
		t.Errorf("the file that its operator would take to the owner is still the old one (%v)", err)
	}
	if other := cluster.Generate(2, 3, 1, 2); copyIn(other).File.ID != other.File.ID {
		t.Error("it cannot move to another cluster")
	}
}

func TestAPausedProcessHangsNoOtherOfItsProfile(t *testing.T) {
	x, dir := cluster.Generate(1, 3, 1, 1), t.TempDir()
	paused := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if err := errors.Join(Save(x.File, filepath.Join(dir, cluster.FileName)), paused.Lock()); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(time.Minute, func() { paused.Close() }).Stop()
	files := []*cluster.File{x.ChangeWitnesses(0, 1, 3).File}
	if saveTrust(dir, files) == nil {
		t.Error("it has waited until the other went on")
	}
	if err := errors.Join(paused.Close(), saveTrust(dir, files)); err != nil {
		t.Error(err)
	}
}

// Without its notes, a client would trust sets that a lagging shard has not begun.
func TestOnlyDamagedNotesAreToBeDeleted(t *testing.T) {
	unreadable, damaged := t.TempDir(), t.TempDir()
	if err := errors.Join(os.Mkdir(filepath.Join(unreadable, behindName), 0o700), os.WriteFile(filepath.Join(damaged, behindName), []byte("[{"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for dir, want := range map[string]bool{unreadable: false, damaged: true} {
		if _, err := loadTrust(dir, cluster.Generate(1, 3, 1, 2).File); err == nil || strings.Contains(err.Error(), "delete it") != want {
			t.Errorf("damaged: %v; the error is: %v", want, err)
		}
	}
}

func TestAProfileUnderUnknownRulesIsRefused(t *testing.T) {
	x, dir := cluster.Generate(1, 3, 1, 1).Change(func(f *cluster.File) { f.Rules = cluster.KnownRules + 1 }), t.TempDir()
	key := x.Witness(0).Key
	if err := errors.Join(SaveKey(dir, key), Issue(x.File, dir, x.Owner, key.Public(), cluster.Witness)); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadMember(dir); !errors.Is(err, cluster.ErrLaterRelease) {
		t.Errorf("it loads with %v", err)
	}
}
