package compat

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// This file opens all that 0.6.0 stored.

const rulesFive = "testdata/rules5"

func TestRules5NodesLoadWhatTheyHad(t *testing.T) { checkNodesLoad(t, rulesFive) }

// Otherwise the test above would show nothing about them.
func TestRules5NodesHaveSupplements(t *testing.T) {
	t.Parallel()
	for _, path := range must(filepath.Glob(filepath.Join(unpackClusters(t, rulesFive), "stopped", "*", "data", "shard-*"))) {
		disk := must(store.Open(path, store.Options{}))
		checkpoint, _ := disk.Checkpoint()
		supplemented := disk.Supplemented().Index
		if check(disk.Close()); supplemented > checkpoint {
			return
		}
	}
	t.Error("no checkpoint has one")
}

func TestRules5ClusterAndBackupsServeEveryRecordAndID(t *testing.T) {
	lengthy.Test(t)
	checkClusterAndBackups(t, rulesFive, func(ctx context.Context, t *testing.T, c *lockledger.Client, dir string) {
		for _, prefix := range []string{earlyJobs, lateJobs} {
			checkRules4Jobs(ctx, t, c, dir, prefix)
			checkRules5Jobs(ctx, t, c, prefix)
			checkRules5Runs(ctx, t, c, dir, prefix)
		}
	})
}

// checkRules5Jobs repeats a netting job, posts and a batch.
func checkRules5Jobs(ctx context.Context, t *testing.T, c *lockledger.Client, prefix string) {
	bare := strings.Trim(prefix, "{}/") + "/"
	jobs := [][]lockledger.Step{{lockledger.Once(prefix + "netting")}}
	for i := range 600 {
		jobs[0] = append(jobs[0], lockledger.Add(fmt.Sprint(bare, "net/", i), int64(1-i%2*2)))
	}
	fees := "{last-8452112}/" + bare + "fees"
	for i := range 8 {
		jobs = append(jobs, []lockledger.Step{lockledger.Once(fmt.Sprint(bare, "fee/", i)), lockledger.Add(fmt.Sprint(bare, "payer/", i), -1), lockledger.Add(fees, 1)})
	}
	for i, amount := range []int64{10, -4, -7, -6} {
		jobs = append(jobs, []lockledger.Step{lockledger.Once(fmt.Sprint(prefix, "turn/", i)), lockledger.Add(prefix+"turns", amount).AtLeast(0)})
	}
	for i, o := range must(c.Batch(ctx, jobs)) {
		want := lockledger.ErrAlreadyCommitted
		if i == len(jobs)-2 {
			want = lockledger.ErrCondition
		}
		if !errors.Is(o.Err, want) {
			t.Errorf("job %d of %s again: %v, want %v", i, prefix, o.Err, want)
		}
	}
	if got := fmt.Sprintf("%s", must(c.Get(ctx, fees, prefix+"turns", bare+"net/599"))); got != "[8 0 -1]" {
		t.Errorf("the records of %s are %s", prefix, got)
	}
}

// checkRules5Runs has a job whose run was killed, and one whose run was signalled and then saved the mark of a failure. Either may have paid.
func checkRules5Runs(ctx context.Context, t *testing.T, c *lockledger.Client, dir, prefix string) {
	ran := filepath.Join(t.TempDir(), "ran")
	_, err := command(t, "run", "--profile", filepath.Join(dir, "worker"), "--once", prefix+"killed", prefix+"lock/killed", "--", "touch", ran)
	exit, _ := errors.AsType[*exec.ExitError](err)
	if _, absent := os.Stat(ran); absent == nil || exit == nil || exit.ExitCode() != 71 {
		t.Errorf("the killed run of %s again: %v", prefix, err)
	}
	for _, id := range []string{"killed", "signalled"} {
		if err := c.CallOff(ctx, lockledger.Once(prefix+id)); !errors.Is(err, lockledger.ErrMayHaveRun) {
			t.Errorf("the call-off of %s%s: %v", prefix, id, err)
		}
	}
}

func TestRules5ArchiveBookProofsAndClaimSayWhatTheySaid(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	root := unpackClusters(t, rulesFive)
	checkSaid(t, root, decode[map[string]any](string(read(root, "said.json"))))
}

func TestEveryVectorOfRules5Evidence(t *testing.T) { checkEvidenceVectors(t, rulesFive) }

func TestEveryVectorOfRules5Proofs(t *testing.T) { checkProofVectors(t, rulesFive) }
