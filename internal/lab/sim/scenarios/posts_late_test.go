package scenarios

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The home's session looks for late jobs while the open is granted, and takes that grant back afterwards.
func TestAJobWhoseHomeIsRecalledIsStillWithdrawnInTime(t *testing.T) {
	lengthy.Test(t)
	p := newPosting(t)
	p.runs(p.worker.Post(addOne(p.names...)...), job.Done)
	p.Run(10 * time.Second)
	holder, call := hold(t, p.other, p.names[0]), p.worker.Post(addOne(p.names...)...)
	p.Run(wire.JobWindow - 9*time.Second)
	p.Drop(func(k *sim.Packet) bool { return k.Shard == 2 && (k.From == p.worker.Node || k.To == p.worker.Node) })
	p.Run(2 * wire.MinLease)
	holder.Release()
	p.fails(call, session.ErrLate)
	hold(t, p.other, p.names[0])
}
