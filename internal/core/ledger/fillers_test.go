package ledger_test

import (
	"fmt"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// tenant is a confined key that makes records or ids under its prefix.
type tenant struct {
	*lt.Client
	log    *lt.Log
	prefix string
	op     uint64
}

func newTenant(l *lt.Log, n int) *tenant {
	prefix := fmt.Sprint(n, "/")
	rights, _ := cluster.NewRights(nil, []string{prefix}, 0)
	return &tenant{Client: l.Open(wire.ShortID(n), l.Limited(cluster.Worker, n, rights)), log: l, prefix: prefix}
}

// makes returns how many it could make, up to some number. Their names start with kind.
func (c *tenant) makes(kind string, most int) (made int) {
	for ; made < most; made++ {
		c.op++
		op := lt.Add(c.op, wire.NoWindow, fmt.Sprintf("%s%s%04d", kind, c.prefix, c.op))
		if c.log.Stamp(c.Frame(op)).Part(c.Short).Items()[0].Answer != 0 {
			break
		}
	}
	return made
}

func TestOtherKeysGoOnInAShardThatAConfinedKeyHasFilled(t *testing.T) {
	for rules, spare := range map[uint16]int{3: 0, wire.Rules: 20} {
		l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
		filler, modest := newTenant(l, 1), newTenant(l, 2)
		filler.makes("", 300)
		modest.makes("", 20)
		for range 300 { // what is undone does not count
			before := *modest.Client
			modest.makes("", 1)
			l.Undo()
			*modest.Client = before
		}
		restartLedger(t, l)
		l.Append(wire.Body{Room: l.RoomNotices(true)})
		early := modest.makes("", 5)
		restartLedger(t, l)
		if own, others := filler.makes("", 1), early+modest.makes("", 100); own != 0 || others != spare {
			t.Errorf("under rules %d the filler adds %d more records, and the other key %d", rules, own, others)
		}
		if l.Append(wire.Body{Room: l.RoomNotices(false)}); filler.makes("", 1) != 1 {
			t.Error("the filler is refused in a shard that has room")
		}
	}
}

func TestAConfinedKeyLeavesOthersRoomForUndatedIDs(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	l.Stamp()
	l.Allow(0, 8000*48)
	first, second := newTenant(l, 1), newTenant(l, 2)
	first.Acked, second.Acked = 1<<62, 1<<62
	taken := first.makes(wire.OncePrefix, 9000)
	if restartLedger(t, l); taken != 7000 || first.makes(wire.OncePrefix, 1) != 0 || second.makes(wire.OncePrefix, 100) != 100 {
		t.Errorf("the first key takes %d of 8000", taken)
	}
}

func TestOtherKeysGoOnAfterAConfinedKeysFlood(t *testing.T) {
	for kind, job := range map[string]func(l *lt.Log, number uint64, name string) []wire.Op{
		"dated ids": func(l *lt.Log, number uint64, name string) []wire.Op {
			spend := lt.Add(number, wire.NoWindow, wire.OncePrefix+name)
			spend.Terms = []wire.Terms{{Issued: l.Now}}
			return []wire.Op{spend}
		},
		"deleted records": func(_ *lt.Log, number uint64, name string) []wire.Op {
			remove := lt.Add(number+1, wire.NoWindow, name)
			remove.Plan.Changes[0] = wire.Change{Action: wire.Delete}
			return []wire.Op{lt.Add(number, wire.NoWindow, name), remove}
		},
	} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		l.File.Retention = time.Minute
		flooder, other := newTenant(l, 1), newTenant(l, 2)
		flooder.op = 600
		for n := range uint64(300) {
			items := l.Stamp(flooder.Frame(job(l, 2*n+1, fmt.Sprint(flooder.prefix, n))...)).Part(flooder.Short).Items()
			if got := describe(items[len(items)-1]); got != "applied" {
				t.Fatalf("%s: job %d is told %q", kind, n, got)
			}
		}
		restartLedger(t, l)
		l.Append(wire.Body{Room: l.RoomNotices(true)})
		if restartLedger(t, l); other.makes("", 1) != 1 || flooder.makes("", 1) != 0 || other.makes("", 100) == 100 {
			t.Errorf("after a flood of %s, the other key has no room or no limit, or the flooder goes on", kind)
		}
		l.Append(wire.Body{Room: l.RoomNotices(false)})
		l.Age(3 * l.File.Retention)
		other.makes("", 100)
		if l.Append(wire.Body{Room: l.RoomNotices(true)}); flooder.makes("", 1) != 1 {
			t.Errorf("%s that have lapsed still count", kind)
		}
	}
}
