package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A job is paid while its repeat waits. Another session has the id between the two, and wants the repeat to hear of a refusal.
func TestNoWorkerCanChangeWhatASpentIDRemembers(t *testing.T) {
	job := ledgertest.Add(1, 1, "\x00id", "paid")
	refused := job.Plan.Memo.Refused()
	for _, write := range []wire.Write{{Value: refused[:]}, {Delete: true}} {
		log := jobLog(t)
		thief, repeater, holder := log.Worker(2), log.Worker(3), log.Worker(4)
		log.Stamp(holder.Frame(ledgertest.Acquire(1, lock.Exclusive, "paid")))
		log.Stamp(log.Worker(1).Frame(job))
		log.Stamp(thief.Frame(ledgertest.Acquire(1, lock.Exclusive, "\x00id")))
		log.Stamp(repeater.Frame(job))
		log.Stamp(holder.Frame(ledgertest.Release(1)))
		wantValue(t, log.Ledger, "paid", "1")
		b := log.Stamp(thief.Frame(wire.Op{Verb: wire.Commit, Number: 1, Writes: []wire.Write{write}}, ledgertest.Release(1)))
		if id := b.Part(repeater.Short).Entries[0]; wire.ReadMemo(id.Value) != job.Plan.Memo {
			t.Errorf("after %+v, the repeat finds the memo %x, want %x", write, id.Value, job.Plan.Memo)
		}
		wantSteps(t, b, thief, "nonsense")
		wantValue(t, log.Ledger, "paid", "1")
	}
}

// A deleted id would be kept again by its next write, which a full shard does not take for growth.
func TestAnIDIsKeptOnlyOnce(t *testing.T) {
	log := jobLog(t)
	c, id := log.Worker(1), "\x00id"
	log.Stamp(c.Frame(ledgertest.Acquire(1, lock.Exclusive, id), ledgertest.Commit(1, "")))
	log.Append(wire.Body{Room: log.RoomNotices(true)})
	ops := []wire.Op{ledgertest.Acquire(2, lock.Exclusive, id)}
	for n := uint64(2); n < 200; n++ {
		end := ledgertest.Commit(n, "")
		end.Writes[0].Delete = n%2 == 0
		ops = append(ops, ledgertest.Acquire(n+1, lock.Exclusive, id), end, ledgertest.Release(n))
	}
	log.Stamp(c.Frame(ops...))
	kept := 0
	for range log.Ledger.Written {
		kept++
	}
	if kept != 1 {
		t.Errorf("a full shard keeps %d ids, want 1", kept)
	}
}

// A part has a value once for all the jobs that leave it alone, so nothing else would bound the reading of a long one.
func TestOnlyAShortValueIsANumber(t *testing.T) {
	for length, want := range map[int]string{64: "applied", 65: "read", wire.MaxValue: "read"} {
		log := jobLog(t)
		c := log.Worker(1)
		log.Stamp(c.Frame(ledgertest.Acquire(1, lock.Exclusive, "a"), ledgertest.Commit(1, strings.Repeat("0", length))))
		wantSteps(t, log.Stamp(c.Frame(ledgertest.Add(2, 1, "a"))), c, want)
	}
}

// A leader keeps an Apply until its worker has asked about the id from another session.
func TestOnlyCommittingAnIDCallsItsJobOff(t *testing.T) {
	for _, end := range []struct {
		op   wire.Op
		paid string
	}{{ledgertest.Release(1), "1"}, {ledgertest.Commit(1, ""), ""}} {
		log := jobLog(t)
		kept := log.Worker(1).Frame(ledgertest.Add(1, 1, "\x00id", "paid"))
		log.Stamp(log.Worker(2).Frame(ledgertest.Acquire(1, lock.Exclusive, "\x00id"), end.op))
		log.Stamp(kept)
		wantValue(t, log.Ledger, "paid", end.paid)
	}
}

// Ids are looked up before any of the batch's jobs runs, and only so many.
func TestAJobIsPaidOnceHoweverOftenOneBatchHasIt(t *testing.T) {
	for _, ids := range []int{1, 100, 6000} { // the last pass the limit
		log := jobLog(t)
		var frames []wire.Frame
		for session := range 3 {
			var ops []wire.Op
			for n := range ids {
				id, number := fmt.Sprint(wire.OncePrefix, (n+session*ids/3)%ids), uint64(3*n+1)
				if n%5 == 0 { // so that the job waits, and runs after a search for another id
					ops = append(ops, ledgertest.Acquire(number, lock.Exclusive, id))
				}
				ops = append(ops, ledgertest.Add(number+1, 1, id, "paid"))
				if n%5 == 0 {
					ops = append(ops, ledgertest.Add(number+2, 1, wire.OncePrefix+"other", "other"), ledgertest.Release(number))
				}
			}
			frames = append(frames, log.Worker(wire.ShortID(session+1)).Frame(ops...))
		}
		for range 2 { // an undo must take back the ids
			log.Stamp(frames...)
			wantValue(t, log.Ledger, "paid", fmt.Sprint(ids))
			wantValue(t, log.Ledger, "other", "1")
			log.Undo()
		}
	}
}
