package compat

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file opens all that 0.4.0 stored. The fixture of 0.5.0 has the same parts, and rules4_test.go checks them likewise.

const rulesThree = "testdata/rules3"

func TestRules3NodesLoadWhatTheyHad(t *testing.T) { checkNodesLoad(t, rulesThree) }

func checkNodesLoad(t *testing.T, fixture string) {
	t.Parallel()
	root := unpackClusters(t, fixture)
	for path, want := range decode[map[string]string](string(read(root, "nodes.json"))) {
		dir, name := filepath.Split(filepath.Join(root, path))
		if got := load(dir, cluster.Node{Name: name}).String(); got != want {
			t.Errorf("%s has\n%s\nand had\n%s", path, got, want)
		}
	}
}

func TestRules3ClusterAndBackupsServeEveryRecordAndID(t *testing.T) {
	lengthy.Test(t)
	checkClusterAndBackups(t, rulesThree, func(context.Context, *testing.T, *lockledger.Client, string) {})
}

// checkClusterAndBackups runs the stopped cluster from its disks, and a restore of each backup. It gives more a client of each, and the directory.
func checkClusterAndBackups(t *testing.T, fixture string, more func(ctx context.Context, t *testing.T, c *lockledger.Client, dir string)) {
	t.Parallel()
	for _, from := range []string{"disks", "stopped", "changed"} {
		t.Run(from, func(t *testing.T) {
			root := unpackClusters(t, fixture)
			dir := filepath.Join(root, "stopped")
			_, want := backedUp(dir + ".backup")
			if from != "disks" {
				old := filepath.Join(root, from)
				_, want = backedUp(old + ".backup")
				dir = filepath.Join(t.TempDir(), "restored")
				must(command(t, "restore", old+".backup", "--owner", filepath.Join(old, "owner"), "--local", dir))
			}
			_, file := adopt(dir)
			if got := load(dir, file.Witnesses()[0]).records; !maps.Equal(got, want) || got["alice"] != final["alice"] || balance(got) != 0 {
				t.Errorf("it has %d records and ids, want %d", len(got), len(want))
			}
			ctx, running := start(t, dir, file)
			c := must(lockledger.Open(ctx, running.Profile()))
			defer c.Close()
			if from == "disks" {
				got := must(command(t, "changes", "", "--profile", running.Profile(), "--json", "--after", string(read(root, "cursor"))))
				said := strings.Split(string(read(root, "changes.jsonl")), "\n")
				for n, line := range strings.Split(got, "\n")[:10] {
					stillSays(t, "a change after the cursor", decode[any](line), decode[any](said[n]))
				}
			}
			for _, prefix := range []string{earlyJobs, lateJobs} {
				checkJobs(ctx, t, c, prefix)
				for id, ending := range map[string]error{"called off": lockledger.ErrCalledOff, "done": lockledger.ErrAlreadyCommitted, "failed": lockledger.ErrJobFailed} {
					if _, err := c.Acquire(ctx, lockledger.Once(prefix+id)); !errors.Is(err, ending) {
						t.Errorf("%s%s: %v, want %v", prefix, id, err, ending)
					}
				}
				if _, err := c.Apply(ctx, lockledger.Once(prefix+"dated").Issued(time.Now()), lockledger.Add("dated", 1)); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
					t.Errorf("the dated job: %v", err)
				}
			}
			more(ctx, t, c, dir)
		})
	}
}

func TestRules3ArchiveProofsExhibitsAndClaimSayWhatTheySaid(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	root := unpackClusters(t, rulesThree)
	said := decode[map[string]any](string(read(root, "said.json")))
	// That release took a gateway's time off each reply, and an audit now gives it as the worker saw it. Only these two medians have such calls.
	for _, class := range []string{"reads", "writes"} {
		delete(said["audit --archive archive"].(map[string]any)[class].(map[string]any)["provider"].(map[string]any), "p50_ms")
	}
	checkSaid(t, root, said)
}

// checkSaid repeats each command whose output the released program has saved.
func checkSaid(t *testing.T, root string, said map[string]any) {
	run := func(line string) any {
		return decode[any](must(commandIn(t, root, strings.Fields(line+" --json --cluster changed/owner/cluster.json")...)))
	}
	for line, want := range said {
		stillSays(t, line, run(line), want)
	}

	checkStatements(t, root, "archive", "changed/owner/cluster.json")

	// An arbiter gets the same claim from the archive.
	claim, _ := said["verify stall.claim"].(map[string]any)
	run(fmt.Sprint("claim --profile changed/reader --archive archive --out again.claim --from ", claim["from"], " --to ", claim["to"]))
	again := run("verify again.claim").(map[string]any)
	for n, shard := range again["shards"].([]any) {
		endAsBefore(t, shard, claim["shards"].([]any)[n])
	}
	stillSays(t, "a new claim", again, claim)
}

// endAsBefore allows for the 3 s that a claim now reads on, to learn whether the other shards' witnesses were ready.
func endAsBefore(t *testing.T, shard, before any) {
	last := func(shard any) map[string]any {
		runs := shard.(map[string]any)["log"].([]any)
		return runs[len(runs)-1].(map[string]any)
	}
	got, said := last(shard), last(before)
	if more := instantOf(got["to"]).Sub(instantOf(said["to"])); more < 0 || more > 4*time.Second || got["last_batch"].(float64) < said["last_batch"].(float64) {
		t.Errorf("a new claim has read %v, and had read %v", got, said)
	}
	got["to"], got["last_batch"] = said["to"], said["last_batch"]
}

func TestEveryVectorOfRules3Evidence(t *testing.T) { checkEvidenceVectors(t, rulesThree) }
