package lockledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// accounts are in no order.
func accounts(prefix string, n int) (names []string) {
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(n) {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// netting has the first account pay 1 to each other one.
func netting(id string, names []string, floor int64) []lockledger.Step {
	steps := []lockledger.Step{lockledger.Once(id), lockledger.Add(names[0], int64(1-len(names))).AtLeast(floor)}
	for _, name := range names[1:] {
		steps = append(steps, lockledger.Add(name, 1))
	}
	return steps
}

// payEach is netting under held locks.
func payEach(b *bank, id string, names []string) error {
	locks := []lockledger.Lock{lockledger.Once(id)}
	for _, name := range names {
		locks = append(locks, lockledger.Exclusive(name))
	}
	return b.Update(b.ctx, func(g *lockledger.Tx) error {
		for i, name := range names {
			balance, _ := strconv.Atoi(string(g.Value(name)))
			if balance++; i == 0 {
				balance -= len(names)
			}
			g.Set(name, []byte(strconv.Itoa(balance)))
		}
		return nil
	}, locks...)
}

// eachWay has a client that is direct, one behind a gateway and one behind an agent.
func eachWay(b *bank, yield func(way string, b *bank)) {
	yield("direct", b)
	yield("gateway", b.through(nil, lockledger.WithGateways(b.cluster.GatewayAddresses()...)))
	yield("agent", b.through(b.cluster.AgentAddresses()))
}

func TestANettingJobIsAllOrNothing(t *testing.T) {
	lengthy.Test(t)
	for _, shards := range []int{1, 3} {
		b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: shards, Gateways: new(1), Agents: new(1)})
		eachWay(b, func(way string, b *bank) {
			names := accounts(way+"/", lockledger.MaxRecords-1)
			b.apply(lockledger.ErrCondition, netting(way+"-unfunded", names, 0)...)
			b.has(names[1], "nil")
			b.apply(nil, netting(way, names, -1<<20)...)
			b.apply(lockledger.ErrAlreadyCommitted, netting(way, names, -1<<20)...)
			b.check(payEach(b, way+"-held", names))
			b.has(names[0], strconv.Itoa(2-2*len(names)))
			for some := range slices.Chunk(names[1:], lockledger.MaxGet) {
				values, err := b.Get(b.ctx, some...)
				if i := slices.IndexFunc(values, func(v []byte) bool { return string(v) != "2" }); err != nil || i >= 0 {
					t.Fatalf("%s, in %d shards: %v, or account %d is wrong", way, shards, err, i)
				}
			}
		})
	}
}

func TestAJobThatIsTooLargeHarmsNoOtherCall(t *testing.T) {
	lengthy.Test(t)
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Gateways: new(1), Agents: new(1)})
	eachWay(b, func(way string, b *bank) {
		longNames, manyIDs := accounts(strings.Repeat("n", 200), 10_000), []lockledger.Step{lockledger.Add("a", 1)}
		for _, id := range accounts("", 257) {
			manyIDs = append(manyIDs, lockledger.Once(id))
		}
		for _, steps := range [][]lockledger.Step{netting("many", accounts("", lockledger.MaxRecords), 0), netting("long", longNames, 0), manyIDs} {
			b.apply(lockledger.ErrTooLarge, steps...)
		}
		if err := payEach(b, "long", longNames); !errors.Is(err, lockledger.ErrTooLarge) {
			t.Errorf("%s: a job under locks gave %v", way, err)
		}
		// The largest that is allowed fits a frame, even behind other calls.
		var largest []lockledger.Step
		for i := range lockledger.MaxRecords {
			largest = append(largest, lockledger.Add(fmt.Sprintf("%s/%0*d", way, 63-len(way), i), 1).IfVersion(0))
		}
		b.apply(nil, largest...)
		b.apply(nil, lockledger.Add("a", 1))
	})
}

func TestARecordThatIsSetTwiceInALargeJobIsRefused(t *testing.T) {
	t.Parallel()
	b, names := newBank(t, local.Options{Witnesses: 3, Coordinators: 1}), accounts("", 1000)
	var locks []lockledger.Lock
	for _, name := range names {
		locks = append(locks, lockledger.Exclusive(name))
	}
	for _, twice := range []string{names[0], names[500], names[999]} {
		g := b.hold(locks...)
		for _, name := range append(slices.Clone(names), twice) {
			g.Set(name, []byte("x"))
		}
		if err := g.Commit(b.ctx); !errors.Is(err, lockledger.ErrInvalid) {
			t.Errorf("%s is set twice, and the commit gives %v", twice, err)
		}
		b.check(g.Release(b.ctx))
	}
}

// BenchmarkNetting times a job of 10,000 legs, and the longest call of another client during each.
func BenchmarkNetting(outer *testing.B) {
	for _, shards := range []int{1, 4} {
		all := newBank(outer, local.Options{Shards: shards, Gateways: new(1), Agents: new(1)})
		bystander := all.open()
		eachWay(all, func(way string, b *bank) {
			names, jobs := accounts("acct/"+way+"/", 10_000), 0
			apply := func(b *bank, id string, names []string) error {
				_, err := b.Apply(b.ctx, netting(id, names, -1<<40)...)
				return err
			}
			for _, kind := range []string{"apply", "update"} {
				job := map[string]func(*bank, string, []string) error{"apply": apply, "update": payEach}[kind]
				outer.Run(fmt.Sprintf("%d/%s/%s", shards, way, kind), func(t *testing.B) {
					var longest atomic.Int64
					var over atomic.Bool
					var reading sync.WaitGroup
					reading.Go(func() {
						for !over.Load() {
							began := time.Now()
							_, _ = bystander.Get(b.ctx, "bystander")
							longest.Store(max(longest.Load(), int64(time.Since(began))))
						}
					})
					var waits []float64
					for t.Loop() {
						jobs++
						b.check(job(b, fmt.Sprint(way, jobs), names))
						waits = append(waits, float64(longest.Swap(0))/1e6)
					}
					over.Store(true)
					reading.Wait()
					t.ReportMetric(waits[0], "ms-by-the-first") // which makes the records, in new memory
					slices.Sort(waits)
					t.ReportMetric(waits[len(waits)/2], "ms-held-up")
					t.ReportMetric(waits[len(waits)-1], "ms-at-worst")
				})
			}
		})
	}
}
