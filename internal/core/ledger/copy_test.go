package ledger_test

import (
	"fmt"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// shardsUnder is newShards with the given rules in its first shards.
func shardsUnder(t *testing.T, rules ...uint16) *shards {
	s := newShards(t)
	for shard, r := range rules {
		s.logs[shard] = lt.NewUnder(t, s.logs[0].Fixture, uint16(shard), r)
	}
	return s
}

// client is a party that says, in the way of rules 2, that it has one signer in all shards.
func (s *shards) client(shard int, id wire.ShortID) *party {
	p := s.party(shard, id)
	p.Short = id.Of(p.Signer.Public())
	return p
}

// begun has sent a first frame, with nothing in it.
func (p *party) begun() *party {
	p.s.append(p.log, wire.Body{Frames: []wire.Frame{p.Frame()}})
	return p
}

// meddle pins the nth record of its own for another's home, and abandons it.
func (p *party) meddle(home *party, n int) {
	op := p.pin(home.ref())
	op.Claims[0].Name = fmt.Appendf(nil, "{%s}%d", p.s.names[1], n)
	p.s.append(p.log, wire.Body{Frames: []wire.Frame{p.Frame(op, p.verb(wire.Abandon))}})
}

func TestACopyOfTheProfileCannotAbortATransfer(t *testing.T) {
	s, home, one, two := transfer(t)
	sameID, namesSigner := s.party(1, 8), s.party(1, 1)
	sameID.Short, namesSigner.Uncosigned = home.Short, true
	for i, p := range []*party{s.party(1, 7), sameID, namesSigner} {
		if p.meddle(home, i); p != namesSigner {
			s.expect("-* -*+orphan -*")
			p.meddle(home, 10+i) // a home's first orphan bars only itself
		}
		s.carry()
		s.expect("-* -* -*")
	}
	home.must(home.decide("a", one.ref(), two.ref()), 0)
}

func TestACopyOfTheProfileCannotAbortATransferUnderRules2(t *testing.T) {
	s := shardsUnder(t, 2, 2, 2)
	home, one, two := s.client(0, 1), s.client(1, 1).begun(), s.client(2, 1).begun()
	home.must(home.acquire(), 0)
	one.must(one.pin(home.ref()), 0)
	two.must(two.pin(home.ref()), 0)
	// The last names the transfer's signer, which it lacks. So it has only a first frame.
	for i, p := range []*party{s.party(1, 7).begun(), s.party(1, home.Short).begun(), s.client(1, 8).begun(), s.client(1, 1)} {
		if p.meddle(home, i); i < 3 {
			s.expect("-* -*+orphan -*")
		} else { // the last is given no pin
			s.expect("-* -* -*")
		}
		s.carry()
		s.expect("-* -* -*")
	}
	home.must(home.decide("a", one.ref(), two.ref()), 0)
}

func TestRules2GrantNoPinWhoseOrphanItsHomeWouldIgnore(t *testing.T) {
	s := shardsUnder(t, 2, 2, 2)
	home, one, old := s.client(0, 1), s.client(1, 1), s.party(2, 1)
	home.must(home.acquire(), 0)
	one.must(one.pin(home.ref()), wire.Nonsense)
	old.must(old.pin(home.ref()), 0)
}

func TestAPinInAFirstFrameAbortsItsTransferWhenItIsOrphaned(t *testing.T) {
	s, home, one, two := transfer(t)
	one.expire()
	s.carry()
	home.must(home.decide("a", one.ref(), two.ref()), wire.Orphaned)
}

func TestAClientsOwnOrphanAbortsItsTransferUnderAnyRules(t *testing.T) {
	for _, rules := range [][]uint16{{2, 2}, {2, 1}, {1, 1}, {1, 2}} {
		for _, upgraded := range []bool{false, true} {
			s := shardsUnder(t, rules...)
			home, one := s.client(0, 1), s.client(1, 1).begun()
			home.must(home.acquire(), 0)
			if one.must(one.pin(home.ref()), 0); upgraded {
				s.logs[0].Rules, s.logs[1].Rules = wire.Rules, wire.Rules
			}
			one.expire()
			s.carry()
			home.must(home.decide("a", one.ref()), wire.Orphaned)
		}
	}
}

// Just after an upgrade, a cheating leader can put a new client's first frame into a batch of earlier rules, which a later epoch adopts.
func TestACosignedSessionThatBeganUnderEarlierRulesStillAbortsItsTransfer(t *testing.T) {
	for _, rules := range []uint16{1, 2} {
		s := shardsUnder(t, wire.Rules, rules)
		home, one := s.party(0, 1), s.party(1, 1)
		one.Uncosigned = false
		home.must(home.acquire(), 0)
		one.must(one.pin(home.ref()), 0)
		s.logs[1].Rules = wire.Rules
		one.expire()
		s.carry()
		home.must(home.decide("a", one.ref()), wire.Orphaned)
	}
}
