package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (s *shards) setFull(shard int, full bool) {
	s.t.Helper()
	l := s.logs[shard]
	if s.append(l, wire.Body{Room: l.RoomNotices(full)}); l.Ledger.Full() != full {
		s.t.Fatalf("shard %d has not heeded its witnesses", shard)
	}
}

func TestAFullShardRefusesOnlyGrowth(t *testing.T) {
	s := newShards(t)
	p, tag := s.party(0, 1), "{"+s.names[0]+"}"
	commit := func(want wire.Answer, names string, values ...string) {
		t.Helper()
		p.op++
		p.must(lt.Acquire(p.op, lock.Exclusive, strings.Fields(strings.ReplaceAll(names, "/", tag))...), map[bool]wire.Answer{true: wire.Full}[p.log.Ledger.Full()]) // a warning
		if p.must(lt.Commit(p.op, values...), want); want != 0 {
			p.must(lt.Release(p.op), 0)
		}
	}
	commit(0, "/a /b", "1234", "1234")
	s.setFull(0, true)
	commit(wire.Full, "/c", "")
	commit(wire.Full, "/a", "12345")
	commit(wire.Full, "/a /c", "", "1")
	commit(wire.Full, "/a /b", "123", "123456")
	if a, _ := p.log.Ledger.Record([]byte(tag + "a")); string(a.Value) != "1234" {
		t.Errorf("refused commits have left %q", a.Value)
	}
	commit(0, "/c")
	commit(0, "/a", "4321")
	commit(0, "/a /b", "1", "1234567")
	commit(0, "/b", "")
	s.setFull(0, false)
	commit(0, "/a /c", "12345", "1")
}

func TestAnApplyObeysAFullShardWhetherOrNotItWaits(t *testing.T) {
	s := newShards(t)
	p, holder := s.party(0, 1), s.party(0, 2)
	apply := func(change wire.Change) wire.Op {
		op := p.acquire()
		op.Verb, op.Plan = wire.Apply, &wire.Plan{Cited: p.log.Ledger.Tip().Index, Changes: []wire.Change{change}}
		return op
	}
	add := wire.Change{Action: wire.Add, Amount: 1}
	p.must(apply(wire.Change{Action: wire.Put, Value: []byte("8")}), 0)
	s.setFull(0, true)
	p.must(apply(add), 0)
	p.must(apply(add), wire.Full)
	holder.must(holder.acquire(), wire.Full) // a warning
	p.must(apply(add), 0)
	b := s.append(p.log, wire.Body{Frames: []wire.Frame{holder.Frame(lt.Release(1))}})
	if items := partOf(t, b, p.ID).Items(); items[len(items)-1].Answer != wire.Full {
		t.Errorf("the Apply that waited was given %+v", items)
	}
	s.expect("92 - -")
	p.must(apply(wire.Change{Action: wire.Delete}), 0)
	s.expect("3 - -")
}

func TestOnlyAQuorumsCurrentNoticesChangeTheRoom(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 5, 1, 1))
	stays := func(what string, notices ...wire.RoomNotice) {
		t.Helper()
		was := l.Ledger.Full()
		if l.Append(wire.Body{Room: notices}); l.Ledger.Full() != was {
			t.Fatalf("%s changed the shard", what)
		}
	}
	fill, lift := l.RoomNotices(true), l.RoomNotices(false)
	stays("f notices", fill[:2]...)
	stays("one more in another batch", fill[2])
	stays("a repeated notice", fill[0], fill[1], fill[1])
	stays("notices that disagree", fill[0], fill[1], lift[2])
	if l.Append(wire.Body{Room: fill}); !l.Ledger.Full() {
		t.Fatal("f+1 notices did not count")
	}
	stays("notices from before it was full", lift...)
	if l.Append(wire.Body{Room: l.RoomNotices(false)}); l.Ledger.Full() {
		t.Fatal("f+1 notices did not lift it")
	}
	stays("notices that have been used", fill...)
	hoarded := l.RoomNotices(true)
	for range wire.MaxUnsettled {
		l.Stamp()
	}
	stays("hoarded notices", hoarded...)
}

