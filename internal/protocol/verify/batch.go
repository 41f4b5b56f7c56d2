package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Reasons for refusing a batch.
var (
	// ErrBody is the one reason that says nothing about the header's signer.
	ErrBody    = errors.New("the body is not the one that the header names")
	ErrOrder   = errors.New("its frames are not in the order that their workers' signatures fix")
	ErrFrame   = errors.New("it holds a frame that no enrolled worker signed for this shard")
	ErrNotice  = errors.New("it holds a notice that no witness signed for this shard")
	ErrNewView = errors.New("its view changes do not open this epoch")
)

// Body parses the body that b's header names.
func Body(b *wire.Batch) (*wire.Body, error) {
	return bodyNamed(b.Header.Body, b.Body)
}

// ProposedBody parses the body that m's proposal names. One that lists grants is not that body.
func ProposedBody(m *wire.Proposed) (*wire.Body, error) {
	body, err := bodyNamed(m.Proposal.Body, m.Body)
	if err == nil && len(body.Grants) > 0 {
		return nil, ErrBody
	}
	return body, err
}

func bodyNamed(hash sig.Hash, encoded []byte) (*wire.Body, error) {
	body := new(wire.Body)
	if err := codec.Decode(encoded, body); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBody, err)
	}
	if body.Hash() != hash {
		return nil, ErrBody
	}
	return body, nil
}

// Batch checks everything about a body that does not depend on the log.
func Batch(f *cluster.File, h *wire.Header, body *wire.Body) error {
	err := Statements(f, h, body)
	if at := f.At(h.Epoch); at != nil && at.CheckRules() == nil && (err == nil || Unjudged(err)) {
		return cmp.Or(AllFrames(at, h.Shard, body.Frames), err)
	}
	return err
}

// Statements is Batch without the frames' signatures, which a caller may want
// to spread over several cores with AllFrames.
func Statements(f *cluster.File, h *wire.Header, body *wire.Body) error {
	f, err := FileAt(f, h.Epoch)
	if err != nil {
		return err
	}
	if !slices.IsSortedFunc(body.Frames, wire.CompareFrames) {
		return ErrOrder
	}
	if len(body.ViewChanges) > 0 {
		if _, err := NewView(f, h, body.ViewChanges); err != nil {
			return err
		}
	}
	for i := range body.Notices {
		if !Notice(f, h.Shard, &body.Notices[i]) {
			return ErrNotice
		}
	}
	for i := range body.Room {
		if !RoomNotice(f, h.Shard, &body.Room[i]) {
			return ErrNotice
		}
	}
	// Only another shard's outcome can be of a later set. That comes last, or a leader could hide any lie behind one.
	var unknown error
	for i := range body.Carried {
		if err := Carried(f, h.Shard, &body.Carried[i]); Unjudged(err) {
			unknown = err
		} else if err != nil {
			return err
		}
	}
	s := body.Settles
	switch {
	case s == nil:
		return unknown
	case s.Certificate.Epoch.Set() > h.Epoch.Set():
		return fmt.Errorf("%w: it is of a later set than the batch that holds it", ErrCertificate)
	}
	return cmp.Or(Certificate(f, h.Shard, s.Position, &s.Certificate), unknown)
}

// AllFrames checks that Frames accepts every one.
func AllFrames(f *cluster.File, shard uint16, frames []wire.Frame) error {
	if i := slices.Index(Frames(f, shard, frames), false); i >= 0 {
		return fmt.Errorf("%w: frame %d of session %v", ErrFrame, frames[i].Number, frames[i].Session)
	}
	return nil
}

// Frames reports for each frame whether its key signed it for this shard and,
// if it starts a session, is enrolled and has no false cosignature. The rules skip a later frame whose key is not its session's.
// A bundle passes only if every signed frame in it does.
func Frames(f *cluster.File, shard uint16, frames []wire.Frame) []bool {
	valid := OuterFrames(f, shard, Unbundled(frames))
	for i, n := 0, 0; i < len(frames); i++ {
		end := n + frames[i].Signatures()
		valid[i], n = !slices.Contains(valid[n:end], false), end
	}
	return valid[:len(frames)]
}

// OuterFrames is Frames without a look into bundles.
func OuterFrames(f *cluster.File, shard uint16, frames []wire.Frame) []bool {
	statements := make([]sig.Statement, 0, len(frames))
	for i := range frames {
		statements = append(statements, frames[i].Statement())
	}
	for i := range frames {
		if frames[i].Cosigned() { // old logs have first frames without one, so it is for the rules to skip those
			statements = append(statements, frames[i].Costatement())
		}
	}
	valid := sig.VerifyEach(statements)
	valid, cosignatures := valid[:len(frames)], valid[len(frames):]
	for i := range frames {
		if frames[i].Cosigned() {
			valid[i], cosignatures = valid[i] && cosignatures[0], cosignatures[1:]
		}
		valid[i] = valid[i] && belongs(f, shard, &frames[i])
	}
	return valid
}

// Bundled checks that Frames accepts every signed frame in a bundle.
func Bundled(f *cluster.File, shard uint16, bundled []wire.Frame) error {
	return AllFrames(f, shard, Unbundled([]wire.Frame{{Bundled: bundled}})[1:])
}

