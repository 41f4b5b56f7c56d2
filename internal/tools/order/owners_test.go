package order

import (
	"bytes"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAFormerOwnerRevokesJustWhileAShardLags(t *testing.T) {
	old := cluster.Generate(1, 3, 1, 2)
	next := old.ChangeOwner()
	operator := next.Client(cluster.Operator, 0)
	operator.Trust = cluster.NewTrust([]*cluster.File{next.File, old.File})
	read := func(by *cluster.Fixture) (wire.Op, error) {
		var text bytes.Buffer
		if err := WriteRevocation(&text, by.File, by.File.Revoke(by.Owner, old.Client(cluster.Worker, 0).Key.Public())); err != nil {
			t.Fatal(err)
		}
		order, err := ReadForAnyShard(&text, operator, ReadRevocation)
		return wire.RevokeOp(0, next.File, order), err
	}
	for shard, owner := range []*cluster.Fixture{next, old} {
		if op, err := read(owner); err != nil || wrongOwner(operator, shard, &op) != nil || wrongOwner(operator, 1-shard, &op) == nil {
			t.Errorf("the order of shard %d's owner should count there alone: %v", shard, err)
		}
	}
	operator.Adopt(1, next.File)
	if _, err := read(old); err == nil {
		t.Error("the former owner's order counts after the change")
	}
}
