package ledger_test

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestReadersAreWantedOnceWhenAFirstWriteQueuesBehindThem(t *testing.T) {
	log := lt.New(t, cluster.Generate(1, 3, 1, 1))
	reader, writer := log.Worker(1), log.Worker(2)
	expect := func(what string, frame wire.Frame, ops ...uint64) {
		t.Helper()
		log.Stamp(frame)
		var want []ledger.Reader
		for _, op := range ops {
			want = append(want, ledger.Reader{Session: reader.ID, Key: reader.Member.Key.Public(), Op: op})
		}
		if got := slices.Collect(log.Ledger.NewlyWanted); !slices.Equal(got, want) {
			t.Errorf("%s: %v are wanted, want %v", what, got, want)
		}
	}
	expect("reads", reader.Frame(lt.Acquire(1, lock.Shared, "a"), lt.Acquire(2, lock.Shared, "a"), lt.Acquire(3, lock.Shared, "b"), lt.Acquire(4, lock.Shared, "c")))
	expect("a write on a free record", writer.Frame(lt.Acquire(1, lock.Exclusive, "d")))
	expect("a write behind a write", writer.Frame(lt.Acquire(2, lock.Exclusive, "d")))
	expect("a write behind reads", writer.Frame(lt.Acquire(3, lock.Exclusive, "a", "b")), 1, 2, 3)
	expect("a second write", writer.Frame(lt.Acquire(4, lock.Exclusive, "a")))
	expect("a write that has left again", writer.Frame(lt.Acquire(5, lock.Exclusive, "c"), lt.Release(5)))
	expect("a write whose reader has left", reader.Frame(lt.Acquire(5, lock.Exclusive, "c"), lt.Release(4)))
}
