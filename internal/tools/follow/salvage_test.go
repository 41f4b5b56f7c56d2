package follow_test

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// ruin is a simulated cluster of honest nodes, of which a few disks outlast a disaster.
type ruin struct {
	*sim.World
	t     *testing.T
	disks map[int][][]core.Change // by witness and shard
}

func newRuin(t *testing.T, cfg sim.Config) *ruin {
	t.Parallel()
	cfg.CheckpointAfter = 32 << 20 // as on a real node
	r := &ruin{sim.New(cfg), t, map[int][][]core.Change{}}
	r.need(r.Settle(20*time.Second), "the cluster comes up")
	return r
}

func (r *ruin) need(ok bool, state string) {
	r.t.Helper()
	if !ok || r.Err() != nil {
		r.t.Fatalf("cannot stage: %s (%v)", state, r.Err())
	}
}

// cutPower keeps what a witness has synced.
func (r *ruin) cutPower(n *sim.Node) {
	for shard := range uint16(r.Shards) {
		disk := n.Witness(shard).Store
		batches, err := disk.Read(1, math.MaxInt32)
		r.need(err == nil, "the log is whole")
		changes := []core.Change{{Vote: disk.Vote()}}
		for i, b := range batches {
			changes = append(changes, core.Change{Batch: b, Index: uint64(i + 1)})
		}
		r.disks[n.Index] = append(r.disks[n.Index], changes)
	}
	n.Crash()
}

// salvage starts real witnesses on the disks that are left, and returns the records as `backup --salvage` would.
func (r *ruin) salvage() (map[string]string, error) { return r.take(true) }

func (r *ruin) take(salvage bool) (map[string]string, error) {
	check := func(err error) {
		if err != nil {
			r.t.Fatal(err)
		}
	}
	followtest.Place(r.t, r.Fixture)
	for n, shards := range r.disks {
		member := r.Witness(n)
		sh := shell.New(member, nil)
		for shard, changes := range shards {
			disk, err := store.Open(r.t.TempDir(), store.Options{})
			check(err)
			defer disk.Close()
			check(disk.Write(changes))
			w, err := witness.Load(replica.Config{Member: member, Shard: uint16(shard), Store: disk}, false)
			check(err)
			sh.Run(uint16(shard), w.Start)
		}
		defer sh.Close()
		check(sh.Listen())
	}
	cut, err := follow.TakeCut(r.t.Context(), r.Client(cluster.Reader, 0), salvage)
	if err != nil {
		return nil, err
	}
	records := map[string]string{}
	for k := range cut.Written {
		records[string(k.Name)] = string(k.Value)
	}
	return records, nil
}

// salvageBesideAnEarlyDeath has two of five disks left. One is current. The other's
// witness died long ago at a failover, perhaps with a batch that the next epoch left out.
func salvageBesideAnEarlyDeath(t *testing.T, withUndoneBatch bool) {
	const writes = 200
	r := newRuin(t, sim.Config{Witnesses: 5})
	early, late := r.Witnesses[0], r.Witnesses[1]
	r.Run(time.Second)
	if withUndoneBatch {
		epoch, tip := r.Certified(0).Epoch, r.Certified(0).Index
		r.Drop(func(p *sim.Packet) bool {
			m, ok := p.Message.(*wire.Echo)
			return p.From == early || ok && m.Epoch == epoch && p.To != early
		})
		r.need(r.Until(time.Second, func() bool { return early.Witness(0).Status().Batch > tip+1 }), "one witness is ahead")
	}
	r.cutPower(early)
	r.Leader(0).Kill()

	worker := r.AddClient(cluster.Worker, 0)
	for n := range writes {
		call := worker.Acquire(sim.Exclusive("x"))
		r.need(call.AwaitGrant(20*time.Second), "x is granted")
		call.Commit(strconv.Itoa(n + 1))
		r.need(call.AwaitEnd(20*time.Second), "the write is acknowledged")
	}
	r.Run(time.Second) // every certificate is in the log
	r.cutPower(late)

	if records, err := r.salvage(); err != nil || records["x"] != strconv.Itoa(writes) {
		t.Errorf("%s can show all %d writes to be certified, but the salvage has x = %q (%v)", late, writes, records["x"], err)
	}
}

func TestSalvagePassesAShortLog(t *testing.T)     { salvageBesideAnEarlyDeath(t, false) }
func TestSalvagePassesAnUndoneBatch(t *testing.T) { salvageBesideAnEarlyDeath(t, true) }

// salvageUnderTransfers stops shard 1 for good, some time after workers last began a transfer across
// two shards. Shard 0 runs a second longer. Two of five disks are left.
func salvageUnderTransfers(t *testing.T, rest time.Duration) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRuin(t, sim.Config{Seed: seed, Witnesses: 5, Shards: 2})
			working, next := true, 0
			name := func(shard uint16) string {
				for next++; r.File.ShardOf(fmt.Append(nil, "acct/", next)) != shard; {
					next++
				}
				return fmt.Sprint("acct/", next)
			}
			var transfer func(c *sim.Client, from, to string, n int)
			transfer = func(c *sim.Client, from, to string, n int) {
				call := c.Acquire(sim.Exclusive(from), sim.Exclusive(to))
				call.Changed = func() {
					if !call.Ended {
						call.Commit(strconv.Itoa(n), strconv.Itoa(n))
					} else if working {
						r.After(0, func() { transfer(c, from, to, n+1) })
					}
				}
			}
			pairs := map[string]string{}
			for range 8 {
				from, to := name(0), name(1)
				pairs[from] = to
				transfer(r.AddClient(cluster.Worker, 0), from, to, 1)
			}
			r.Run(200*time.Millisecond + time.Duration(seed)*time.Millisecond)
			working = false
			r.Run(rest)
			r.Drop(func(p *sim.Packet) bool { return p.Shard == 1 })
			r.Run(time.Second)
			r.cutPower(r.Witnesses[0])
			r.cutPower(r.Witnesses[1])

			records, err := r.salvage()
			if err != nil {
				t.Fatalf("nothing is salvaged: %v", err)
			}
			for from, to := range pairs {
				if records[from] == "" || records[from] != records[to] {
					t.Errorf("%s is %q and %s is %q", from, records[from], to, records[to])
				}
			}
		})
	}
}

func TestAnIdleClusterOfTwoShardsIsSalvaged(t *testing.T) {
	lengthy.Test(t)
	salvageUnderTransfers(t, time.Second)
}
func TestABusyClusterOfTwoShardsIsSalvaged(t *testing.T) { salvageUnderTransfers(t, 0) }

// No witness gets back into good standing without a coordinator. A majority of empty disks may lack a write, and one may not.
func TestACutNeedsNoCoordinatorAfterAllWitnessesRestart(t *testing.T) {
	for emptied := range 3 {
		t.Run(fmt.Sprint(emptied, " emptied"), func(t *testing.T) {
			r := newRuin(t, sim.Config{Witnesses: 3, Shards: 2})
			call := r.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive("x"))
			r.need(call.AwaitGrant(20*time.Second), "x is granted")
			call.Commit("acknowledged")
			r.need(call.AwaitEnd(20*time.Second), "the write is acknowledged")
			for n, w := range r.Witnesses {
				if r.cutPower(w); n < emptied {
					r.disks[n] = make([][]core.Change, r.Shards)
				}
			}
			records, err := r.take(false)
			if emptied < 2 && (err != nil || records["x"] != "acknowledged") || emptied == 2 && !errors.Is(err, follow.ErrNoMajority) {
				t.Errorf("x is %q (%v)", records["x"], err)
			}
		})
	}
}