func TestAFullShardRecordsEveryJobThatItGrants(t *testing.T) {
	for rules, want := range map[uint16]string{
		3:          "taken, full; queued; taken; full; written; full",
		wire.Rules: "no room for id, not open; queued; taken; full; written; written",
	} {
		l := onceLogUnder(t, rules)
		id := func(job string) string { return wire.OncePrefix + job }
		ask(l, lt.Acquire(1, lock.Exclusive, id("done"), "order"), lt.Commit(1, "memo", "open"))
		holder := l.Worker(1)
		l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, id("grows"), "new"), lt.Acquire(2, lock.Exclusive, id("marks")), lt.Acquire(3, lock.Exclusive, id("writes"), "order")))
		l.Append(wire.Body{Room: l.RoomNotices(true)})
		l.Ledger = reload(t, l)
		late := l.Stamp(l.Worker(2).Frame(lt.Acquire(1, lock.Exclusive, id("late")), lt.Commit(1, "memo"))).Part(2).Items()
		got := []string{describe(late[0]) + ", " + describe(late[1]), ask(l, lt.Acquire(1, lock.Exclusive, id("grows"))), ask(l, lt.Acquire(1, lock.Exclusive, id("done")))}
		for _, end := range []wire.Op{lt.Commit(1, "memo", strings.Repeat("x", wire.FreeGrowth+1)), lt.Commit(2, "memo"), lt.Commit(3, "memo", "paid")} {
			got = append(got, describe(l.Stamp(holder.Frame(end)).Part(1).Items()[0]))
		}
		if all := strings.Join(got, "; "); all != want {
			t.Errorf("under rules %d: %q, want %q", rules, all, want)
		}
	}
}

func TestOnlyAHolderThatAskedBeforeItsShardFilledMayAddALittle(t *testing.T) {
	for rules, want := range map[uint16]string{3: "full full full", wire.Rules: "written full full"} {
		l := onceLogUnder(t, rules)
		holder, most := l.Worker(1), strings.Repeat("x", wire.FreeGrowth)
		l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "little"), lt.Acquire(2, lock.Exclusive, "much")))
		l.Append(wire.Body{Room: l.RoomNotices(true)})
		l.Stamp(holder.Frame(lt.Acquire(3, lock.Exclusive, "late")))
		l.Ledger = reload(t, l)
		var got []string
		for _, end := range []wire.Op{lt.Commit(1, most), lt.Commit(2, most+"x"), lt.Commit(3, "x")} {
			got = append(got, describe(l.Stamp(holder.Frame(end)).Part(1).Items()[0]))
		}
		if all := strings.Join(got, " "); all != want {
			t.Errorf("under rules %d: %q, want %q", rules, all, want)
		}
	}
}

func TestAFullHomeRefusesBeforeItDecides(t *testing.T) {
	s, home, one, two := transfer(t)
	s.setFull(0, true)
	home.must(home.decide(strings.Repeat("x", wire.FreeGrowth+1), one.ref(), two.ref()), wire.Full)
	for _, p := range []*party{home, one, two} {
		p.must(lt.Release(1), 0)
	}
	s.expect("- - -")
}

func TestADecidedTransferAppliesInShardsThatHaveSinceFilled(t *testing.T) {
	s, home, one, two := transfer(t)
	s.setFull(1, true)
	s.setFull(2, true)
	home.must(home.decide("a", one.ref(), two.ref()), 0)
	one.must(lt.Commit(1, "a"), 0)
	two.expire()
	s.carry()
	s.expect("a1+commit a1 a1")
}

func TestAPinInAFullShardIsWarned(t *testing.T) {
	for value, want := range map[string]string{"b": "b1 b2 -", "longer": "longer1 a1 -"} {
		s := newShards(t)
		home, one := s.party(0, 1), s.party(1, 1)
		one.must(one.acquire(), 0)
		one.must(lt.Commit(1, "a"), 0)
		s.setFull(1, true)
		home.must(home.acquire(), 0)
		one.must(one.pin(home.ref()), wire.Full)
		// A worker that goes on with the longer value is buggy, and cannot fill the shard further.
		home.must(home.decide(value, one.ref()), 0)
		one.do(lt.Commit(2, value))
		one.expire()
		s.carry()
		home.must(home.verb(wire.Forget), 0)
		s.expect(want)
	}
}

func (p *party) reserve(pin wire.Ref, bytes int) wire.Op {
	return wire.Op{Verb: wire.Reserve, Number: 1 << 40, Across: &wire.Across{Pin: pin, Bytes: uint32(bytes)}}
}

func TestAReservationLiftsAPinsWarning(t *testing.T) {
	s := newShards(t)
	home, one := s.party(0, 1), s.party(1, 1)
	s.setFull(1, true)
	home.must(home.acquire(), 0)
	one.must(one.pin(home.ref()), wire.Full)
	one.must(one.reserve(one.ref(), 1), wire.Full)
	s.setFull(1, false)
	one.must(one.reserve(one.ref(), 1), wire.Done)
	s.setFull(1, true)
	home.must(home.decide("a", one.ref()), 0)
	one.expire()
	s.carry()
	home.must(home.verb(wire.Forget), 0)
	s.expect("a1 a1 -")
}

