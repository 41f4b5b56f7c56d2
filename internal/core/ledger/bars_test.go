package ledger_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// abortedPin has a pin granted, orphaned and called Aborted.
func (p *party) abortedPin(home wire.Ref) wire.Ref {
	p.must(p.pin(home), 0)
	p.expire()
	p.s.carry()
	return p.ref()
}

func TestAbortedBarsItsPinAndNoLaterOne(t *testing.T) {
	for _, made := range []bool{false, true} {
		s := newShards(t)
		home, one := s.party(0, 1), s.party(1, 1)
		acquire := home.begun().acquire()
		request := home.ref()
		if made {
			home.must(acquire, 0)
		}
		tried := one.abortedPin(request)
		s.deliver(s.ever[0]) // the question may come any number of times
		if !made {
			home.must(acquire, 0)
		}
		s.expect("-* - -")
		home.must(home.decide("a", tried), wire.Orphaned)
		one.must(one.pin(request), 0)
		home.must(home.decide("b", one.ref()), 0)
		one.must(lt.Commit(one.op, "b"), 0)
		s.expect("b1+commit b1 -")
	}
}

func TestALaterBarLiftsNoEarlierOne(t *testing.T) {
	for _, made := range []bool{false, true} {
		s := newShards(t)
		home, one, two := s.party(0, 1), s.party(1, 1), s.party(2, 1)
		acquire := home.begun().acquire()
		request := home.ref()
		if made {
			home.must(acquire, 0)
		}
		pins := []wire.Ref{one.abortedPin(request), one.abortedPin(request), two.abortedPin(request)}
		if pins = append(pins, s.party(1, 1).abortedPin(request)); pins[3].Session == one.ID {
			t.Fatal("the worker has no second session")
		}
		if !made {
			home.must(acquire, 0)
		}
		for _, pin := range pins {
			home.must(home.decide("a", pin), wire.Orphaned)
		}
	}
}
