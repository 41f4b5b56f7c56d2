// The commit of an Update with two ids meets an outage of over 30 s, from which the first id's shard returns first.
// The commit is saved, and Update's error says that nothing was written. With CONTROL=1 it has one id.
//
// Symptom: ^WRONG: Update gave .*, and its write is saved
// Seconds: 50
package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Deploy(3, 2)
	client, account := rig.Open(), c.In(0, "acct")
	locks := []lockledger.Lock{lockledger.Exclusive(account), lockledger.Once(c.In(0, "pay-1")), lockledger.Once(c.In(1, "pay-2"))}
	if rig.Control {
		locks[2] = lockledger.Exclusive(c.In(1, "acct"))
	}
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	outage := sync.OnceFunc(func() {
		slices.Concat(c.Witnesses...).Signal(syscall.SIGSTOP)
		time.Sleep(100 * time.Millisecond)
		time.AfterFunc(35*time.Second, func() { c.Witnesses[0].Signal(syscall.SIGCONT) })
		time.AfterFunc(45*time.Second, giveUp)
	})
	err := client.Update(ctx, func(tx *lockledger.Tx) error {
		outage()
		tx.Set(account, rig.Raised(tx.Value(account)))
		return nil
	}, locks...)
	c.Witnesses[1].Signal(syscall.SIGCONT)
	if value := rig.Must(rig.Open().Get(rig.Within(20*time.Second), account))[0]; string(value) != "1" {
		rig.Broken("the account has %q after %v", value, err)
	}
	if err != nil && !errors.Is(err, lockledger.ErrUnknownOutcome) && !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		rig.Wrong("Update gave %s, and its write is saved", rig.Kind(err))
	}
	rig.Right("Update gave %s", rig.Kind(err))
}
