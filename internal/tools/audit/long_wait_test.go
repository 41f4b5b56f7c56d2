//go:build known

package audit_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

func TestACallThatOutwaitsItsHourIsCountedAsInAWholeReplay(t *testing.T) {
	wait := 13 * time.Minute
	if os.Getenv("CONTROL") == "1" {
		wait = time.Minute
	}
	b := newBank(t, 0)
	holder := b.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(b.name(0)))
	holder.AwaitGrant(time.Second)
	b.worker.Get(b.name(0))
	b.Run(wait)
	holder.Release()
	b.delay(700*time.Millisecond, sim.From(b.Coordinators...), func(p *sim.Packet) bool { return !slices.Contains(b.Witnesses, p.To) })
	b.Run(20 * time.Second)
	statements := service.Collection{}
	b.Statements(statements)
	kept := must(archive.Open(archivetest.Write(t, b.File, archivetest.Shape{PerFile: 20, PerSpan: 40}, b.stretches(0, 10), b.stretches(1, 10)), b.File))
	terms := audit.Terms{ReplyTime: b.replyTime, From: b.from, To: b.wall()}
	whole := audit.NewClaimant(b.File, terms, statements)
	if err := whole.Archive(t.Context(), kept, nil); err != nil {
		t.Fatal(err)
	}
	added, _, err := (&audit.Counter{Archive: kept, Statements: statements, Terms: terms, Hour: shortHour}).Claim(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if want := whole.Claim().Replies; !slices.Equal(added.Replies, want) {
		t.Errorf("the hours add up to %+v, and a whole replay has %+v", added.Replies, want)
	}
}
