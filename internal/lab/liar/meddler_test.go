package liar

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type sentTo struct {
	core.Env
	peers []core.Peer
}

func (*sentTo) SetRoster(*core.Roster)              {}
func (e *sentTo) Send(to core.Peer, _ wire.Message) { e.peers = append(e.peers, to) }

func TestALateMessageToAServerThatHasLeftIsDropped(t *testing.T) {
	sent, worker := new(sentTo), core.Peer{Role: cluster.Worker, N: 9}
	env := &forgiving{Env: sent}
	env.SetRoster(&core.Roster{Witnesses: make([]cluster.Node, 3)})
	for _, to := range []core.Peer{core.Witness(2), core.Witness(3), worker} {
		env.Send(to, new(wire.Plea))
	}
	if want := []core.Peer{core.Witness(2), worker}; !slices.Equal(sent.peers, want) {
		t.Errorf("sent to %v, want %v", sent.peers, want)
	}
}
