// A worker reads the version of an absent record. Another makes and deletes it, and the retention passes. An Update with
// early commits then sees the old version again, and its write is saved. With CONTROL=1 the client has no early commits.
//
// Symptom: ^WRONG: Update saw version
// Seconds: 10
package main

import (
	"errors"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

var errChanged = errors.New("the order has been written since it was read")

func main() {
	rig.Up("--witnesses", "3", "--retention", "1s")
	other, ctx := rig.Open(), rig.Within(time.Minute)
	client := other
	if !rig.Control {
		client = rig.Open(lockledger.WithEarlyCommits())
	}
	version := func() uint64 { return rig.Must(client.Read(ctx, "order")).Version("order") }
	read := version()
	rig.Must(other.Apply(ctx, lockledger.Put("order", []byte("new"))))
	deleted := rig.Must(other.Apply(ctx, lockledger.Delete("order"))).Version("order")
	for version() == deleted {
		time.Sleep(200 * time.Millisecond)
	}
	certified := version()
	for range 50 {
		err := client.Update(ctx, func(tx *lockledger.Tx) error {
			if tx.Version("order") != read {
				return errChanged
			}
			tx.Set("order", []byte("new"))
			return nil
		}, lockledger.Exclusive("order"))
		if !errors.Is(err, errChanged) {
			rig.Check(err)
			rig.Wrong("Update saw version %d where a read gives %d, and made the order again", read, certified)
		}
	}
	rig.Right("every Update saw that the record had been written")
}
