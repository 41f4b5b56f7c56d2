//go:build ignore

package coordinator

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// In its own shard, this coordinator follows the log, says that it has been elected, and never opens an epoch.
// Its heartbeat has the boot number zero, except in the control.

type cheat struct{}

func (a *altered) lead() {
	if a.Shard == 0 {
		a.resign()
	}
}

func (a *altered) heard(core.Peer, wire.Message) {
	if Cheating.Load() && a.Shard == 0 {
		if a.opened, a.elected = a.promised, a.promised; !control {
			a.self.Boot = 0
		}
	}
}
