package node

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestOnlyAMovedNodeStartsWithoutItsAddress(t *testing.T) {
	f := cluster.Generate(1, 3, 1, 1).Change(func(f *cluster.File) { f.Shards[0].Witnesses[0].Address = "mistyped.invalid:1" }).ChangeOwner().File
	moved, unmoved := f.Shards[0].Witnesses[0].Key, f.Shards[0].Witnesses[1].Key
	lacking := fmt.Errorf("bind: %w", syscall.EADDRNOTAVAIL)
	if !misplaced(f, moved, lacking) || misplaced(f, unmoved, lacking) || misplaced(f, moved, errors.New("in use")) {
		t.Error("it should start just if an order has given it an address that its host lacks")
	}
}

func TestListenFollowsAMoveUnlessItIsTranslated(t *testing.T) {
	fixture := cluster.Generate(1, 3, 1, 1)
	for _, address := range []string{"a:1", "b:1", "c:2"} {
		fixture = fixture.Change(func(f *cluster.File) { f.Shards[0].Witnesses[0].Address = address })
	}
	for flag, want := range map[string]string{"a:1": "c:2", "c:2": "c:2", "0.0.0.0:1": "0.0.0.0:2", ":2": ":2", "inner:9": "inner:9"} {
		if got := followMoves(flag, fixture.File, fixture.File.Shards[0].Witnesses[0]); got != want {
			t.Errorf("--listen %s leads to %s, not %s", flag, got, want)
		}
	}
}
