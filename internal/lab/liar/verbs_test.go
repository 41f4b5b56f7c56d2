package liar_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests cross each way to get a read ahead of a write with each kind of write and of read.

// race is a writer and a reader of one record in the last of two shards.
type race struct {
	*world
	writer, reader *sim.Client
	payer, fees    string // in the first shard and the last
}

func newRace(t *testing.T, cfg sim.Config) *race {
	t.Parallel()
	cfg.Shards = 2
	w := newWorld(t, cfg)
	r := &race{w, w.client(0), w.client(0), w.record("a-payer", 0), w.record("b-fees", 1)}
	r.writer.Do(1, func() { r.writer.Session(1).Overtaken = r.writer.Session(0).Overtaken })
	for _, c := range []*sim.Client{r.writer, r.reader} {
		w.need("first reads", c.Get(r.payer).AwaitEnd(time.Second) && c.Get(r.fees).AwaitEnd(time.Second))
	}
	w.Run(50 * ms)
	return r
}

func one(name string) sim.Change { return sim.Add(name, 1, 0) }

type kindOfWrite struct {
	verbs []wire.Verb
	make  func(*race) *sim.Call
}

var kindsOfWrite = map[string]kindOfWrite{
	"a lock":   {[]wire.Verb{wire.Acquire}, func(r *race) *sim.Call { return r.writer.Acquire(sim.Exclusive(r.fees)) }},
	"a try":    {[]wire.Verb{wire.Try}, func(r *race) *sim.Call { return r.writer.Try(sim.Exclusive(r.fees)) }},
	"an Apply": {[]wire.Verb{wire.Apply}, func(r *race) *sim.Call { return r.writer.Apply(one(r.fees)) }},
	"a post":   {[]wire.Verb{wire.Open, wire.Pin}, func(r *race) *sim.Call { return r.writer.Post(one(r.payer), one(r.fees)) }},
	"locks in two shards": {[]wire.Verb{wire.TryPin}, func(r *race) *sim.Call {
		return r.writer.Acquire(sim.Exclusive(r.payer), sim.Exclusive(r.fees))
	}},
	"a try in two shards, of which the first is only read": {[]wire.Verb{wire.Try, wire.TryPin}, func(r *race) *sim.Call {
		return r.writer.Try(sim.Shared(r.payer), sim.Exclusive(r.fees))
	}},
}

var kindsOfRead = map[wire.Verb]string{wire.Acquire: "a shared lock", wire.Get: "a Get", wire.Hold: "a Hold", wire.HoldOn: "a HoldOn", wire.Peek: "a peek"}

// read gives back any lock at once.
func (r *race) read(verb wire.Verb) *sim.Call {
	op := wire.Op{Verb: verb, Claims: []wire.Claim{sim.Shared(r.fees)}}
	if verb == wire.Peek {
		op = wire.Op{Verb: verb, Name: []byte(r.fees)}
	}
	call := r.reader.Submit(1, op)
	call.Changed = func() {
		if call.Granted && !call.Ended {
			call.Release()
		}
	}
	return call
}

func answered(c *sim.Call) bool { return c.Granted || c.Ended }

// recordedLead waits for the write and its records. A try that finds the reader's lock draws no ticket, and so has none.
func (r *race) recordedLead(write *sim.Call) (lead time.Duration, placed bool) {
	r.need("the write", r.Until(5*time.Second, func() bool { return answered(write) }))
	r.Run(1100 * ms)
	exact, _ := r.overtakings(true)
	bounded, _ := r.overtakings(false)
	return max(exact, bounded), write.Err == nil
}

func eachRace(t *testing.T, test func(r *race, write kindOfWrite, read wire.Verb)) {
	lengthy.Test(t)
	t.Parallel()
	for name, write := range kindsOfWrite {
		for verb, read := range kindsOfRead {
			t.Run(name+" and "+read, func(t *testing.T) { test(newRace(t, sim.Config{}), write, verb) })
		}
	}
}

