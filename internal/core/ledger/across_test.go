package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// shards is three logs, between which the test carries parcels.
type shards struct {
	t     *testing.T
	logs  []*lt.Log
	names []string        // a record in each
	mail  []*wire.Carried // not yet delivered
	ever  []*wire.Carried
}

func newShards(t *testing.T) *shards { return newShardsUnder(t, wire.Rules) }

func newShardsUnder(t *testing.T, rules uint16) *shards {
	x, s := cluster.Generate(1, 3, 1, 3), &shards{t: t}
	for shard := range uint16(3) {
		n := 0
		for x.File.ShardOf(fmt.Append(nil, n)) != shard {
			n++
		}
		s.logs, s.names = append(s.logs, lt.NewUnder(t, x, shard, rules)), append(s.names, fmt.Sprint(n))
	}
	return s
}

// append applies every batch three times: to be undone, for good, and by general steps to a copy from a snapshot.
func (s *shards) append(l *lt.Log, body wire.Body) *lt.Batch {
	s.t.Helper()
	body.Settles = l.Settle(l.Ledger.Tip())
	before := save(s.t, l.Ledger)
	undone := l.Append(body)
	if l.Undo(); !bytes.Equal(save(s.t, l.Ledger)[0], before[0]) {
		s.t.Fatal("an undo leaves the sessions changed")
	}
	b := l.Append(body)
	loaded, err := load(l.File, l.Shard, before)
	if err == nil {
		loaded.General = math.MaxUint64
		_, err = loaded.Replay(&b.Header, &b.Body)
	}
	if err != nil || b.Header != undone.Header || !alike(loaded, l.Ledger) || loaded.Accounts() != l.Ledger.Accounts() {
		s.t.Fatalf("a batch has another result after an undo, or by general steps after a snapshot: %v", err)
	}
	s.post(b)
	return b
}

func (s *shards) post(b *lt.Batch) {
	s.mail, s.ever = append(s.mail, b.Carried()...), append(s.ever, b.Carried()...)
}

func (s *shards) deliver(m *wire.Carried) {
	s.append(s.logs[m.Parcel.To], wire.Body{Carried: []wire.Carried{*m}})
}

// carry delivers all parcels, and those that they cause.
func (s *shards) carry() {
	for len(s.mail) > 0 {
		m := s.mail[0]
		s.mail = s.mail[1:]
		s.deliver(m)
	}
}

const tick = 100 * time.Millisecond

func (s *shards) wait(d time.Duration) {
	for _, l := range s.logs {
		for range d / tick {
			l.Now += int64(tick)
			s.post(l.Stamp())
		}
	}
}

// jump steps the witnesses' clocks.
func (s *shards) jump(d time.Duration) {
	for _, l := range s.logs {
		l.Now += int64(d)
		s.append(l, wire.Body{})
	}
}

// expect describes each shard's record as its value, with a * for each open
// ticket, and then the orphans and remembered commits, if any.
func (s *shards) expect(want string) {
	s.t.Helper()
	var got []string
	for i, l := range s.logs {
		text := "-"
		if r, ok := l.Ledger.Record([]byte(s.names[i])); ok {
			if r.After.Version > 0 {
				text = fmt.Sprintf("%s%d", r.Value, r.After.Version)
			}
			text += strings.Repeat("*", len(slices.Collect(r.Tickets)))
		}
		orphans, commits := l.Ledger.Unfinished()
		got = append(got, text+strings.Repeat("+orphan", orphans)+strings.Repeat("+commit", commits))
	}
	if strings.Join(got, " ") != want {
		s.t.Fatalf("got %q, want %q", strings.Join(got, " "), want)
	}
}

// party is one worker's session in one shard, with its latest request.
type party struct {
	*lt.Client
	s   *shards
	log *lt.Log
	op  uint64
}

func (s *shards) party(shard int, id wire.ShortID) *party {
	return &party{Client: s.logs[shard].Worker(id), s: s, log: s.logs[shard]}
}

// stranger is another key's session, with the short id that transfer's have.
func (s *shards) stranger(shard int) *party {
	l := s.logs[shard]
	return &party{Client: l.Open(1, l.Client(cluster.Worker, 1)), s: s, log: l}
}

func (p *party) ref() wire.Ref { return wire.Ref{Shard: p.log.Shard, Session: p.ID, Op: p.op} }

