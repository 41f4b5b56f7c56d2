// The only coordinator is paused. A second later comes an Apply, which no batch can have until the outage ends, 65 s later. It then writes,
// though its 54 s are over. With CONTROL=1 the outage lasts 10 s.
//
// Symptom: ^WRONG: Apply gave .* and has paid 10
// Seconds: 75
package main

import (
	"strings"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	rig.Up("--witnesses", "3", "--coordinators", "1")
	c, outage := rig.Open(), 65*time.Second
	if rig.Control {
		outage = 10 * time.Second
	}
	rig.Must(c.Apply(rig.Within(time.Minute), lockledger.Add("payee", 0)))
	rig.Signal("coordinator-0", syscall.SIGSTOP)
	time.Sleep(time.Second)
	time.AfterFunc(outage, func() { rig.Signal("coordinator-0", syscall.SIGCONT) })
	began := time.Now()
	_, err := c.Apply(rig.Within(100*time.Second), lockledger.Add("payee", 10))
	took := time.Since(began)
	time.Sleep(max(outage-took, 0) + 3*time.Second)
	switch paid := strings.TrimSpace(rig.Must(rig.Run("get", "--timeout", "20s", "payee"))); {
	case rig.Control && paid != "10":
		rig.Broken("the Apply did not outlast a short outage: %v", err)
	case !rig.Control && paid != "0":
		rig.Wrong("Apply gave %v after %.0f s, and has paid %s", err, took.Seconds(), paid)
	}
	rig.Right("the Apply wrote nothing after its 54 s")
}
