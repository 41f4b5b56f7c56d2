package audit_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

const shortHour = 60 // seconds

func TestMain(m *testing.M) { os.Exit(archivetest.WithOwnCache(m)) }

// troubled has late replies of several kinds in each of four short hours, and across their ends.
func troubled(t *testing.T, gateways int) (*bank, string, service.Collection) {
	b := newBank(t, gateways)
	for hour := range 4 {
		b.Run(b.wall().Truncate(time.Minute).Add(90*time.Second).Sub(b.wall()) % time.Minute)
		if hour == 3 { // behind a gateway, the worker asks again on a link that it named before this hour's state
			holder := b.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(b.name(0)))
			holder.AwaitGrant(time.Second)
			b.worker.Get(b.name(0))
			b.Run(100 * time.Millisecond)
			rule := b.Drop(sim.Is[*wire.Bulk])
			holder.Release()
			b.Run(100 * time.Millisecond)
			b.worker.Get(b.name(0))
			b.Run(700 * time.Millisecond)
			rule.Remove()
			b.worker.Get(b.name(0))
		}
		b.Run(time.Second)
		b.stall(100*time.Millisecond, b.Witnesses...)
		b.worker.Get(b.name(1))
		b.Run(b.wall().Truncate(time.Minute).Add(time.Minute - 100*time.Millisecond).Sub(b.wall()))
		for _, names := range [][]string{{b.name(0), b.name(1)}, {b.name(1)}} {
			b.worker.Get(names...)
			b.delay(200*time.Millisecond, sim.From(b.Coordinators...), sim.IsBatch)
		}
	}
	b.Run(35 * time.Second)
	statements := service.Collection{}
	b.Statements(statements)
	return b, archivetest.Write(t, b.File, archivetest.Shape{PerFile: 2, PerSpan: 4}, b.stretches(0, 50), b.stretches(1, 50)), statements
}

func TestClaimsAddUpToOneThatIsReplayedWhole(t *testing.T) {
	lengthy.Test(t)
	for name, gateways := range map[string]int{"direct": 0, "through a gateway": 1} {
		t.Run(name, func(t *testing.T) {
			b, dir, statements := troubled(t, gateways)
			kept := must(archive.Open(dir, b.File))
			hour := b.from.Truncate(time.Minute)
			ragged := audit.Terms{ReplyTime: b.replyTime, From: b.from, To: hour.Add(3*time.Minute + 45*time.Second)}
			even := audit.Terms{ReplyTime: b.replyTime, From: hour.Add(time.Minute), To: hour.Add(3 * time.Minute)}
			counter := func(terms audit.Terms) *audit.Counter {
				return &audit.Counter{Archive: kept, Statements: statements, Terms: terms, Hour: shortHour}
			}
			want := map[time.Time][]claim.Replies{}
			for _, terms := range []audit.Terms{ragged, even} {
				whole := audit.NewClaimant(b.File, terms, statements)
				if err := whole.Archive(t.Context(), kept, nil); err != nil {
					t.Fatal(err)
				}
				want[terms.From] = whole.Claim().Replies
			}
			check := func(how string, terms audit.Terms) {
				t.Helper()
				made, _, err := counter(terms).Claim(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				s := must(claim.Check(b.File, made.Seal(nil)))
				if !slices.Equal(made.Replies, want[terms.From]) || s.Late < 2 || s.LateApart < 2 || len(made.Runs) != 2 {
					t.Errorf("%s, the claim has %+v of %+v, and not %+v", how, s.Counts, made.Runs, want[terms.From])
				}
			}
			check("in pieces", ragged)

			stopped, stop := context.WithCancel(t.Context())
			first := counter(ragged)
			first.List = func(r *audit.Request) {
				if r.Called.After(hour.Add(3*time.Minute + time.Second)) {
					stop()
				}
			}
			if _, _, err := first.Claim(stopped); err == nil {
				t.Fatal("the claim was not stopped")
			}
			check("resumed", ragged)

			unvouched := counter(even)
			unvouched.Statements = service.Collection{}
			if err := unvouched.CountHours(t.Context(), b.wall()); err != nil {
				t.Fatal(err)
			}
			check("with hours that were counted before their statements came", even)
			if err := errors.Join(os.RemoveAll(filepath.Join(dir, "counts")), counter(even).CountHours(t.Context(), b.wall())); err != nil {
				t.Fatal(err)
			}
			check("with counted hours", ragged)
			for _, path := range must(filepath.Glob(filepath.Join(dir, "shard-*", "log-*"))) {
				if err := os.Remove(path); err != nil {
					t.Fatal(err)
				}
			}
			check("without the log", even)

			other := counter(even)
			other.ReplyTime++
			if _, _, err := other.Claim(t.Context()); err == nil {
				t.Error("the counts serve for another reply time")
			}
		})
	}
}
