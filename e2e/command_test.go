package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	drills "github.com/lockledger/lockledger/internal/lab/drill"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestProgramInAnotherModule(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	module := t.TempDir()
	must(t, os.CopyFS(module, os.DirFS("testdata/settle")))
	root, err := filepath.Abs("..")
	must(t, err)
	sums, err := os.ReadFile(filepath.Join(root, "go.sum"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(module, "go.sum"), sums, 0o600))
	for _, args := range [][]string{
		{"mod", "edit", "-replace", "github.com/lockledger/lockledger=" + root},
		{"build", "-mod=mod", "-o", "settle"},
	} {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir = module
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("go %q: %v\n%s", args, err, out)
		}
	}
	settle := func(cl *cluster, agents string) ([]byte, error) {
		cmd := exec.CommandContext(deadline(t), filepath.Join(module, "settle"), cl.profile(), fresh())
		cmd.Env = append(os.Environ(), "LOCKLEDGER_AGENTS="+agents)
		return cmd.CombinedOutput()
	}
	served := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2", "--agents", "2")
	for cl, agents := range map[*cluster]string{common(t): "", sharded(t): "", served: read(t, filepath.Join(served.dir, "agents"))} {
		out, err := settle(cl, agents)
		if want := "[90 -10 -10 -10 -10 -10 -10 -10 -10 -10]\n"; err != nil || string(out) != want {
			t.Errorf("got %q and the error %v, want %q", out, err, want)
		}
	}
	if out, err := settle(served, "nowhere"); err == nil || !strings.Contains(string(out), `the agent "nowhere" is not HOST:PORT`) {
		t.Errorf("with a bad agent it gives %q and the error %v", out, err)
	}
}

func TestRunStopsWhenCutOff(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	profile, link := common(t).distantProfile(t)
	name, work := fresh(), filepath.Join(t.TempDir(), "work")
	// A child of the command does the work, and ignores SIGTERM.
	const script = `(trap "" TERM; while echo >> "$0"; do sleep 0.02; done) & wait`
	cmd := exec.CommandContext(ctx, binary, "run", "--profile", profile, "--lease", "3s", name, "--", "sh", "-c", script, work)
	must(t, cmd.Start())
	done := func() int {
		lines, _ := os.ReadFile(work)
		return len(lines)
	}
	eventually(ctx, t, "the command to start", func() bool { return done() > 0 })

	link.Blackhole()
	acquire(ctx, t, open(ctx, t, common(t).profile()), lockledger.Exclusive(name))
	before := done()
	time.Sleep(300 * time.Millisecond)
	if after := done(); after != before {
		t.Errorf("the command took %d more steps after the next holder was granted the lock", after-before)
	}
	link.Heal()
	if cmd.Wait() == nil {
		t.Error("run succeeded though it lost the lock")
	}
}

func TestAWaiterThatIsPausedPastItsLeaseQueuesAgain(t *testing.T) {
	lengthy.Test(t)
	ctx, profile, name := begin(t), common(t).profile(), fresh()
	g := acquire(ctx, t, open(ctx, t, profile, lockledger.WithLease(time.Minute)), lockledger.Exclusive(name))
	cmd := exec.CommandContext(ctx, binary, "run", "--profile", profile, "--lease", "3s", name, "--", "true")
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	waits := func() bool { return waitersOn(ctx, t, name) > 0 }
	eventually(ctx, t, "the command to queue", waits)
	must(t, cmd.Process.Signal(syscall.SIGSTOP))
	eventually(ctx, t, "its lease to end", func() bool { return !waits() })
	must(t, cmd.Process.Signal(syscall.SIGCONT))
	must(t, g.Release(ctx))
	must(t, cmd.Wait())
}

func TestProofVerifiesOffline(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		names, locks := exclusives(4)
		g := acquire(ctx, t, open(ctx, t, cl.profile()), locks...)
		for _, name := range names {
			add(g, name, 1)
		}
		must(t, g.Commit(ctx))
		verify := func(against *cluster, proof []byte) (output string, status int) {
			file := filepath.Join(t.TempDir(), "proof")
			must(t, os.WriteFile(file, proof, 0o600))
			stdout, stderr, status := command(ctx, t, "verify", "--cluster", filepath.Join(against.dir, "cluster.json"), file)
			return stdout + stderr, status
		}
		proof := g.Proof()
		if output, status := verify(cl, proof); status != 0 || !strings.Contains(output, names[3]) {
			t.Errorf("verify gave exit status %d: %s", status, output)
		}
		if output, status := verify(map[*cluster]*cluster{common(t): sharded(t), sharded(t): common(t)}[cl], proof); status == 0 {
			t.Errorf("another cluster's file verified the proof: %s", output)
		}
		if output, status := verify(cl, bytes.Replace(proof, []byte("record-"), []byte("rekord-"), 1)); status == 0 {
			t.Errorf("a proof for another record was verified: %s", output)
		}
	})
}

