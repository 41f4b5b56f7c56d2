//go:build !race

package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// readers each take a lock under a lease of a minute, and are sent half a MiB. A small node's pool has room for 63 of them.
func (c *crowd) readers(n int) (holders []*lt.Client) {
	table := namesIn(c.Log, "", 8)
	c.write(table, wire.MaxValue)
	for _, name := range namesIn(c.Log, "lock", n) {
		holder := c.client()
		holder.Lease = time.Minute
		c.answer(holder, lt.Acquire(1, lock.Exclusive, name), lt.Get(2, table...))
		holders = append(holders, holder)
	}
	return holders
}

// Each holder acknowledges its reply at once and renews every second, but its frames wait before they are stamped.
func TestHoldersWhoseFramesWaitKeepTheirSessions(t *testing.T) {
	lost := func(readers, wait int) (n int) {
		c := newCrowd(t, 0)
		holders := c.readers(readers)
		var sent [][]wire.Frame
		for second := range 8 {
			var frames []wire.Frame
			for _, holder := range holders {
				frames = append(frames, holder.Frame())
			}
			if sent = append(sent, frames); second >= wait {
				c.Stamp(slices.Clone(sent[second-wait])...)
			}
			c.Age(time.Second)
		}
		for _, f := range sent[len(sent)-1] {
			if c.Ledger.Fit(&f) == ledger.Never {
				n++
			}
		}
		return n
	}
	if n := lost(55, 1); n > 0 {
		t.Errorf("%d holders are dropped after a wait of a second", n)
	}
	if n := lost(40, 5); n > 0 {
		t.Errorf("%d holders are dropped though they leave a third of the pool", n)
	}
	if n := lost(55, 5); n > 0 {
		t.Errorf("%d holders with a lease of a minute are dropped, since their frames waited 5 s", n)
	}
}

func TestDeadHoldersRepliesShutNobodyOutAndGoWithTheirLeases(t *testing.T) {
	c := newCrowd(t, 0)
	dead, table := c.readers(70), namesIn(c.Log, "", 8)
	// reads counts what a key is given before it has to acknowledge any.
	reads := func() (n uint64) {
		client := c.client()
		for c.Stamp(client.Frame(lt.Get(n+1, table...))).Part(client.Short).Items()[0].Answer == 0 {
			n++
		}
		client.Acked = n + 1
		c.answer(client)
		return n
	}
	if n := reads(); n > 0 {
		t.Fatalf("the pool has room for %d more", n)
	}
	c.Age(5 * time.Second)
	if n := reads(); n < 12 {
		t.Errorf("dead holders leave room for %d reads", n)
	}
	var silent []wire.Silent
	for _, holder := range dead {
		silent = append(silent, wire.Silent{Session: holder.ID, Renewed: 1})
	}
	c.Append(wire.Body{Notices: []wire.Notice{c.Notice(0, silent...), c.Notice(1, silent...)}})
	c.Age(2 * time.Second)
	if n := reads(); n < 30 {
		t.Errorf("after their expiry there is room for %d reads", n)
	}
}

// The silent holders share a key, and keep two thirds of the pool. A busy client takes what it can of the rest, and reads none of it.
func TestSilentHoldersMakeWayOnlyForAnotherKeysReplies(t *testing.T) {
	for _, sameKey := range []bool{true, false} {
		c := newCrowd(t, 0)
		table := namesIn(c.Log, "", 8)
		c.write(table, wire.MaxValue)
		key, busy := c.client().Member, c.client()
		if sameKey {
			busy = c.Open(100, key)
		}
		var holders []*lt.Client
		for i, name := range namesIn(c.Log, "lock", 42) {
			holders = append(holders, c.Open(wire.ShortID(200+i), key))
			holders[i].Lease = time.Minute
			c.answer(holders[i], lt.Acquire(1, lock.Exclusive, name), lt.Get(2, table...))
		}
		for op := range uint64(200) {
			c.Stamp(busy.Frame(lt.Get(op+1, table...)))
			if op%25 == 0 {
				c.Age(time.Second)
			}
		}
		if sameKey {
			for i, holder := range holders {
				if c.Ledger.Fit(new(holder.Frame())) != ledger.Next {
					t.Fatalf("holder %d is dropped for its own key's replies", i)
				}
			}
		} else if c.answer(c.Open(101, key), lt.Get(1, table...)) != 0 {
			t.Error("dead holders and a busy key shut out the next worker")
		}
	}
}

func TestSilentHoldersMakeNoWayForTheirKeysRepliesInTheMaking(t *testing.T) {
	c := newCrowd(t, 0)
	table := namesIn(c.Log, "", 8)
	c.write(table, wire.MaxValue)
	key := c.client().Member
	var holders []*lt.Client
	for i, name := range namesIn(c.Log, "lock", 42) {
		holders = append(holders, c.Open(wire.ShortID(200+i), key))
		holders[i].Lease = time.Minute
		c.answer(holders[i], lt.Acquire(1, lock.Exclusive, name), lt.Get(2, table...))
	}
	c.Age(5 * time.Second)
	var reads []wire.Frame
	for i := range 20 {
		reads = append(reads, c.Open(wire.ShortID(100+i), key).Frame(lt.Get(1, table...)))
	}
	c.Now += int64(time.Second) // so that this batch looks for silent sessions
	c.Append(wire.Body{Settles: c.Settle(c.Ledger.Tip()), Frames: reads})
	for i, holder := range holders {
		if c.Ledger.Fit(new(holder.Frame())) != ledger.Next {
			t.Fatalf("holder %d is dropped", i)
		}
	}
}
