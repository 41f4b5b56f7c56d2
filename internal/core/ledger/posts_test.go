package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// posting is a transfer whose home is the middle one of three shards, and has yet to take its lock.
type posting struct {
	*shards
	low, home, high *party
	opened          wire.Ref
}

func newPosting(t *testing.T) *posting {
	s := newShards(t)
	p := &posting{shards: s, low: s.party(0, 1), home: s.party(1, 1), high: s.party(2, 1)}
	p.home.op++
	p.home.must(p.home.verb(wire.Open), wire.Done)
	p.opened = p.home.ref()
	p.low.must(p.low.pin(p.opened), 0)
	p.high.must(p.high.pin(p.opened), 0)
	return p
}

// post adds one to the home's record, spends any ids there, and writes "a" under both pins.
func (p *posting) post(ids ...string) wire.Op {
	p.home.op++
	op, writes := lt.Add(p.home.op, wire.NoWindow, append(ids, p.names[1])...), lt.Commit(0, "a").Writes
	op.Plan.Post = &wire.Post{Home: p.opened, Legs: wire.Legs{{Pin: p.low.ref(), Writes: writes}, {Pin: p.high.ref(), Writes: writes}}}
	return op
}

func (p *posting) idAtHome() string {
	for n := 0; ; n++ {
		if id := fmt.Sprint(wire.OncePrefix, n); p.logs[1].File.ShardOf([]byte(id)) == 1 {
			return id
		}
	}
}

func (p *posting) isOpen() wire.Op {
	return wire.Op{Verb: wire.IsOpen, Number: 100, Across: &wire.Across{Home: p.opened}}
}

func TestAPostDecidesPinsInLowerAndHigherShards(t *testing.T) {
	p := newPosting(t)
	p.expect("-* - -*")
	p.home.must(p.isOpen(), wire.Busy)
	p.home.must(p.post(), wire.Done)
	p.home.must(p.isOpen(), wire.NotOpen)
	p.home.must(p.post(), wire.Orphaned)
	p.expect("-* 11+commit -*")
	p.wait(2 * time.Second) // its worker is gone
	p.carry()
	p.expect("a1 11 a1")
}

func TestAPostThatWaitsIsJudgedWhenItRuns(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(*posting)
		want      string
	}{
		"nothing happens":      {func(*posting) {}, "-* 11+commit -*"},
		"a pin is aborted":     {func(p *posting) { p.low.expire(); p.carry() }, "- - -*"},
		"its home is released": {func(p *posting) { p.home.must(lt.Release(p.opened.Op), wire.NotOpen) }, "-* - -*"},
		"it is withdrawn":      {func(p *posting) { p.home.must(p.home.verb(wire.Release), 0) }, "-* - -*"},
		"its session expires":  {func(p *posting) { p.home.expire() }, "-* - -*"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPosting(t)
			holder := p.party(1, 2)
			holder.must(holder.acquire(), 0)
			p.home.must(p.post(), 0)
			p.home.must(p.isOpen(), wire.Busy)
			c.meanwhile(p)
			holder.must(holder.verb(wire.Release), 0)
			p.expect(c.want)
		})
	}
}

func TestAPostThatIsRefusedSavesOnlyItsIDsAndDecidesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.Plan)
		saved  bool
	}{
		"a floor at home":            {func(k *wire.Plan) { k.Changes[1].Floor = math.MaxInt64 }, true},
		"a stop before its last":     {func(k *wire.Plan) { k.Post.Stop, k.Post.Refused = 2, true }, true},
		"a stop after its last":      {func(k *wire.Plan) { k.Post.Stop, k.Post.Refused = 3, true }, true},
		"a stop for no condition":    {func(k *wire.Plan) { k.Post.Stop = 3 }, false},
		"a floor before such a stop": {func(k *wire.Plan) { k.Changes[1].Floor, k.Post.Stop = math.MaxInt64, 3 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPosting(t)
			post := p.post(p.idAtHome())
			c.change(post.Plan)
			p.home.must(post, 0)
			p.expect("-* - -*")
			p.home.must(p.isOpen(), wire.Busy)
			p.home.must(wire.Op{Verb: wire.Look, Number: 101, Claims: post.Claims[:1], Job: post.Plan.Memo}, map[bool]wire.Answer{true: wire.Refused, false: wire.Done}[c.saved])
			p.home.must(wire.Op{Verb: wire.Decide, Number: p.opened.Op, Across: &wire.Across{Legs: post.Plan.Post.Legs}}, wire.Done)
			p.expect("-* -+commit -*")
		})
	}
}

// A client that begins a new session sends its unsent operations there, where the same number may be another transfer's.
func TestAPostDecidesOnlyAnOpenOfItsOwnSession(t *testing.T) {
	p := newPosting(t)
	next := p.party(1, 2)
	next.must(wire.Op{Verb: wire.Open, Number: p.opened.Op}, wire.Done)
	next.must(p.post(), wire.Orphaned)

	holder := p.party(1, 3)
	p.names[1] += "{" + p.names[1] + "}"
	holder.must(holder.acquire(), 0)
	p.opened, p.names[1] = holder.ref(), "other"+p.names[1]
	holder.must(p.post(), wire.Orphaned)
	p.expect("-* - -*")
}

func TestEarlierRulesHaveNoPosts(t *testing.T) {
	s := newShardsUnder(t, 4)
	home, low := s.party(1, 1), s.party(0, 1)
	home.op++
	home.must(home.verb(wire.Open), wire.Nonsense)
	low.must(low.pin(home.ref()), wire.Nonsense)
	home.must(home.acquire(), 0)
	home.must(home.decide("a", low.ref()), wire.Nonsense)
}

func TestAHomeThatIsYetToBeMadeHasNotDecided(t *testing.T) {
	for rules, want := range map[uint16]wire.Answer{5: wire.NotOpen, wire.Rules: wire.Busy} {
		s := newShardsUnder(t, rules)
		home, reader := s.party(1, 1), s.party(1, 2)
		home.must(home.acquire(), 0)
		home.op++
		reader.must(wire.Op{Verb: wire.IsOpen, Number: 1, Across: &wire.Across{Home: home.ref()}}, want)
	}
}
