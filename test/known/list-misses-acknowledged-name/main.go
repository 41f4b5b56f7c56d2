// A commit across two shards is acknowledged while the second is down. The worker closes, and the shard returns.
// A listing then lacks the name that the commit made. CONTROL=1 kills nothing.
//
// Symptom: ^WRONG: list exits 0 without a name
// Seconds: 15
package main

import (
	"context"
	"strings"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c, client := rig.Deploy(3, 2), rig.Open()
	home, far := c.In(0, "acct/1"), c.In(1, "acct/new")
	g := rig.Must(client.Acquire(context.Background(), ll.Exclusive(home), ll.Exclusive(far)))
	g.Set(home, []byte("0"))
	g.Set(far, []byte("100"))
	if !rig.Control {
		c.Witnesses[1].Kill()
	}
	rig.Check(g.Commit(rig.Within(time.Second)))
	client.Close()
	if !rig.Control {
		c.Witnesses[1].Start()
	}
	c.AwaitServing()
	names, err := rig.Run("list", c.In(1, "acct/"))
	if err != nil && !rig.Control {
		rig.Right("the listing failed, and said so: %v", err)
	}
	rig.Check(err)
	if value := rig.Must(rig.Run("get", far)); strings.TrimSpace(value) != "100" {
		rig.Broken("the record has %q", value)
	}
	if !strings.Contains(names, far) {
		rig.Wrong("list exits 0 without a name whose commit had been acknowledged before it began")
	}
	rig.Right("the name is listed")
}
