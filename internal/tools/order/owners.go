package order

import (
	"bytes"
	"fmt"
	"io"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is for a change of the owner's key that some shards have yet to take up. Each obeys the owner in its own file.

// ReadForAnyShard returns what read makes of an order under the newest file, or else under that of a shard which lags.
func ReadForAnyShard[T any](r io.Reader, member *cluster.Member, read func(io.Reader, *cluster.File) (T, error)) (order T, err error) {
	text, err := io.ReadAll(io.LimitReader(r, maxFileBytes))
	if err != nil {
		return order, err
	}
	order, err = read(bytes.NewReader(text), member.File)
	for shard := 0; err != nil && shard < len(member.File.Shards); shard++ {
		if former, err := read(bytes.NewReader(text), member.In(uint16(shard)).File); err == nil {
			return former, nil
		}
	}
	return order, err
}

// wrongOwner says why a shard denies an order, if that is because its own owner has not signed it.
func wrongOwner(member *cluster.Member, shard int, op *wire.Op) error {
	f := member.In(uint16(shard)).File
	if op.Revocation != nil && !f.Ordered(*op.Revocation) || op.Freeze != nil && !f.OrderedFreeze(*op.Freeze) || op.Credential != nil && !f.FromOwner(*op.Credential) {
		return fmt.Errorf("shard %d runs version %d of the cluster file; sign the order with that one's owner too, whose key is %.16s", shard, f.Version, f.Owner)
	}
	return nil
}
