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
