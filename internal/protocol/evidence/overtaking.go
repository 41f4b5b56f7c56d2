package evidence

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Overtaking is a worker's record that the log has a later request ahead of its write.
// It accuses nobody, since a slow link looks the same as a cheat.
type Overtaking struct {
	// Receipt is the entry that drew the write's ticket. Of its content it has only the name, which so rests on the worker's word.
	Receipt wire.Shown
	Trip
	// Count is how many tickets it stands for: it is the worst of those that the session got within a second.
	Count     uint32
	Signature sig.Signature // by the key that opened the session
}

// Trip is when a write was called, when the frame that drew its ticket was sent, and when its receipt came.
// They are Unix nanoseconds, on the clock of the session's frames.
type Trip struct{ Called, Sent, Answered int64 }

// Lead is how long after the call the latest request ahead of the write was sent. Unless it is exact, it is only the most that this can be:
// a record keeps just its latest send time, so the write's own or a postdated one hides the others.
func (t Trip) Lead(receipt *wire.Item) (lead time.Duration, exact bool) {
	latest := receipt.After.LatestSend
	if latest <= t.Sent && receipt.Kind.Grants() {
		latest = receipt.Predecessor.After.LatestSend
	}
	own := latest == t.Sent || latest == t.Sent+wire.BehindPeek
	return time.Duration(min(max(latest, t.Called), t.Answered) - t.Called), !own && latest <= t.Answered
}

// Sign completes the record.
func (e *Overtaking) Sign(worker *cluster.Member) {
	e.Signature = worker.Key.Sign(e.digest(worker.File))
}

func (e *Overtaking) signed(c *codec.Coder) {
	e.Receipt.Code(c)
	codec.U64(c, &e.Called)
	codec.U64(c, &e.Sent)
	codec.U64(c, &e.Answered)
	codec.U32(c, &e.Count)
	c.Require(0 <= e.Called && e.Called <= e.Sent && e.Sent <= e.Answered, "times out of order")
	c.Require(e.Count > 0, "a count of zero")
}

// Code implements codec.Format.
func (e *Overtaking) Code(c *codec.Coder) {
	e.signed(c)
	c.Fixed(e.Signature[:])
}

func (e *Overtaking) digest(f *cluster.File) sig.Hash {
	return sig.Digest("lockledger/2/overtaking", f.ID, codec.Append(nil, codec.Func(e.signed)))
}

// Magnitude is that of the lead.
func (e *Overtaking) Magnitude() uint8 {
	lead, _ := e.Lead(&e.Receipt.Item)
	return Magnitude(lead)
}

func (e *Overtaking) epoch() wire.Epoch { return e.Receipt.Header.Epoch }

func (e *Overtaking) check(f *cluster.File) (*Verdict, error) {
	r, h, worker := &e.Receipt, &e.Receipt.Header, e.Receipt.Opener.Key
	// The header's own signature is left out, since the leader could spoil the record by garbling it.
	if !sig.Verify(worker, e.digest(f), e.Signature) || verify.Under(r) != nil || verify.Certificate(f, h.Shard, h.Position(f.ID), &r.Certificate) != nil {
		return nil, ErrUnsigned
	}
	lead, exact := e.Lead(&r.Item)
	if !r.Kind.Draws() || r.Mode != lock.Exclusive || lead == 0 {
		return nil, ErrNoCheat
	}
	v := &Verdict{
		Kind: KindOvertaking, Accusation: Accusation{Charge: OvertakenWrite, Shard: h.Shard, Epoch: h.Epoch},
		Batch: h.Index, Record: string(r.Name), Signers: []string{worker.String()},
		RestsOn: fmt.Sprintf("a receipt that a majority of witnesses certified, and for the name, the count and the write's times on the word of the key %v. It accuses nobody.", worker),
	}
	sent, mark := "may have been sent up to", byte(0)
	if exact {
		sent, mark = "was sent", 1
	}
	v.ID = v.Name(f.ID, append(binary.BigEndian.AppendUint64(worker[:], uint64(e.Answered/int64(time.Second))), e.Magnitude(), mark)...)
	v.Summary = fmt.Sprintf("Session %v's write of %q is behind a request that %s %v later (shard %d, epoch %d, batch %d).",
		r.Stamp.Session, r.Name, sent, lead.Round(100*time.Microsecond), h.Shard, h.Epoch, h.Index)
	if e.Count > 1 {
		v.Summary += fmt.Sprintf(" It is the worst of %d within a second.", e.Count)
	}
	return v, nil
}
