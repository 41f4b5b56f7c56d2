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

// AddLap is Laps.Add, but moves back the time away that the lap has no room for. A process learns only later that it has been cut off.
func AddLap(to *wire.Laps, lap wire.Lap, most int) {
	to.Add(lap, most)
	for laps, i := *to, len(*to)-1; i > 0; i-- {
		over := laps[i].Away - (laps[i].At - laps[i-1].At)
		if over <= 0 {
			return
		}
		laps[i].Away, laps[i-1].Away = laps[i].Away-over, laps[i-1].Away+over
	}
}
