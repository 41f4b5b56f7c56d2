package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A proof must be beyond an honest coordinator whatever workers send it and
// whatever fails, so each is one of its own statements that no log could excuse.
// None looks at a header's FileVersion, and none is excused by its Rules, since the accused chooses those.

// proven finishes the verdict on something that h's leader signed.
func proven(f *cluster.File, h *wire.Header, charge Charge, record []byte, deed, signed string) (*Verdict, error) {
	v, err := verdict(f, Against(h, charge), h, deed)
	if err != nil {
		return nil, err
	}
	v.Deposes, v.Signers, v.Record = true, []string{v.Coordinator}, string(record)
	v.RestsOn = fmt.Sprintf("%s's own signature on %s. It needs nobody else's word.", v.Coordinator, signed)
	return v, nil
}

// acquits says why the result of a check convicts nobody, if so.
func acquits(fault error) error {
	switch {
	case fault == nil:
		return ErrNoCheat
	case verify.Unjudged(fault):
		return fault
	}
	return nil
}

// Fork is two headers that one coordinator signed in one epoch, and that cannot
// be on one chain: they have the same index, or the second is the next and
// names another parent. They ascend by index and then by digest.
type Fork struct{ First, Second wire.Header }

// NewFork puts two headers in order.
func NewFork(f *cluster.File, a, b wire.Header) *Fork {
	if compareHeaders(a.Position(f.ID), b.Position(f.ID)) > 0 {
		a, b = b, a
	}
	return &Fork{a, b}
}

func compareHeaders(p, q wire.Position) int {
	return cmp.Or(cmp.Compare(p.Index, q.Index), bytes.Compare(p.Hash[:], q.Hash[:]))
}

// Code implements codec.Format.
func (e *Fork) Code(c *codec.Coder) {
	e.First.Code(c)
	e.Second.Code(c)
}

func (e *Fork) epoch() wire.Epoch { return e.First.Epoch }

func (e *Fork) check(f *cluster.File) (*Verdict, error) {
	a, b := &e.First, &e.Second
	p, q := a.Position(f.ID), b.Position(f.ID)
	if Against(a, Forked) != Against(b, Forked) || compareHeaders(p, q) >= 0 ||
		b.Index-a.Index > 1 || b.Index > a.Index && b.Prev == p.Hash {
		return nil, ErrNoCheat
	}
	if verify.Header(f, a) != nil || verify.Header(f, b) != nil {
		return nil, ErrUnsigned
	}
	rival := q.Hash
	if b.Index > a.Index {
		rival = b.Prev
	}
	return forked(f, a, p.Hash, rival, "both headers")
}

// forked is the verdict on two batches in h's place.
func forked(f *cluster.File, h *wire.Header, one, other sig.Hash, signed string) (*Verdict, error) {
	return proven(f, h, Forked, nil, fmt.Sprintf("signed two histories, which have the batches %s and %s in one place", short(one), short(other)), signed)
}

func short(h sig.Hash) string { return h.String()[:12] }

// BadDelivery is a delivery that its header's leader signed, and that fails the
// checks which need no session: of its parts, its grants and any certificate.
type BadDelivery struct{ wire.Delivery }

func (e *BadDelivery) epoch() wire.Epoch { return e.Header.Epoch }

func (e *BadDelivery) check(f *cluster.File) (*Verdict, error) {
	d := &e.Delivery
	rules, signed := verify.DeliveredUnder(f, d)
	if !signed {
		return nil, ErrUnsigned
	}
	_, fault := verify.DeliveryUnder(rules, d)
	if fault == nil && len(d.Certificate.Signers) > 0 {
		fault = verify.Certified(f, d)
	}
	if err := acquits(fault); err != nil {
		return nil, err
	}
	if bad, ok := errors.AsType[*verify.EntryError](fault); ok {
		return (&Broken{bad.Step, bad.Predecessor.After}).proven(f, &d.Header, bad.Name, bad.Err, "the delivery")
	}
	deed, record := fmt.Sprintf("sent %s a delivery that fails its checks: %v", recipient(d), fault), firstRecord(d)
	if record != nil {
		deed += fmt.Sprintf("; its first grant is on %q", record)
	}
	return proven(f, &d.Header, chargeFor(fault, FalseDelivery), record, deed, "the delivery")
}

func recipient(d *wire.Delivery) string {
	var s wire.Stamp
	if len(d.Parts) > 0 {
		if _, err := codec.DecodeFirst(d.Parts[0], &s); err == nil {
			return "session " + s.Session.String()
		}
	}
	return "a worker"
}

func firstRecord(d *wire.Delivery) []byte {
	for _, b := range d.Parts {
		if p, err := wire.ParsePart(b); err == nil {
			if i := slices.IndexFunc(p.Entries, func(it wire.Item) bool { return it.Kind.Grants() }); i >= 0 {
				return p.Entries[i].Name
			}
		}
	}
	return nil
}

func (b *Broken) proven(f *cluster.File, h *wire.Header, name []byte, fault error, signed string) (*Verdict, error) {
	v, err := proven(f, h, chargeFor(fault, FalseEntry), name, brokenGrant(b.Step, name, &b.Before, fault), signed)
	if err == nil {
		v.Broken = b
	}
	return v, err
}

