package e2e

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// In an outage that outlasts the lease, the renewal waits in the client, and a commit would leave before it.
func TestAClientThatIsNarrowedInAnOutageCommitsNothingOutside(t *testing.T) {
	lengthy.Test(t)
	const lease = 2 * time.Second
	r, enrol := withTenant(t)
	nodes := []string{"witness-0", "witness-1", "witness-2", "coordinator-0"}
	r.kill(t, nodes...)
	r.run(enrol + " --owner @owner --write own/")
	r.cluster.start(t, nodes...)
	c := open(r.ctx, t, r.path("copy"), lockledger.WithLease(lease))
	g, err := c.Acquire(r.ctx, lockledger.Exclusive("old/1"))
	must(t, err)
	r.kill(t, "coordinator-0")
	time.Sleep(2 * lease)
	must(t, os.Rename(r.path("tenant/cert.pem"), r.path("copy/cert.pem")))
	ended, cancel := context.WithCancel(r.ctx)
	cancel()
	eventually(r.ctx, t, "the renewal", func() bool { return errors.Is(errorOf(c.Get(ended, "old/2")), lockledger.ErrDenied) })

	g.Set("old/1", []byte("outside"))
	committed := make(chan error)
	go func() { committed <- g.Commit(r.ctx) }()
	r.cluster.start(t, "coordinator-0")
	if err := <-committed; !errors.Is(err, lockledger.ErrDenied) && !errors.Is(err, lockledger.ErrLost) {
		t.Errorf("the commit gives %v", err)
	}
	values, err := open(r.ctx, t, r.profile()).Get(r.ctx, "old/1")
	if must(t, err); values[0] != nil {
		t.Errorf("the record has %q", values[0])
	}
}
