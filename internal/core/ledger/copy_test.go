package ledger_test

import (
	"fmt"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// client is a party that has one signer in all shards.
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

func TestACopyOfTheProfileCannotAbortATransfer(t *testing.T) {
	s := newShards(t)
	home, one, two := s.client(0, 1), s.client(1, 1).begun(), s.client(2, 1).begun()
	home.must(home.acquire(), 0)
	one.must(one.pin(home.ref()), 0)
	two.must(two.pin(home.ref()), 0)
	// The last names the transfer's signer, which it lacks. So it has only a first frame.
	for i, p := range []*party{s.party(1, 7).begun(), s.party(1, home.Short).begun(), s.client(1, 8).begun(), s.client(1, 1)} {
		op := p.pin(home.ref())
		op.Claims[0].Name = fmt.Appendf(nil, "{%s}%d", s.names[1], i)
		s.append(p.log, wire.Body{Frames: []wire.Frame{p.Frame(op, p.verb(wire.Abandon))}})
		if i < 3 {
			s.expect("-* -*+orphan -*")
		} else { // the last is given no pin
			s.expect("-* -* -*")
		}
		s.carry()
		s.expect("-* -* -*")
	}
	home.must(home.decide("a", one.ref(), two.ref()), 0)
}

func TestNoPinIsGrantedWhoseOrphanItsHomeWouldIgnore(t *testing.T) {
	s := newShards(t)
	home, one, old := s.client(0, 1), s.client(1, 1), s.party(2, 1)
	home.must(home.acquire(), 0)
	one.must(one.pin(home.ref()), wire.Nonsense)
	old.must(old.pin(home.ref()), 0)
}

// A client of the last release has a signer for each session.
func TestACopyOfTheProfileCannotAbortAnOldClientsTransfer(t *testing.T) {
	s, home, one, two := transfer(t)
	// Other sessions of the transfer's key name its home in pins, and abandon those.
	for _, id := range []wire.ShortID{7, 8} {
		p := s.party(1, id)
		op := p.pin(home.ref())
		op.Claims[0].Name = fmt.Appendf(nil, "{%s}%d", s.names[1], id)
		p.must(op, 0)
		p.must(p.verb(wire.Abandon), wire.Orphaned)
		s.carry()
	}
	answer := home.do(home.decide("a", one.ref(), two.ref()))
	knownbug.Shows(t, "profile-copy-aborts-transfer", answer == wire.Orphaned, "another process with the same key has an old client's commit across shards refused")
}

func TestAClientsOwnOrphanAbortsItsTransferUnderAnyRules(t *testing.T) {
	for _, rules := range [][2]uint16{{2, 2}, {2, 1}, {1, 1}, {1, 2}} {
		s := newShards(t)
		for shard := range uint16(2) {
			s.logs[shard] = lt.NewUnder(t, s.logs[0].Fixture, shard, rules[shard])
		}
		home, one := s.client(0, 1), s.client(1, 1).begun()
		home.must(home.acquire(), 0)
		one.must(one.pin(home.ref()), 0)
		one.expire()
		s.carry()
		home.must(home.decide("a", one.ref()), wire.Orphaned)
	}
}

// An eviction goes on to the other sessions of the signer.
func TestAFirstFrameShowsNoSigner(t *testing.T) {
	p := newShards(t).client(0, 1).begun()
	id := p.log.Ledger.Sessions(p.Short)[0]
	if p.log.Ledger.Signer(id) == p.Signer.Public() {
		t.Error("a session has the signer that it has only named")
	}
	if p.begun(); p.log.Ledger.Signer(id) != p.Signer.Public() {
		t.Error("it lacks the signer of its second frame")
	}
}
