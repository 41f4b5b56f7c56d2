package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/bench"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestBenchInProcessesWithAKeyForEachClient(t *testing.T) {
	lengthy.Test(t)
	ctx, keys := begin(t), t.TempDir()
	out, errOut, status := command(ctx, t, "bench", "--workload", "../workloads/smoke.json", "--witnesses", "3", "--processes", "2", "--keys", keys, "--json")
	var r bench.Report
	if err := json.Unmarshal([]byte(out), &r); err != nil || status != 0 {
		t.Fatalf("status %d, %v\n%s%s", status, err, out, errOut)
	}
	if p := r.Phases[0]; !r.MoneyConserved || p.Transfers.Jobs == 0 || runtime.GOOS == "linux" && p.Grants > 0 && p.LeaderBytes < float64(r.Workload.ValueBytes) {
		t.Error(&r)
	}
	first, err := os.ReadFile(filepath.Join(keys, "0", "key.pem"))
	must(t, err)
	second, err := os.ReadFile(filepath.Join(keys, "1", "key.pem"))
	must(t, err)
	if string(first) == string(second) {
		t.Error("the clients share a key")
	}
}

func TestBenchByGetAndUpdate(t *testing.T) {
	lengthy.Test(t)
	ctx, workload := begin(t), filepath.Join(t.TempDir(), "update.json")
	must(t, os.WriteFile(workload, []byte(`{"calls": "update", "records": 50, "workers": 16, "clients": 2, "once": true, "redeliver": 0.2,
		"mix": {"read": 0.5, "transfer": 0.5}, "phases": [{"seconds": 0.5, "grants_per_s": 400, "hot_waiters": 3}]}`), 0o600))
	out, errOut, status := command(ctx, t, "bench", "--workload", workload, "--witnesses", "3", "--json")
	var r bench.Report
	if err := json.Unmarshal([]byte(out), &r); err != nil || status != 0 {
		t.Fatalf("status %d, %v\n%s%s", status, err, out, errOut)
	}
	if p := r.Phases[0]; !r.MoneyConserved || p.Transfers.Jobs == 0 || p.RateKey() != "get_and_update_grants_per_s" {
		t.Error(&r)
	}
}
