package compat

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file opens all that 0.5.0 stored.

const rulesFour = "testdata/rules4"

func TestRules4NodesLoadWhatTheyHad(t *testing.T) { checkNodesLoad(t, rulesFour) }

func TestRules4ClusterAndBackupsServeEveryRecordAndID(t *testing.T) {
	lengthy.Test(t)
	checkClusterAndBackups(t, rulesFour, func(ctx context.Context, t *testing.T, c *lockledger.Client, dir string) {
		for _, prefix := range []string{earlyJobs, lateJobs} {
			checkRules4Jobs(ctx, t, c, dir, prefix)
		}
		if filepath.Base(dir) != "stopped" {
			return // a restore enrols its keys anew
		}
		for _, key := range []string{"narrowed", "revoked"} {
			check(os.WriteFile(filepath.Join(dir, key, cluster.FileName), read(dir, cluster.FileName), 0o600)) // which has the borrowed ports
			limited, err := lockledger.Open(ctx, filepath.Join(dir, key))
			if err == nil {
				_, err = limited.Get(ctx, "wide/a")
				limited.Close()
			}
			if !errors.Is(err, lockledger.ErrDenied) {
				t.Errorf("the %s key: %v", key, err)
			}
		}
	})
}

// checkRules4Jobs repeats the jobs that only this fixture has. A release that describes jobs in another way must still know them.
func checkRules4Jobs(ctx context.Context, t *testing.T, c *lockledger.Client, dir, prefix string) {
	again := func(*lockledger.Tx) error { return errors.New("it has run again") }
	if err := c.Update(ctx, again, lockledger.Once(prefix+"update"), lockledger.Exclusive(prefix+"updated")); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		t.Errorf("%supdate again: %v", prefix, err)
	}
	if _, err := c.Apply(ctx, lockledger.Once(prefix+"one"), lockledger.Once(prefix+"two"), lockledger.Add(prefix+"several", 1)); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		t.Errorf("the job with two ids again: %v", err)
	}
	ran := filepath.Join(t.TempDir(), "ran")
	for _, line := range []string{"put --once @put @put once", "add --once @add @add 5", "run --once @script @script -- false", "run --once @failing @script -- touch " + ran} {
		words := strings.Fields(strings.ReplaceAll(line, "@", prefix))
		if _, err := command(t, append([]string{words[0], "--profile", filepath.Join(dir, "worker")}, words[1:]...)...); err != nil {
			t.Error(err)
		}
	}
	if _, err := os.Stat(ran); err != nil {
		t.Errorf("the script that had failed is not run again: %v", err)
	}
	if got := must(c.Read(ctx, prefix+"put", prefix+"add")); got.Version(prefix+"put") != 1 || string(got.Value(prefix+"add")) != "5" {
		t.Errorf("%sput or %sadd was done again", prefix, prefix)
	}
}

func TestRules4RestoredClusterCarriesOn(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir, file := adopt(filepath.Join(unpackClusters(t, rulesFour), "restored"))
	_, want := backedUp(dir + ".backup")
	ctx, running := start(t, dir, file)
	path := filepath.Join(t.TempDir(), "backup")
	must(command(t, "backup", "--profile", running.Profile(), path))
	if _, got := backedUp(path); !maps.Equal(got, want) || want["alice"] != final["alice"] {
		t.Errorf("a new backup has %d records and ids, and the released program's had %d", len(got), len(want))
	}
	c := must(lockledger.Open(ctx, running.Profile()))
	defer c.Close()
	checkJobs(ctx, t, c, "{changed}/")
	checkRules4Jobs(ctx, t, c, dir, "{changed}/")
	if got := must(c.Apply(ctx, lockledger.Add("alice", 1))); got.Version("alice") < 1<<45 {
		t.Errorf("a write has the version %d, which the cluster before the restore may have used", got.Version("alice"))
	}
}

func TestRules4ArchiveProofsExhibitsAndClaimSayWhatTheySaid(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	root := unpackClusters(t, rulesFour)
	checkSaid(t, root, decode[map[string]any](string(read(root, "said.json"))))
}

func TestEveryVectorOfRules4Evidence(t *testing.T) { checkEvidenceVectors(t, rulesFour) }

func TestEveryVectorOfRules4Proofs(t *testing.T) { checkProofVectors(t, rulesFour) }
