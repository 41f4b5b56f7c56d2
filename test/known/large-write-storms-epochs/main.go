// Writes once, and gives up after 10 s.
package main

import (
	"fmt"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	client, records := rig.Open(), 16
	if rig.Control {
		records = 2
	}
	rig.Must(client.Apply(rig.Within(10*time.Second), ll.Put("small", []byte("1"))))
	var puts []ll.Step
	for i := range records {
		puts = append(puts, ll.Put(fmt.Sprint("big/", i), make([]byte, ll.MaxValue)))
	}
	_, err := client.Apply(rig.Within(10*time.Second), puts...)
	fmt.Printf("writing %d KiB: error %v\n", records*64, err)
}