// do returns the operation's answer, or zero.
func (p *party) do(op wire.Op) wire.Answer {
	p.s.t.Helper()
	part := partOf(p.s.t, p.s.append(p.log, wire.Body{Frames: []wire.Frame{p.Frame(op)}}), p.ID)
	p.Acked = part.Seq
	if i := slices.IndexFunc(part.Items(), func(it wire.Item) bool { return it.Answer != 0 }); i >= 0 {
		return part.Items()[i].Answer
	}
	return 0
}

func (p *party) must(op wire.Op, want wire.Answer) {
	p.s.t.Helper()
	if got := p.do(op); got != want {
		p.s.t.Fatalf("verb %d in shard %d: answer %d, want %d", op.Verb, p.log.Shard, got, want)
	}
}

func (p *party) acquire() wire.Op {
	p.op++
	return lt.Acquire(p.op, lock.Exclusive, p.s.names[p.log.Shard])
}

func (p *party) pin(home wire.Ref) wire.Op {
	op := p.acquire()
	op.Verb, op.Across = wire.Pin, &wire.Across{Home: home}
	return op
}

func (p *party) decide(value string, pins ...wire.Ref) wire.Op {
	op := lt.Commit(p.op, value)
	op.Verb, op.Across = wire.Decide, new(wire.Across)
	for _, pin := range pins {
		op.Across.Legs = append(op.Across.Legs, wire.Leg{Pin: pin, Writes: op.Writes})
	}
	return op
}

func (p *party) verb(v wire.Verb) wire.Op { return wire.Op{Verb: v, Number: p.op} }

func (p *party) expire() {
	silent := wire.Silent{Session: p.ID, Renewed: p.Last.Number}
	p.s.append(p.log, wire.Body{Notices: []wire.Notice{p.log.Notice(0, silent), p.log.Notice(1, silent)}})
}

// transfer returns a worker that holds all three records.
func transfer(t *testing.T) (s *shards, home, one, two *party) {
	return transferUnder(t, wire.Rules)
}

func transferUnder(t *testing.T, rules uint16) (s *shards, home, one, two *party) {
	s = newShardsUnder(t, rules)
	home, one, two = s.party(0, 1), s.party(1, 1), s.party(2, 1)
	home.must(home.acquire(), 0)
	one.must(one.pin(home.ref()), 0)
	two.must(two.pin(home.ref()), 0)
	return s, home, one, two
}

func TestALiveWorkerNeedsNoCarrier(t *testing.T) {
	s, home, one, two := transfer(t)
	home.must(home.decide("a", one.ref(), two.ref()), 0)
	s.expect("a1+commit -* -*")
	one.must(lt.Commit(1, "a"), 0)
	two.must(lt.Commit(1, "a"), 0)
	home.must(home.verb(wire.Forget), 0)
	s.wait(6 * time.Second)
	if s.expect("a1 a1 a1"); len(s.ever) > 0 {
		t.Fatalf("%d parcels", len(s.ever))
	}
}

func TestOrphansOutlastTheirSessionsLostParcelsAndWrongClocks(t *testing.T) {
	s, home, one, two := transfer(t)
	one.expire()
	home.must(home.decide("a", one.ref(), two.ref()), 0)
	two.expire()
	one.must(lt.Release(1), wire.Orphaned)
	two.must(lt.Commit(1, "b"), wire.Orphaned)
	s.logs[0].File.Hasty = true
	s.jump(2 * wire.ForgetAfter)
	s.jump(-time.Hour)
	s.mail = nil
	s.expect("a1+commit -*+orphan -*+orphan")
	s.wait(time.Second)
	s.carry()
	s.expect("a1 a1 a1")
	for _, m := range slices.Clone(s.ever) {
		s.deliver(m)
	}
	s.carry()
	s.expect("a1 a1 a1")
}

func TestAnAbortedPinBarsTheCommit(t *testing.T) {
	s, home, one, two := transfer(t)
	one.must(one.verb(wire.Abandon), wire.Orphaned)
	s.carry()
	s.expect("-* - -*")
	home.must(home.decide("a", one.ref(), two.ref()), wire.Orphaned)
	s.expect("-* - -*")
}

