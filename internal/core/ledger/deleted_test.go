package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	versions "github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// changer puts and deletes records, each call in a batch of its own.
type changer struct {
	*lt.Log
	client *lt.Client
	ops    uint64
}

func newChanger(t *testing.T, retention time.Duration) *changer {
	l := newLog(t)
	l.File.Retention = retention
	return &changer{Log: l, client: l.Worker(1)}
}

func (c *changer) run(op wire.Op) wire.Item {
	c.ops++
	op.Number = c.ops
	part := c.Stamp(c.client.Frame(op)).Part(1)
	c.client.Acked = part.Seq
	return part.Items()[0]
}

func (c *changer) change(k wire.Change, names ...string) wire.Item {
	op := lt.Add(0, wire.NoWindow, names...)
	op.Plan.Changes = slices.Repeat([]wire.Change{k}, len(names))
	return c.run(op)
}

var putting, deleting = wire.Change{Action: wire.Put, Value: []byte("pending")}, wire.Change{Action: wire.Delete}

func TestADeletedRecordIsForgottenAfterTheRetentionThoughItIsRead(t *testing.T) {
	c := newChanger(t, 10*time.Second)
	c.change(putting, "deleted")
	c.change(wire.Change{Action: wire.Put}, "empty")
	last := c.change(deleting, "deleted")
	for range 11 {
		c.Wait(time.Second)
		if last = c.run(lt.Get(0, "deleted")); last.After.Version != 2 {
			t.Fatalf("within the retention it has version %d", last.After.Version)
		}
	}
	if fresh := c.change(putting, "early"); fresh.After.Version != 1 {
		t.Errorf("with nothing forgotten, a new record has version %d", fresh.After.Version)
	}
	c.Age(2 * time.Second)
	if got := c.run(lt.Get(0, "deleted")); got.After.Version != 0 || got.Ticket <= last.Ticket {
		t.Fatalf("after ticket %d and the retention: %+v", last.Ticket, got)
	}
	create := putting
	create.IfVersion = true
	for _, name := range []string{"deleted", "late"} {
		if got := c.change(create, name); got.Kind != lock.Applied || got.After.Version != 3 {
			t.Errorf("a put of %q if it has version 0: %+v", name, got)
		}
	}
	if got := c.run(lt.Get(0, "empty")); got.After.Version != 1 || !got.HasValue {
		t.Errorf("an empty value has become %+v", got)
	}
}

func TestAHolderKeepsADeletedRecordsVersion(t *testing.T) {
	c := newChanger(t, time.Second)
	c.change(putting, "a")
	c.change(deleting, "a")
	held := c.run(lt.Acquire(0, lock.Exclusive, "a"))
	c.Age(time.Minute)
	stampRead(c.Log, c.client, lt.Commit(held.Op, "back"))
	if got := c.run(lt.Get(0, "a")); got.After.Version != 3 || got.Ticket != held.Ticket+1 {
		t.Errorf("after the commit: %+v", got)
	}
}

func TestMemoryLevelsOffWhileNamesComeAndGo(t *testing.T) {
	const perSecond, retention = 2000, 5
	c := newChanger(t, retention*time.Second)
	names := make([]string, perSecond/4)
	for step := range 4 * 8 * retention {
		for i := range names {
			names[i] = fmt.Sprintf("payment/%04d%04d", step, i)
		}
		c.change(putting, names...)
		c.change(deleting, names...)
		c.Wait(time.Second / 4)
		if records, _ := c.Ledger.Size(); records > (retention+2)*perSecond {
			t.Fatalf("after %d s there are %d records", step/4, records)
		}
	}
	// Time alone frees the rest, as it must in a shard that they have filled.
	if c.Age(3 * retention * time.Second); c.Ledger.CountWritten() != 0 {
		t.Errorf("%d deleted records are left", c.Ledger.CountWritten())
	}
}

func TestAVersionThatWasReadFailsOnceTheNameHasBeenWrittenAndForgotten(t *testing.T) {
	c := newChanger(t, 2*time.Second)
	ifAsRead := func() wire.Change {
		k := putting
		k.IfVersion, k.Version = true, versions.Unwritten(c.run(lt.Get(0, "order")).After.Floor)
		return k
	}
	for round := range 3 {
		stale := ifAsRead()
		if got := c.change(stale, "order"); got.Kind != lock.Applied {
			t.Fatalf("round %d: the version that has just been read gives %+v", round, got)
		}
		c.change(deleting, "order")
		for second := range 6 {
			if c.Wait(time.Second); c.change(stale, "order").Kind == lock.Applied {
				t.Fatalf("round %d: a stale version holds after %d s", round, second+1)
			}
		}
	}
}

func TestAnEarlyCommitIsStaleOnceItsAbsentRecordHasBeenWrittenAndForgotten(t *testing.T) {
	c := newChanger(t, 2*time.Second)
	c.change(putting, "order")
	c.change(deleting, "order")
	c.Age(time.Minute)
	held := c.run(lt.Acquire(0, lock.Exclusive, "order"))
	for _, version := range []uint64{0, versions.Unwritten(0), versions.Unwritten(held.After.Floor)} {
		got := firstAnswer(c.Log, c.client, commitIf(lt.Commit(held.Op, "new"), seen{"order", "", version}))
		if fresh := version > versions.Unwritten(0); (got == 0) != fresh || (got == wire.Stale) == fresh {
			t.Fatalf("on version %#x the answer is %d", version, got)
		}
	}
}

func TestUnderRules3AnUnwrittenRecordHasOnlyVersionZero(t *testing.T) {
	l := onceLogUnder(t, 3)
	c, k := &changer{Log: l, client: l.Worker(1)}, putting
	if k.IfVersion, k.Version = true, versions.Unwritten(0); c.change(k, "order").Kind != lock.Read {
		t.Error("a version of later rules holds")
	}
}
