package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestTheLogIsSyncedBeforeItIsFenced(t *testing.T) {
	dir, segments := t.TempDir(), []string{"log-1", "log-2"}
	for _, name := range segments {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var synced []string
	usual, path := syncFile, filepath.Join(dir, fenceName)
	t.Cleanup(func() { syncFile = usual })
	syncFile = func(segment string) error {
		if !exists(path) {
			synced = append(synced, filepath.Base(segment))
		}
		return usual(segment)
	}
	s := &site{Member: cluster.Generate(1, 3, 1, 1).Witness(0), shards: map[uint16]string{0: dir}}
	if err := s.fence(t.Context()); err != nil || !exists(path) || !slices.Equal(synced, segments) {
		t.Errorf("it synced %v first: %v", synced, err)
	}
}
