package witness

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/custody"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/serve"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// slowEnv ends work only when the test says so.
type slowEnv struct {
	core.Env
	done []func()
	sent int
}

func (e *slowEnv) Now() time.Duration           { return 0 }
func (e *slowEnv) Go(work, done func())         { work(); e.done = append(e.done, done) }
func (e *slowEnv) Send(core.Peer, wire.Message) { e.sent++ }

// A conviction brings a new epoch, which may truncate the log just as somebody asks for the evidence.
func TestAClientIsAnsweredThoughTheLogIsTruncatedMeanwhile(t *testing.T) {
	env := new(slowEnv)
	w := &Witness{Replica: new(replica.Replica), env: env, custody: new(custody.Keeper)}
	w.server = serve.New(serve.Config{Retry: w.receive}, view{w}, env)
	w.Ledger = ledger.New(new(cluster.File), 0)
	w.receive(core.Peer{Role: cluster.Operator}, &wire.Query{Topic: "evidence"})
	w.disk.truncations++
	if env.done[0](); env.sent != 0 || len(env.done) != 2 {
		t.Fatalf("%d answers and %d reads, not a second read", env.sent, len(env.done))
	}
	if env.done[1](); env.sent != 1 {
		t.Fatalf("%d answers", env.sent)
	}
}
