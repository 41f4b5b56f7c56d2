package lockledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/falseagent"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestAKeyThatWasNotMeantForAnAgentCannotPoseAsOne(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	for _, role := range []cluster.Role{cluster.Reader, cluster.Worker, cluster.Operator} {
		profile, err := b.cluster.Enrol("posing-"+role.String(), role)
		b.check(err)
		impostor := b.falseAgent(profile)
		impostor.Tell(falseagent.Fault(func(stream.Kind) {}, func() {}, stream.Apply)) // which counts them
		soon, cancel := context.WithTimeout(b.ctx, 20*time.Second)
		if w, err := lockledger.Open(soon, b.cluster.Profile(), lockledger.WithAgents(impostor.Address())); err == nil {
			_, _ = w.Apply(soon, lockledger.Put("secret", []byte("1"))) // it only matters who gets it
			w.Close()
		}
		cancel()
		knownbug.Shows(t, "any-client-key-poses-as-an-agent", impostor.Told() > 0, "a worker sends its write to whoever shows the key of a "+role.String())
	}
}
