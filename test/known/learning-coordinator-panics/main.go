// A change of members replaces a coordinator, and the new one panics at its start. With CONTROL=1 it replaces a witness.
//
// Symptom: ^WRONG: the new node panics
// Seconds: 10
package main

import (
	"os/exec"
	"regexp"
	"strings"
	"time"

	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Deploy(3, 1)
	role, old := "coordinator", c.Coordinators[1].Name
	if rig.Control {
		role, old = "witness", c.Witnesses[0][0].Name
	}
	key := regexp.MustCompile(`[0-9a-f]{64}`).FindString(rig.Must(rig.Run("keygen", "--dir", "new")))
	rig.Must(rig.Run("members", "change", "--owner", "owner", "--out", "change", "--replace", old+"=new,127.0.0.1:9100,"+key))
	rig.Check(exec.Command("cp", "-r", "change/new/.", "new").Run())
	running := rig.Within(5 * time.Second)
	out, err := exec.CommandContext(running, "lockledger", role, "--dir", "new").CombinedOutput()
	if strings.Contains(string(out), "panic:") {
		rig.Wrong("the new node panics: %v", err)
	} else if running.Err() == nil {
		rig.Broken("%v: %s", err, out)
	}
	rig.Right("the new node runs")
}
