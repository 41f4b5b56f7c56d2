package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// faults is the state of a random run's faults.
type faults struct {
	kinds   []fault
	gap     time.Duration // the longest between two
	longest time.Duration // that one lasts
	undo    []func()      // each does nothing the second time
	healed  bool
	atGrant bool
	cheat   *Node // the coordinator that has forked or lied
	disks   map[*Node]*diskState
	past    []*Packet
}

// fault does something to a node, or around it.
type fault struct {
	name string
	do   func(r *run, n *Node)
}

var allFaults = []fault{
	{"kill", func(r *run, n *Node) { r.down(n, (*Node).Kill) }},
	{"stop", func(r *run, n *Node) { r.down(n, (*Node).Stop) }},
	{"power cut", func(r *run, n *Node) { r.down(n, (*Node).Crash) }},
	{"kill several", func(r *run, _ *Node) { r.downAll(r.some(r.Servers()), (*Node).Kill) }},
	{"power cut everywhere", func(r *run, _ *Node) { r.downAll(r.Servers(), (*Node).Crash) }},
	{"pause", (*run).pause},
	{"slow", (*run).slow},
	{"cut off", func(r *run, n *Node) { r.lasts(r.Isolate(n).Remove) }},
	{"partition", func(r *run, _ *Node) { r.lasts(r.Isolate(r.some(r.nodes)...).Remove) }},
	{"one-way cut", (*run).cutOneWay},
	{"drop a type", (*run).dropType},
	{"broken links", (*run).breakLinks},
	{"weather", (*run).weather},
	{"replay", (*run).redeliver},
	{"replay a type", (*run).redeliverType},
	{"replayed session", func(r *run, _ *Node) { r.replaySession() }},
	{"wall clock", (*run).stepWall},
	{"suspend", func(r *run, _ *Node) { r.suspend() }},
	{"empty disk", (*run).wipe},
	{"old disk", (*run).restore},
	{"move and return", (*run).move},
	{"damaged file", (*run).damage},
	{"failing disk", (*run).failDisk},
	{"fork", func(r *run, _ *Node) { r.fork() }},
	{"lies", func(r *run, _ *Node) { r.lie() }},
	{"client dies", func(r *run, _ *Node) { r.killClient() }},
	{"client pauses", func(r *run, _ *Node) { r.pause(r.someClient().Node) }},
	{"client cut off", func(r *run, _ *Node) { r.cutClient() }},
	{"client closes", func(r *run, _ *Node) { r.closeClient() }},
	{"eviction", func(r *run, _ *Node) { r.evict() }},
}

// The messages at which a fault may strike, or that it may single out.
var (
	moments = []wire.Message{new(wire.ViewChange), new(wire.ViewChange), new(wire.Echo), new(wire.Proposed), new(wire.Batch), new(wire.Countersigned), new(wire.Chunk), new(wire.Notice), new(wire.Delivery), new(wire.Relay), new(wire.Offers)}
	targets = append([]wire.Message{
		new(wire.Status), new(wire.Offer), new(wire.Fetched), new(wire.Frame), new(wire.Lead), new(wire.Hello),
		new(wire.MACs), new(wire.Evidence), new(wire.Custody), new(wire.Uncertified),
	}, moments...)
)

func like(m wire.Message) Match {
	return func(p *Packet) bool { return reflect.TypeOf(p.Message) == reflect.TypeOf(m) }
}

// startFaults picks only some kinds for each run: with all at once the cluster
// would seldom get far enough for the rare ones to matter.
func (r *run) startFaults() {
	f := &r.faults
	f.gap, f.longest = r.millis(150, 500, 1500), r.millis(200, 1000, 3000)
	for _, i := range r.rng.Perm(len(allFaults))[:pick(r, 2, 3, 5, 8, len(allFaults))] {
		f.kinds = append(f.kinds, allFaults[i])
	}
	if r.oneIn(3) && !r.load.aboutLeases {
		r.After(r.between(100*time.Millisecond, 2*time.Second), func() { r.strike(fault{"storm", (*run).storm}, r.someServer()) })
	}
	if r.load.aboutLeases {
		// Silences are timed only while the shard works, so other faults come seldom.
		f.gap *= 4
		r.strike(brink(), r.someServer())
	}
	f.disks = map[*Node]*diskState{}
	for _, n := range r.Servers() {
		r.skew(n)
		f.disks[n] = &diskState{backup: n.Backup()}
	}
	r.Tap(func(p *Packet) {
		if !f.healed {
			f.past = append(f.past, p)
		}
	})
	r.supervise()
	r.nextFault()
}

func (r *run) nextFault() {
	r.After(r.between(r.faults.gap/8, r.faults.gap), func() {
		if r.faults.healed {
			return
		}
		r.nextFault()
		kind := pick(r, r.faults.kinds...)
		if r.oneIn(2) {
			r.strike(kind, r.someServer())
		} else {
			r.strikeAt(like(pick(r, moments...)), kind)
		}
	})
}

