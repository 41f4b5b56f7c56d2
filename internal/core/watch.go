package core

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Slept returns the doubt of the time between two turns of a core that had asked for one after every so long.
// Timers are seldom exact, so a quarter more still counts as sleep, which a reply is excused for only once.
func Slept(gap, every time.Duration) wire.Doubt {
	blind := min(gap, every+every/4)
	return wire.Doubt{Away: gap - blind, Blind: blind}
}
