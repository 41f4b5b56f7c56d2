package evidence

import (
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Particulars are what a witness or a worker gives with an accusation.
// Those that the charge has no use for are zero.
type Particulars struct {
	// Header is the batch in question. The accused must have signed it, in the
	// accusation's shard and epoch.
	Header  *wire.Header
	Session wire.SessionID
	Number  uint64 // of a frame, a ticket or another shard's batch
	Record  []byte
	Delay   time.Duration
}

// Code implements codec.Format.
func (a *Particulars) Code(c *codec.Coder) {
	codec.Optional(c, &a.Header, (*wire.Header).Code)
	a.Session.Code(c)
	codec.U64(c, &a.Number)
	c.Bytes(&a.Record)
	codec.U64(c, &a.Delay)
	c.Require(len(a.Record) <= wire.MaxName, "name too long")
}

// Cite adds h to the particulars, if it is fit to go with the accusation.
func (a *Particulars) Cite(f *cluster.File, accusation Accusation, h wire.Header) {
	a.Header = &h
	if !a.bearsOn(f, accusation) {
		a.Header = nil
	}
}

func (a *Particulars) bearsOn(f *cluster.File, accusation Accusation) bool {
	return a.Header == nil || Against(a.Header, accusation.Charge) == accusation && verify.Header(f, a.Header) == nil
}

// deed completes "The coordinator ...".
func (a *Particulars) deed(charge Charge) string {
	delay, on := a.Delay.Round(time.Millisecond), ""
	if len(a.Record) > 0 {
		on = fmt.Sprintf(" on %q", a.Record)
	}
	switch charge {
	case WrongResult:
		return "signed a batch whose entries are not those that the lock rules give for its body"
	case HeldWrite:
		return fmt.Sprintf("left session %v's request to write%s unstamped for %v after a witness had offered it", a.Session, on, delay)
	case WithheldFrame:
		return fmt.Sprintf("left frame %d of session %v unstamped for %v after a witness had offered it, and went on with later batches", a.Number, a.Session, delay)
	case WithheldExpiry:
		return fmt.Sprintf("let session %v keep its locks for %v after a majority of witnesses had found it silent", a.Session, delay)
	case WithheldOutcome:
		return fmt.Sprintf("left another shard's certified word on a transfer, from that shard's batch %d, unstamped for %v", a.Number, delay)
	case WithheldRoom:
		return fmt.Sprintf("kept out of the log for %v what a majority of witnesses had said of their memory or disk", delay)
	case UnknownSet:
		return fmt.Sprintf("stamped another shard's outcome under version %d of the cluster file, which a witness did not know to be in force %v later", a.Number, delay)
	case Usurped:
		return "signed a header in an epoch that another coordinator leads"
	case BadReply, BadGateway:
		return fmt.Sprintf("sent session %v a reply%s that fails its checks", a.Session, on)
	case BadAgent:
		return fmt.Sprintf("answered a call%s with a proof that fails its checks", on)
	case FalseBundle:
		return fmt.Sprintf("carried a frame with a false signature, in bundle %d of session %v", a.Number, a.Session)
	case WrongReply:
		return fmt.Sprintf("sent session %v a certified reply%s that does not fit what it had asked for and been given", a.Session, on)
	case KeptBack:
		return fmt.Sprintf("sent session %v later entries without those before them", a.Session)
	case VoidReceipt:
		return fmt.Sprintf("gave session %v a receipt for ticket %d%s that the certified log does not have", a.Session, a.Number, on)
	}
	return "sent a batch that cannot follow the log"
}
