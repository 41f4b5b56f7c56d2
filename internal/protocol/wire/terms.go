package wire

import (
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// A shard cannot remember every Once id, so an id that it does not know is either new or forgotten.
// Terms tell the shard how old the id can be, and the shard refuses the request unless it is sure that the id is new.

// Terms go with one Once id of a request.
type Terms struct {
	// Issued is when a dated id's job was issued, in Unix nanoseconds. It is zero for an undated id.
	Issued int64
	// Since is only for an undated id under rules 3. Later rules forget none, and clients leave it zero.
	Since Since
}

// Since is the earliest moment at which a spending of an undated id must still stop the request.
// It is given as a time before a certified batch of the id's shard, so that it rests on no clock's time of day.
type Since struct {
	Batch  uint64 // zero for the start of the log
	Before time.Duration
	// Call says that this is when the call began. The shard then goes a retention further back, since only it knows which one was in force.
	Call bool
}

// MaxAhead is how far a date may be ahead of the log's time.
const MaxAhead = time.Minute

// TracedFor is how long a busy shard can still tell which ids it has forgotten.
const TracedFor = 10 * time.Minute

// NoWindow is what an Apply cites in order to wait without limit.
const NoWindow = math.MaxUint64

// Code implements codec.Format.
func (t *Terms) Code(c *codec.Coder) {
	if codec.U64(c, &t.Issued); t.Issued == 0 {
		codec.U64(c, &t.Since.Batch)
		codec.U64(c, &t.Since.Before)
		c.Bool(&t.Since.Call)
	}
	c.Require(t.Issued >= 0 && t.Since.Before >= 0, "a negative time")
}

// withTerms is the bit of an operation's first byte that says that terms follow the operation.
const withTerms = 0x80

// IDs counts the Once ids among the claims. They sort first.
func IDs(claims []Claim) (n int) {
	for n < len(claims) && IsOnce(claims[n].Name) {
		n++
	}
	return n
}

func (op *Op) codeTerms(c *codec.Coder) {
	ids := IDs(op.Claims)
	for c.Reading() && len(op.Terms) < ids {
		op.Terms = append(op.Terms, Terms{})
	}
	switch op.Verb {
	case Acquire, Try, Pin, TryPin, Apply, Look:
		c.Require(ids > 0 && len(op.Terms) == ids, "not one set of terms for each Once id")
	default:
		c.Require(false, "terms with a verb that takes none")
	}
	for i := range op.Terms {
		op.Terms[i].Code(c)
	}
}
