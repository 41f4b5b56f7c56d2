package accuse

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAFloodHidesNoForkOfAnOldEpoch(t *testing.T) {
	const forked, present = 1, 10
	keeps := func(flood wire.Epoch) bool {
		l, half := loose{share: termsEach}, header(0, forked, tip, 1)
		l.record(half, wire.Position{}, present)
		for n := range flood {
			l.record(header(0, forked+1+n, tip, 0), wire.Position{}, present)
		}
		return l.at(half, tip) != nil
	}
	if !keeps(1) {
		t.Fatal("the half is lost with no flood")
	}
	if !keeps(100) {
		t.Error("headers of invented epochs push out half of a fork")
	}
}

// aged is a witness a thousand failovers on.
type aged struct{ *witness }

func (aged) Promise() wire.Epoch { return epoch + 1000 }

func TestNoInventedEpochPushesOutOneThatWasLed(t *testing.T) {
	for _, storedFirst := range []bool{false, true} {
		w, last := start(), header(0, epoch-1, 500, 0)
		w.view = aged{w}
		store := func() { w.Stored(last, last.Position(w.File.ID)) }
		save := func() {
			for w.Step(); len(w.saves) > 0; w.saves = w.saves[1:] {
				w.saves[0]()
			}
		}
		if storedFirst {
			store()
		}
		w.show(header(0, epoch-1, 510, 1))
		if save(); !storedFirst {
			store()
		}
		for range 2 {
			save()
			w.Accuser = New(w.Config, aged{w})
			w.Attach(w)
			for e := range wire.Epoch(2000) {
				w.keepLoose(&wire.Header{Epoch: e, Leader: w.Leader()}, wire.Position{})
			}
		}
		if w.show(header(0, epoch-1, 510, 2)); len(w.kept) != 1 || !w.kept[0].Deposes || len(w.loose.terms) > 2*termsEach {
			t.Errorf("stored first: %v; there are %d pieces and %d terms", storedFirst, len(w.kept), len(w.loose.terms))
		}
	}
}
