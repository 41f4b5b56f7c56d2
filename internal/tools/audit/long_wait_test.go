package audit_test

import (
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
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

// Three calls of the first hour wait for locks. One gets its grant late in the third hour, one across shards in time, and one never.
func TestACallThatOutwaitsItsHourIsCountedAsInAWholeReplay(t *testing.T) {
	lengthy.Test(t)
	for name, gateways := range map[string]int{"direct": 0, "through a gateway": 1} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, gateways)
			hour := b.from.Truncate(time.Minute)
			at := func(d time.Duration) { b.Run(hour.Add(d).Sub(b.wall())) }
			holder, locks := b.AddClient(cluster.Worker, 0), []*sim.Call{}
			for _, name := range []string{b.name(0), b.name(1), "for ever"} {
				locks = append(locks, holder.Acquire(sim.Exclusive(name)))
				locks[len(locks)-1].AwaitGrant(time.Second)
			}
			at(40 * time.Second)
			b.worker.Get(b.name(0))
			b.worker.Get("for ever")
			b.worker.Get(b.name(0), b.name(1))
			at(160 * time.Second)
			locks[0].Release()
			b.delay(700*time.Millisecond, sim.From(b.Coordinators...), func(p *sim.Packet) bool { return !slices.Contains(b.Witnesses, p.To) })
			at(220 * time.Second)
			locks[1].Release()
			at(275 * time.Second)
			statements := service.Collection{}
			b.Statements(statements)
			dir := archivetest.Write(t, b.File, archivetest.Shape{PerFile: 2, PerSpan: 4}, b.stretches(0, 50), b.stretches(1, 50))
			kept := must(archive.Open(dir, b.File))

			terms := func(from, to int) audit.Terms {
				return audit.Terms{ReplyTime: b.replyTime, From: hour.Add(time.Duration(from) * time.Second), To: hour.Add(time.Duration(to) * time.Second), Overrun: 20 * time.Second}
			}
			counter := func(terms audit.Terms) *audit.Counter {
				return &audit.Counter{Archive: kept, Statements: statements, Terms: terms, Hour: shortHour}
			}
			periods, want := []audit.Terms{terms(0, 240), terms(0, 120), terms(120, 240), terms(30, 190)}, [][]claim.Replies{}
			for _, terms := range periods {
				whole := audit.NewClaimant(b.File, terms, statements)
				if err := whole.Archive(t.Context(), kept, nil); err != nil {
					t.Fatal(err)
				}
				want = append(want, whole.Claim().Replies)
			}
			late := func(n int) (all uint64) {
				for _, r := range want[n] {
					all += r.Late
				}
				return all
			}
			if late(0) <= late(1)+late(2) {
				t.Fatalf("cannot stage: no long call is late in %+v", want)
			}
			check := func(how string, n int) {
				t.Helper()
				for i, terms := range periods[:n] {
					if made, _, err := counter(terms).Claim(t.Context()); err != nil || !slices.Equal(made.Replies, want[i]) {
						t.Errorf("%s, period %d has %+v (%v), and not %+v", how, i, made, err, want[i])
					}
				}
			}
			check("side by side", 1)
			for _, now := range []int{70, 130, 190, 250} { // as a keeper that restarts each hour
				if err := counter(periods[0]).CountHours(t.Context(), terms(0, now).To); err != nil {
					t.Fatal(err)
				}
			}
			check("with counted hours", 4)
			for _, path := range must(filepath.Glob(filepath.Join(dir, "shard-*", "log-*"))) {
				if err := os.Remove(path); err != nil {
					t.Fatal(err)
				}
			}
			check("without the log", 3)
		})
	}
}
