package scenarios

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tests transfers whose home takes its locks last.

// posting is three shards with a record in each, a worker with the shortest lease, and another. Their sessions have all begun.
type posting struct {
	*sim.World
	t             *testing.T
	worker, other *sim.Client
	names         []string // which ascend with their shards
}

func newPosting(t *testing.T) *posting {
	p := &posting{World: newWorld(t, sim.Config{Shards: 3}), t: t}
	p.worker, p.other, p.names = p.AddClient(cluster.Worker, wire.MinLease), p.AddClient(cluster.Worker, time.Minute), p.inEachShard("")
	for _, c := range []*sim.Client{p.worker, p.other} {
		p.whole(c, p.names)
	}
	p.Run(100 * time.Millisecond)
	return p
}

func (p *posting) nameIn(shard uint16, prefix string) string {
	for n := 0; ; n++ {
		if name := fmt.Sprint(prefix, shard, "-", n); p.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

func (p *posting) inEachShard(prefix string) []string {
	return []string{p.nameIn(0, prefix), p.nameIn(1, prefix), p.nameIn(2, prefix)}
}

func (p *posting) idIn(shard uint16, prefix string) sim.Change {
	return sim.Once(p.nameIn(shard, wire.OncePrefix+prefix)[len(wire.OncePrefix):])
}

// whole returns the value that all the records must share.
func (p *posting) whole(c *sim.Client, names []string) string {
	p.t.Helper()
	read := c.Get(names...)
	if !read.AwaitGrant(soon) {
		p.t.Fatalf("%q cannot be read: %v", names, read.Err)
	}
	for i := range names {
		if read.Value(i) != read.Value(0) {
			p.t.Fatalf("half a transfer: %s is %q, and %s is %q", names[0], read.Value(0), names[i], read.Value(i))
		}
	}
	read.Release()
	return read.Value(0)
}

func (p *posting) runs(call *sim.Call, want job.Verdict) {
	p.t.Helper()
	if !call.AwaitEnd(soon) || call.Request.Job.Verdict != want {
		p.t.Fatalf("the verdict is %d and not %d, with %v", call.Request.Job.Verdict, want, call.Err)
	}
}

func (p *posting) fails(call *sim.Call, want error) {
	p.t.Helper()
	if call.AwaitEnd(soon); !errors.Is(call.Err, want) {
		p.t.Fatalf("the post has ended with %v, want %v", call.Err, want)
	}
}

func addOne(names ...string) (changes []sim.Change) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		changes = append(changes, sim.Add(name, 1, math.MinInt64))
	}
	return changes
}

func TestAFeeAccountPassesAnyNumberOfTransfersInTwoRounds(t *testing.T) {
	p := newPosting(t)
	took := func(transfers int) time.Duration {
		began := p.Now()
		var calls []*sim.Call
		for i := range transfers {
			calls = append(calls, p.worker.Post(addOne(append(p.inEachShard(fmt.Sprint(transfers, "/", i, "/")), p.names[2])...)...))
		}
		for _, call := range calls {
			p.runs(call, job.Done)
		}
		return p.Now() - began
	}
	if one, all := took(1), took(200); all > 3*one {
		t.Errorf("one transfer takes %v, and 200 take %v", one, all)
	}
	if fees := hold(t, p.other, p.names[2]).Value(0); fees != "201" {
		t.Errorf("the fee account has %s", fees)
	}
}

// Each worker's first parcels are lost too, so the shards must ask again.
func TestAWorkerDiesAtEveryMomentOfAPost(t *testing.T) {
	lengthy.Test(t)
	p, seen := newPosting(t), map[string]bool{}
	for after := time.Duration(0); !seen["acknowledged"]; after += time.Millisecond {
		c, names := p.worker.Another(), p.inEachShard(fmt.Sprint(after))
		p.whole(c, names)
		p.Run(100 * time.Millisecond)
		call := c.Post(addOne(names...)...)
		p.Run(after)
		c.Kill()
		p.After(2*c.Lease, p.Drop(sim.Is[*wire.Carried]).Remove)
		got := p.whole(p.other, names)
		if seen[got], seen["acknowledged"] = true, call.Ended; got != "1" && (got != "" || call.Ended) {
			t.Fatalf("killed after %v, it leaves %q", after, got)
		}
	}
	if !seen[""] {
		t.Error("no worker has died before its post")
	}
}

