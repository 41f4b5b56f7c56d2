package ledger_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// inTurn adds one to a record under an id.
func inTurn(op, line uint64, place uint32, id, record string) wire.Op {
	add := lt.Add(op, 1, wire.OncePrefix+id, record)
	add.Plan.Memo, add.Plan.Turn = wire.Memo{1: 1}, wire.Turn{Line: line, Place: place}
	return add
}

func TestAJobRunsOnlyInItsTurn(t *testing.T) {
	log := jobLog(t)
	c, other := log.Worker(1), log.Worker(2)
	wantSteps(t, log.Stamp(c.Frame(inTurn(1, 7, 1, "b", "n"), inTurn(2, 7, 0, "a", "n"), inTurn(3, 7, 2, "c", "n"))), c, "busy", "applied", "applied", "busy")
	wantSteps(t, log.Stamp(other.Frame(inTurn(1, 7, 1, "x", "n"))), other, "busy")

	next := c.Frame(inTurn(4, 7, 1, "b", "n"))
	log.Stamp(next)
	log.Undo()
	log.Ledger = reloaded(t, log)
	wantSteps(t, log.Stamp(next), c, "applied", "applied")
	wantSteps(t, log.Stamp(c.Frame(inTurn(5, 7, 1, "c", "n"), inTurn(6, 7, 2, "a", "n"), inTurn(7, 7, 3, "c", "n"))), c, "busy", "read", "read", "applied", "applied") // a repeat is an ending
	wantValue(t, log.Ledger, "n", "3")

	// Another line that takes the slot only makes this one begin again.
	log.Stamp(other.Frame(inTurn(2, 7+256, 0, "x", "m")))
	wantSteps(t, log.Stamp(c.Frame(inTurn(8, 7, 4, "d", "n"))), c, "busy")
}

func TestAJobThatWaitsGivesNoTurn(t *testing.T) {
	log := jobLog(t)
	c, holder := log.Worker(1), log.Worker(2)
	log.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "held")))
	wantSteps(t, log.Stamp(c.Frame(inTurn(1, 7, 0, "a", "held"), inTurn(2, 7, 1, "b", "free"))), c, "taken", "queued", "busy")
	log.Stamp(holder.Frame(lt.Release(1)))
	wantValue(t, log.Ledger, "held", "1")
	wantSteps(t, log.Stamp(c.Frame(inTurn(3, 7, 1, "b", "free"))), c, "busy")
}

func TestEarlierRulesHaveNoTurns(t *testing.T) {
	log := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 4)
	c := log.Worker(1)
	log.Stamp(c.Frame(inTurn(1, 7, 0, "a", "n")))
	wantValue(t, log.Ledger, "n", "")
}
