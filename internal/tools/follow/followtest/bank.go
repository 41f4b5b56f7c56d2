package followtest

import (
	"fmt"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Bank is two shards of three witnesses, with an account in each that holds "before".
type Bank struct {
	*cluster.Fixture
	Disks [2]*Disk
	Names [2]string
}

// NewBank starts nothing.
func NewBank(tb testing.TB) *Bank {
	b := &Bank{Fixture: cluster.Generate(1, 3, 2, 2)}
	Place(tb, b.Fixture)
	for shard := range uint16(2) {
		for n := 0; b.Names[shard] == "" || b.File.ShardOf([]byte(b.Names[shard])) != shard; n++ {
			b.Names[shard] = fmt.Sprint("acct/", n)
		}
		b.Disks[shard] = &Disk{Log: lt.NewShard(tb, b.Fixture, shard)}
		b.Put(shard, 1, b.Names[shard], "before")
	}
	return b
}

// Put writes a record, in a new session.
func (b *Bank) Put(shard uint16, session wire.ShortID, name, value string) {
	b.Disks[shard].Put(session, name, value)
}

// Transfer sends what an honest worker does to set both accounts to "after".
// It calls step after each batch, with that batch's shard.
func (b *Bank) Transfer(step func(shard int)) {
	home, pin := b.Disks[0].Worker(2), b.Disks[1].Worker(2)
	stamp := func(shard int, frame wire.Frame) {
		b.Disks[shard].Stamp(frame)
		step(shard)
	}
	stamp(0, home.Frame(lt.Acquire(1, lock.Exclusive, b.Names[0])))
	op := lt.Acquire(1, lock.Exclusive, b.Names[1])
	op.Verb, op.Across = wire.Pin, &wire.Across{Home: wire.Ref{Session: home.ID, Op: 1}}
	stamp(1, pin.Frame(op))
	op = lt.Commit(1, "after")
	op.Verb, op.Across = wire.Decide, &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: 1, Session: pin.ID, Op: 1}, Writes: op.Writes}}}
	stamp(0, home.Frame(b.Cite(1), op))
	stamp(1, pin.Frame(b.Cite(0), lt.Commit(1, "after")))
	stamp(0, home.Frame(b.Cite(1), wire.Op{Verb: wire.Forget, Number: 1}))
}

// Cite names a shard's last batch.
func (b *Bank) Cite(shard uint16) wire.Op {
	tip := b.Disks[shard].Ledger.Tip()
	return wire.Op{Verb: wire.Cite, Shard: shard, Number: tip.Index, Hash: tip.Hash}
}

// Show makes both logs the witnesses'.
func (b *Bank) Show() {
	b.Disks[0].Show()
	b.Disks[1].Show()
}

// Values returns what a cut has in the two accounts.
func (b *Bank) Values(cut *follow.Cut) (values [2]string) {
	for shard, l := range cut.Ledgers {
		r, _ := l.Record([]byte(b.Names[shard]))
		values[shard] = string(r.Value)
	}
	return values
}

// Post is Transfer for a worker whose home is the second shard, and takes its lock last. That waits for a reader, whose release is the decision.
func (b *Bank) Post(step func(shard int)) {
	pin, home, reader := b.Disks[0].Worker(2), b.Disks[1].Worker(2), b.Disks[1].Worker(3)
	stamp := func(shard int, frames ...wire.Frame) {
		b.Disks[shard].Stamp(frames...)
		step(shard)
	}
	stamp(1, home.Frame(wire.Op{Verb: wire.Open, Number: 1}), reader.Frame(lt.Acquire(1, lock.Shared, b.Names[1])))
	opened, after := wire.Ref{Shard: 1, Session: home.ID, Op: 1}, lt.Commit(1, "after")
	op := lt.Acquire(1, lock.Exclusive, b.Names[0])
	op.Verb, op.Across = wire.Pin, &wire.Across{Home: opened}
	stamp(0, pin.Frame(op))
	op = lt.Add(2, wire.NoWindow, b.Names[1])
	op.Plan.Changes[0] = wire.Change{Action: wire.Put, Value: after.Writes[0].Value}
	op.Plan.Post = &wire.Post{Home: opened, Legs: wire.Legs{{Pin: wire.Ref{Session: pin.ID, Op: 1}, Writes: after.Writes}}}
	stamp(1, home.Frame(b.Cite(0), op))
	stamp(1, reader.Frame(lt.Release(1)))
	stamp(0, pin.Frame(b.Cite(1), after))
	stamp(1, home.Frame(b.Cite(0), wire.Op{Verb: wire.Forget, Number: 1}))
}
