package local

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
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

func TestAStartNotesTheLimitsOfAnUnknownCertificate(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, key := t.TempDir(), sig.GenerateKey()
	owner, profile := filepath.Join(dir, OwnerDir), filepath.Join(dir, cluster.Worker.String())
	check(CreateAs(dir, Options{}, key, func(*cluster.File) error { return nil }))
	worker, err := profiles.LoadMember(profile)
	check(err)
	rights, err := cluster.NewRights(nil, []string{"bank-7/"}, time.Now().Add(time.Hour).UnixNano())
	check(err)
	check(os.Remove(filepath.Join(profile, cluster.CertificateName)))
	check(profiles.IssueNamed(worker.File, profile, key, worker.Credential.Key, cluster.Worker, "", rights))
	check(os.RemoveAll(filepath.Join(owner, "enrolled-0")))
	check(noteRoles(dir, worker.File))
	note, err := ownerdir.LastEnrolment(owner, worker.File, worker.Credential.Key)
	check(err)
	if noted, _ := note.Rights(); noted != rights {
		t.Errorf("the note is %+v", note)
	}
}
