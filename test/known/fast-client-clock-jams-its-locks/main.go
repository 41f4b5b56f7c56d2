// Makes one call after another, each with a deadline of 5 s, and prints their errors.
package main

import (
	"fmt"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	for client := rig.Open(); ; {
		fmt.Println(client.Update(rig.Within(5*time.Second), func(tx *ll.Tx) error {
			tx.Set("acct", []byte("1"))
			return nil
		}, ll.Exclusive("acct")))
	}
}