// queueBehind has later requests of every kind want the records that a job holds or waits for. The function that it returns checks that none has passed the job.
func (p *posting) queueBehind(reached int) (check func()) {
	later := []*sim.Call{p.other.Get(p.names...), p.other.Acquire(sim.Exclusive(p.names[0]), sim.Exclusive(p.names[2]))}
	for _, name := range p.names[:reached+1] {
		later = append(later, p.other.Acquire(sim.Shared(name)))
	}
	for _, call := range later {
		call.Changed = func() {
			if call.Granted && !call.Ended {
				call.Release()
			}
		}
	}
	p.Run(time.Second)
	return func() {
		p.t.Helper()
		for n, call := range later {
			if call.AwaitEnd(soon); !call.Granted || call.Value(0) != "1" {
				p.t.Fatalf("later request %d has passed the job, or has ended with %v", n, call.Err)
			}
		}
	}
}

func TestAPostKeepsItsPlaceAndHoldsNothingInHigherShards(t *testing.T) {
	for busy := range 3 {
		t.Run(fmt.Sprint("it waits in shard ", busy), func(t *testing.T) {
			p := newPosting(t)
			holder := hold(t, p.other, p.names[busy])
			call := p.worker.Post(addOne(p.names...)...)
			p.Run(time.Second)
			for _, name := range p.names[busy+1:] {
				hold(t, p.other, name).Release()
			}
			check := p.queueBehind(busy)
			p.Run(2 * wire.MinLease)
			holder.Release()
			p.runs(call, job.Done)
			check()
		})
	}
}

func TestAnOutageLongerThanTheLeaseCostsAPostNoPlace(t *testing.T) {
	p := newPosting(t)
	holder := hold(t, p.other, p.names[2])
	call := p.worker.Post(addOne(p.names...)...)
	p.Run(time.Second)
	check := p.queueBehind(2)
	outage := p.Drop(func(*sim.Packet) bool { return true })
	p.Run(3 * wire.MinLease)
	outage.Remove()
	p.Run(3 * wire.MinLease)
	holder.Release()
	p.runs(call, job.Done)
	check()
}

func TestAHomeThatIsSlowToOpenCostsAPostNoPlace(t *testing.T) {
	p := newPosting(t)
	holder := hold(t, p.other, p.names[0])
	slow := p.Hold(sim.From(p.worker.Node), func(k *sim.Packet) bool { return k.Shard == 2 })
	call := p.worker.Post(addOne(p.names...)...)
	p.Run(time.Second)
	check := p.queueBehind(0)
	slow.Release()
	p.Run(time.Second)
	holder.Release()
	p.runs(call, job.Done)
	check()
}

func TestPostsKeepTheirPlacesAmongThemselves(t *testing.T) {
	p := newPosting(t)
	holder := hold(t, p.other, p.names[2])
	var calls []*sim.Call
	for range 3 {
		calls = append(calls, p.worker.Post(addOne(p.names...)...))
		p.Run(50 * time.Millisecond)
	}
	holder.Release()
	for n, call := range calls {
		if p.runs(call, job.Done); string(call.Request.Job.Writes[0].Value) != fmt.Sprint(n+1) {
			t.Errorf("post %d has written %s", n, call.Request.Job.Writes[0].Value)
		}
	}
}

