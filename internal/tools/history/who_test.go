package history_test

import (
	"slices"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/history"
)

func TestAHistorySaysWhoAndWhy(t *testing.T) {
	q := newQueue(t)
	operator, other := q.Open(8, q.Client(cluster.Operator, 0)), q.Open(9, q.Client(cluster.Worker, 1))
	key, otherKey := q.holder.Member.Credential.Key, other.Member.Credential.Key
	revocation := q.File.Revoke(q.Owner, otherKey)
	q.Stamp(q.reader.Frame(lt.Release(1)))
	q.Stamp(operator.Frame(wire.Op{Verb: wire.Evict, Number: 1, Session: q.holder.ID}))
	q.Stamp(q.holder.Frame(lt.Release(1)))
	q.Stamp(q.writer.Frame(lt.Release(1)))
	q.Stamp(other.Frame(lt.Acquire(1, lock.Exclusive, "z"), lt.Commit(1, "v"), lt.Acquire(2, lock.Exclusive, "x")))
	q.Stamp(operator.Frame(wire.RevokeOp(2, q.File, revocation)))
	q.Stamp(other.Frame(lt.Release(2)))

	var ends []string
	for _, e := range q.read(t, history.Query{Name: "x"}).Entries {
		if e.Kind == "released" {
			ends = append(ends, e.Why)
		}
		if e.Key != key && e.Session != other.ID.String() || e.Key != otherKey && e.Session == other.ID.String() {
			t.Errorf("%+v has another's key", e)
		}
	}
	if !slices.Equal(ends, []string{"gave up", "evicted", "", "revoked"}) {
		t.Errorf("the tickets end %q", ends)
	}

	for who, want := range map[string]int{otherKey.String()[:8]: 1, key.String(): 0} {
		w, err := history.ByKey(t.Context(), follow.Scope{File: q.File, Archive: followtest.Whole{Log: q.Log}}, who, history.Period{}, 0)
		if err != nil || len(w.Writes) != want || want > 0 && (w.Writes[0].Record != "z" || *w.Writes[0].Value != "v") {
			t.Errorf("%s wrote %+v, %v", who, w, err)
		}
	}

	a := audit.New(q.File, audit.Terms{})
	if err := a.Archive(t.Context(), followtest.Whole{Log: q.Log}, nil); err != nil {
		t.Fatal(err)
	}
	if o := a.Report().Orders; len(o) != 2 || o[0].Evicted != q.holder.ID.String() || o[0].Of.Key != key || o[1].Evicted != "" || o[1].Of.Key != otherKey || o[1].By.Key != operator.Member.Credential.Key {
		t.Errorf("the orders are %+v", o)
	}
}
