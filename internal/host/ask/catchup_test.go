package ask_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// teller has one hand-over, which leads to set.
type teller struct {
	server
	handOver *wire.HandOver
	set      uint32
}

func (s teller) Receive(from core.Peer, m wire.Message) {
	if m.(*wire.FetchHandOver).Set < s.set {
		s.env.Send(from, s.handOver)
	} else {
		s.env.Send(from, &wire.NoHandOver{Set: s.set})
	}
}

func TestACommandCatchesUpFromAFileThatAShardHasSkipped(t *testing.T) {
	t.Parallel()
	x, port := cluster.Generate(1, 3, 1, 2), listen(t)
	x.File = x.File.WithAddresses(func(n cluster.Node) string {
		if n.Key == x.Witness(0).Credential.Key {
			return port.Addr().String()
		}
		return listen(t).Addr().String() // where nobody answers
	})
	x.File.Sign(x.Owner)
	skipped := x.ChangeOwner()
	last := skipped.ChangeOwner()
	handOver := ledgertest.NewShard(t, x, 1).HandOver(last)
	witness := x.Witness(0)
	witness.File = last.File
	sh := shell.New(witness, nil)
	t.Cleanup(sh.Close)
	sh.Run(1, func(env core.Env) core.Core { return teller{server{env}, handOver, last.File.Set()} })
	port.Close()
	if err := sh.Listen(); err != nil {
		t.Fatal(err)
	}
	for range 60 { // each gives up after a second of silence
		if ask.CatchUpIn(t.Context(), skipped.Client(cluster.Reader, 0), 1).File.Set() == last.File.Set() {
			return
		}
	}
	t.Error("it stays with the skipped file")
}
