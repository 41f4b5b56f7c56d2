package e2e

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestAFreezeWaitsForTheLastHolderAndCanBeThawed(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2")
	client := open(r.ctx, t, r.profile())
	held := acquire(r.ctx, t, client, lockledger.Exclusive("a"), lockledger.Exclusive("b"), lockledger.Exclusive("c"), lockledger.Exclusive("d"))
	r.run("freeze --owner @owner --out @freeze.json")
	r.run("thaw --owner @owner --out @thaw.json")
	r.refuses("freeze --profile @worker @freeze.json", "only an operator")
	r.refuses("freeze --profile @operator @thaw.json", "an order for `lockledger thaw`")
	freezing := r.start("freeze --profile @operator @freeze.json", "freeze.log")
	eventually(r.ctx, t, "requests are refused", func() bool { return errors.Is(put(r.ctx, client, "e", "1"), lockledger.ErrFrozen) })
	r.says("backup --json --profile @reader @early.backup", `"thawed"`)
	add(held, "a", 1)
	add(held, "d", 1)
	must(t, held.Commit(r.ctx))
	must(t, freezing.Wait())

	r.refuses("get --profile @reader a", "frozen")
	r.says("status --profile @reader", "FROZEN")
	r.says("backup --json --profile @reader @whole.backup", `"frozen"`)
	r.refuses("restore @whole.backup --move --owner @owner --local @new", "--seal")
	r.stop()
	r.cluster = ownCluster(t, r.dir)
	r.refuses("put --profile @worker a 5", "frozen")
	r.run("thaw --profile @operator @thaw.json")
	r.refuses("freeze --profile @operator @freeze.json", "later order")
	r.says("get --profile @reader d", "1")
	r.run("audit --profile @reader")
}

// The id's shard answers that the job is done, and the other shard that it is frozen. Either answer can come first.
func TestARepeatAcrossShardsIsToldThatItIsDoneDuringAFreeze(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2", "--coordinators", "1", "--agents", "1")
	a, b := onShard(t, r.cluster, "a", 0), onShard(t, r.cluster, "b", 1)
	client, behindAgent := open(r.ctx, t, r.profile()), open(r.ctx, t, r.profile(), r.agents())
	apply := func(id int) error {
		return errorOf(client.Apply(r.ctx, lockledger.Once(fmt.Sprint("job", id)), lockledger.Add(a, 1), lockledger.Add(b, 1)))
	}
	const jobs = 40
	for id := range jobs {
		must(t, apply(id))
	}
	r.run("freeze --owner @owner --out @freeze.json")
	r.run("freeze --profile @operator @freeze.json")
	for id := range jobs {
		wantError(t, apply(id), lockledger.ErrAlreadyCommitted)
		for _, c := range []*lockledger.Client{client, behindAgent} {
			wantError(t, c.CallOff(r.ctx, lockledger.Once(fmt.Sprint("job", id))), lockledger.ErrAlreadyCommitted)
		}
		r.run(fmt.Sprintf("add --profile @worker --timeout 1h --once job%d %s 1 %s 1", id, a, b))
	}
	wantError(t, apply(jobs), lockledger.ErrFrozen)
	r.refuses(fmt.Sprintf("add --profile @worker --timeout 1h --once new %s 1 %s 1", a, b), "frozen")
}

func TestAMoveToMoreShardsLosesNoTransfer(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2")
	client := open(r.ctx, t, r.profile())
	var paid atomic.Int64
	var workers sync.WaitGroup
	for n := range 8 {
		workers.Go(func() {
			for {
				_, err := client.Apply(r.ctx, lockledger.Add(fmt.Sprint("payer/", n), 1), lockledger.Add("total", 1))
				if err != nil {
					if !errors.Is(err, lockledger.ErrFrozen) || errors.Is(err, lockledger.ErrUnknownOutcome) {
						t.Error(err)
					}
					return
				}
				paid.Add(1)
			}
		})
	}
	eventually(r.ctx, t, "some have paid", func() bool { return paid.Load() > 20 })
	r.run("freeze --seal --owner @owner --out @seal.json")
	r.run("thaw --owner @owner --out @thaw.json")
	r.says("freeze --seal --profile @operator @seal.json", "Every shard is sealed")
	r.run("backup --profile @reader @last.backup")
	workers.Wait()
	r.refuses("thaw --profile @operator @thaw.json", "sealed")
	r.run("restore @last.backup --move --shards 3 --owner @owner --local @new")
	ownCluster(t, r.path("new"))
	wantValue(r.ctx, t, open(r.ctx, t, r.path("new/worker")), "total", fmt.Sprint(paid.Load()))
}

func TestARehearsedMoveDoesNotStopTheRealOne(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	move := func(from, to string) {
		r.ctx = deadline(t)
		r.run("freeze --seal --owner " + from + "owner --out " + from + "seal.json")
		r.run("freeze --seal --profile " + from + "operator " + from + "seal.json")
		r.run("backup --profile " + from + "operator " + from + "last.backup")
		r.run("restore " + from + "last.backup --move --shards 2 --owner @owner --local " + to)
	}
	r.run("backup --profile @reader @early.backup")
	r.run("restore @early.backup --owner @owner --local @trial")
	ownCluster(t, r.path("trial"), "--archive-size", "0")
	move("@trial/", "@tried")
	move("@", "@new")
	r.refuses("restore @last.backup --move --owner @owner --local @again", "has taken its place")
	r.refuses("restore @trial/last.backup --move --owner @owner --local @again", "has taken its place")
}
