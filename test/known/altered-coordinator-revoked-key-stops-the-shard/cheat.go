//go:build ignore

package coordinator

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Five times a second, this coordinator sends each witness one unsigned proposal for a later epoch, whose body is 11 MiB of tiny items.
// In the control the proposal names no leader, so the witnesses read the same bytes and drop them.

type cheat struct {
	body   []byte
	sendAt time.Duration
}

func (a *altered) lead() {}

func (a *altered) heard(core.Peer, wire.Message) {
	if !Cheating.Load() || a.env.Now() < a.sendAt {
		return
	}
	if a.body == nil {
		fact := wire.Fact{Kind: wire.Committed}
		for i := range wire.MaxRecords {
			fact.Writes = append(fact.Writes, wire.Write{Claim: uint16(i), Delete: true})
		}
		parcel := wire.Parcel{Facts: slices.Repeat([]wire.Fact{fact}, 11<<20/len(codec.Append(nil, &fact)))}
		a.body = codec.Append(nil, &wire.Body{Carried: []wire.Carried{{Parcel: parcel, Headers: make([]wire.Header, 1)}}})
	}
	p := wire.Proposal{Rules: wire.Rules, Shard: a.Shard, Epoch: a.promised + 1000, Index: 1}
	if a.sendAt = a.env.Now() + 200*time.Millisecond; !control {
		p.Leader = a.self.Key
	}
	for n := range a.witnesses {
		if !a.env.Backlogged(core.Witness(n)) {
			a.env.Send(core.Witness(n), &wire.Proposed{Proposal: p, Body: a.body})
		}
	}
}
