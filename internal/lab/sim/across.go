package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// AcrossSeeds is the first seed of the runs in which requests span shards.
const AcrossSeeds = 1_000_000_000

const (
	// Once the load has stopped, pins and remembered commits have this long to go.
	finishWithin = 20 * time.Second
	cutsPerRun   = 4
)

// across is what such a run keeps beside the rest.
type across struct {
	batches map[sig.Hash]*wire.Batch
	parcels []*Packet
	// moments has, for each commit at a home, how far each shard was certified a little before or after.
	moments [][]uint64
}

var acrossFaults = []fault{
	{"worker dies at a step", func(r *run, _ *Node) {
		r.atStep(func(c *Client, _ uint16) {
			c.Kill()
			r.retire(c)
		})
	}},
	{"worker is cut off at a step", func(r *run, _ *Node) {
		r.atStep(func(c *Client, shard uint16) {
			// From one shard only, and for longer than its lease.
			shard = pick(r, shard, uint16(r.rng.IntN(r.Shards)))
			cut := pick(r, r.Drop, r.Hold)(pick(r, From, To)(c.Node), func(p *Packet) bool { return p.Shard == shard })
			r.faults.undo = append(r.faults.undo, cut.Release)
			r.After(c.Lease+r.between(time.Millisecond, time.Second), cut.Release)
		})
	}},
	{"a pin is orphaned before its home is asked", func(r *run, _ *Node) { r.outrunHome() }},
	{"worker closes at a step", func(r *run, _ *Node) { r.atStep(func(c *Client, _ uint16) { r.close(c) }) }},
	{"worker is evicted at a step", func(r *run, _ *Node) { r.atStep(func(c *Client, _ uint16) { r.bar(c) }) }},
	{"leader dies at a step", func(r *run, _ *Node) {
		r.atStep(func(*Client, uint16) {
			if n := r.Leader(uint16(r.rng.IntN(r.Shards))); n != nil {
				r.down(n, (*Node).Kill)
			}
		})
	}},
	{"witnesses die at a step", func(r *run, _ *Node) {
		r.atStep(func(*Client, uint16) { r.downAll(r.some(r.Witnesses), (*Node).Kill) })
	}},
	{"parcels are held up", func(r *run, _ *Node) {
		r.stop(Is[*wire.Carried], To(pick(r, r.Servers(), r.Coordinators, r.some(r.Servers()))...))
	}},
	{"parcels are replayed", func(r *run, _ *Node) {
		for range min(len(r.across.parcels), 10) {
			p := pick(r, r.across.parcels...)
			if leader := r.Leader(p.Shard); leader != nil {
				p.From.Send(p.Shard, leader, p.Message)
			}
		}
	}},
}

func (r *run) startAcross() {
	a := r.across
	if a == nil {
		return
	}
	for range pick(r, 2, 4, 8) {
		r.faults.kinds = append(r.faults.kinds, pick(r, acrossFaults...))
	}
	a.batches = map[sig.Hash]*wire.Batch{}
	r.Tap(func(p *Packet) {
		switch m := p.Message.(type) {
		case *wire.Batch:
			a.batches[m.Header.Digest(r.File.ID)] = m
		case *wire.Carried:
			if p.Abroad {
				a.parcels = append(a.parcels, p)
				r.counts[[...]string{"orphan", "committed", "aborted", "finished", "orphan"}[m.Parcel.Facts[0].Kind-wire.IsOrphan]+" carried"]++
			}
		case *wire.Frame:
			if has(m, wire.Decide) || r.posts() && has(m, wire.Apply) {
				r.noteMoment()
			}
		}
	})
}

func has(f *wire.Frame, verb wire.Verb) bool {
	var op wire.Op
	for rest := f.Ops; len(rest) > 0; {
		rest, _ = codec.DecodeFirst(rest, &op)
		if op.Verb == verb {
			return true
		}
	}
	return false
}

// atStep strikes while the next frame with some step of a transfer is on its way, or soon after.
func (r *run) atStep(strike func(*Client, uint16)) {
	var tap *Rule
	verb := pick(r, wire.Pin, wire.TryPin, wire.TryPin, wire.Decide, wire.Decide, wire.Decide, wire.Cite, wire.Forget)
	if r.posts() {
		verb = pick(r, verb, wire.Open, wire.Apply, wire.Apply)
	}
	tap = r.Tap(func(p *Packet) {
		if f, ok := p.Message.(*wire.Frame); !ok || p.From.isGateway() || !has(f, verb) {
			return
		}
		tap.Remove()
		r.After(r.between(r.Latency/8, 8*(r.Latency+r.Work)), func() {
			if c := r.Clients[p.From.Index]; !r.faults.healed && slices.Contains(r.load.clients, c) {
				strike(c, p.Shard)
			}
		})
	})
}