func TestARefusedCommitOrphansAPin(t *testing.T) {
	s, home, one, two := transfer(t)
	home.must(home.decide("a", one.ref(), two.ref()), 0)
	one.must(lt.Commit(1, "a", "no such claim"), wire.Orphaned)
	s.carry()
	s.expect("a1+commit a1 -*")
	two.expire()
	s.carry()
	s.expect("a1 a1 a1")
}

func TestACommitThatIsNeverForgottenGoesAfterALease(t *testing.T) {
	for rules, lease := range map[uint16]time.Duration{uint16(wire.PromptLegs) - 1: 5 * time.Second, wire.Rules: wire.MinLease} {
		s, home, one, two := transferUnder(t, rules)
		home.must(home.decide("a", one.ref(), two.ref()), 0)
		one.must(lt.Commit(1, "a"), 0)
		s.wait(lease - tick)
		s.carry()
		s.expect("a1+commit a1 -*")
		s.wait(time.Second + tick)
		s.carry()
		s.expect("a1 a1 a1")
	}
}

func TestABuggyWorkerCannotSpoilAnothersTransfer(t *testing.T) {
	s, home, one, two := transfer(t)
	x0, x1, x2 := s.stranger(0), s.stranger(1), s.stranger(2)
	x1.must(x1.pin(wire.Ref{Shard: 1}), wire.Nonsense)
	other := func(p *party, op wire.Op) wire.Op {
		op.Claims[0].Name = fmt.Appendf(nil, "{%s}other", s.names[p.log.Shard])
		return op
	}
	// It names the other's home, and is aborted. Twice, since a home's first orphan bars only itself.
	x1.meddle(home, 0)
	x1.must(other(x1, x1.pin(home.ref())), 0)
	x1.expire()
	// It commits to the other's pin, and to its own that still waits.
	x0.must(other(x0, x0.acquire()), 0)
	x2.must(x2.pin(x0.ref()), 0)
	x0.must(x0.decide("x", wire.Ref{Shard: 0}), wire.Nonsense)
	x0.must(x0.decide("x", wire.Ref{Shard: 3}), wire.Nonsense)
	x0.must(x0.decide("x", one.ref(), x2.ref()), 0)
	s.wait(6 * time.Second)
	s.carry()
	x2.expire()
	s.expect("-* -* -*")

	home.must(home.decide("a", one.ref(), two.ref()), 0)
	x0.must(wire.Op{Verb: wire.Forget, Number: home.op}, 0)
	one.expire()
	two.expire()
	s.mail = nil
	for _, m := range slices.Clone(s.ever) {
		if m.Parcel.Facts[0].Home != home.ref() || m.Parcel.Facts[0].Pin.Session == x1.ID {
			s.deliver(m)
		}
	}
	s.carry()
	s.expect("a1+commit -*+orphan -*+orphan")
	s.wait(time.Second)
	s.carry()
	s.expect("a1 a1 a1")
}

// Its cite counts for nothing, so a release would leave no trace of the home's refusal.
func TestABarredWorkersPinEndsOnlyByItsHomesWord(t *testing.T) {
	s, _, one, _ := transfer(t)
	l := s.logs[1]
	operator := &party{Client: l.Open(9, l.Client(cluster.Operator, 0)), s: s, log: l}
	operator.must(wire.Op{Verb: wire.Evict, Number: 1, Session: one.ID}, wire.Done)
	one.must(lt.Release(1), wire.Orphaned)
	s.carry()
	s.expect("-* - -*")
	if needs := slices.Collect(l.Ledger.Cited); len(needs) != 1 || needs[0].Hash != s.logs[0].Ledger.Tip().Hash {
		t.Errorf("the pin's shard depends on %v", needs)
	}
}

func TestACutSeesCitesAfterClocksJumpAhead(t *testing.T) {
	s := newShards(t)
	p := s.party(1, 1)
	p.must(wire.Op{Verb: wire.Cite, Number: 100}, 0)
	s.jump(time.Hour)
	needs := ledger.Behind([]*ledger.Ledger{s.logs[0].Ledger, s.logs[1].Ledger, s.logs[2].Ledger})
	if !slices.Equal(needs, []ledger.Need{{Shard: 0, Index: 100, Session: p.ID}}) {
		t.Fatalf("the cut needs %v", needs)
	}
}

