package liar_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const ms = time.Millisecond

// world is a simulated cluster whose coordinators are honest until they get orders.
type world struct {
	*sim.World
	t      *testing.T
	rng    *rand.Rand
	orders map[*sim.Node]liar.Orders
	lied   map[*sim.Node]time.Duration
	// made is the evidence that each client has told its application of.
	made map[*sim.Client][]*evidence.Verdict
	// overtaken is the same for its records of overtakings.
	overtaken map[*sim.Client][]*evidence.Verdict
	holders   map[string][]*sim.Call
	saved     map[string]int // the count that was last acknowledged in each record
	commits   int
	honest    map[wire.ShortID]bool // the sessions of real clients
}

func newWorld(t *testing.T, cfg sim.Config) *world {
	t.Helper()
	cfg.Log, cfg.CheckpointAfter = t.Output(), 1<<30
	w := &world{
		World: sim.New(cfg), t: t, rng: rand.New(rand.NewPCG(cfg.Seed, 7)), orders: map[*sim.Node]liar.Orders{}, lied: map[*sim.Node]time.Duration{},
		made: map[*sim.Client][]*evidence.Verdict{}, holders: map[string][]*sim.Call{}, saved: map[string]int{}, honest: map[wire.ShortID]bool{},
		overtaken: map[*sim.Client][]*evidence.Verdict{},
	}
	t.Cleanup(func() {
		if err := w.Err(); err != nil {
			t.Error(err)
		}
	})
	for _, n := range w.Coordinators {
		n.Load = w.plan(n).Load
		n.Restart()
	}
	w.need("a healthy cluster", w.Settle(5*time.Second))
	return w
}

func (w *world) plan(n *sim.Node) *liar.Plan {
	return &liar.Plan{Orders: func() liar.Orders { return w.orders[n] }, Lied: func() {
		if w.lied[n] == 0 {
			w.lied[n] = w.Now()
		}
	}}
}

func (w *world) need(what string, ok bool) {
	w.t.Helper()
	if !ok {
		for _, v := range w.held(w.Witnesses[0]) {
			w.t.Log(v.Kind, v.Signers, v.Summary)
		}
		w.t.Fatalf("waited in vain for %s", what)
	}
}

func (w *world) cheat(n *sim.Node, name string) {
	w.t.Helper()
	c, err := liar.Find(name)
	if err != nil {
		w.t.Fatal(err)
	}
	w.orders[n] = liar.Orders{Cheat: c}
}

func (w *world) client(lease time.Duration) *sim.Client {
	c := w.AddClient(cluster.Worker, lease)
	w.honest[c.Session(0).Short()] = true
	c.Do(0, func() {
		c.Session(0).Evidence = func(v *evidence.Verdict) { w.made[c] = append(w.made[c], v) }
		c.Session(0).Overtaken = func(v *evidence.Verdict) { w.overtaken[c] = append(w.overtaken[c], v) }
	})
	return c
}

// record returns a name in a shard.
func (w *world) record(prefix string, shard uint16) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); w.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

// work has a client read a record, or count it up, over and over. It fails the
// test if the client is given a conflicting grant or a stale value.
func (w *world) work(c *sim.Client, claim wire.Claim, think time.Duration) {
	w.After(time.Duration(w.rng.Int64N(int64(think))), func() {
		name, call := string(claim.Name), c.Acquire(claim)
		least, count := w.saved[name], 0
		call.Changed = func() {
			if call.Ended {
				if call.Err == nil && claim.Mode == lock.Exclusive {
					w.saved[name], w.commits = max(w.saved[name], count+1), w.commits+1
				}
				w.work(c, claim, think)
				return
			}
			if call.Lost {
				return
			}
			w.holders[name] = slices.DeleteFunc(w.holders[name], func(other *sim.Call) bool { return !other.Valid() })
			for _, other := range w.holders[name] {
				if claim.Mode == lock.Exclusive || other.Request.Op.Claims[0].Mode == lock.Exclusive {
					w.Failf("%s has two holders", name)
				}
			}
			if count, _ = strconv.Atoi(call.Value(0)); count < least || uint64(count) != call.Request.Records[0].Version {
				w.Failf("%s reads %q after %d was saved", name, call.Value(0), least)
			}
			w.holders[name] = append(w.holders[name], call)
			w.After(time.Duration(w.rng.Int64N(int64(2*ms))), func() {
				if w.holders[name] = slices.DeleteFunc(w.holders[name], func(other *sim.Call) bool { return other == call }); claim.Mode == lock.Exclusive {
					call.Commit(strconv.Itoa(count + 1))
				} else {
					call.Release()
				}
			})
		}
	})
}

