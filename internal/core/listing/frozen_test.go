package listing

import (
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestValuesAreGivenOnlyInACompleteFreezeAndWithinAKeysPrefixes(t *testing.T) {
	w, confined := start(t), worker
	confined.Rights, _ = cluster.NewRights([]string{"own/"}, nil, 0)
	ask := func(name string) {
		w.Answer(confined, &wire.Query{Topic: feed.FrozenTopic, Argument: codec.Append(nil, &feed.Wanted{[]byte("own/1"), []byte(name)})})
	}
	expect := func(when string, records int) {
		t.Helper()
		if ask("own/2"); len(answer[feed.Frozen](w).Records) != records {
			t.Errorf("%s, it does not get %d records", when, records)
		}
	}
	l, holder := w.log, w.log.Worker(1)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "other", "own/1"), lt.Commit(1, "secret", "5")))
	expect("before the freeze", 0)
	l.Stamp(holder.Frame(lt.Acquire(2, lock.Exclusive, "own/1")))
	l.Stamp(l.Open(2, l.Client(cluster.Operator, 0)).Frame(wire.Op{Verb: wire.Freeze, Number: 1, Freeze: new(l.File.Freeze(l.Owner, cluster.Frozen, 1))}))
	expect("beside a holder", 0)
	l.Stamp(holder.Frame(lt.Release(2)))
	expect("in a complete freeze", 1)
	if ask("other"); len(w.sent) != 1 || w.sent[0].Problem == "" || w.sent[0].JSON != nil {
		t.Errorf("for another's record, it gets %+v", w.sent)
	}
}
