package wire

import "github.com/lockledger/lockledger/internal/base/codec"

// Turn places an Apply in a line of jobs that must run in order, though all are sent at once. The zero Turn is in no line.
// A job after the first is answered Busy, unless its session's job just before it has ended as it was asked.
type Turn struct {
	Line  uint64 // drawn at random
	Place uint32 // from zero
}

// Code implements codec.Format.
func (t *Turn) Code(c *codec.Coder) {
	codec.U64(c, &t.Line)
	codec.U32(c, &t.Place)
	c.Require(t.Line != 0, "a turn in no line")
}

// InTurn reports whether the operation is an Apply with a Turn.
func (op *Op) InTurn() bool { return op.Verb == Apply && op.Plan != nil && op.Plan.Turn.Line != 0 }
