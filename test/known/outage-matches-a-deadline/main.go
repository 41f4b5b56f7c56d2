// All packets are lost, and calls with no deadline give errors that match a context's. With CONTROL=1 the witnesses are killed instead.
//
// Symptom: ^WRONG: with context.Background, the errors of
// Seconds: 35
package main

import (
	"context"
	"errors"
	"log"
	"os/exec"
	"strconv"
	"sync"
	"syscall"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	rig.Up("--witnesses", "3")
	client := rig.Open()
	for n := range 3000 / 250 {
		var steps []lockledger.Step
		for i := range 250 {
			steps = append(steps, lockledger.Add(strconv.Itoa(n*250+i), 1))
		}
		_, err := client.Apply(ctx, steps...)
		rig.Check(err)
	}
	cursor, err := client.Cursor(ctx)
	rig.Check(err)
	var all sync.WaitGroup
	var got [3]error
	begun := false
	for _, got[0] = range client.List(ctx, "") {
		if !begun {
			if begun = true; rig.Control {
				rig.Signal("witness-*", syscall.SIGKILL)
			} else {
				rig.Check(exec.Command("nft", "add table ip f; add chain ip f in { type filter hook input priority 0; policy drop; }").Run())
			}
			all.Go(func() { _, got[1] = client.Cursor(ctx) })
			all.Go(func() {
				for _, err := range client.Changes(ctx, "", cursor) {
					got[2] = err
				}
			})
		}
	}
	all.Wait()
	var wrong []string
	for n, call := range []string{"List", "Cursor", "Changes"} {
		if log.Printf("%s gave %s: %v", call, rig.Kind(got[n]), got[n]); errors.Is(got[n], context.DeadlineExceeded) || errors.Is(got[n], context.Canceled) {
			wrong = append(wrong, call)
		}
	}
	if wrong != nil {
		rig.Wrong("with context.Background, the errors of %v match a context's", wrong)
	}
	rig.Right("no error matches a context's")
}