type drillCounts struct {
	Faults, Grants, Violations int
	Held                       bool
	Missed, Problems           []string
	Complaints                 int
	DisplacedWaiters           int `json:"displaced_waiters"`
	LostLocks                  int `json:"lost_locks"`
	Overload                   *drills.Overload
}

// status is the drill's exit status. Its times depend on the machine, and fail no test.
func (c drillCounts) status() int {
	if !c.Held {
		return 1
	}
	if len(c.Missed) > 0 {
		return 3
	}
	return 0
}

func drill(t *testing.T, flags ...string) drillCounts {
	t.Helper()
	t.Parallel()
	return runDrill(t, flags...)
}

func runDrill(t *testing.T, flags ...string) drillCounts {
	t.Helper()
	return judgeDrill(t, func(c drillCounts) bool { return c.Held }, flags...)
}

// runStalledDrill is for a load that starves its own process. It may lose locks, and must keep every other promise.
func runStalledDrill(t *testing.T, flags ...string) drillCounts {
	t.Helper()
	return judgeDrill(t, func(c drillCounts) bool {
		if c.LostLocks == 0 {
			return c.Held
		}
		knownbug.Met(t, "starved-program-loses-locks", fmt.Sprint(c.LostLocks, " locks were lost"))
		return c.DisplacedWaiters+len(c.Problems)+c.Complaints == 0
	}, flags...)
}

func judgeDrill(t *testing.T, passes func(drillCounts) bool, flags ...string) (counts drillCounts) {
	t.Helper()
	// The drill has time limits of its own, and says more than a kill would.
	ctx, cancel := context.WithTimeout(t.Context(), 6*patience)
	defer cancel()
	stdout, stderr, status := command(ctx, t, append([]string{"drill", "faults", "--json", "--rate", "1000"}, flags...)...)
	if err := json.Unmarshal([]byte(stdout), &counts); err != nil || status != counts.status() || !passes(counts) || counts.Violations != 0 || counts.Grants == 0 {
		// The verdict comes last, where a log that is cut short still has it.
		t.Fatalf("%s%s\nexit status %d, %v: %+v", stderr, stdout, status, err, counts)
	}
	return counts
}

func TestDrillFaults(t *testing.T) {
	lengthy.Test(t)
	out := t.TempDir()
	if counts := drill(t, "--seconds", "12", "--seed", "1", "--out", out); counts.Faults == 0 {
		t.Error("the drill made no faults")
	}
	_, err := os.Stat(filepath.Join(out, "report.json"))
	must(t, err)
}

func TestDrillFaultsAcrossShards(t *testing.T) {
	lengthy.Test(t)
	drill(t, "--seconds", "10", "--seed", "2", "--shards", "2", "--witnesses", "3")
}

func TestDrillPowerCut(t *testing.T) { drill(t, "--seconds", "1", "--scenario", "restart-all") }

func TestDrillOfARunningCluster(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	if counts := runDrill(t, "--seconds", "2", "--profile", sharded(t).profile()); counts.Faults != 0 {
		t.Errorf("the drill made %d faults in a cluster that is not its own", counts.Faults)
	}
}

func TestDrillRefusesBadInput(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	for hint, flags := range map[string][]string{
		"kill-coordinator":  {"--scenario", "nonesuch"},
		"above zero":        {"--seconds", "0"},
		"--records":         {"--records", "1"},
		"--round-trip":      {"--round-trip=-1ms"},
		"delayed":           {"--round-trip", "2ms", "--profile", common(t).profile()},
		"shorter":           {"--seconds", "1000000"},
		"local cluster":     {"--scenario", "refill", "--profile", common(t).profile()},
		"another directory": {"--out", reportedDir(t)},
	} {
		_, stderr, status := command(ctx, t, append([]string{"drill", "faults"}, flags...)...)
		if status == 0 || !strings.Contains(stderr, hint) {
			t.Errorf("%q gave exit status %d and %q, which should mention %q", flags, status, stderr, hint)
		}
	}
}

func reportedDir(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "report.json"), nil, 0o600))
	return dir
}
