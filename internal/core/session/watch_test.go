package session

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// stillEnv has a clock that only the test moves, and sends nothing.
type stillEnv struct {
	core.Env
	now time.Duration
}

func (e *stillEnv) Now() time.Duration         { return e.now }
func (e *stillEnv) Wall() int64                { return int64(e.now) }
func (*stillEnv) Rand() uint64                 { return 1 }
func (*stillEnv) Send(core.Peer, wire.Message) {}

func TestABundleMadeFirstAfterAStallReportsThatStall(t *testing.T) {
	env := &stillEnv{now: time.Second}
	u := NewUplink(env, Config{Member: cluster.Generate(1, 3, 1, 1).Client(cluster.Gateway, 0)})
	u.Carry(new(Cargo))
	u.sleep(time.Hour)
	env.now += 300 * time.Millisecond
	u.Carry(new(Cargo))
	var said wire.Timing
	if !said.Read(u.frames[1].Frame) || len(said.Laps) == 0 || said.Laps[len(said.Laps)-1].Away < 250*time.Millisecond {
		t.Errorf("its laps are %+v", said.Laps)
	}
}
