package ledger_test

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestACopyOfTheProfileCannotAbortATransfer(t *testing.T) {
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
	knownbug.Shows(t, "profile-copy-aborts-transfer", answer == wire.Orphaned, "another process with the same key has a commit across shards refused")
}
