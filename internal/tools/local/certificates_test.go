package local

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

func succeeds(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func unstarted(t *testing.T) *Cluster {
	t.Helper()
	dir := t.TempDir()
	succeeds(t, Create(dir, Options{}))
	f, err := profiles.Load(filepath.Join(dir, cluster.FileName))
	succeeds(t, err)
	c := &Cluster{dir: dir, File: f}
	c.Witnesses = append(c.Witnesses, newNode(c, cluster.Witness, f.Shards[0].Witnesses[0]))
	return c
}

func TestTheOwnerHasANoteOfALocalGateway(t *testing.T) {
	c := unstarted(t)
	_, err := c.unlistedNode("gateway-0", cluster.Gateway)
	succeeds(t, err)
	key, err := profiles.LoadKey(filepath.Join(c.dir, "gateway-0"))
	succeeds(t, err)
	if notes, err := ownerdir.Enrolments(filepath.Join(c.dir, OwnerDir), c.File, key.Public()); len(notes) != 1 || notes[0].Role != "gateway" {
		t.Errorf("its notes are %+v (%v)", notes, err)
	}
}

func TestAnExpiredFileDisplacesNoGoodCertificate(t *testing.T) {
	c := unstarted(t)
	profile := filepath.Join(c.dir, cluster.Worker.String())
	worker, err := profiles.LoadMember(profile)
	succeeds(t, err)
	owner, err := c.Owner()
	succeeds(t, err)
	for _, term := range []time.Duration{-time.Hour, 2 * time.Hour, -time.Minute, time.Hour} {
		rights, err := cluster.NewRights(nil, []string{"bank-7/"}, time.Now().Add(term).UnixNano())
		succeeds(t, err)
		succeeds(t, os.Remove(filepath.Join(profile, cluster.CertificateName)))
		succeeds(t, profiles.IssueNamed(c.File, profile, owner, worker.Credential.Key, cluster.Worker, "", rights))
		if err, good := worker.Refresh(), term > 0; (err == nil) != good || (worker.Rights() == rights) != good {
			t.Errorf("a certificate with %v left is taken up: %v (%v)", term, worker.Rights() == rights, err)
		}
	}
}
