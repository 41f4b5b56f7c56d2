// The standby is killed, and then the leader. 15 s later Open succeeds. CONTROL=1 kills none.
//
// Symptom: ^WRONG: with every coordinator dead for 15 s, Open succeeded
// Seconds: 25
package main

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	ll "github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	c := rig.Deploy(3, 1)
	rig.Must(rig.Open().Apply(context.Background(), ll.Add("a", 1)))
	if !rig.Control {
		standby, leader := c.Coordinators[:1], c.Coordinators[1:]
		var status struct{ Shards []struct{ Leader string } }
		rig.Check(json.Unmarshal([]byte(rig.Must(rig.Run("status", "--json"))), &status))
		if status.Shards[0].Leader != leader[0].Name {
			standby, leader = leader, standby
		}
		standby.Kill()
		time.Sleep(2 * time.Second)
		leader.Kill()
	}
	time.Sleep(15 * time.Second)
	client, err := ll.Open(context.Background(), "worker", rig.Quiet)
	if errors.Is(err, ll.ErrUnavailable) && !rig.Control {
		rig.Right("Open gave ErrUnavailable")
	}
	rig.Check(err)
	if _, err = client.Get(rig.Within(5*time.Second), "a"); err != nil {
		rig.Wrong("with every coordinator dead for 15 s, Open succeeded; the first call gave %v", err)
	}
	rig.Right("Open succeeded, and the cluster serves")
}
