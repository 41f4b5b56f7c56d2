// Sends one frame with a reader's key, citing the batch that is its argument. Its first request reads "x", and has number 1.
// Its second names the Once id pay-7, and is refused.
package main

import (
	"context"
	"os"
	"strconv"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func get(number int, name string) []byte {
	return codec.Append(nil, &wire.Op{Verb: wire.Get, Number: uint64(number), Claims: []wire.Claim{{Mode: lock.Shared, Name: []byte(name)}}})
}

func main() {
	second := 1
	if rig.Control {
		second = 2
	}
	me := rig.Must(profiles.LoadMember("c/reader"))
	f := &wire.Frame{
		Number: 1, Sent: time.Now().UnixNano(), Ops: append(get(1, "x"), get(second, wire.OncePrefix+"pay-7")...),
		Start: &wire.Start{
			Cluster: me.File.ID, Short: 7, Signer: me.Credential.Key, Cited: uint64(rig.Must(strconv.Atoi(os.Args[1]))),
			Lease: wire.MinLease, Role: me.Credential.Role, Enrolment: me.Credential.Signature,
		},
	}
	f.Sign(me.Key)
	c := rig.Must(shell.Dial(context.Background(), me, 0, core.Coordinator(0)))
	defer c.Close()
	rig.Check(c.Send(&wire.Hello{Session: f.Session}))
	rig.Check(c.Send(f))
	time.Sleep(500 * time.Millisecond)
}
