package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/bench"
)

// A cycle has four phases: without the readers, while they join, with them, and while they leave.
const (
	alone, joining, beside, leaving = 0, 1, 2, 3
	cycles                          = 3
)

// BenchmarkReaders times what a crowd of readers costs, when it starts at the head of the log. Runs differ by more than that,
// so the crowd comes and goes within one: three times at the workload's first rate, and three times flat out. "none" shows the noise.
func BenchmarkReaders(b *testing.B) {
	for _, crowd := range []string{"none", "watching", "loops", "clients"} {
		b.Run(crowd, func(b *testing.B) {
			c, err := up(b.TempDir(), "--archive-size", "0")
			if err != nil {
				b.Fatal(err)
			}
			defer c.stop()
			client, err := lockledger.Open(b.Context(), c.profile())
			if err != nil {
				b.Fatal(err)
			}
			defer client.Close()
			clients := openCrowd(b, crowd, c.profile())
			defer closeAll(clients)
			workload, phases := inCycles(b)
			ctx, stop := context.WithCancel(b.Context())
			var running sync.WaitGroup
			var got [2 * cycles]followed
			running.Go(func() { writeProbes(ctx, client) })
			running.Go(func() {
				at := firstTransfer(ctx, client)
				for n := range got {
					var ends [4]time.Time
					for i := range ends {
						at = at.Add(time.Duration(phases[4*n+i].Seconds * float64(time.Second)))
						ends[i] = at
					}
					got[n].visit(ctx, b, crowd, clients, ends[alone], ends[beside])
				}
			})
			out, err := exec.CommandContext(ctx, binary, "bench", "--json", "--workload", workload, "--profile", c.profile()).Output()
			stop()
			running.Wait()
			var report bench.Report
			if err != nil || json.Unmarshal(out, &report) != nil {
				b.Fatalf("%v: %.2000s", err, out)
			}
			b.ReportMetric(0, "ns/op")
			for n := range got {
				b.Log(got[n].compare(report.Phases[4*n:]))
			}
		})
	}
}

// inCycles writes the workload with other phases.
func inCycles(b *testing.B) (path string, phases []bench.Phase) {
	w, err := bench.ReadWorkload(*feedWorkload)
	if err != nil {
		b.Fatal(err)
	}
	usual := w.Phases[0].GrantsPerS
	for _, timed := range []bench.Phase{{Seconds: 2, GrantsPerS: usual}, {Seconds: 1.5}} {
		cycle := []bench.Phase{alone: timed, joining: {Seconds: 2.5, GrantsPerS: usual}, beside: timed, leaving: {Seconds: 0.7, GrantsPerS: usual}}
		phases = append(phases, slices.Repeat(cycle, cycles)...)
	}
	w.Phases, path = phases, filepath.Join(b.TempDir(), "cycles.json")
	text, _ := json.Marshal(w) // it was read from JSON
	if err := os.WriteFile(path, text, 0o600); err != nil {
		b.Fatal(err)
	}
	return path, phases
}

// firstTransfer returns when the hottest record has been written again after the import.
func firstTransfer(ctx context.Context, client *lockledger.Client) time.Time {
	const hottest = "bench/0"
	for imported := uint64(0); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if r, err := client.Peek(ctx, hottest); err != nil || r.Value(hottest) == nil {
			continue
		} else if imported == 0 {
			imported = r.Version(hottest)
		} else if r.Version(hottest) != imported {
			break
		}
	}
	return time.Now()
}

func (f *followed) visit(ctx context.Context, b *testing.B, crowd string, clients []*lockledger.Client, from, to time.Time) {
	select {
	case <-ctx.Done():
		return
	case <-time.After(time.Until(from)):
	}
	ctx, leave := context.WithCancel(ctx)
	defer time.AfterFunc(time.Until(to), leave).Stop()
	var readers sync.WaitGroup
	f.join(ctx, b, crowd, clients, &readers)
	readers.Wait()
}

func (f *followed) compare(cycle []bench.PhaseReport) string {
	var text strings.Builder
	without, with := &cycle[alone], &cycle[beside]
	if with.GrantsPerS == 0 {
		fmt.Fprintf(&text, "%.0fk/s, and %.0fk with them", without.Achieved/1000, with.Achieved/1000)
	} else {
		fmt.Fprintf(&text, "p99 %.1f ms, %.1f while they join, and %.1f with them", without.Transfers.ToAck.P99, cycle[joining].Transfers.ToAck.P99, with.Transfers.ToAck.P99)
	}
	var lags []time.Duration
	for sent, lag := range f.lags {
		if sent.After(with.Began) {
			lags = append(lags, lag)
		}
	}
	if slices.Sort(lags); len(lags) > 0 {
		fmt.Fprintf(&text, "; %d probes lag by %d ms, at most %d", len(lags), lags[len(lags)/2].Milliseconds(), lags[len(lags)-1].Milliseconds())
	}
	return text.String()
}