// contend starts three writers and two readers of one record.
func (w *world) contend(think time.Duration) (writers, readers []*sim.Client) {
	name := w.record("hot", 0)
	for range 3 {
		writers = append(writers, w.client(0))
		w.work(writers[len(writers)-1], sim.Exclusive(name), think)
	}
	for range 2 {
		readers = append(readers, w.client(0))
		w.work(readers[len(readers)-1], sim.Shared(name), think)
	}
	return writers, readers
}

// busy starts clients whose workers all read and write the same few records, so that nearly every frame holds a write.
func (w *world) busy(n int) (clients []*sim.Client) {
	for range n {
		c := w.client(0)
		for i := range 8 {
			w.work(c, sim.Exclusive(fmt.Sprint("busy", i)), 100*ms)
			w.work(c, sim.Shared(fmt.Sprint("busy", i)), 100*ms)
		}
		clients = append(clients, c)
	}
	return clients
}

// serves reports whether writes still get saved.
func (w *world) serves() bool {
	enough := w.commits + 5
	return w.Until(10*time.Second, func() bool { return w.commits >= enough })
}

func (w *world) held(witness *sim.Node) (all []*evidence.Verdict) {
	for shard := range uint16(w.Shards) {
		if core := witness.Witness(shard); core != nil {
			all = append(all, core.Evidence()...)
		}
	}
	return all
}

// charged returns what a witness holds on a charge, with the testimonies of a finding joined.
func (w *world) charged(witness, accused *sim.Node, charge evidence.Charge) (joined *evidence.Verdict) {
	for _, v := range w.held(witness) {
		if v.Charge == charge && v.Coordinator == accused.Name && (joined == nil || joined.ID == v.ID) {
			var err error
			if joined, err = v.Join(w.File, joined); err != nil {
				w.t.Fatal(err)
			}
		}
	}
	return joined
}

// within polls, since joining checks signatures.
func (w *world) within(limit time.Duration, done func() bool) bool {
	for end := w.Now() + limit; w.Now() < end && w.Err() == nil; w.Run(20 * ms) {
		if done() {
			return true
		}
	}
	return false
}

// clears fails the test if any witness holds anything but a report against a coordinator but these.
func (w *world) clears(cheats ...*sim.Node) {
	w.t.Helper()
	for _, witness := range w.Witnesses {
		for _, v := range w.held(witness) {
			if v.Kind != evidence.KindReport && !slices.ContainsFunc(cheats, func(n *sim.Node) bool { return n.Name == v.Coordinator }) {
				w.t.Fatalf("%s holds a %s against an honest coordinator: %s", witness, v.Kind, v.Summary)
			}
		}
	}
}

// convictsNobody is clears, but allows delay records.
func (w *world) convictsNobody() {
	w.t.Helper()
	for _, witness := range w.Witnesses {
		for _, v := range w.held(witness) {
			if v.Kind.Convicts() {
				w.t.Fatalf("%s holds a %s: %s", witness, v.Kind, v.Summary)
			}
		}
	}
}

func (w *world) otherThan(n *sim.Node) *sim.Node {
	return w.Coordinators[slices.IndexFunc(w.Coordinators, func(c *sim.Node) bool { return c != n })]
}

// start opens a session by hand, whose later frames the client's own key signs too.
func (w *world) start(c *sim.Client, short wire.ShortID, cited uint64, lease time.Duration) *wire.Start {
	credential := &c.Member.Credential
	return &wire.Start{Cluster: w.File.ID, Short: short, Signer: credential.Key, Cited: cited, Lease: lease, Role: credential.Role, Enrolment: credential.Signature}
}
