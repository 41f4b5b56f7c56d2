package members

import (
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// chain is one shard's hand-overs in order. Only the last has its File, since that includes the others'.
// With all of them, a chain would grow by the square of its length.
type chain []wire.HandOver

// with returns a copy of the chain that ends with h. Messages on their way may share the old one.
func (c chain) with(h *wire.HandOver) chain {
	longer := append(slices.Clone(c), *h)
	if len(c) > 0 {
		longer[len(c)-1].File = nil
	}
	return longer
}

// last returns nil for an empty chain.
func (c chain) last() *wire.HandOver {
	if len(c) == 0 {
		return nil
	}
	return &c[len(c)-1]
}

// endOf returns the position of the hand-over that ends a set, or -1.
func (c chain) endOf(set uint32) int {
	return slices.IndexFunc(c, func(h wire.HandOver) bool { return h.Header.Epoch.Set() == set })
}

// past returns the position of the last hand-over that ends a set or an earlier one, or -1.
func (c chain) past(set uint32) int {
	i := len(c) - 1
	for i >= 0 && c[i].Header.Epoch.Set() > set {
		i--
	}
	return i
}

// whole returns the ith hand-over with its File, given the file of the last.
func (c chain) whole(i int, newest *cluster.File) (_ *wire.HandOver, err error) {
	h := c[i]
	if i == len(c)-1 {
		return &h, nil
	}
	f := newest.At(c[i+1].Header.Epoch)
	if f == nil {
		return nil, errors.New("the last hand-over's file lacks an earlier one's")
	}
	h.File, err = f.Marshal()
	return &h, err
}
