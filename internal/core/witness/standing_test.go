package witness

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestTheLongestMarkerFitsAStore(t *testing.T) {
	m := &marker{confirms: make([]wire.Run, cluster.MaxWitnesses), seeds: make([]wire.Run, maxSeeds)}
	if n := len(codec.Append(nil, m)); n > 256 {
		t.Errorf("it has %d bytes", n)
	}
}

func TestOneClocksJumpDoesNotAgeANotice(t *testing.T) {
	m := marker{noticedAt: time.Hour, noticedWall: int64(time.Hour)}
	for _, c := range []struct{ now, wall, want time.Duration }{
		{time.Second, time.Second, time.Second}, {time.Second, time.Hour, time.Second}, {time.Hour, time.Second, time.Second}, {-time.Second, time.Second, 0},
	} {
		if got := m.sinceNotice(time.Hour+c.now, int64(time.Hour+c.wall)); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	if got := new(marker).sinceNotice(time.Hour, int64(time.Hour)); got != 0 {
		t.Errorf("an earlier release's marker gives %v", got)
	}
}
