// An Update has two ids, in two shards. Its commit is saved, its reply is lost, and the second shard goes down.
// Update must not say that nothing was written. With CONTROL=1 the second id is a record instead.
//
// Symptom: ^WRONG: Update has written, and gave
// Seconds: 70
// Fixed: yes
package main

import (
	"context"
	"errors"
	"log"
	"os/exec"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	cluster := rig.Deploy(3, 2)
	rig.Check(syscall.Setgid(7)) // which tells the client's sockets from the nodes'
	nft("add table ip f; add chain ip f out { type filter hook output priority 0; }; add rule ip f out meta skgid 7 ct mark set 7")
	client := rig.Open(lockledger.WithObserver(func(e lockledger.Event) { log.Print(e.Step, ": ", e.Err) }))
	account, second := cluster.In(0, "account"), lockledger.Once(cluster.In(1, "b"))
	if rig.Control {
		second = lockledger.Exclusive(cluster.In(1, "b"))
	}
	runs := 0
	err := client.Update(context.Background(), func(tx *lockledger.Tx) error {
		if runs++; runs == 1 {
			nft("add rule ip f out ct mark 7 ct direction reply drop")
			time.AfterFunc(33*time.Second, func() {
				cluster.Witnesses[1].Kill()
				nft("delete table ip f")
			})
		}
		tx.Set(account, rig.Raised(tx.Value(account)))
		return nil
	}, lockledger.Exclusive(account), lockledger.Once(cluster.In(0, "a")), second)
	log.Print(err)
	if rig.Must(client.Get(context.Background(), account))[0] == nil {
		rig.Broken("the commit was not saved")
	}
	if err != nil && !errors.Is(err, lockledger.ErrUnknownOutcome) && !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		rig.Wrong("Update has written, and gave %s", rig.Kind(err))
	}
	rig.Right("Update has written, and gave %s", rig.Kind(err))
}

func nft(commands string) { rig.Check(exec.Command("nft", commands).Run()) }
