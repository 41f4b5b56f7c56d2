// A record is held, and 300 calls of another client wait to put 64 KiB into it, which is 3 MiB over the client's limit.
// TryAcquire then blocks, and resent requests flood the log. CONTROL=1 makes 200 calls.
//
// Symptom: ^WRONG: (TryAcquire of the held record waited|a witness wrote)
// Seconds: 20
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

// written is how many bytes a node has written, to files and sockets.
func written(n *rig.Node) int {
	text := rig.Must(os.ReadFile(fmt.Sprintf("/proc/%d/io", n.PID())))
	return rig.Must(strconv.Atoi(strings.Fields(string(text))[3]))
}

func main() {
	c, client, ctx, waiters := rig.Deploy(3, 1), rig.Open(), context.Background(), 300
	if rig.Control {
		waiters = 200
	}
	rig.Must(rig.Open(ll.WithLease(time.Minute)).Acquire(ctx, ll.Exclusive("doc")))
	for range waiters {
		go func() { _, _ = client.Apply(ctx, ll.Put("doc", make([]byte, ll.MaxValue))) }()
	}
	time.Sleep(5 * time.Second)
	before := written(c.Witnesses[0][0])
	_, err := client.TryAcquire(rig.Within(5*time.Second), ll.Exclusive("doc"))
	time.Sleep(5 * time.Second)
	mib := (written(c.Witnesses[0][0]) - before) >> 20
	if mib > 50 {
		rig.Wrong("a witness wrote %d MiB while every request only waited; TryAcquire gave %v", mib, err)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		rig.Wrong("TryAcquire of the held record waited 5 s")
	}
	if !errors.Is(err, ll.ErrBusy) {
		rig.Broken("TryAcquire gave %v", err)
	}
	rig.Right("TryAcquire gave ErrBusy, and waiting cost the cluster nothing")
}
