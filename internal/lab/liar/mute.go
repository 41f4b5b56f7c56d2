package liar

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file try to pass for a leader that is down, or are played by one leader after another.

var (
	censorWrites = &Cheat{Name: "censor-writes", censors: everyWrite}
	muteCensor   = &Cheat{Name: "mute-censor", censors: func(*liar, *wire.Frame) bool { return true }, says: mute}
	muteHolder   = &Cheat{Name: "mute-holder", delay: late(everyWrite), deaf: everyWrite, says: mute}
)

// mute leaves out the heartbeat.
func mute(l *liar, _ core.Peer, m wire.Message) bool { return ignore[*wire.Offer](l, m) }
