// This uses the key in a coordinator's folder to send each witness one message of 63 MiB, which no witness has a use for.
// It is a parcel of deletions, each two bytes long. In the control it is a parcel of long values.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	me := rig.Must(profiles.LoadMember(os.Args[1]))
	fact := wire.Fact{Kind: wire.Committed}
	for i := range wire.MaxRecords {
		fact.Writes = append(fact.Writes, wire.Write{Claim: uint16(i), Delete: true})
	}
	if rig.Control {
		fact.Writes = []wire.Write{{Value: make([]byte, wire.MaxValue)}}
	}
	facts := slices.Repeat([]wire.Fact{fact}, 63<<20/len(codec.Append(nil, &fact)))
	m := &wire.Carried{Parcel: wire.Parcel{Facts: facts}, Headers: make([]wire.Header, 1)}
	for n := range me.File.Shards[0].Witnesses {
		c, err := shell.Dial(context.Background(), me, 0, core.Witness(n))
		if err == nil {
			err = c.Send(m)
		}
		fmt.Printf("sent to witness %d: %v\n", n, err)
		time.Sleep(4 * time.Second)
	}
}
