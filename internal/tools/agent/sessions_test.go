package agent_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// Opening a client for the lease gives up after 10 s.
func TestTheFirstCallWithALongerLeaseOutwaitsAnOutage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir, options := t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}
	c := must(local.Start(t.Context(), dir, options))
	a := startAgent(t, c.Profile(), roomy)
	c.Close()
	granted := make(chan error, 1)
	go func() {
		granted <- second(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{"a"}, LeaseMs: 20_000, HoldMs: 100}))
	}()
	time.Sleep(12 * time.Second)
	defer must(local.Start(t.Context(), dir, options)).Close()
	expect(t, ok, <-granted)
}