func TestAPinWithAHigherHomeReservesNoRoomAndOnlyLiftsItsWarning(t *testing.T) {
	s := newShards(t)
	home, pin := s.party(1, 1), s.party(0, 1)
	s.setFull(0, true)
	home.must(home.acquire(), 0)
	pin.must(pin.pin(home.ref()), wire.Full)
	pin.must(pin.reserve(pin.ref(), 1), wire.Full)
	s.setFull(0, false)
	pin.must(pin.reserve(pin.ref(), 2), wire.Nonsense)
	pin.must(pin.reserve(pin.ref(), 1), wire.Done)
	s.setFull(0, true)
	home.must(home.decide("a", pin.ref()), 0)
	pin.must(lt.Commit(1, "a"), 0)
	home.must(home.verb(wire.Forget), 0)
	s.expect("a1 a1 -")
}

func TestAPinGrowsAFullShardOnlyByWhatItHasReserved(t *testing.T) {
	s, home, one, two := transfer(t)
	value := strings.Repeat("x", wire.FreeGrowth+100)
	one.must(one.reserve(one.ref(), 100), wire.Done)
	two.must(two.reserve(two.ref(), 99), wire.Done)
	two.must(two.reserve(two.ref(), 100), wire.Nonsense)
	s.setFull(1, true)
	s.setFull(2, true)
	home.must(home.decide(value, one.ref(), two.ref()), 0)
	two.must(lt.Commit(1, value), wire.Orphaned)
	one.expire()
	s.carry()
	home.must(home.verb(wire.Forget), 0)
	s.expect(value + "1 " + value + "1 -")
}

func TestOnlyItsOwnSessionReservesForAPinAndNotInAFullShard(t *testing.T) {
	s, home, one, two := transfer(t)
	other := s.stranger(1)
	other.must(other.reserve(one.ref(), 1), wire.Orphaned)
	home.must(home.reserve(home.ref(), 1), wire.Nonsense)
	s.setFull(1, true)
	one.must(one.reserve(one.ref(), 1), wire.Full)
	two.expire()
	two.must(two.reserve(two.ref(), 1), wire.Orphaned)
}

// One key opens pins for 100 MiB in several sessions, and writes them once the shard is full.
func TestHoardedPinsAddLittleToAFullShard(t *testing.T) {
	lengthy.Test(t)
	const sessions, pinsEach, records = 2, 50, wire.MaxRequest / wire.MaxValue
	s := newShards(t)
	l, values := s.logs[1], slices.Repeat([]string{strings.Repeat("x", wire.MaxValue)}, records)
	hoard := func(p *party) wire.Answer {
		var names []string
		for i := range records {
			names = append(names, fmt.Sprintf("{%s}%d/%02d", s.names[1], p.log.Ledger.Tip().Index, i))
		}
		p.op++
		op := lt.Acquire(p.op, lock.Exclusive, names...)
		op.Verb = wire.Pin
		p.must(op, 0)
		return p.do(p.reserve(p.ref(), wire.MaxRequest))
	}
	var hoarders []*party
	for id := range wire.ShortID(sessions) {
		hoarders = append(hoarders, s.party(1, id+1))
		for range pinsEach {
			hoard(hoarders[id])
		}
	}
	if answer := hoard(s.stranger(1)); answer != wire.Done {
		t.Errorf("another key is answered %d", answer)
	}
	first := hoarders[0]
	if first.must(lt.Release(1), 0); hoard(first) != wire.Done || hoard(first) != wire.Overloaded {
		t.Error("a pin that ends does not make room for just one more")
	}
	s.setFull(1, true)
	for _, p := range hoarders {
		for op := range p.op {
			l.Stamp(p.Frame(lt.Commit(op+1, values...)))
		}
	}
	if got := l.Ledger.Footprint() >> 20; got != 64 {
		t.Errorf("the pins have added %d MiB", got)
	}
}

func TestTheFootprintFollowsWrittenRecordsOnly(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	c, op := l.Worker(1), uint64(0)
	each := func(values ...string) int64 {
		var ops []wire.Op
		for i := range 10 {
			op++
			ops = append(ops, lt.Acquire(op, lock.Exclusive, fmt.Sprint(i)), lt.Commit(op, values...))
		}
		l.Stamp(c.Frame(ops...))
		return l.Ledger.Footprint()
	}
	if got := each(); got != 0 {
		t.Errorf("names that were only locked take %d bytes", got)
	}
	const bare = 10 * (208 + 2)
	if got := each(strings.Repeat("x", 30_000)); got != bare+300_000 {
		t.Errorf("long values take %d bytes", got)
	}
	if loaded, err := load(l.File, 0, save(t, l.Ledger)); err != nil || loaded.Footprint() != bare+300_000 {
		t.Errorf("a checkpoint gives another footprint: %v", err)
	}
	if l.Undo(); l.Ledger.Footprint() != bare/4*3 {
		t.Errorf("an undo leaves %d bytes", l.Ledger.Footprint())
	}
}
