package replica

import (
	"errors"

	"github.com/lockledger/lockledger/internal/core"
)

// SaveAtExit writes a checkpoint if that is quicker than the replay which it
// spares the next start. It blocks. The core and its work must have ended for good.
func (r *Replica) SaveAtExit() error {
	r.Ledger.Abort()
	newest, _ := r.Store.Checkpoint()
	index := r.Ledger.Fixed()
	if r.refill != nil || index <= newest || r.unsaved().tail < max(r.StateSize(), r.CheckpointAfter)/4 {
		return nil
	}
	r.endLiveSnapshot()
	// One that is under way is older, and the log after it may be the longest of all.
	r.AbandonCheckpoint()
	if r.saving != nil {
		_ = r.saving.abort()
	}
	// Only certified state may be saved. A witness's log keeps the batches after it.
	for r.Ledger.Tip().Index > index {
		r.Ledger.Undo()
	}
	w, err := r.Store.NewCheckpoint(index)
	if err != nil {
		return err
	}
	defer w.Abort() // unless the owner lets it be committed
	w.Hurry()
	if err := r.Ledger.Save(w.Write); errors.Is(err, core.ErrNoRoom) {
		return nil
	} else if err != nil {
		return err
	}
	if commit := r.owner.Commit(w, index); commit != nil {
		return commit()
	}
	return nil
}