// The worker keeps its lease at home, and does not hear that it has lost it in another shard.
func TestAPostThatHasLostAPinWhileItWaitedWritesNothing(t *testing.T) {
	p := newPosting(t)
	holder := hold(t, p.other, p.names[2])
	call := p.worker.Post(addOne(p.names...)...)
	p.Run(50 * time.Millisecond)
	cut := p.Hold(func(k *sim.Packet) bool { return k.Shard == 0 && (k.From == p.worker.Node || k.To == p.worker.Node) })
	hold(t, p.other, p.names[0]).Release()
	holder.Release()
	p.Run(50 * time.Millisecond)
	cut.Release()
	if p.fails(call, session.ErrLost); p.whole(p.other, p.names) != "" {
		t.Error("it has written")
	}
}

// saved fails unless a look at a job's id gives an error.
func (p *posting) saved(call *sim.Call, want error) {
	p.t.Helper()
	p.Run(time.Second) // a look does not wait for a pin's write
	id := call.Request.Op.Claims[:1]
	p.fails(p.other.Submit(p.File.ShardOf(id[0].Name), wire.Op{Verb: wire.Look, Claims: id, Job: call.Request.IDs.Job}), want)
}

func TestAPostSavesARefusalWhereverItsIDAndItsPayerAre(t *testing.T) {
	p := newPosting(t)
	for n := range uint16(9) {
		payer := int(n%3) + 1
		changes := append([]sim.Change{p.idIn(n/3, fmt.Sprint(n, "/"))}, addOne(p.names...)...)
		changes[payer].Floor = 2
		call := p.worker.Post(changes...)
		if p.runs(call, job.BelowFloor); call.Request.Job.Claim != payer || p.whole(p.other, p.names) != "" {
			t.Fatalf("with its id in shard %d and its payer in %d, it blames claim %d, or has written", n/3, n%3, call.Request.Job.Claim)
		}
		p.saved(call, session.ErrCondition)
	}
}

// The first record that stops a job gives its answer, in whichever shard each is.
func TestAPostEndsAJobThatMeetsNoNumber(t *testing.T) {
	p := newPosting(t)
	for n := range uint16(18) {
		first, second := p.nameIn(n%3, fmt.Sprint("a", n)), p.nameIn((n+1)%3, fmt.Sprint("b", n))
		changes := append([]sim.Change{p.idIn(n/3%3, fmt.Sprint(n, "/"))}, addOne(first, second, p.nameIn((n+2)%3, "c"))...)
		spoilt, payer, verdict, saved := first, 2, job.NotANumber, error(nil)
		if n >= 9 {
			spoilt, payer, verdict, saved = second, 1, job.BelowFloor, session.ErrCondition
		}
		commit(t, hold(t, p.other, spoilt), "no number")
		changes[payer].Floor = 2
		call := p.worker.Post(changes...)
		p.runs(call, verdict)
		p.saved(call, saved)
	}
}

// The job's pin is drawn in a full shard, and waits there.
func TestAPostKeepsItsPlaceInAFullShard(t *testing.T) {
	for name, c := range map[string]struct {
		reopens bool
		floor   int64
		err     error
		verdict job.Verdict
		value   string
	}{
		"it reopens":                   {true, 0, nil, job.Done, "1"},
		"it stays full":                {false, 0, session.ErrFull, job.Done, ""},
		"a condition at home is first": {false, 2, nil, job.BelowFloor, ""},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPosting(t)
			commit(t, hold(t, p.other, p.nameIn(0, "ballast")), strings.Repeat("x", 30_000))
			p.eachWitness(func(n *sim.Node) { n.Capacity = 15_000 })
			if !p.Until(soon, p.Witnesses[0].Witness(0).Ledger.Full) {
				t.Fatal("the shard is not full")
			}
			holder, call := hold(t, p.other, p.names[0]), p.worker.Post(sim.Add(p.names[0], 1, 0), sim.Add(p.names[2], 1, c.floor))
			p.Run(time.Second)
			later := p.other.Get(p.names[0], p.names[2])
			if c.reopens {
				p.eachWitness(func(n *sim.Node) { n.Capacity = 0 })
			}
			p.Run(5 * time.Second)
			holder.Release()
			if call.AwaitEnd(time.Second); !call.Ended || !errors.Is(call.Err, c.err) || call.Request.Job.Verdict != c.verdict {
				t.Fatalf("it ends with %v and the verdict %d", call.Err, call.Request.Job.Verdict)
			}
			if !later.AwaitGrant(time.Second) || later.Value(0) != c.value || later.Value(1) != c.value {
				t.Errorf("a later read is granted: %v, and does not find %q", later.Granted, c.value)
			}
		})
	}
}

