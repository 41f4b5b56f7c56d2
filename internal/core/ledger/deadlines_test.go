package ledger_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAWaitingApplyKeepsItsDeadline(t *testing.T) {
	for _, late := range []bool{false, true} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		holder := l.Worker(1)
		l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "a")))
		apply := lt.Add(1, l.Ledger.Tip().Index, "a")
		apply.Deadline = l.Now + int64(time.Minute)
		l.Stamp(l.Worker(2).Frame(apply))
		l.Ledger = reload(t, l)
		body, want := wire.Body{Frames: []wire.Frame{holder.Frame(lt.Release(1))}}, ledger.Dating{Serves: apply.Deadline}
		if late {
			body.Date, want = apply.Deadline, ledger.Dating{Ends: apply.Deadline}
		}
		got := l.Append(body).Result.Dating
		if r, _ := l.Ledger.Record([]byte("a")); got != want || (len(r.Value) == 0) != late {
			t.Errorf("late: %v. It has written %q, and the witnesses are to check %v, want %v", late, r.Value, got, want)
		}
	}
}

func TestACommitKeepsItsDeadline(t *testing.T) {
	for _, late := range []bool{false, true} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		holder := l.Worker(1)
		l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "a")))
		commit := lt.Commit(1, "new")
		commit.Deadline = l.Now + int64(time.Minute)
		body, want := wire.Body{Frames: []wire.Frame{holder.Frame(commit)}}, ledger.Dating{Serves: commit.Deadline}
		if late {
			body.Date, want = commit.Deadline, ledger.Dating{Ends: commit.Deadline}
		}
		got := l.Append(body).Result.Dating
		if r, _ := l.Ledger.Record([]byte("a")); got != want || (len(r.Value) == 0) != late {
			t.Errorf("late: %v. It has written %q, and the witnesses are to check %v, want %v", late, r.Value, got, want)
		}
		if encoded := lt.Encode(commit); new(wire.Op).ReadUnder(4, encoded) != 0 {
			t.Error("rules 4 take a commit with a deadline")
		}
	}
}

// Its home may have committed, so to refuse it would leave half a transfer.
func TestAPinIsCommittedAfterItsDeadline(t *testing.T) {
	s, home, one, two := transfer(t)
	home.must(home.decide("a", one.ref(), two.ref()), 0)
	commit := lt.Commit(1, "a")
	commit.Deadline = one.log.Now
	body := wire.Body{Date: commit.Deadline, Frames: []wire.Frame{one.Frame(commit)}}
	if got := s.append(one.log, body).Result.Dating; got != (ledger.Dating{}) {
		t.Errorf("the witnesses are to check %v", got)
	}
	s.expect("a1+commit a1 -*")
}
