package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestAWorkerRefusesAStaleValueAndAnOutsiderChecksItsEvidence(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	cl, err := local.Start(ctx, dir, local.Options{Witnesses: 3, Binary: binary, Command: liar.Command})
	must(t, err)
	defer cl.Close()
	if stdout, _, status := command(ctx, t, "evidence", "list", "--json", "--profile", cl.Profile()); status != 0 || strings.Contains(stdout, `"proof"`) {
		t.Fatalf("before any lie: exit status %d, %s", status, stdout)
	}

	proofs := make(chan lockledger.Evidence, 100)
	c := open(ctx, t, cl.Profile(), lockledger.WithEvidence(func(e lockledger.Evidence) {
		if e.Proof {
			proofs <- e
		}
	}))
	stale, err := liar.Find("stale-value")
	must(t, err)
	for _, n := range cl.Coordinators {
		must(t, liar.Order(n.Dir(), liar.Orders{Cheat: stale}))
	}
	// Both coordinators lie, and still every grant has the last value saved.
	for balance := []byte(nil); len(proofs) == 0; {
		g, err := c.Acquire(ctx, lockledger.Exclusive("acct/1"))
		must(t, err)
		if got := g.Value("acct/1"); !bytes.Equal(got, balance) {
			t.Fatalf("read %q after saving %q", got, balance)
		}
		balance = append(balance, '1')
		g.Set("acct/1", balance)
		must(t, g.Commit(ctx))
	}
	told := <-proofs
	must(t, told.Err)
	if filepath.Dir(told.Path) != filepath.Join(cl.Profile(), "evidence") {
		t.Errorf("the evidence is in %s", told.Path)
	}

	var exported []struct{ Path, Kind string }
	eventually(ctx, t, "the witnesses to hold the proof", func() bool {
		stdout, _, _ := command(ctx, t, "evidence", "export", "--json", "--profile", cl.Profile(), "--out", t.TempDir())
		return json.Unmarshal([]byte(stdout), &exported) == nil && len(exported) > 0 && exported[0].Kind == "proof"
	})
	if _, stderr, status := command(ctx, t, "evidence", "export", "--profile", cl.Profile(), "nonesuch"); status == 0 || !strings.Contains(stderr, "evidence list") {
		t.Errorf("an unknown id gave exit status %d and %q", status, stderr)
	}
	must(t, c.Close())
	cl.Close()

	file := filepath.Join(dir, "cluster.json")
	for _, path := range []string{told.Path, exported[0].Path} {
		stdout, stderr, status := command(ctx, t, "verify", "--cluster", file, path)
		if status != 0 || !strings.Contains(stdout, `on "acct/1" with a value other than`) || !strings.Contains(stdout, "own signature") {
			t.Errorf("exit status %d: %s%s", status, stdout, stderr)
		}
	}
	told.Bytes[len(told.Bytes)/2]++
	must(t, os.WriteFile(told.Path, told.Bytes, 0o600))
	if stdout, _, status := command(ctx, t, "verify", "--json", "--cluster", file, told.Path); status != 1 || !strings.Contains(stdout, `"valid": false`) {
		t.Errorf("altered evidence gave exit status %d and %s", status, stdout)
	}
}

// The simulator runs every cheat; these take each way by which evidence comes about through real processes.
func TestDrillLies(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 6*patience)
	defer cancel()
	names := []string{"reads-jump-write", "few-signers", "expire-holder", "fork-at-failover", "shadow-session", "hold-writes", "lying-gateway", "lying-agent-and-leader"}
	stdout, stderr, status := command(ctx, t, "drill", "lies", "--json", "--seconds", "1", "--rate", "1000", "--out", t.TempDir(), "--cheat", strings.Join(names, ","))
	var report struct {
		Cheats []struct {
			Name, Evidence, Cluster string
			Harmless                bool
			DetectedMs              float64 `json:"detected_ms"`
		}
	}
	if err := json.Unmarshal([]byte(stdout), &report); err != nil || status != 0 || len(report.Cheats) != len(names) {
		t.Fatalf("exit status %d, %v\n%s%s", status, err, stderr, stdout)
	}
	for _, c := range report.Cheats {
		if c.Harmless && c.Name == "shadow-session" {
			continue
		}
		if stdout, stderr, status := command(ctx, t, "verify", "--cluster", c.Cluster, c.Evidence); status != 0 || c.DetectedMs <= 0 {
			t.Errorf("%s, caught in %v ms: exit status %d: %s%s", c.Name, c.DetectedMs, status, stdout, stderr)
		}
	}
}
