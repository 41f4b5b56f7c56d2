// A job has acted elsewhere, and commits a receipt of 2 kB in another shard than its id's. Its context ends during one slow round,
// and the worker closes its client. The commit should go ahead, but the job runs again. With CONTROL=1 both are in one shard.
//
// Symptom: ^WRONG: the commit was dropped
// Seconds: 10
package main

import (
	"context"
	"errors"
	"log"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	cluster := rig.Deploy(3, 2)
	receipt := cluster.In(1, "receipt")
	if rig.Control {
		receipt = cluster.In(0, "receipt")
	}
	worker, job := rig.Open(), []lockledger.Lock{lockledger.Once(cluster.In(0, "letter")), lockledger.Exclusive(receipt)}
	ctx, stop := context.WithCancel(context.Background())
	g := rig.Must(worker.Acquire(ctx, job...))
	g.Set(receipt, make([]byte, 2000))

	cluster.Coordinators.Signal(syscall.SIGSTOP)
	time.AfterFunc(50*time.Millisecond, stop)
	time.AfterFunc(100*time.Millisecond, func() { cluster.Coordinators.Signal(syscall.SIGCONT) })
	log.Print("Commit gave: ", g.Commit(ctx))
	rig.Check(worker.Close())

	_, err := rig.Open().Acquire(rig.Within(30*time.Second), job...)
	if !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		rig.Check(err)
		rig.Wrong("the commit was dropped, and the job runs again")
	}
	rig.Right("the job is saved")
}
