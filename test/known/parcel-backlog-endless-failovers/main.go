// Links carry 100 Mbit/s. Most of shard 1's witnesses are killed while two transfers of 960 KiB commit at their home,
// shard 0. After 40 s a majority is back, and the shard changes its leader without end.
// With CONTROL=1 the transfers end just before the same outage.
//
// Symptom: ^WRONG: from 15 s after a majority was back
// Seconds: 95
package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

// shape gives each node's port a rate in each direction.
func shape() {
	script := "ip link set lo mtu 9000; tc qdisc add dev lo root handle 1: htb r2q 1000"
	for i := 1; i <= 8; i++ {
		for k, way := range []string{"sport", "dport"} {
			script += fmt.Sprintf("; tc class add dev lo parent 1: classid 1:%d htb rate 100mbit burst 256k cburst 256k", 2*i+k)
			script += fmt.Sprintf("; tc filter add dev lo parent 1: protocol ip u32 match ip %s %d 0xffff flowid 1:%d", way, 9000+i, 2*i+k)
		}
	}
	rig.Check(exec.Command("sh", "-ec", script).Run())
}

func main() {
	c, client, document := rig.Deploy(3, 2), rig.Open(), make([]byte, 64<<10)
	shape()
	var grants []*ll.Grant
	for n := range 2 {
		locks, steps := []ll.Lock{ll.Exclusive(c.In(0, "index/%d", n))}, []ll.Step{}
		for i := range 15 {
			locks = append(locks, ll.Exclusive(c.In(1, "document/%d/%d", n, i)))
			steps = append(steps, ll.Put(c.In(1, "document/%d/%d", n, i), document))
		}
		rig.Must(client.Apply(rig.Within(20*time.Second), steps...))
		g := rig.Must(client.Acquire(rig.Within(20*time.Second), locks...))
		for i := range 15 {
			g.Set(c.In(1, "document/%d/%d", n, i), document)
		}
		grants = append(grants, g)
	}
	if !rig.Control {
		c.Witnesses[1][:2].Kill()
	}
	var all sync.WaitGroup
	for _, g := range grants {
		all.Go(func() { rig.Check(g.Commit(rig.Within(3 * time.Second))) })
	}
	all.Wait()
	if rig.Control {
		c.Witnesses[1][:2].Kill()
	}
	time.Sleep(40 * time.Second)
	c.Witnesses[1][:1].Start()
	time.Sleep(15 * time.Second)

	watch, polls, down, failed, epochs := rig.Within(30*time.Second), 0, 0, 0, map[int]bool{}
	all.Go(func() {
		for ; watch.Err() == nil; time.Sleep(time.Second) {
			out, err := rig.Run("status", "--json")
			var status struct{ Shards []struct{ Epoch int } }
			if json.NewDecoder(strings.NewReader(out)).Decode(&status) == nil && len(status.Shards) == 2 {
				epochs[status.Shards[1].Epoch] = true
			}
			if polls++; err != nil {
				down++
			}
		}
	})
	for watch.Err() == nil {
		if _, err := client.Apply(rig.Within(10*time.Second), ll.Add(c.In(1, "other"), 1)); err != nil {
			failed++
		}
	}
	all.Wait()
	verdict := rig.Right
	if 3*down > polls || len(epochs) > 5 || failed > 0 {
		verdict = rig.Wrong
	}
	verdict("from 15 s after a majority was back, status failed %d times of %d and showed %d epochs, and %d calls failed", down, polls, len(epochs), failed)
}
