package ledger_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const onceID = wire.OncePrefix + "transfer"

// onceLog keeps Once ids for 100 s, of which the retention is 40.
func onceLog(t *testing.T) *lt.Log { return onceLogUnder(t, wire.Rules) }

func onceLogUnder(t *testing.T, rules uint16) *lt.Log {
	l := lt.NewUnder(t, cluster.Generate(1, 5, 1, 1), 0, rules)
	l.File.Retention = 40 * time.Second
	return l
}

// lapsing gives a request's id a date, under rules that would otherwise keep it for good. No test sets a clock so far back.
func lapsing(l *lt.Log, op wire.Op) wire.Op {
	if wire.UndatedIDsKept.In(cmp.Or(l.Rules, wire.Rules)) && wire.IDs(op.Claims) == 1 {
		op.Terms = []wire.Terms{dated(l.Now - int64(20*year))}
	}
	return op
}

func spend(l *lt.Log) wire.Frame {
	return l.Worker(1).Frame(lapsing(l, lt.Acquire(1, lock.Exclusive, onceID)), lt.Commit(1, "done"))
}

// look asks about the id in a batch of its own, which it takes back.
func look(l *lt.Log) wire.Answer {
	op := lt.Acquire(1, lock.Shared, onceID)
	op.Verb = wire.Look
	defer l.Undo()
	return l.Append(wire.Body{Frames: []wire.Frame{l.Worker(9).Frame(op)}}).Part(9).Items()[0].Answer
}

// lapsesAfter checks that the id is spent for exactly so long.
func lapsesAfter(t *testing.T, l *lt.Log, left time.Duration) {
	t.Helper()
	if l.Age(left); look(l) != wire.Spent {
		t.Fatalf("the id lapsed within %v", left)
	}
	if l.Age(time.Second); look(l) != wire.Done {
		t.Fatalf("the id outlasts %v", left)
	}
}

func TestOnceIDLapsesAMinuteAfterItsRetentionButARecordStays(t *testing.T) {
	l := onceLog(t)
	const saved = "taken, taken, written, written, not open"
	write := func(id wire.ShortID, want string) []wire.Item {
		c := l.Worker(id)
		b := l.Stamp(c.Frame(lapsing(l, lt.Acquire(1, lock.Exclusive, onceID, "account")), lt.Commit(1, "done", "7"), lt.Release(1)))
		l.Wait(time.Second)
		return expect(t, b, c, want)
	}
	write(1, saved)
	l.Age(l.File.Retention + time.Minute)
	within := write(2, "taken, taken, nonsense")
	if within[0].After.Version != 1 {
		t.Fatal("the id lapsed early")
	}
	if look(l) != wire.Done {
		t.Fatal("a repeat has prolonged the id")
	}
	after := write(3, saved)
	if after[0].After.Version != 0 || after[0].HasValue || after[0].Ticket <= within[0].Ticket {
		t.Errorf("after its time the id is %+v", after[0])
	}
	if after[1].After.Version != 1 || string(after[1].Value) != "7" {
		t.Errorf("the record is %+v", after[1])
	}
}

func TestWrongClocksDoNotShortenTheRetention(t *testing.T) {
	l := onceLog(t)
	l.Stamp(spend(l))
	// Certificates alternate between clocks that are right and clocks that are days ahead.
	for range 200 {
		l.Wait(100 * time.Hour)
		l.Wait(-100*time.Hour + time.Millisecond)
	}
	if l.Wait(200 * time.Hour); look(l) != wire.Spent {
		t.Error("the id lapsed after a few true seconds")
	}
}

func TestHoardedCertificatesDoNotAgeAnID(t *testing.T) {
	l := onceLog(t)
	var hoard []*wire.Settlement
	for range 200 {
		l.Now += int64(time.Second)
		hoard = append(hoard, l.Settle(l.Append(wire.Body{}).Position()))
	}
	l.Append(wire.Body{Frames: []wire.Frame{spend(l)}})
	for _, s := range hoard {
		l.Append(wire.Body{Settles: s})
	}
	l.Wait(time.Second)
	lapsesAfter(t, l, 100*time.Second)
}

func TestAnIDKeepsItsAge(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *lt.Log){
		"across a snapshot": func(t *testing.T, l *lt.Log) {
			var err error
			if l.Ledger, err = load(l.File, 0, save(t, l.Ledger)); err != nil {
				t.Fatal(err)
			}
		},
		"when a use of it and a second are undone": func(_ *testing.T, l *lt.Log) {
			l.Now += int64(time.Second)
			l.Stamp(l.Worker(2).Frame(lt.Acquire(1, lock.Shared, onceID), lt.Release(1)))
			l.Undo()
			l.Now -= int64(time.Second)
		},
		"across a restore": func(_ *testing.T, l *lt.Log) {
			kept := slices.Collect(l.Ledger.Written)
			l.Ledger = ledger.Restored(l.File, 0)
			l.Ledger.Restore(&kept[0])
			l.Ledger.EndRestore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := onceLog(t)
			l.Stamp(spend(l))
			l.Age(31 * time.Second)
			change(t, l)
			lapsesAfter(t, l, 70*time.Second)
		})
	}
}

