package order_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestRevokedCoordinatorReadsNoMore(t *testing.T) {
	w := sim.New(sim.Config{Seed: 1})
	w.Settle(5 * time.Second)
	revoked, operator := w.Leader(0), w.AddClient(cluster.Operator, 5*time.Second)
	order := w.File.Revoke(w.Owner, revoked.Member.Credential.Key)
	if call := operator.Submit(0, wire.RevokeOp(0, w.File, order)); !call.AwaitEnd(5 * time.Second) {
		t.Fatalf("the order failed: %v", call.Err)
	}
	w.Run(2 * time.Second)
	seen := revoked.Coordinator(0).Status().Batch
	write := operator.Acquire(sim.Exclusive("a"))
	if !write.AwaitGrant(5*time.Second) || w.Leader(0) == revoked {
		t.Fatalf("no other coordinator took over: %v", write.Err)
	}
	write.Commit("secret")
	w.Run(2 * time.Second)
	if now := revoked.Coordinator(0).Status().Batch; now != seen || w.Err() != nil {
		t.Errorf("the revoked coordinator went from batch %d to %d (%v)", seen, now, w.Err())
	}
}