func TestEveryVerbIsRacedOrNeitherReadsNorWritesARecord(t *testing.T) {
	placed := []wire.Verb{
		wire.Release, wire.Commit, wire.CommitIf, wire.Decide, wire.Abandon, wire.Forget, wire.Reserve, // follow a request that has its place
		wire.Look, wire.IsOpen, wire.Cite, // ask about no record's value
		wire.Evict, wire.EvictClient, wire.Revoke, wire.RevokeUnchecked, wire.RevokeListed, wire.Freeze, wire.Renew, wire.Narrow,
	}
	for _, write := range kindsOfWrite {
		placed = append(placed, write.verbs...)
	}
	for first := range byte(32) {
		var op wire.Op
		c := codec.Reader([]byte{first, 0, 0, 0, 0, 0, 0, 0, 1})
		op.Code(&c)
		known := c.Err() == nil || !strings.Contains(c.Err().Error(), "unknown verb")
		if _, reads := kindsOfRead[op.Verb]; known != (reads || slices.Contains(placed, op.Verb)) {
			t.Errorf("verb %d is known: %v. Add it to the kinds of write or of read, or say here why it is neither", first, known)
		}
	}
}

func TestEveryHeldWriteStallsEveryReadAndIsRecorded(t *testing.T) {
	eachRace(t, func(r *race, kind kindOfWrite, verb wire.Verb) {
		r.After(200*ms, r.Hold(sim.To(r.Coordinators...), func(p *sim.Packet) bool {
			return p.Shard == 1 && (p.From == r.writer.Node || sim.Is[*wire.Offers](p))
		}).Release)
		write := kind.make(r)
		r.Run(50 * ms)
		read := r.read(verb)
		if r.Run(100 * ms); answered(read) {
			r.t.Error(answeredAhead)
		}
		if lead, placed := r.recordedLead(write); placed && lead < 45*ms {
			r.t.Errorf("a read that was made 50 ms later is ahead of the write, whose record says %v", lead)
		}
	})
}

// A write that has its place is safe from this. One that needs another round is not, and must record it.
func TestNoLateReplyLetsAReadPassAWriteUnrecorded(t *testing.T) {
	eachRace(t, func(r *race, kind kindOfWrite, verb wire.Verb) {
		firstSent := time.Duration(0)
		r.Tap(func(p *sim.Packet) {
			if f, ok := p.Message.(*wire.Frame); ok && firstSent == 0 && p.From == r.writer.Node && strings.Contains(string(f.Ops), r.fees) {
				firstSent = r.Now()
			}
		})
		r.After(200*ms, r.Hold(sim.From(r.Coordinators...), sim.To(r.writer.Node)).Release)
		write := kind.make(r)
		r.Run(100 * ms)
		passes := firstSent == 0
		r.read(verb)
		if lead, _ := r.recordedLead(write); passes != (lead > 95*ms) {
			r.t.Errorf("a read that was made 100 ms later is ahead of the write: %v. Its record says %v", passes, lead)
		}
	})
}

func TestFailoversPutNoLateReadAheadOfAnOfferedWrite(t *testing.T) {
	eachRace(t, func(r *race, kind kindOfWrite, verb wire.Verb) {
		censor, _ := liar.Find("censor-writes")
		inLastShard := *censor
		inLastShard.Shard = 1
		for _, n := range r.Coordinators {
			r.orders[n] = liar.Orders{Cheat: &inLastShard}
		}
		write := kind.make(r)
		for i := range 4 {
			if r.Run(300 * ms); i == 2 {
				r.read(verb)
			}
			r.Run(300 * ms)
			for _, n := range r.Coordinators {
				n.Restart()
			}
		}
		clear(r.orders)
		// A post is sent only after its open's answer, so it cannot be kept ahead. Its record must then say so.
		if lead, _ := r.recordedLead(write); lead > time.Second != slices.Contains(kind.verbs, wire.Open) {
			r.t.Errorf("a read was made 1.5 s after the write, whose record says %v", lead)
		}
	})
}

func TestUnderRules5NoLatePeekPassesAnOfferedWrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Rules: 5})
	peek := func(c *sim.Client) *sim.Call { return c.Submit(0, wire.Op{Verb: wire.Peek, Name: []byte("0")}) }
	if !w.readInFailovers(1, 100, peek).Sight.HasValue {
		t.Error("the peek has the old value")
	}
}