// A leader can log two certificates in turn, as often as it makes batches. With one slow witness it can also make log time jump.
func TestALeaderCannotHurryTheForgettingOfCites(t *testing.T) {
	s := newShards(t)
	l := s.logs[1]
	s.party(1, 1).must(wire.Op{Verb: wire.Cite, Number: 100}, 0)
	for n := range 2*wire.ForgetAfter/tick + 100 {
		seen := wire.Certificate{Signers: []wire.Countersignature{{Seen: l.Now + int64(n%2)*int64(tick)}}}
		body := &wire.Body{Settles: &wire.Settlement{Position: l.Ledger.Tip(), Certificate: seen}}
		if _, err := l.Ledger.Extend(body, func(*ledger.Result) (wire.Position, error) { return wire.Position{Epoch: 1}, nil }); err != nil {
			t.Fatal(err)
		}
	}
	l.Wait(time.Hour)
	if l.Age(wire.ForgetAfter - 5*time.Second); len(slices.Collect(l.Ledger.Cited)) != 1 {
		t.Fatal("the cite is forgotten early")
	}
	if l.Age(2 * time.Minute); len(slices.Collect(l.Ledger.Cited)) != 0 {
		t.Fatal("the cite is kept for good")
	}
}

func TestRememberedCommitsHoldTheirSessionBack(t *testing.T) {
	s := newShards(t)
	l, nobody := s.logs[0], wire.Ref{Shard: 1, Session: madeUp(9), Op: 1}
	l.Allow(0, 256<<20)
	p := s.party(0, 1)
	for kept := 0; ; kept += wire.MaxValue {
		acquire, decide := p.acquire(), p.decide("", nobody)
		decide.Across.Legs[0].Writes = lt.Commit(0, strings.Repeat("x", wire.MaxValue)).Writes
		part := l.Stamp(p.Frame(acquire, decide)).Part(p.Short)
		if p.Acked = part.Seq; part.Items()[len(part.Items())-1].Answer == wire.Overloaded {
			l.Stamp(p.Frame(lt.Release(acquire.Number)))
			break
		} else if kept > 17<<20 {
			t.Fatalf("%d bytes are remembered, and more are accepted", kept)
		}
	}
	for range 15 * time.Second / tick {
		l.Now += int64(tick)
		for _, m := range l.Stamp().Carried() {
			if m.Size() > 2<<20 {
				t.Fatalf("a parcel of %d bytes", m.Size())
			}
			for _, reply := range s.logs[1].Append(wire.Body{Carried: []wire.Carried{*m}}).Carried() {
				l.Append(wire.Body{Carried: []wire.Carried{*reply}})
			}
		}
	}
	if _, commits := l.Ledger.Unfinished(); commits > 0 {
		t.Fatalf("%d commits are left", commits)
	}
	p.must(p.acquire(), 0)
}

func TestNothingIsLeftWhateverWorkersSend(t *testing.T) {
	for seed := range *seeds {
		s, rng := newShards(t), rand.New(rand.NewPCG(seed, 0))
		var parties []*party
		for i := range 6 {
			parties = append(parties, s.party(i%3, wire.ShortID(1+i/3)))
		}
		someone := func() *party { return parties[rng.IntN(len(parties))] }
		for range 60 {
			switch p := someone(); rng.IntN(12) {
			case 0:
				p.do(p.acquire())
			case 1, 2, 3:
				p.do(p.pin(someone().ref()))
			case 4, 5:
				p.do(p.decide("x", someone().ref()))
			case 6, 7:
				p.do(p.verb([]wire.Verb{wire.Release, wire.Commit, wire.Abandon, wire.Forget, wire.Cite}[rng.IntN(5)]))
			case 8:
				p.expire()
			case 9:
				s.wait(3 * time.Second)
			default:
				if len(s.ever) > 0 {
					s.deliver(s.ever[rng.IntN(len(s.ever))])
				}
			}
		}
		for _, p := range parties {
			p.expire()
		}
		s.mail = nil
		s.wait(6 * time.Second)
		s.carry()
		for _, l := range s.logs {
			if orphans, commits := l.Ledger.Unfinished(); orphans+commits+len(slices.Collect(l.Ledger.Locked)) > 0 {
				t.Fatalf("seed %d: shard %d has locks, %d orphans and %d commits", seed, l.Shard, orphans, commits)
			}
		}
	}
}

