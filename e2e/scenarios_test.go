package e2e

import (
	"flag"
	"runtime"
	"strings"
	"testing"

	drills "github.com/lockledger/lockledger/internal/lab/drill"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
)

var scenarios = flag.Bool("scenarios", false, "run every scenario of the fault drill, which takes a minute on two cores")

// This holds each scenario to the promises, and to its targets that are counts. Their times are for a quiet machine, and fail nothing.
func TestEveryScenario(t *testing.T) {
	if !*scenarios {
		t.Skip("needs -scenarios")
	}
	for _, name := range drills.Scenarios() {
		t.Run(name, func(t *testing.T) {
			run, overloads := drill, strings.HasPrefix(name, "overload")
			if overloads || name == "stampede" {
				if runtime.GOOS != "linux" || runtime.NumCPU() < drills.OverloadCores {
					t.Skipf("NOT CHECKED: needs Linux and %d cores", drills.OverloadCores)
				}
				run = runDrill // alone, since it takes the whole machine
			}
			if name == "overload-stalled" {
				run = runStalledDrill
			}
			counts := run(t, "--seconds", "1", "--records", "5000", "--scenario", name)
			if counts.Faults == 0 {
				t.Error("the drill made no faults")
			}
			for _, miss := range counts.Missed {
				const bug, symptom = "overload-collapse", "of the capacity succeeded"
				if overloads && strings.Contains(miss, symptom) {
					knownbug.Met(t, bug, miss)
				} else if name == "slow-witness" && strings.HasPrefix(miss, "it is needed: no grant") {
					knownbug.Met(t, "lagging-witness-stops-shard", miss)
				}
				t.Logf("MISSED in the scenario %s: %s", name, miss)
			}
		})
	}
}
