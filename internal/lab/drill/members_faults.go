package drill

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/change"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// This file harms each kind of member, in each way, at each step of a change.

// A step has begun once any witness has logged its words.
var changeSteps = []struct{ name, logged string }{
	{"as the old witnesses stop", "promised an epoch"},
	{"as the new witnesses take over", "the shard is handed over"},
	{"as the order is taken", "took an order"},
}

var changeHarms = []struct {
	name string
	do   func(*run, *node)
}{
	{"is cut off", func(r *run, n *node) { r.isolate(n, r.coin()) }},
	{"is killed", (*run).kill},
	{"hangs", (*run).pause},
}

var changeVictims = []string{"the leader", "an old witness", "the new witness"}

// faultsInChanges replaces one witness after another, each time with the next of the 27 faults, until the drill's time is up.
// Every three in a row have each step, harm and victim once, and the first three are always made.
func faultsInChanges(r *run) {
	r.phase("all links are dialled again", 0, r.useSwitches)
	for i := 0; !r.failed() && (i < 3 || i < 27 && r.load.Now() < r.deadline); i++ {
		r.harmInChange(i, i%3, (i+i/3)%3, (i+i/9)%3)
	}
}

// useSwitches gives the owner the members' addresses, and moves the nodes' first connections onto their own links.
func (r *run) useSwitches() {
	r.problem(profiles.Save(r.operator.File, filepath.Join(r.cluster.Dir(), local.OwnerDir, cluster.FileName)))
	r.problem(r.switchboard.connect(r.nodes()))
	r.sever(false, func(link) bool { return true })
	r.recover()
	r.sleep(time.Second)
}

func (r *run) harmInChange(nth, victim, harm, step int) {
	entry, old := r.reserve(nth), r.pickWitnesses(2)
	var err error
	entry.Address, err = r.switchboard.route("", entry.Name, entry.Address)
	r.problem(err)
	order := r.sign(local.OwnerDir, change.Plan{Replace: map[string]cluster.Node{old[0].Name: entry}})
	name := fmt.Sprint(changeVictims[victim], " ", changeHarms[harm].name, " ", changeSteps[step].name)
	r.phase(name, handOverGap, func() {
		awaitStep := r.watchLogs(changeSteps[step].logged)
		victims := append([]*node{r.leader(), old[1]}, r.handIn(order)...)
		if r.within(2*patience, "the change did not reach its step", awaitStep); r.failed() {
			return
		}
		changeHarms[harm].do(r, victims[victim])
		r.sleep(3 * handOverGap)
		r.healAll()
		r.awaitChange(local.OwnerDir, order)
		old[0].Stop()
		for _, c := range r.coordinators {
			r.await(c, "did not catch up", r.checkFollowing)
		}
	})
}

// watchLogs returns a wait for any of the present witnesses to log some words once more. A step can be over in milliseconds, which is too soon for a query.
func (r *run) watchLogs(words string) func(context.Context) error {
	witnesses := slices.Clone(r.witnesses)
	count := func() (n int) {
		for _, w := range witnesses {
			text, _ := os.ReadFile(w.Log()) // without it the wait times out
			n += bytes.Count(text, []byte(words))
		}
		return n
	}
	before := count()
	return func(ctx context.Context) error {
		for count() == before && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return ctx.Err()
	}
}