func TestFactsOfAnEarlierSessionDoNothingToOneWithItsShortID(t *testing.T) {
	lengthy.Test(t)
	s, home, one, two := transfer(t)
	home.must(home.decide("a", one.ref(), two.ref()), 0)
	one.expire()
	two.expire()
	s.carry()
	for range 2 * wire.ForgetAfter / time.Second {
		s.jump(time.Second)
	}
	old := slices.Clone(s.ever)
	if _, sessions := s.logs[1].Ledger.Size(); sessions > 0 || len(old) == 0 {
		t.Fatalf("%d sessions are left, and there are %d parcels", sessions, len(old))
	}

	// The same key, short id and operations' numbers.
	home, one, two = s.party(0, 1), s.party(1, 1), s.party(2, 1)
	home.must(home.acquire(), 0)
	one.must(one.pin(home.ref()), 0)
	two.must(two.pin(home.ref()), 0)
	replay := func() {
		for _, m := range old {
			s.deliver(m)
		}
		s.carry()
	}
	replay()
	s.expect("a1* a1* a1*")
	home.must(home.decide("b", one.ref(), two.ref()), 0)
	replay()
	s.expect("b2+commit a1* a1*")
	one.expire()
	two.expire()
	s.carry()
	s.expect("b2 b2 b2")
}

func TestAbandonedPinsTakeNoRoomAtTheirHome(t *testing.T) {
	s := newShards(t)
	home := s.party(0, 1)
	home.must(home.acquire(), 0)
	sizeAfter := func(p *party, pins int) int {
		for range pins {
			p.must(p.pin(home.ref()), 0)
			p.must(p.verb(wire.Abandon), wire.Orphaned)
			s.carry()
		}
		return len(slices.Concat(save(t, home.log.Ledger)...))
	}
	for name, p := range map[string]*party{"another key": s.stranger(1), "the home's key": s.party(1, 2)} {
		if one, many := sizeAfter(p, 1), sizeAfter(p, 5); many != one {
			t.Errorf("more pins of %s took %d bytes more", name, many-one)
		}
	}
	s.expect("-* - -")
}

func TestManyOrphansAreAskedAboutAtThePaceOfTheAnswers(t *testing.T) {
	const pins, window = 14_000, 1024
	s := newShards(t)
	dead, other := s.party(2, 1), s.party(2, 2)
	var ops []wire.Op
	for range pins {
		op := dead.pin(wire.Ref{Shard: 0, Op: dead.op})
		op.Claims[0].Mode, ops = lock.Shared, append(ops, op)
	}
	// This one's home is down, which must not hold up the rest.
	ops[0].Across.Home.Shard = 1
	dead.log.Stamp(dead.Frame(ops...))
	op := other.pin(wire.Ref{Shard: 0})
	op.Claims[0].Mode = lock.Shared
	dead.log.Stamp(other.Frame(op))
	for _, p := range []*party{dead, other} {
		for silent := (wire.Silent{Session: p.ID, Renewed: p.Last.Number}); p.log.Ledger.Current(silent); {
			p.log.Append(wire.Body{Notices: []wire.Notice{p.log.Notice(0, silent), p.log.Notice(1, silent)}})
		}
	}
	// The first questions have been lost. One restatement repeats a quarter of them, and the rest follow the answers.
	questions := 0
	for restated := 0; len(s.mail) > 0 || restated < 1; s.mail = s.mail[1:] {
		if len(s.mail) == 0 {
			s.wait(500 * time.Millisecond)
			restated++
		}
		m := s.mail[0]
		if m.Parcel.To == 0 {
			if questions += len(m.Parcel.Facts); len(m.Parcel.Facts) > window+1 {
				t.Fatalf("%d questions at once", len(m.Parcel.Facts))
			}
		}
		if l := s.logs[m.Parcel.To]; m.Parcel.To != 1 {
			body := wire.Body{Carried: []wire.Carried{*m}, Settles: l.Settle(l.Ledger.Tip())}
			loaded, err := load(l.File, l.Shard, save(t, l.Ledger))
			l.Append(body)
			l.Undo()
			b := l.Append(body)
			if err == nil {
				_, err = loaded.Replay(&b.Header, &b.Body)
			}
			if s.post(b); err != nil {
				t.Fatalf("a batch has another result after an undo than after a snapshot: %v", err)
			}
		}
	}
	if left, _ := dead.log.Ledger.Unfinished(); left != 1 || questions != pins {
		t.Errorf("%d orphans are left after %d questions", left, questions)
	}
}
