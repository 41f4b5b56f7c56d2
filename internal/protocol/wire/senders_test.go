package wire_test

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestTheLargestHonestOpeningFits(t *testing.T) {
	const most = cluster.MaxWitnesses
	v := wire.ViewChange{Roll: make([]wire.Run, most), Order: &wire.Naming{Boots: make([]wire.Run, most)}}
	m := wire.Proposed{Body: codec.Append(nil, &wire.Body{ViewChanges: slices.Repeat([]wire.ViewChange{v}, most)})}
	if !m.Opens() || len(m.Body) > wire.MaxOpening {
		t.Errorf("a new-view batch has %d bytes, and is taken for one: %v", len(m.Body), m.Opens())
	}
}