func TestNamesThatWereOnlyLockedLeaveMemoryAfterTheRetention(t *testing.T) {
	l := onceLog(t)
	c, ops := l.Worker(1), []wire.Op{lt.Acquire(1, lock.Exclusive, "written"), lt.Commit(1, "7")}
	for n := uint64(2); n < 2000; n++ {
		ops = append(ops, lt.Acquire(n, lock.Shared, fmt.Sprint(n)), lt.Release(n))
	}
	l.Stamp(c.Frame(ops...))
	if l.Age(l.File.Retention - time.Second); len(slices.Collect(l.Ledger.Records)) != 1999 {
		t.Error("names have lapsed early")
	}
	l.Age(5 * time.Second)
	if records, _ := l.Ledger.Size(); records != 1 {
		t.Errorf("%d records are in memory", records)
	}
}

// lookBackLog is under the rules in which a Look could ask about the past.
func lookBackLog(t *testing.T) *lt.Log { return onceLogUnder(t, uint16(wire.LapseTraces)) }

func lookBack(l *lt.Log, id string, within time.Duration) wire.Answer {
	return lookBackCiting(l, id, within, 0)
}

func lookBackCiting(l *lt.Log, id string, within time.Duration, cited uint64) wire.Answer {
	op := lt.Acquire(1, lock.Shared, id)
	op.Verb, op.Job = wire.Look, wire.Memo{}
	binary.BigEndian.PutUint64(op.Job[:], 2<<56|cited)
	binary.BigEndian.PutUint32(op.Job[8:], uint32(within/time.Second+1))
	defer l.Undo()
	return l.Append(wire.Body{Frames: []wire.Frame{l.Worker(9).Frame(op)}}).Part(9).Items()[0].Answer
}

func TestAShardTellsWhetherAnIDHasLapsedLately(t *testing.T) {
	const other = wire.OncePrefix + "other"
	l := lookBackLog(t)
	answers := func(id string, within time.Duration, want wire.Answer) {
		t.Helper()
		if got := lookBack(l, id, within); got != want {
			t.Errorf("a look back of %v at %q is answered %v, not %v", within, id, got, want)
		}
	}
	l.Stamp(spend(l))
	l.Age(130 * time.Second)
	for range 2 {
		answers(onceID, 35*time.Second, wire.Late)
		answers(onceID, 25*time.Second, wire.Done)
		answers(other, 1000*time.Hour, wire.Done)
		if look(l) != wire.Done {
			t.Error("an id that has lapsed still stops its job")
		}
		var err error
		if l.Ledger, err = load(l.File, 0, save(t, l.Ledger)); err != nil {
			t.Fatal(err)
		}
	}
	l.Ledger = ledger.Restored(l.File, 0)
	l.Ledger.EndRestore()
	l.Age(30 * time.Second)
	answers(other, 25*time.Second, wire.Done)
	answers(other, 35*time.Second, wire.Late) // a backup has no lapsed ids
}

func TestAShardThatHasLetAnIDGoNeverVouchesForIt(t *testing.T) {
	l := lookBackLog(t)
	l.Stamp(spend(l))
	c := l.Worker(2)
	for s := range 33 {
		spendIDs(l, c, s*1000, (s+1)*1000)
	}
	l.Age(110 * time.Second)
	var err error
	if l.Ledger, err = load(l.File, 0, save(t, l.Ledger)); err != nil {
		t.Fatal(err)
	}
	if got := lookBack(l, onceID, time.Minute); got != wire.Late {
		t.Errorf("an id that lapsed 45 s ago is answered %v", got)
	}
	unused := wire.OncePrefix + "unused"
	if got := lookBack(l, unused, 15*time.Second); got != wire.Done {
		t.Errorf("the last 15 s are answered %v", got)
	}
	if got := lookBack(l, unused, time.Minute); got != wire.Late {
		t.Errorf("rules 2 answer the last minute %v, and their logs would not replay", got)
	}
}

// The call is made as the id's retention ends, and the traces reach back for neither id.
func TestALogThatHasHardlyAgedSinceACallNeedsNoTraces(t *testing.T) {
	l := lookBackLog(t)
	l.Ledger = ledger.Restored(l.File, 0)
	l.Ledger.EndRestore()
	l.Age(5 * time.Second)
	l.Stamp(spend(l))
	l.Age(l.File.Retention)
	cited := l.Ledger.Tip().Index
	l.Wait(time.Hour)
	for aged := time.Second; aged < 2*wire.OnceWindow; aged += time.Second {
		paid, unused := lookBackCiting(l, onceID, 2*time.Hour, cited), lookBackCiting(l, wire.OncePrefix+"unused", 2*time.Hour, cited)
		if paid == wire.Done || unused != wire.Done && aged < wire.JobWindow-2*time.Second {
			t.Fatalf("when the log has aged %v, the paid id is answered %v and the unused one %v", aged, paid, unused)
		}
		l.Age(time.Second)
	}
}

func TestIDsThatLapseInTheirThousandsAtOnceAreNotVouchedFor(t *testing.T) {
	l := lookBackLog(t)
	l.File.Retention = time.Hour // so that one mark has several seconds' ids
	c := l.Worker(1)
	for s := range 8 {
		spendIDs(l, c, s*6000, (s+1)*6000)
	}
	l.Age(time.Hour + 70*time.Second)
	for n := 0; n < 48_000; n += 1000 {
		if got := lookBack(l, string(nthID(n)), time.Minute); got != wire.Late {
			t.Fatalf("id %d is answered %v", n, got)
		}
	}
}
