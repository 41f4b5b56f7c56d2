package shell

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestWhatNoHonestPeerSendsIsSkipped(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	r, set := rosterOf(w.shell.member, 0), make(chan struct{})
	r.Dismissed = []sig.PublicKey{n.Coordinator(1).Credential.Key}
	w.loop.Do(func() { w.env.SetRoster(r); close(set) })
	<-set
	listed, dismissed := n.dial(n.Coordinator(0), core.Witness(0)), n.dial(n.Coordinator(1), core.Witness(0))
	parcel := &wire.Carried{Headers: make([]wire.Header, 1)}
	fact := wire.Fact{Kind: wire.Committed, Writes: wire.PackWrites([]wire.Write{{Value: make([]byte, wire.MaxValue)}})}
	long := &wire.Carried{Headers: parcel.Headers, Parcel: wire.Parcel{Facts: slices.Repeat([]wire.Fact{fact}, wire.MaxBody/wire.MaxValue)}}
	for name, c := range map[string]struct {
		from    *Conn
		m       wire.Message
		arrives bool
	}{
		"a witness's parcel":          {n.dial(n.Witness(1), core.Witness(0)), parcel, true},
		"a parcel that fits no batch": {n.dial(n.Witness(2), core.Witness(0)), long, false},
		"a worker's parcel":           {n.dial(n.Client(cluster.Worker, 0), core.Witness(0)), parcel, false},
		"a coordinator's parcel":      {listed, parcel, false},
		"a coordinator's long list":   {listed, &wire.Named{Frames: make([]wire.FrameName, 1<<14)}, false},
		"a coordinator's delivery":    {listed, new(wire.Delivery), false},
		"a coordinator's receipt":     {listed, new(wire.Receipt), false},
		"a coordinator's proposal":    {listed, &wire.Proposed{Body: make([]byte, wire.MaxBody)}, true},
		"a dismissed one's proposal":  {dismissed, new(wire.Proposed), false},
		"a dismissed one's offer":     {dismissed, new(wire.Offer), true},
	} {
		if err := c.from.Send(c.m, new(wire.Hello)); err != nil {
			t.Fatal(err)
		}
		if _, skipped := next(t, w.got).m.(*wire.Hello); skipped == c.arrives {
			t.Fatalf("%s is skipped: %v", name, skipped)
		} else if !skipped {
			next(t, w.got)
		}
	}
}
