package accuse

import (
	"testing"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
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
	knownbug.Shows(t, "flood-hides-half-a-fork", !keeps(100), "headers of invented epochs push out half of a fork")
}