// Unbundled takes the signed frames out of the bundles and lists them after those, so that any share of the list can be checked by itself.
func Unbundled(frames []wire.Frame) []wire.Frame {
	if wire.CountWithBundled(frames) == len(frames) {
		return frames
	}
	all := make([]wire.Frame, wire.CountSigned(frames))
	for n, frame := range wire.WithSigned(frames) {
		all[n] = *frame
		all[n].Bundled = nil
	}
	return all
}

func belongs(f *cluster.File, shard uint16, frame *wire.Frame) bool {
	return frame.Shard == shard && (frame.Start == nil || frame.Start.Cluster == f.ID && f.Enrolled(frame.Start.Credential(frame.Key)))
}

// told reports whether a MAC stands in for all of a frame's signatures. An earlier release's first frame has one for the enrolled key's alone.
func told(witness *sig.PrivateKey, frame *wire.Frame, mac sig.MAC) bool {
	statement := frame.Statement()
	if !frame.Cosigned() {
		return witness.Told(&statement, mac)
	}
	co := frame.Costatement()
	if witness.Told(&statement, mac) {
		return sig.Verify(co.Key, co.Digest, co.Signature)
	}
	return witness.ToldBoth(&statement, &co, mac)
}

// ToldFrames is AllFrames for a witness that has a MAC for each signed frame, bundled or not. Only a
// signature can fail a frame, so a worker's wrong MAC frames no coordinator.
func ToldFrames(witness *cluster.Member, shard uint16, frames []wire.Frame, macs []sig.MAC) error {
	var untold []wire.Frame
	for n, frame := range wire.WithSigned(frames) {
		if !told(witness.Key, frame, macs[n]) || !belongs(witness.File, shard, frame) {
			untold = append(untold, *frame)
			untold[len(untold)-1].Bundled = nil // they have MACs of their own
		}
	}
	return AllFrames(witness.File, shard, untold)
}

// Notice reports whether one of the shard's witnesses signed n.
func Notice(f *cluster.File, shard uint16, n *wire.Notice) bool {
	return n.Shard == shard && Witness(f, shard, n.Witness, n.Digest(f.SetID()), n.Signature)
}

// RoomNotice is Notice for the other kind.
func RoomNotice(f *cluster.File, shard uint16, n *wire.RoomNotice) bool {
	return n.Shard == shard && Witness(f, shard, n.Witness, n.Digest(f.SetID()), n.Signature)
}

// ViewChange reports whether one of the shard's witnesses signed s.
func ViewChange(f *cluster.File, shard uint16, s *wire.ViewChange) bool {
	f = f.At(s.Epoch)
	return f != nil && s.Shard == shard && Witness(f, shard, s.Witness, s.Digest(f.ID), s.Signature) &&
		len(s.Roll) == len(f.Shards[shard].Witnesses)
}

// NewView checks that view changes let h open its epoch, and returns h's parent.
func NewView(f *cluster.File, h *wire.Header, viewChanges []wire.ViewChange) (wire.Position, error) {
	f, err := FileAt(f, h.Epoch)
	if err != nil {
		return wire.Position{}, err
	}
	for i := range viewChanges {
		s := &viewChanges[i]
		if s.Epoch != h.Epoch || s.Leader != viewChanges[0].Leader || s.Leader.Key != h.Leader ||
			i > 0 && viewChanges[i-1].Witness >= s.Witness || !ViewChange(f, h.Shard, s) {
			return wire.Position{}, ErrNewView
		}
	}
	if !Enough(&f.Shards[h.Shard], viewChanges) {
		return wire.Position{}, ErrNewView
	}
	parent := Highest(viewChanges).Tip
	if h.Prev != parent.Hash || h.Index != parent.Index+1 || h.Epoch <= parent.Epoch {
		return wire.Position{}, ErrNewView
	}
	return parent, nil
}

// Enough reports whether view changes of distinct witnesses are sure to include every
// certified batch: f+1 in good standing, or all 2f+1 with identical rolls and
// at most f emptied disks.
func Enough(shard *cluster.Shard, viewChanges []wire.ViewChange) bool {
	good, emptied, agree := 0, 0, true
	for i := range viewChanges {
		if viewChanges[i].Good {
			good++
		}
		if viewChanges[i].Emptied {
			emptied++
		}
		agree = agree && slices.Equal(viewChanges[i].Roll, viewChanges[0].Roll)
	}
	return good == len(viewChanges) && good >= shard.Quorum() ||
		len(viewChanges) == len(shard.Witnesses) && agree && emptied < shard.Quorum()
}

// EnoughOf returns those of one epoch's view changes that can open it, or nil.
func EnoughOf(shard *cluster.Shard, all []wire.ViewChange) []wire.ViewChange {
	good := slices.DeleteFunc(slices.Clone(all), func(v wire.ViewChange) bool { return !v.Good })
	for _, viewChanges := range [][]wire.ViewChange{good, all} {
		if len(viewChanges) > 0 && Enough(shard, viewChanges) {
			return viewChanges
		}
	}
	return nil
}

// Highest returns the view change whose tip a new-view batch must extend.
func Highest(viewChanges []wire.ViewChange) wire.ViewChange {
	return slices.MaxFunc(viewChanges, func(a, b wire.ViewChange) int { return a.Tip.Rank(b.Tip) })
}