// outrunHome keeps a worker's frames from the first shard, and then from the others too, once it has tried a pin.
func (r *run) outrunHome() {
	c, tried := pick(r, r.load.clients...), false
	cut := r.Hold(From(c.Node), func(p *Packet) bool {
		held := tried || p.Shard == 0
		f, ok := p.Message.(*wire.Frame)
		tried = tried || ok && has(f, wire.TryPin)
		return held
	})
	r.faults.undo = append(r.faults.undo, cut.Release)
	r.After(c.Lease+r.between(time.Millisecond, 2*time.Second), cut.Release)
}

func (r *run) noteMoment() {
	moment := make([]uint64, r.Shards)
	r.across.moments = append(r.across.moments, moment)
	for shard := range moment {
		moment[shard] = r.Certified(uint16(shard)).Index
		began := r.now
		r.After(r.between(r.Latency/8, 16*(r.Latency+r.Work)), func() {
			if r.now-began < time.Minute { // not across a suspension: a cut is made of recent batches
				moment[shard] = r.Certified(uint16(shard)).Index
			}
		})
	}
}

// finishAcross demands that no transfer leaves anything behind, and that exports would have balanced.
func (r *run) finishAcross() {
	if r.across == nil {
		return
	}
	left := func() (n int) {
		for _, w := range r.Witnesses {
			for shard := 0; shard < r.Shards && w.Up(); shard++ {
				orphans, commits := w.Witness(uint16(shard)).Ledger.Unfinished()
				n += orphans + commits
			}
		}
		return n
	}
	for end := r.now + finishWithin; left() > 0 && r.now < end && r.Err() == nil; {
		r.Run(100 * time.Millisecond)
	}
	r.demand("orphans and remembered commits to go", left() == 0)
	for range min(cutsPerRun, len(r.across.moments)) {
		if r.Err() == nil {
			r.checkCut(pick(r, r.across.moments...))
		}
	}
}

// checkCut does what an export does.
func (r *run) checkCut(start []uint64) {
	ledgers := make([]*ledger.Ledger, r.Shards)
	for shard, index := range start {
		ledgers[shard] = ledger.New(r.File, uint16(shard))
		r.advance(ledgers[shard], uint16(shard), index)
	}
	if r.total(ledgers) != 0 {
		r.counts["cuts that had to be mended"]++
	}
	for needs := ledger.Behind(ledgers); len(needs) > 0 && r.Err() == nil; needs = ledger.Behind(ledgers) {
		for _, need := range needs {
			r.advance(ledgers[need.Shard], need.Shard, need.Index)
		}
	}
	ledger.Complete(ledgers)
	if r.total(ledgers) != 0 {
		r.Failf("the cut from batches %v is out by %d", start, r.total(ledgers))
	}
}

func (r *run) advance(l *ledger.Ledger, shard uint16, index uint64) {
	chain := r.audit.shards[shard].chain
	if index > uint64(len(chain)) {
		r.Failf("a cut needs batch %d of shard %d, which is not certified", index, shard)
		return
	}
	for _, hash := range chain[min(l.Tip().Index, index):index] {
		b := cmp.Or(r.across.batches[hash], r.audit.made[hash])
		body, err := verify.Body(b)
		if err == nil {
			_, err = l.Replay(&b.Header, body)
		}
		if err != nil {
			r.Failf("certified batch %d of shard %d: %w", b.Header.Index, shard, err)
			return
		}
	}
}

func (r *run) total(ledgers []*ledger.Ledger) (sum int64) {
	for n := range uint32(r.load.records) {
		name := []byte(recordName(n))
		if record, ok := ledgers[r.File.ShardOf(name)].Record(name); ok && len(record.Value) > 0 {
			sum += int64(binary.BigEndian.Uint64(record.Value[8:]))
		}
	}
	for n := range uint32(sums) {
		name, l := []byte(recordName(firstSum+n)), history.Lock{}
		record, _ := ledgers[r.File.ShardOf(name)].Record(name)
		l.ReadSum(record.Value)
		sum += l.Read.Balance
	}
	return sum
}
