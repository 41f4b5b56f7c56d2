package lockledger_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/falseagent"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestAKeyThatWasNotMeantForAnAgentCannotPoseAsOne(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	for _, role := range []cluster.Role{cluster.Reader, cluster.Worker, cluster.Operator} {
		profile, err := b.cluster.Enrol("posing-"+role.String(), role)
		b.check(err)
		impostor := b.falseAgent(profile)
		impostor.Tell(falseagent.Fault(func(stream.Kind) {}, func() {}, stream.Apply)) // which counts them
		t.Run(role.String(), func(t *testing.T) {
			t.Parallel()
			w, err := lockledger.Open(b.ctx, b.cluster.Profile(), lockledger.WithAgents(impostor.Address()))
			if err == nil {
				_, _ = w.Apply(b.ctx, lockledger.Put("secret", []byte("1"))) // it only matters who gets it
				w.Close()
			}
			if impostor.Told() > 0 || !errors.Is(err, lockledger.ErrUnavailable) || !strings.Contains(err.Error(), "not an agent's") {
				t.Errorf("Open gives %v, and the impostor gets %d writes", err, impostor.Told())
			}
		})
	}
}
