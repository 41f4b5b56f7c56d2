package shell

import (
	"errors"
	"net"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func (*probe) HandOver(set uint32) *wire.HandOver {
	return &wire.HandOver{Header: wire.Header{Rules: wire.Rules, Epoch: cluster.FirstEpoch(set)}}
}

func TestARetiredClientGetsNoLinkAndOnlyTheHandOversOfItsOwnTime(t *testing.T) {
	n := newNetwork(t)
	heir := n.ChangeOwner()
	retiring := heir.Change(func(f *cluster.File) { f.Issuers = nil })
	later := retiring.Change(func(*cluster.File) {})
	socket := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	if err := n.start(later.Client(cluster.Gateway, 0)).shell.serve(socket); err != nil {
		t.Fatal(err)
	}
	for trusted, owed := range map[*cluster.File]bool{heir.File: true, retiring.File: false} {
		old := *n.Client(cluster.Worker, 0)
		old.File = trusted
		_, _, err := DialGateway(t.Context(), &old, 0, socket.Addr().String())
		proof, proved := errors.AsType[*farewellError](err)
		if !errors.Is(err, ErrDenied) || proved != owed || proved && proof.handOver.Header.Epoch.Set() != trusted.Set() {
			t.Errorf("for set %d it gets %v, and a proof: %v", trusted.Set(), err, proved)
		}
	}
}
