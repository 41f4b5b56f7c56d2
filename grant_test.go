package lockledger

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"
	"unsafe"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Go rounds an object up to its size class, so one more field would cost every grant 32 bytes.
func TestAGrantOfOneRecordKeepsToItsSizeClass(t *testing.T) {
	if size := unsafe.Sizeof(Grant{}) + unsafe.Sizeof(wire.Claim{}) + unsafe.Sizeof(session.Record{}); size > 384 {
		t.Errorf("it takes %d bytes, want at most 384; put what few grants need behind a pointer", size)
	}
}

// A coordinator can keep a session's loop busy with deliveries that are slow to refuse.
func TestLostClosesWhileTheSessionIsBusy(t *testing.T) {
	c, err := Open(t.Context(), "cluster/worker", WithAgents(), WithLease(time.Second))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	g, err := c.Acquire(t.Context(), Exclusive("busy"))
	if err != nil {
		t.Fatal(err)
	}
	lost, busy := g.Lost(), make(chan struct{})
	defer close(busy)
	g.home().loop.Do(func() { <-busy })
	select {
	case <-lost:
	case <-time.After(10 * time.Second):
		t.Error("Lost is open long after the lease")
	}
}

// Under held locks a backlog would pass over a busy record one job in a round.
func TestAPatientApplyTakesNoLocksAndIsPaidOnce(t *testing.T) {
	c, err := Open(t.Context(), "cluster/worker", WithAgents())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	id := Once(fmt.Sprint("{backlog}", shell.Now()))
	for _, try := range []struct {
		amount int64
		want   error
	}{{1, nil}, {1, ErrAlreadyCommitted}, {2, ErrIDReused}} {
		if err := patient.Insist(t.Context(), func(ctx context.Context) error {
			a, _ := c.newApply(ctx, []Step{id, Add("{backlog}fees", try.amount)})
			_, err := a.run(ctx)
			if a.grant.request.Op.Number == 0 {
				t.Error("the job has taken locks")
			}
			return err
		}); !errors.Is(err, try.want) {
			t.Errorf("the job gave %v, want %v", err, try.want)
		}
	}
}
