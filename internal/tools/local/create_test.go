package local

import (
	"path/filepath"
	"testing"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/loopback"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

func TestClustersThatHaveNotStartedShareNoPort(t *testing.T) {
	// One address for all, as on macOS. On their own addresses they could never clash.
	host, seen := loopback.NewHost(), map[string]bool{}
	for range 100 {
		addresses, err := freeAddresses(host, 7)
		if err != nil {
			t.Fatal(err)
		}
		for _, a := range addresses {
			if seen[a] {
				t.Fatalf("%s was given twice", a)
			}
			seen[a] = true
		}
	}
}

func TestAnotherStartAddsNothingToTheOwnersNotes(t *testing.T) {
	dir := t.TempDir()
	if err := Create(dir, Options{}); err != nil {
		t.Fatal(err)
	}
	worker, err := profiles.LoadMember(filepath.Join(dir, cluster.Worker.String()))
	if err == nil {
		err = noteRoles(dir, worker.File)
	}
	if err != nil {
		t.Fatal(err)
	}
	if notes, err := ownerdir.Enrolments(filepath.Join(dir, OwnerDir), worker.File, worker.Credential.Key); len(notes) != 1 {
		t.Errorf("the worker has %d notes (%v)", len(notes), err)
	}
}
