package feed

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// FrozenTopic asks a witness for records of a frozen shard, which grants no lock to read them under. Its argument is Wanted.
const FrozenTopic = "frozen"

// MaxWanted keeps the answer to a few megabytes.
const MaxWanted = 64

// Wanted is the names of records.
type Wanted [][]byte

// Code implements codec.Format.
func (w *Wanted) Code(c *codec.Coder) {
	c.ByteLists((*[][]byte)(w))
	c.Require(len(*w) <= MaxWanted, "too many names")
}

// Frozen answers a query on FrozenTopic. It is empty unless the shard is frozen with no lock held.
type Frozen struct {
	Tip     wire.Position `json:"tip"`     // which need not be certified
	Records []Write       `json:"records"` // those that have a value then, as New
}
