//go:build !race

package ledger_test

import (
	"strings"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// stalledReader has been granted "a", and has no room for "b", whose turn has come.
func stalledReader(t *testing.T) (*crowd, *lt.Client) {
	c := &crowd{Log: lt.New(t, cluster.Generate(1, 3, 1, 1))}
	c.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 100, Tickets: 100, Bytes: 1 << 20, Unread: 32 << 10, Silence: time.Hour}
	}
	holder, reader := c.client(), c.client()
	c.answer(holder, lt.Acquire(1, lock.Exclusive, "a", "b"))
	c.answer(reader, lt.Acquire(1, lock.Shared, "a"), lt.Acquire(2, lock.Shared, "b"))
	commit := holder.Frame(lt.Commit(1, strings.Repeat("a", 20<<10), strings.Repeat("b", 20<<10)))
	c.Stamp(commit)
	c.Undo()
	expect(t, c.Stamp(commit), reader, "granted, busy")
	return c, reader
}

func TestNobodyPassesAStalledReader(t *testing.T) {
	c, reader := stalledReader(t)
	if got := c.answer(c.client(), lt.Get(1, "b")); got != wire.Overloaded {
		t.Error("a later read is answered", got)
	}
	writer := c.client()
	expect(t, c.Stamp(writer.Frame(lt.Acquire(1, lock.Exclusive, "b"))), writer, "queued")
	restartLedger(t, c.Log)
	reader.Acked++
	acknowledgement := reader.Frame()
	c.Stamp(acknowledgement)
	c.Undo()
	expect(t, c.Stamp(acknowledgement), reader, "granted")
	expect(t, c.Stamp(reader.Frame(lt.Release(2))), writer, "granted")
}

func TestAClientThatNeverReadsStallsNoRecordForGood(t *testing.T) {
	c, reader := stalledReader(t)
	writer := c.client()
	c.answer(writer, lt.Acquire(1, lock.Exclusive, "b"))
	if c.Age(reader.Lease); c.Ledger.Open(reader.ID) != 2 {
		t.Error("it loses its place within its lease")
	}
	if c.Age(11 * time.Second); c.Ledger.Open(reader.ID) != 1 || c.answer(writer, lt.Commit(1, "1")) != 0 {
		t.Error("the writer still waits, or the reader has lost its lock")
	}
}
