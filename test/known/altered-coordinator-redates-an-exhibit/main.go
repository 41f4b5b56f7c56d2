// "pay" is the worker. "swap IN OUT" is the exhibit's maker, who needs no key: it gives the job's part the saved certificate.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx := context.Background()
	if os.Args[1] == "pay" {
		c := rig.Worker()
		rig.Cheat(true)
		began := time.Now().UTC()
		rig.Must(c.Apply(ctx, lockledger.Add("a", -25), lockledger.Add("b", 25), lockledger.Once("pay-7")))
		fmt.Printf("The worker called at %s, and had its answer %v later.\n", began.Format("15:04:05.000"), time.Since(began).Round(time.Millisecond))
		time.Sleep(4 * time.Second)
		rig.Check(c.Close())
		rig.Cheat(false)
		return
	}
	var e exhibit.Exhibit
	rig.Check(codec.Decode(rig.Must(os.ReadFile(os.Args[2])), &e))
	p := &e.Parts[0]
	p.Headers = p.Headers[:1]
	rig.Check(codec.Decode(rig.Must(os.ReadFile("certificate")), &p.Certificate))
	rig.Check(os.WriteFile(os.Args[3], codec.Append(nil, &e), 0o644))
}
