package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// No root shows a drop or a charge, so two nodes could differ in those for many batches before one refused the other's.
func TestExpressStepsChangeNothingThatARootLeavesOut(t *testing.T) {
	lengthy.Test(t)
	drops := 0
	for seed := range 4 * *seeds {
		l := logNearLimits(t, seed)
		express, general := ledger.New(l.File, 0), ledger.New(l.File, 0)
		general.General = math.MaxUint64
		for _, b := range l.Batches {
			for _, other := range []*ledger.Ledger{express, general} {
				result, err := other.Replay(&b.Header, &b.Body)
				if err != nil {
					t.Fatalf("seed %d, batch %d: %v", seed, b.Header.Index, err)
				}
				if !slices.Equal(dropped(result), dropped(b.Result)) || result.Pinched != b.Result.Pinched {
					t.Fatalf("seed %d: the kind of steps decides what batch %d drops or refuses", seed, b.Header.Index)
				}
			}
			if got, want := express.Accounts(), general.Accounts(); got != want {
				t.Fatalf("seed %d: after batch %d the accounts are\n%s, and by general steps\n%s", seed, b.Header.Index, got, want)
			}
			drops += len(dropped(b.Result))
		}
	}
	if drops == 0 {
		t.Error("no seed dropped a session")
	}
}

// logNearLimits has sessions of one key ask for about as much in each batch as gets one dropped.
func logNearLimits(t *testing.T, seed uint64) *lt.Log {
	const records = 40
	random, l := rand.New(rand.NewPCG(seed, 0)), lt.New(t, cluster.Generate(1, 3, 1, 1))
	limit(l, cluster.Limits{Sessions: 1000, Tickets: 1000, Bytes: 4 << 10 << (seed % 3), Unread: 1 << 20, Silence: time.Second})
	l.Ledger.General = mixOfSteps(seed)
	value := func() string { return strings.Repeat("v", []int{8, 400, 3000, 6000}[random.IntN(4)]) }
	writer := l.Worker(1)
	for n := range uint64(records) {
		stampRead(l, writer, lt.Acquire(n+1, lock.Exclusive, fmt.Sprint(n)), lt.Commit(n+1, value()))
	}
	if seed%2 == 0 {
		l.Allow(0, 256<<10)
	}
	clients, last, op := make([]*lt.Client, 4), wire.ShortID(1), uint64(0)
	for range 20 {
		var frames []wire.Frame
		for i := range clients {
			if clients[i] == nil {
				last++
				clients[i] = l.Worker(last)
			}
			var ops []wire.Op
			for range []int{0, 1, 1, 25}[random.IntN(4)] {
				op++
				switch name := fmt.Sprint(random.IntN(records)); random.IntN(10) {
				case 0:
					ops = append(ops, lt.Acquire(op, lock.Exclusive, name), lt.Commit(op, value()))
				case 1:
					ops = append(ops, lt.Acquire(op, lock.Shared, name), lt.Release(op-random.Uint64N(2)))
				default:
					ops = append(ops, lt.Get(op, name))
				}
			}
			frames = append(frames, clients[i].Frame(ops...))
		}
		slices.SortFunc(frames, wire.CompareFrames)
		for _, p := range l.Stamp(frames...).Result.Parts {
			switch i := slices.IndexFunc(clients, func(c *lt.Client) bool { return c != nil && c.ID == p.Session }); {
			case i < 0:
			case p.Dropped:
				clients[i] = nil
			default:
				clients[i].Acked = p.Seq
			}
		}
	}
	return l
}
