package accuse

import (
	"errors"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// looks limits the work that one coordinator's bad batches can cause. False new-view batches can
// come at any time and name any epoch, so they must not use up the look at a leader's batch.
type looks struct {
	newView bool       // a false one is being looked at
	epoch   wire.Epoch // of the last other batch

	late      []*wire.Proposed // the first is being looked at
	lateBytes int
}

// This is more than an honest leader has in flight.
const maxLateBytes = 32 << 20

// Late is given each proposal that comes after its epoch. The ledger has moved on, so it gets only the checks that need none.
func (a *Accuser) Late(b *wire.Proposed) {
	looks := &a.looks[a.File.Coordinator(b.Proposal.Leader)]
	if looks.lateBytes > maxLateBytes {
		return
	}
	looks.late, looks.lateBytes = append(looks.late, b), looks.lateBytes+wire.Size(b)
	if len(looks.late) == 1 {
		a.lookLate(looks)
	}
}

func (a *Accuser) lookLate(looks *looks) {
	b := looks.late[0]
	var proof *evidence.Verdict
	a.env.Go(func() {
		proof, _ = evidence.Make(a.File, &evidence.BadProposal{Proposed: *b}) // most are honest
	}, func() {
		if proof != nil {
			a.Custody.Keep(proof)
		}
		looks.late[0], looks.late, looks.lateBytes = nil, looks.late[1:], looks.lateBytes-wire.Size(b)
		if len(looks.late) > 0 {
			a.lookLate(looks)
		}
	})
}

// Refused is given every batch that fails a check, with the ledger at its parent
// if the replay failed. It makes a proof if the batch allows, and else a finding.
// Of b it needs only the fields that a proposal shares with its header, unless the replay failed.
func (a *Accuser) Refused(proposed *wire.Proposed, b *wire.Batch, fault error) {
	if b.Header.Leaderless() {
		return
	}
	if b.Header.Epoch.Set() != a.File.Set() {
		return // only the file of its epoch can judge it
	}
	looks := &a.looks[a.File.Coordinator(b.Header.Leader)]
	newView := errors.Is(fault, verify.ErrNewView)
	switch {
	case newView && !looks.newView:
		looks.newView = true
	case !newView && b.Header.Epoch > looks.epoch:
		looks.epoch = b.Header.Epoch
	default:
		return
	}
	var exhibit evidence.Exhibit = &evidence.BadProposal{Proposed: *proposed}
	charge := evidence.WrongBatch
	if mismatch, ok := errors.AsType[*ledger.Mismatch](fault); ok {
		charge = evidence.WrongResult
		if mismatch.Forbidding != nil {
			exhibit = &evidence.BadGrant{Batch: *b, Before: *mismatch.Forbidding}
		}
	}
	var proof *evidence.Verdict
	a.env.Go(func() {
		proof, _ = evidence.Make(a.File, exhibit) // if it is no proof, the finding says what is wrong
	}, func() {
		if newView {
			looks.newView = false
		}
		if proof != nil {
			a.Custody.Keep(proof)
		} else if !verify.Unjudged(fault) {
			a.testify(charge, &b.Header)
		}
	})
}
