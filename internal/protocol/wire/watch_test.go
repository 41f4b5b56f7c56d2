package wire_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestFewLapsCoverALongWaitAndForgetNoStall(t *testing.T) {
	const ms, end = time.Millisecond, 10 * time.Minute
	var laps wire.Laps
	for at := time.Duration(0); at <= end; at += 10 * ms {
		lap := wire.Lap{At: at, Doubt: wire.Doubt{Blind: 2 * ms}}
		if at == end-time.Minute {
			lap.Away = 8 * ms
		}
		laps.Add(lap, 96)
	}
	for wait, want := range map[time.Duration]time.Duration{time.Second: 4 * ms, 20 * time.Second: 4 * ms, 61 * time.Second: 12 * ms} {
		if got := laps.Between(end-wait, end).Round(); got != want || len(laps) > 96 {
			t.Errorf("%d laps leave %v of the last %v in doubt, want %v", len(laps), got, wait, want)
		}
	}
}
