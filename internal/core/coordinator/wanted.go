package coordinator

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tells readers that a write waits for them, since in a crowd their releases would otherwise wait for company.

// A batch hurries at most so many, or one write behind thousands of readers would hold up the leader.
const maxWanted = 64

// hurryReaders follows each batch's replay.
func (c *Coordinator) hurryReaders() {
	if len(c.routes.byPeer)-len(c.routes.gateways) <= core.FewSessions || !wire.HurriedReaders.In(c.File.MaxRules()) {
		return
	}
	left := maxWanted
	for reader := range c.Ledger.NewlyWanted {
		for _, r := range c.routes.bySession[address{reader.Session, reader.Key}] {
			c.env.Send(r.peer, &wire.Hurry{Session: reader.Session, Op: reader.Op})
		}
		if left--; left == 0 {
			return
		}
	}
}
