// A call has two jobs: one is too old, and another worker is running the other. It gives ErrTooOld, which says that
// no delivery is running and none will. That worker then commits. With CONTROL=1 the first job is called off instead.
//
// Symptom: ^WRONG: .* ErrTooOld while
// Seconds: 75
package main

import (
	"errors"
	"log"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	rig.Up("--witnesses", "3", "--retention", "1s")
	client, ctx := rig.Open(), rig.Within(3*time.Minute)
	first := lockledger.Once("pay-1").Issued(time.Now().Add(-time.Hour))
	for err := error(nil); !errors.Is(err, lockledger.ErrTooOld); time.Sleep(200 * time.Millisecond) {
		rig.Check(ctx.Err())
		_, err = client.Apply(ctx, first, lockledger.Add("acct/1", 1))
	}
	if rig.Control {
		first = lockledger.Once("pay-0").Issued(time.Now())
		rig.Check(client.CallOff(ctx, first))
	}
	second := lockledger.Once("pay-2").Issued(time.Now())
	running := rig.Must(rig.Open().Acquire(ctx, second, lockledger.Exclusive("acct/2")))
	_, err := client.Apply(rig.Within(10*time.Second), first, lockledger.Add("acct/1", 1), second, lockledger.Add("acct/2", 1))
	log.Print(err)
	running.Set("acct/2", rig.Raised(running.Value("acct/2")))
	rig.Check(running.Commit(ctx))
	if errors.Is(err, lockledger.ErrTooOld) {
		rig.Wrong("the call gave ErrTooOld while a delivery of its second job was running, and that has committed")
	}
	rig.Right("the call gave %v", err)
}
