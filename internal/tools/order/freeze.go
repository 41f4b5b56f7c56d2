package order

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// freezeFile carries an order to freeze, thaw or seal from the owner's offline machine.
type freezeFile struct {
	Cluster sig.Hash `json:"cluster"`
	cluster.Freeze
}

// EncodeFreeze returns an order as JSON. It holds no secret.
func EncodeFreeze(f *cluster.File, z cluster.Freeze) ([]byte, error) {
	text, err := json.MarshalIndent(freezeFile{f.ID, z}, "", "  ")
	return append(text, '\n'), err
}

// ReadFreeze returns an order only if the cluster's owner signed it.
func ReadFreeze(r io.Reader, f *cluster.File) (cluster.Freeze, error) {
	var file freezeFile
	switch err := json.NewDecoder(io.LimitReader(r, maxFileBytes)).Decode(&file); {
	case err != nil || file.Number == 0:
		return file.Freeze, errors.New("not an order from `lockledger freeze --out` or `lockledger thaw --out`")
	case file.Cluster != f.ID:
		return file.Freeze, errors.New("not an order for this cluster")
	case !f.OrderedFreeze(file.Freeze):
		return file.Freeze, errors.New("the order does not carry the present owner's signature")
	}
	return file.Freeze, nil
}

// Freeze hands an order to every shard, and returns nil once each has certified that it is complete. It is safe to repeat.
func Freeze(ctx context.Context, member *cluster.Member, z cluster.Freeze) error {
	ops := slices.Repeat([]wire.Op{{Verb: wire.Freeze, Freeze: &z}}, len(member.File.Shards))
	var err error
	if z.State == cluster.Sealed { // the others would wait for ever for a seal that the first refuses
		err = submit(ctx, member, 0, ops[:1])[0]
	}
	if err == nil {
		err = cmp.Or(submit(ctx, member, 0, ops)...)
	}
	switch {
	case errors.Is(err, session.ErrCondition):
		return errors.New("a shard is sealed, or has taken a later order; see `lockledger status`")
	case err != nil:
		return fmt.Errorf("the order is not complete in every shard, and is safe to repeat: %w", err)
	}
	return nil
}
