package evidence

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// Charge is what a coordinator is said to have done.
type Charge uint8

// The charges of a finding. Their numbers are signed, and format 1 used those between.
const (
	WrongResult Charge = 1 // a batch's entries are not those that the rules give
	WrongBatch  Charge = 3 // a batch fails in some other way that is no proof
	Usurped     Charge = 7 // it signed a header in another's epoch
)

// The charges of a report. Their numbers are signed.
const (
	BadReply    Charge = iota + 32 // a delivery fails its checks, and is no proof
	WrongReply                     // a certified delivery does not fit the worker's own requests and parts
	KeptBack                       // a delivery skips one of the session's parts
	VoidReceipt                    // a receipt was not honoured
	BadGateway                     // a gateway passed on a false reply. The accused is its key, and no coordinator's
	BadAgent                       // an agent gave a false answer. The accused is its key
	endReports
)

// FalseBundle is the charge of a witness's report, which has the form of a delay record: a gateway's bundle
// has a frame whose signature is false. The accused is the gateway's key. Its number is signed.
const FalseBundle Charge = 40

// accuses names who is charged, unless that is a coordinator.
func (c Charge) accuses() string {
	switch c {
	case BadGateway, FalseBundle:
		return "gateway"
	case BadAgent:
		return "agent"
	}
	return ""
}

// OvertakenWrite stands for the charge of an Overtaking, which makes none. It is not encoded.
const OvertakenWrite Charge = 96

// The charges of a delay record. Their numbers are signed.
const (
	HeldWrite       Charge = iota + 48 // an offered write held batches that overtook it, or were cut by a leader that had it
	WithheldFrame                      // an offered frame stayed unstamped
	WithheldExpiry                     // f+1 silence notices had no effect
	WithheldOutcome                    // another shard's certified word on a transfer stayed unstamped
	WithheldRoom                       // f+1 notices that the shard is full, or no longer is, had no effect
	noDelay                            // released vectors have this number as no charge
	UnknownSet                         // a batch had another shard's outcome under a cluster file that did not reach the witness
	endDelays
)

// The charges of a proof. They follow from its content, and are not encoded.
const (
	Forked Charge = iota + 64
	JumpedQueue
	PassedOver
	Conflict
	StaleValue
	FalseCertificate
	FalseEntry
	FalseDelivery
	Reordered
	ForgedFrame
	ForgedNotice
	ForgedOutcome
	FalseOpening
	FalseReceipt
)

// Retired is added to a charge's number in format 1, to stand for one that today's format lacks or makes with another kind of evidence.
const Retired Charge = 128

var chargeNames = []string{
	WrongResult: "wrong-result", WrongBatch: "wrong-batch", Usurped: "usurped",

	BadReply: "bad-reply", WrongReply: "wrong-reply", KeptBack: "kept-back", VoidReceipt: "void-receipt", BadGateway: "bad-gateway",
	BadAgent: "bad-agent", FalseBundle: "false-bundle",

	HeldWrite: "held-write", WithheldFrame: "withheld-frame", WithheldExpiry: "withheld-expiry", WithheldOutcome: "withheld-outcome",
	WithheldRoom: "withheld-room", UnknownSet: "unknown-set",

	Forked: "fork", JumpedQueue: "jumped-queue", PassedOver: "passed-over", Conflict: "conflict", StaleValue: "stale-value",
	FalseCertificate: "false-certificate", FalseEntry: "false-entry", FalseDelivery: "false-delivery", Reordered: "reordered",
	ForgedFrame: "forged-frame", ForgedNotice: "forged-notice", ForgedOutcome: "forged-outcome",
	FalseOpening: "false-opening", FalseReceipt: "false-receipt",

	OvertakenWrite: "overtaken-write",

	Retired + 2: "wrong-frame", Retired + 4: "withheld-frame", Retired + 5: "withheld-expiry", Retired + 6: "late-writes",
	Retired + 8: "withheld-outcome", Retired + 36: "overtaken", Retired + 77: "false-batch",
}

// Kind is the kind of evidence that makes the charge.
func (c Charge) Kind() Kind {
	c %= Retired
	switch {
	case c == OvertakenWrite:
		return KindOvertaking
	case c >= Forked:
		return KindProof
	case c >= HeldWrite:
		return KindDelay
	case c >= BadReply:
		return KindReport
	}
	return KindFinding
}

func (c Charge) String() string {
	if int(c) >= len(chargeNames) || chargeNames[c] == "" {
		return fmt.Sprintf("charge %d", uint8(c))
	}
	return chargeNames[c]
}

// MarshalText writes the charge's name.
func (c Charge) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a charge's name.
func (c *Charge) UnmarshalText(text []byte) error {
	n := slices.Index(chargeNames, string(text))
	if n <= 0 {
		return fmt.Errorf("there is no charge %q", text)
	}
	*c = Charge(n)
	return nil
}

var provenBy = []struct {
	err    error
	charge Charge
}{
	{lock.ErrJumped, JumpedQueue}, {lock.ErrPassedOver, PassedOver}, {lock.ErrConflict, Conflict},
	{verify.ErrCarried, ForgedOutcome}, // which may wrap ErrCertificate
	{verify.ErrValue, StaleValue}, {verify.ErrCertificate, FalseCertificate}, {verify.ErrOrder, Reordered},
	{verify.ErrFrame, ForgedFrame}, {verify.ErrNotice, ForgedNotice}, {verify.ErrNewView, FalseOpening},
}

// chargeFor names a failed check.
func chargeFor(err error, otherwise Charge) Charge {
	for _, p := range provenBy {
		if errors.Is(err, p.err) {
			return p.charge
		}
	}
	return otherwise
}
