package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/bench"
)

var feedWorkload = flag.String("feed-workload", "../workloads/harborline.json", "for BenchmarkFeed")

// BenchmarkFeed runs a workload on a new cluster with no reader, with one of all records, with one that has
// stopped, and with each of the crowds. They begin before the records are imported.
// For each phase it gives a transfer's p99, and how long after it was sent a probe's write reached the reader.
func BenchmarkFeed(b *testing.B) {
	for _, reader := range []string{"none", "following", "stopped", "watching", "loops", "clients"} {
		b.Run(reader, func(b *testing.B) {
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
			ctx, stop := context.WithCancel(b.Context())
			var beside sync.WaitGroup
			var got followed
			beside.Go(func() { writeProbes(ctx, client) })
			if clients := openCrowd(b, reader, c.profile()); clients != nil {
				defer closeAll(clients)
				got.join(ctx, b, reader, clients, &beside)
			} else if reader != "none" {
				beside.Go(func() { got.follow(ctx, b, client, reader == "stopped") })
			}
			out, err := exec.CommandContext(ctx, binary, "bench", "--json", "--workload", *feedWorkload, "--profile", c.profile()).Output()
			stop()
			beside.Wait()
			var report bench.Report
			if err != nil || json.Unmarshal(out, &report) != nil {
				b.Fatalf("%v: %.2000s", err, out)
			}
			got.report(b, &report, reader == "following")
		})
	}
}

func writeProbes(ctx context.Context, client *lockledger.Client) {
	for ; ctx.Err() == nil; time.Sleep(17 * time.Millisecond) {
		_, _ = client.Apply(ctx, lockledger.Put("probe", strconv.AppendInt(nil, time.Now().UnixNano(), 10))) // the bench reports an outage
	}
}

// followed is what a reader has got.
type followed struct {
	mu        sync.Mutex // for watchers
	transfers int64
	began     time.Time                   // when the first came
	lags      map[time.Time]time.Duration // by when the probe was sent
}

func (f *followed) follow(ctx context.Context, b *testing.B, client *lockledger.Client, stops bool) {
	f.lags = map[time.Time]time.Duration{}
	for commit, err := range client.Changes(ctx, "", "") {
		switch {
		case ctx.Err() != nil:
		case err != nil:
			b.Error(err)
		case stops:
			<-ctx.Done()
		case commit.Writes[0].Name == "probe":
			sent, _ := strconv.ParseInt(string(commit.Writes[0].New), 10, 64)
			f.lags[time.Unix(0, sent)] = time.Since(time.Unix(0, sent))
		case commit.Writes[0].Old != nil:
			if f.transfers++; f.transfers == 1 {
				f.began = time.Now()
			}
		}
	}
}

// openCrowd opens the clients of a crowd: 100 with 25,000 watched names, or one or 100 with 1,000 narrow feeds.
func openCrowd(b *testing.B, crowd, profile string) (clients []*lockledger.Client) {
	for range map[string]int{"watching": 100, "loops": 1, "clients": 100}[crowd] {
		client, err := lockledger.Open(b.Context(), profile)
		if err != nil {
			b.Fatal(err)
		}
		clients = append(clients, client)
	}
	return clients
}

func closeAll(clients []*lockledger.Client) {
	for _, client := range clients {
		client.Close()
	}
}

func (f *followed) join(ctx context.Context, b *testing.B, crowd string, clients []*lockledger.Client, beside *sync.WaitGroup) {
	if f.lags = map[time.Time]time.Duration{}; crowd == "watching" {
		f.watch(ctx, b, clients, beside)
	} else {
		f.loop(ctx, b, clients, beside)
	}
}

// watch has each client watch the probe and 250 of the workload's records, which are spread from the hottest to the coldest.
func (f *followed) watch(ctx context.Context, b *testing.B, clients []*lockledger.Client, beside *sync.WaitGroup) {
	const each = 250
	for n, client := range clients {
		for i := range each + 1 {
			name := fmt.Sprint("bench/", (i*len(clients)+n)*100)
			if i == each {
				name = "probe"
			}
			beside.Go(func() {
				for w, err := range client.Watch(ctx, name) {
					if err != nil && ctx.Err() == nil {
						b.Error(err)
					}
					f.note(w)
				}
			})
		}
	}
}

// loop spreads the feeds over some clients. Every hundredth is that of the probe, and each other is of one record.
func (f *followed) loop(ctx context.Context, b *testing.B, clients []*lockledger.Client, beside *sync.WaitGroup) {
	const feeds = 1000
	for n, client := range clients {
		for i := n * feeds / len(clients); i < (n+1)*feeds/len(clients); i++ {
			name := fmt.Sprint("bench/", 300_000+i)
			if i%100 == 0 {
				name = "probe"
			} else if i == 1 {
				name = "bench/0" // the hottest, whose first transfer shows when the phases begin
			}
			beside.Go(func() {
				for commit, err := range client.Changes(ctx, name, "") {
					if err == nil {
						f.note(commit.Writes[0])
					} else if ctx.Err() == nil {
						b.Error(err)
					}
				}
			})
		}
	}
}

func (f *followed) note(w lockledger.Write) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if sent, err := strconv.ParseInt(string(w.New), 10, 64); w.Name == "probe" && err == nil {
		f.lags[time.Unix(0, sent)] = time.Since(time.Unix(0, sent)) // that of the last client to get it
	} else if w.Old != nil && f.began.IsZero() {
		f.began = time.Now()
	}
}

func (f *followed) report(b *testing.B, report *bench.Report, followedAll bool) {
	b.ReportMetric(0, "ns/op")
	from, missing := f.began, -f.transfers
	for n, phase := range report.Phases {
		b.ReportMetric(phase.Transfers.ToAck.P99, fmt.Sprintf("%d-p99-ms", n+1))
		b.ReportMetric(phase.Achieved, fmt.Sprintf("%d-grants/s", n+1))
		to := from.Add(time.Duration(report.Workload.Phases[n].Seconds * float64(time.Second)))
		var lags []float64
		for sent, lag := range f.lags {
			if sent.After(from) && sent.Before(to) {
				lags = append(lags, lag.Seconds()*1000)
			}
		}
		if slices.Sort(lags); len(lags) > 0 {
			b.ReportMetric(lags[len(lags)/2], fmt.Sprintf("%d-lag-p50-ms", n+1))
			b.ReportMetric(lags[len(lags)*99/100], fmt.Sprintf("%d-lag-p99-ms", n+1))
		}
		from, missing = to, missing+phase.Transfers.Jobs
	}
	if followedAll && missing != 0 {
		b.Errorf("the reader lacks %d transfers", missing)
	}
}