func (p *posting) eachWitness(f func(*sim.Node)) {
	for _, n := range p.Witnesses {
		f(n)
	}
}

// While the job waits, commits whose pins are never written fill the room in which its home remembers them.
func TestAPostKeepsItsPlaceWhileItsHomeRunsOutOfRoom(t *testing.T) {
	p := newPosting(t)
	p.eachWitness(func(n *sim.Node) { n.Allowance = 4 << 20 })
	p.Run(2 * time.Second)
	holder, call := hold(t, p.other, p.names[2]), p.worker.Post(addOne(p.names...)...)
	p.Run(time.Second)
	later := p.other.Get(p.names[2])

	filler, fillers := p.worker.Another(), make([]*sim.Call, 1500)
	for i := range fillers {
		fillers[i] = filler.Post(addOne(p.inEachShard(fmt.Sprint(i, "/"))...)...)
		fillers[i].Changed = nil
	}
	p.Run(time.Second)
	p.Drop(sim.From(filler.Node), func(k *sim.Packet) bool { return k.Shard < 2 })
	p.Drop(sim.Is[*wire.Carried])
	for _, c := range fillers {
		c.Post()
	}
	if p.Run(200 * time.Millisecond); !slices.ContainsFunc(fillers, func(c *sim.Call) bool { return c.Granted && !c.Ended }) {
		t.Fatal("there is room for all")
	}

	holder.Release()
	if p.Run(200 * time.Millisecond); !call.Ended || call.Err != nil || !later.Ended || later.Value(0) != "1" {
		t.Errorf("a later read has passed the job, which has ended: %v, with %v", call.Ended, call.Err)
	}
}

// cutOff holds back all that passes between the worker and the last shard.
func (p *posting) cutOff() (heal func()) {
	return p.Hold(func(k *sim.Packet) bool { return k.Shard == 2 && (k.From == p.worker.Node || k.To == p.worker.Node) }).Release
}

func TestAWithdrawnPostFreesItsPinsWithoutItsHomesAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		silentFor time.Duration // before it is withdrawn
		runs      bool
	}{
		"its home has just fallen silent": {0, false},
		"its home has long been silent":   {2 * wire.MinLease, false},
		"it has run unheard":              {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPosting(t)
			holder, call := hold(t, p.other, p.names[2]), p.worker.Post(addOne(p.names...)...)
			p.Run(time.Second)
			heal, want := p.cutOff(), ""
			if p.Run(c.silentFor); c.runs {
				holder.Release()
				want = "1"
			}
			call.WithdrawPost()
			if got := p.whole(p.other, p.names[:2]); got != want {
				t.Fatalf("the pins' records have %q", got)
			}
			holder.Release()
			if heal(); c.runs {
				p.runs(call, job.Done)
			} else {
				p.fails(call, session.ErrLost)
			}
			if got := p.whole(p.other, p.names); got != want {
				t.Errorf("the records end with %q", got)
			}
		})
	}
}

func TestAPostTakesNoPinWhileItsHomeIsKnownToBeSilent(t *testing.T) {
	p := newPosting(t)
	heal := p.cutOff()
	p.worker.Get(p.names[2])
	p.Run(time.Second)
	call := p.worker.Post(addOne(p.names...)...)
	p.Run(time.Second)
	hold(t, p.other, p.names[0]).Release()
	heal()
	p.runs(call, job.Done)
}