// strikeAt strikes a server that sends or gets the next such message, if one comes soon.
func (r *run) strikeAt(moment Match, kind fault) {
	var tap *Rule
	tap = r.Tap(func(p *Packet) {
		if n := pick(r, p.From, p.To); moment(p) && !n.role().IsClient() {
			tap.Remove()
			r.After(r.between(time.Microsecond, 4*r.Latency), func() { r.strike(kind, n) })
		}
	})
	r.After(time.Second, tap.Remove)
}

func (r *run) strike(kind fault, n *Node) {
	if !r.faults.healed {
		r.logf("fault: %s (%s)", kind.name, n)
		r.counts[kind.name]++
		kind.do(r, n)
	}
}

// lasts undoes a fault after a while, or when the run heals.
func (r *run) lasts(undo func()) {
	done := false
	once := func() {
		if !done {
			done = true
			undo()
		}
	}
	r.faults.undo = append(r.faults.undo, once)
	r.After(r.between(r.faults.longest/32, r.faults.longest), once)
}

func (r *run) heal() {
	r.logf("healing")
	r.faults.healed = true
	for i := 0; i < len(r.faults.undo); i++ {
		r.faults.undo[i]()
	}
	for _, n := range r.Servers() {
		r.start(n)
	}
}

func (r *run) someServer() *Node {
	if leader := r.Leader(uint16(r.rng.IntN(r.Shards))); leader != nil && r.oneIn(5) {
		return leader
	}
	return pick(r, r.Servers()...)
}

func (r *run) some(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(*Node) bool { return r.oneIn(2) })
}

// skew gives a node its own rate, often the most extreme, and a wrong time.
func (r *run) skew(n *Node) {
	n.SetRate(1 + maxDrift*pick(r, -1, 1, 2*r.rng.Float64()-1))
	if r.oneIn(3) {
		n.StepWall(r.eitherWay(r.between(time.Millisecond, 10*time.Second)))
	}
}

func (r *run) stepWall(*Node) {
	d := r.eitherWay(pick(r, r.between(time.Millisecond, time.Minute), 11*time.Minute, 2*time.Hour))
	for _, n := range pick(r, r.Witnesses, r.some(r.nodes)) {
		n.StepWall(d)
	}
}

func (r *run) pause(n *Node) {
	n.Pause()
	r.lasts(n.Resume)
}

func (r *run) slow(n *Node) {
	n.Slow = r.between(10*time.Millisecond, time.Second)
	r.lasts(func() { n.Slow = 0 })
}

// stop drops packets, or holds them back to arrive long after they were sent.
func (r *run) stop(all ...Match) {
	if r.oneIn(2) {
		r.lasts(r.Drop(all...).Remove)
	} else {
		r.lasts(r.Hold(all...).Release)
	}
}

func (r *run) cutOneWay(n *Node) {
	if others := pick(r, r.nodes, r.some(r.nodes)); r.oneIn(2) {
		r.stop(From(n), To(others...))
	} else {
		r.stop(From(others...), To(n))
	}
}

func (r *run) dropType(*Node) {
	r.stop(like(pick(r, targets...)), pick(r, From, To)(pick(r, r.nodes, r.some(r.nodes))...))
}

// breakLinks also loses what was on its way.
func (r *run) breakLinks(n *Node) {
	others := r.some(r.nodes)
	lost := r.Drop(func(p *Packet) bool {
		return p.From == n && slices.Contains(others, p.To) || p.To == n && slices.Contains(others, p.From)
	})
	r.After(r.between(r.Latency, 20*r.Latency), func() {
		lost.Remove()
		for _, other := range others {
			r.Break(n, other)
		}
	})
}

func (r *run) weather(*Node) {
	chance := func() float64 { return pick(r, 0, 0.01, 0.1, 0.3) }
	r.Weather = Weather{Lose: chance(), Repeat: chance(), Delay: chance(), Longest: r.between(5*time.Millisecond, 3*time.Second)}
	r.lasts(func() { r.Weather = Weather{} })
}

// redeliver delivers again what a node sent or got in some earlier stretch of time.
func (r *run) redeliver(n *Node) {
	past, match := r.faults.past, pick(r, From, To)(n)
	past = past[r.rng.IntN(len(past)+1):]
	for _, p := range past[:min(len(past), pick(r, 30, 300, 1000))] {
		if match(p) {
			r.Deliver(p)
		}
	}
}

// redeliverType brings back the last of one kind of message, once they have gone stale.
func (r *run) redeliverType(*Node) {
	match := pick(r, Is[*wire.Notice], Is[*wire.Notice], like(pick(r, targets...)))
	r.lasts(func() {
		left := 50
		for _, p := range slices.Backward(r.faults.past) {
			if match(p) && left > 0 {
				left--
				r.Deliver(p)
			}
		}
	})
}