func TestAWritesStepThatOnlyReadsHoldsBatchesToo(t *testing.T) {
	r := newRace(t, sim.Config{})
	r.Hold(sim.To(r.Coordinators...), func(p *sim.Packet) bool { return p.From == r.writer.Node || sim.Is[*wire.Offers](p) })
	r.writer.Try(sim.Shared(r.payer), sim.Exclusive(r.fees))
	r.Run(50 * ms)
	if r.reader.Get(r.payer).AwaitEnd(100 * ms) {
		t.Error(answeredAhead)
	}
}

// The fee account is read all the time, so the post is overtaken by as long as its call is counted to have taken.
func TestAPostsRecordLeavesOutItsWaitBehindAHolderButNoLateGrant(t *testing.T) {
	for _, late := range []time.Duration{0, 200 * ms} {
		t.Run(late.String(), func(t *testing.T) {
			r := newRace(t, sim.Config{})
			holder := r.hold(r.client(0), sim.Exclusive(r.payer))
			write := r.writer.Post(one(r.payer), one(r.fees))
			for i := range 140 {
				if r.read(wire.Get); i == 100 {
					r.After(late, r.Hold(sim.From(r.Coordinators...), sim.To(r.writer.Node)).Release)
					holder.Release()
				}
				r.Run(7 * ms)
			}
			r.need("the payment", write.AwaitEnd(time.Second))
			if lead, _ := r.recordedLead(write); (lead - late).Abs() > 15*ms {
				t.Errorf("its record says %v", lead)
			}
		})
	}
}

// A waiter that hears nothing gets its grant from the witnesses, under the certificate of its next renewal.
// All that it then knows of its wait is that this lasted until the renewal before.
func TestAGrantThatComesWithARenewalPassesForNoWait(t *testing.T) {
	for _, held := range []time.Duration{40 * ms, 3 * time.Second} {
		for _, late := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprint(held, " held and ", late, " late"), func(t *testing.T) {
				r := newRace(t, sim.Config{})
				holder := r.hold(r.client(0), sim.Exclusive(r.payer))
				write := r.writer.Post(one(r.payer), one(r.fees))
				r.Run(held)
				var posted time.Duration
				r.Tap(func(p *sim.Packet) {
					if f, ok := p.Message.(*wire.Frame); ok && posted == 0 && p.From == r.writer.Node && strings.Contains(string(f.Ops), r.fees) {
						posted = r.Now()
					}
				})
				r.After(late, r.Hold(sim.From(r.Coordinators...), sim.To(r.writer.Node), func(p *sim.Packet) bool { return p.Shard == 0 }).Release)
				holder.Release()
				freed := r.Now()
				for ; posted == 0; r.Run(7 * ms) {
					r.need("the post", r.Now()-freed < 5*time.Second)
					r.read(wire.Get)
				}
				passed, unknown := posted-freed, time.Duration(0)
				if late > 0 {
					r.need("a late grant", passed > 100*ms)
					unknown = min(held, 1250*ms)
				}
				if lead, _ := r.recordedLead(write); lead < passed-15*ms || lead > passed+unknown+15*ms {
					t.Errorf("reads passed it for %v, and its record says %v", passed, lead)
				}
			})
		}
	}
}

func TestASecondAttemptsRecordCountsFromTheFirst(t *testing.T) {
	r := newRace(t, sim.Config{})
	claims := []wire.Claim{sim.Exclusive(r.payer), sim.Exclusive(r.fees)}
	first := r.hold(r.writer, claims...)
	first.Release()
	r.Run(100 * ms)
	r.need("the read", r.read(wire.Get).AwaitEnd(time.Second))
	second := r.writer.Ask(session.Request{Op: session.Op{Verb: wire.Acquire, Claims: claims}, Rounds: first.Again()})
	if lead, _ := r.recordedLead(second); lead < 100*ms {
		t.Errorf("its record says %v", lead)
	}
}
