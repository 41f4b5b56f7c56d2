package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// First bytes of what is hashed into trees. An entry's is 0x10 or more, and a wide tree's nodes take 1 and 2.
const (
	tagOutcome = 0x03
	tagEcho    = 0x04
	tagSight   = 0x05
	tagStamp   = 0x20
	tagParcel  = 0x21
)

// Stamp starts a part: where the session stands after the batch.
type Stamp struct {
	Session    SessionID
	Seq        uint64   // parts so far, this one included
	Prev       sig.Hash // of the session's previous part
	Generation uint32   // expiries so far
	Frame      uint64   // the last frame accepted
	Digest     sig.Hash // of that frame
	Renewed    uint64   // the last frame that renewed the lease
}

// StampSize is the length of a Stamp's encoding.
const StampSize = 133

// Code implements codec.Format.
func (s *Stamp) Code(c *codec.Coder) {
	c.Tag(tagStamp)
	s.Session.Code(c)
	s.standing(c)
}

func (s *Stamp) standing(c *codec.Coder) {
	codec.U64(c, &s.Seq)
	c.Fixed(s.Prev[:])
	codec.U32(c, &s.Generation)
	codec.U64(c, &s.Frame)
	c.Fixed(s.Digest[:])
	codec.U64(c, &s.Renewed)
}

// PartHash is the hash of a part with this stamp and this root of its items. It
// is the part's leaf in its batch's tree, and the next part's Prev.
func (s *Stamp) PartHash(items sig.Hash) sig.Hash {
	return hash(func(c *codec.Coder) {
		s.Code(c)
		c.Fixed(items[:])
	}, merkle.Leaf)
}

// Answer is how an operation ended without touching a record.
type Answer uint8

// The answers. Each follows from the rules, never from a choice.
const (
	Done       Answer = iota + 1 // an eviction or revocation took effect, or a Once id is not spent
	Busy                         // a Try would have had to wait
	NotOpen                      // no such request, or no such session to evict
	Denied                       // the role forbids it, or the session is barred
	Overloaded                   // the session or its key takes too much, or the record has too many tickets
	Nonsense                     // the operation breaks the format or the rules
	Orphaned                     // the pin is an orphan; or, at home, one of the transfer's pins was and has been aborted
	Spent                        // the Once id has been committed
	Refused                      // the Once id's job has been refused for its conditions, or a revocation has no successor left
	Reused                       // the Once id is that of another job
	Late                         // the Apply has not run within its window
	TooLarge                     // the records' values are more than one Get may have
	Full                         // the writes would make a full shard grow; or, before a pin's entries, they must not; or no room to remember an eviction

	CalledOff // the Once id's job has been called off
	Failed    // the Once id's job has run and failed
	TooOld    // the dated id is unknown, and no later than one that has been forgotten
	Ahead     // the id's date is over MaxAhead ahead of the log's time
	Forgotten // the undated id is unknown, and may have been forgotten; from rules 4 only a call-off is told so
	Frozen    // the shard is frozen or sealed, and draws no ticket
	Stale     // the request of a CommitIf does not hold those values, and stays open
	Forbidden // a name is outside the prefixes of the session's credential
	Expired   // the session's credential has expired; for GuestOp, it is also barred

	NoRoomForID // the shard is full, and the request would hold a new Once id
	NeedsDate   // the Once id is new and undated, and the shard has as many of those as it keeps
	Forfeited   // unasked: the session's rights no longer allow this lock, which it must release

	lastAnswer = Forfeited
)

// In reports whether batches under the given rules can have the answer.
func (a Answer) In(rules uint16) bool {
	switch {
	case a > Forfeited:
		return rules > EarlierDeliveryRules
	case a >= NoRoomForID:
		return GrantedIDsHaveRoom.In(rules)
	}
	return a < CalledOff || IDEndings.In(rules)
}

// Outcome is the item that gives an Answer.
type Outcome struct {
	Op     uint64
	Answer Answer
}

const outcomeSize = 10

// Code implements codec.Format.
func (o *Outcome) Code(c *codec.Coder) {
	c.Tag(tagOutcome)
	codec.U64(c, &o.Op)
	codec.U8(c, &o.Answer)
	c.Require(o.Answer >= Done && o.Answer <= lastAnswer, "unknown answer")
}

// GuestOp is no request's number. NotOpen for it warns a session that it may be forgotten after seconds of silence.
// Overloaded for it says that no node has the session's earlier parts any more.
// Busy says that a grant waits until the session has acknowledged its parts.
const GuestOp = 0