// brokenGrant puts a failed check of an entry into words.
func brokenGrant(step lock.Step, name []byte, before *lock.Summary, fault error) string {
	granted := fmt.Sprintf("granted %v ticket %d on %q", step.Mode, step.Ticket, name)
	ticket, mode := before.Blocker(step.Mode)
	blocker := fmt.Sprintf("ticket %d", ticket)
	if mode == lock.Exclusive {
		blocker = "exclusive " + blocker
	}
	switch chargeFor(fault, FalseEntry) {
	case JumpedQueue:
		return fmt.Sprintf("%s ahead of the earlier %s, which still waited", granted, blocker)
	case Conflict:
		return fmt.Sprintf("%s while %s held the lock", granted, blocker)
	case PassedOver:
		return fmt.Sprintf("%s only after it had granted ticket %d", granted, before.Granted)
	case StaleValue:
		return fmt.Sprintf("%s with a value other than that of the record's current version, %d", granted, before.Version)
	}
	return fmt.Sprintf("made a false entry for %v ticket %d on %q: %v", step.Mode, step.Ticket, name, fault)
}

// BadBatch is a signed header with the body that it names, which fails the checks that need no log.
type BadBatch struct{ wire.Batch }

// signedBody returns the body of a signed batch.
func signedBody(f *cluster.File, b *wire.Batch) (*wire.Body, error) {
	body, err := verify.Body(b)
	if err != nil || verify.Header(f, &b.Header) != nil {
		return nil, ErrUnsigned
	}
	return body, nil
}

func (e *BadBatch) epoch() wire.Epoch { return e.Header.Epoch }

func (e *BadBatch) check(f *cluster.File) (*Verdict, error) {
	body, err := signedBody(f, &e.Batch)
	if err != nil {
		return nil, err
	}
	return badBody(f, &e.Header, body, "the batch")
}

// badBody is the verdict on a body that h's leader has signed.
func badBody(f *cluster.File, h *wire.Header, body *wire.Body, signed string) (*Verdict, error) {
	fault := verify.Batch(f, h, body)
	if err := acquits(fault); err != nil {
		return nil, err
	}
	charge, deed, record := chargeFor(fault, FalseOpening), fmt.Sprintf("signed a batch that fails its checks: %v", fault), []byte(nil)
	var swapped []string
	switch frames := body.Frames; charge {
	case Reordered:
		i := 1
		for wire.CompareFrames(frames[i-1], frames[i]) <= 0 {
			i++
		}
		deed = fmt.Sprintf("stamped %s ahead of %s, which by the workers' signed send times comes first", describe(&frames[i-1]), describe(&frames[i]))
		record, swapped = FirstClaim(&frames[i], lock.Shared), []string{frameName(&frames[i]), frameName(&frames[i-1])}
	case ForgedFrame:
		frames = verify.Unbundled(frames)
		forged := &frames[slices.Index(verify.Frames(f, h.Shard, frames), false)]
		deed, record = fmt.Sprintf("stamped %s, which no enrolled worker signed for this shard", describe(forged)), FirstClaim(forged, lock.Shared)
	}
	v, err := proven(f, h, charge, record, deed, signed)
	if err == nil {
		v.Swapped = swapped
	}
	return v, err
}

func frameName(f *wire.Frame) string {
	return fmt.Sprintf("frame %d of session %v", f.Number, f.Session)
}

func describe(f *wire.Frame) string {
	text := frameName(f)
	if name := FirstClaim(f, lock.Shared); name != nil {
		text += fmt.Sprintf(" (it asks for %q)", name)
	}
	return text
}

// FirstClaim returns the first record that a frame asks to lock in this mode or a stronger, or nil.
func FirstClaim(f *wire.Frame, mode lock.Mode) (name []byte) {
	var op wire.Op
	_ = op.ReadEach(f.Ops, func() bool { // nonsense asks for nothing
		if i := slices.IndexFunc(op.Claims, func(claim wire.Claim) bool { return claim.Mode >= mode }); i >= 0 {
			name = op.Claims[i].Name
		}
		return name == nil
	})
	return name
}

// BadGrant is a signed batch that lists a grant, with the entry that the grant
// names as the one before it. That entry's summary forbids the grant.
type BadGrant struct {
	Batch  wire.Batch
	Before Named
}

// Named is an entry with what shows its record's name, and not the value.
type Named struct {
	wire.Entry
	Name  []byte
	Value sig.Hash
}

// Code implements codec.Format.
func (e *BadGrant) Code(c *codec.Coder) {
	e.Batch.Code(c)
	e.Before.Code(c)
	wire.CodeName(c, &e.Before.Name)
	c.Fixed(e.Before.Value[:])
}

// Forbids says why a grant may not follow an entry, or returns nil.
func Forbids(before *wire.Entry, grant lock.Step) error {
	// A body lists no summary after a grant, so only the step itself is judged.
	if err := lock.Follows(before.After, grant, &before.After); grant.Kind.Grants() && !errors.Is(err, lock.ErrSummary) {
		return err
	}
	return nil
}

func (e *BadGrant) epoch() wire.Epoch { return e.Batch.Header.Epoch }

func (e *BadGrant) check(f *cluster.File) (*Verdict, error) {
	body, err := signedBody(f, &e.Batch)
	if err != nil {
		return nil, err
	}
	before, prev := &e.Before, e.Before.Hash()
	if wire.ContentHash(before.Name, before.Value) != before.After.Content {
		return nil, ErrUnsigned
	}
	for _, g := range body.Grants {
		if fault := Forbids(&before.Entry, g.Step); g.Prev == prev && fault != nil {
			return (&Broken{g.Step, before.After}).proven(f, &e.Batch.Header, before.Name, fault,
				"the batch, which lists the grant and the hash of the record's entry before it")
		}
	}
	return nil, ErrNoCheat
}
