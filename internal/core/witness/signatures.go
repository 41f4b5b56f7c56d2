package witness

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file checks, after the round, the signatures that MACs stood in for. A
// false one breaks no lock, but its batch is a proof against the leader.
//
// A witness lists each batch as unchecked until it has checked it, or a peer
// that has stored it does not list it. Witnesses take turns to go first, so one
// check serves them all; but each relies only on checks that have been made.

const (
	maxTurns = 3
	// Batches that do not fit are checked in the round. So many frames take a quarter of a second.
	maxUncheckedFrames = 16 << 10
	// The log grows no further than this past an unchecked batch, so a restart knows where to look.
	uncheckedSpan = 1024
	batchesPerJob = 64
)

type signatures struct {
	unchecked     []*unchecked
	frames, bytes int
	checking      bool
	forged        []*unchecked
}

type unchecked struct {
	wire.Position
	// batch is nil for a certified one that was in the log at the start. Its
	// Epoch is then the tip's, so that every log from that epoch on has it.
	batch *replica.Batch
	since time.Duration
	// exhibit is what proves a false signature in batch: its proposal, and the whole batch once its header has come. A check may be reading it.
	exhibit atomic.Pointer[evidence.Exhibit]
}

// checkedBy reports whether a peer knows the batch to have been checked. An epoch has one stored chain.
func (u *unchecked) checkedBy(s *wire.Status) bool {
	stored := u.Index <= s.Tip.Index && (u.Epoch == s.Tip.Epoch || u.batch == nil && u.Epoch < s.Tip.Epoch)
	return stored && !slices.Contains(s.Unchecked, u.Index)
}

func (s *signatures) fits(b *replica.Batch, room int) bool {
	return s.frames+wire.CountSigned(b.Parsed.Frames) <= maxUncheckedFrames && s.bytes+len(b.Body) <= room
}

// holdsBack reports whether the batch at index must wait for an earlier one's check.
func (s *signatures) holdsBack(index uint64) bool {
	return slices.ContainsFunc(s.unchecked, func(u *unchecked) bool { return u.Index+uncheckedSpan <= index })
}

func (s *signatures) strike(checked func(*unchecked) bool) {
	s.unchecked = slices.DeleteFunc(s.unchecked, func(u *unchecked) bool {
		if !checked(u) {
			return false
		}
		if u.batch != nil {
			s.frames, s.bytes = s.frames-wire.CountSigned(u.batch.Parsed.Frames), s.bytes-len(u.batch.Body)
		}
		return true
	})
}

// listed is for the witness's status.
func (s *signatures) listed() (indexes []uint64) {
	for _, u := range slices.Concat(s.unchecked, s.forged) {
		indexes = append(indexes, u.Index)
	}
	return indexes
}

// checkLater lists a batch. It returns the entry, or nil if the batch has no frames.
func (w *Witness) checkLater(b replica.Batch, exhibit evidence.Exhibit) *unchecked {
	s := &w.signatures
	if len(b.Parsed.Frames) == 0 {
		return nil
	}
	u := &unchecked{Position: b.Position, batch: &b, since: w.now}
	u.exhibit.Store(&exhibit)
	s.unchecked = append(s.unchecked, u)
	s.frames, s.bytes = s.frames+wire.CountSigned(b.Parsed.Frames), s.bytes+len(b.Body)
	return u
}

// loadUnchecked lists all that the last run may have left unchecked.
func (w *Witness) loadUnchecked() error {
	checkpoint, _ := w.Store.Checkpoint()
	return w.listUnchecked(checkpoint)
}

// listUnchecked lists the batches after one that may not have been checked yet.
func (w *Witness) listUnchecked(after uint64) error {
	tip := w.Ledger.Tip()
	for index := max(after, tip.Index-min(tip.Index, uncheckedSpan)) + 1; index <= tip.Index; index++ {
		if index <= w.Ledger.Fixed() {
			w.signatures.unchecked = append(w.signatures.unchecked, &unchecked{Position: wire.Position{Epoch: tip.Epoch, Index: index}, since: w.now})
			continue
		}
		b, err := w.readBatch(index) // now, since a new-view batch may cut it off
		if err != nil {
			return fmt.Errorf("batch %d: %w", index, err)
		}
		w.checkLater(*b, &evidence.BadBatch{Batch: b.Batch})
	}
	return nil
}

func (w *Witness) readBatch(index uint64) (*replica.Batch, error) {
	logged, err := w.Store.Read(index, 0)
	if err != nil {
		return nil, err
	} else if len(logged) == 0 {
		return nil, core.ErrGone
	}
	return replica.Parse(w.File, logged[0])
}

// inherit takes on a fetched batch's check, unless its source knows it to be done. It is false if the batch must wait.
func (w *Witness) inherit(b *replica.Batch) bool {
	source, _ := w.Source()
	s, p := &w.signatures, &w.peers[source.N]
	checked := b.Position.Rank(p.Tip) <= 0 && !slices.Contains(p.Unchecked, b.Position.Index)
	if s.holdsBack(b.Position.Index) || !checked && s.frames > 0 && !s.fits(b, w.batchRoom()) {
		return false
	}
	if !checked {
		w.checkLater(*b, &evidence.BadBatch{Batch: b.Batch})
	}
	return true
}

// due returns the batches for which this witness's turn has come.
func (w *Witness) due() (due []*unchecked) {
	var before, all uint64 // of the witnesses that take turns
	for n := range w.peers {
		if n == w.me {
			before = all
		}
		if p := &w.peers[n]; n == w.me || w.up(p) && p.Standing == wire.Good {
			all++
		}
	}
	for _, u := range w.signatures.unchecked {
		turn := min((before+all-u.Index%all)%all, maxTurns)
		if !w.good() {
			turn = maxTurns
		} else if turn > 1 && !w.peerLists(u.Index) {
			turn = 1 // by then any peer that has the batch has said so, and there is no other to wait for
		}
		if w.now-u.since >= time.Duration(turn)*turnLasts || u.Index+uncheckedSpan/2 <= w.Ledger.Tip().Index {
			due = append(due, u)
		}
	}
	return due[:min(len(due), batchesPerJob)]
}

func (w *Witness) peerLists(index uint64) bool {
	for n := range w.peers {
		if slices.Contains(w.peers[n].Unchecked, index) {
			return true
		}
	}
	return false
}

// checkSignatures runs at the pace of gossip, one job at a time.
func (w *Witness) checkSignatures() {
	s := &w.signatures
	s.forged = slices.DeleteFunc(s.forged, func(u *unchecked) bool { return w.now-u.since >= forgedListed })
	if s.checking {
		return
	}
	due := w.due()
	s.checking = len(due) > 0
	if !s.checking {
		return
	}
	var proofs map[*unchecked]*evidence.Verdict
	var err error
	w.env.Go(func() { proofs, err = w.forgeries(due) }, func() {
		if err != nil {
			w.env.Fail(err)
			return
		}
		s.checking = false
		s.strike(func(u *unchecked) bool { return slices.Contains(due, u) })
		for _, u := range due {
			if proof := proofs[u]; proof != nil {
				s.forged = append(s.forged, &unchecked{Position: u.Position, since: w.now})
				w.custody.Keep(proof)
			}
		}
		if len(due) == batchesPerJob {
			w.checkSignatures()
		}
	})
}

// forgeries returns a proof for each batch with a false signature. It blocks. It does not
// leave that to accuse, which a leader could have used up with a lesser fault.
func (w *Witness) forgeries(batches []*unchecked) (map[*unchecked]*evidence.Verdict, error) {
	proofs := map[*unchecked]*evidence.Verdict{}
	for _, u := range batches {
		b, err := u.batch, error(nil)
		if b == nil {
			b, err = w.readBatch(u.Index)
		}
		if err == nil && verify.AllFrames(w.File.At(b.Header.Epoch), w.Shard, b.Parsed.Frames) != nil {
			var exhibit evidence.Exhibit = &evidence.BadBatch{Batch: b.Batch}
			if u.batch != nil {
				exhibit = *u.exhibit.Load()
			}
			// There is no proof only if the leader has since left the cluster file.
			if proof, err := evidence.Make(w.File, exhibit); err == nil {
				proofs[u] = proof
			}
		}
		// What is gone lies behind a checkpoint, and so has been checked.
		if err != nil && !errors.Is(err, core.ErrGone) {
			return nil, fmt.Errorf("checking the signatures of batch %d: %w", u.Index, err)
		}
	}
	return proofs, nil
}

// commitChecked returns how to commit a checkpoint of the batch at index. Neither a restart
// nor a peer that installs it looks behind it, so it first checks what is still listed there.
func (w *Witness) commitChecked(writer core.StateWriter, index uint64) func() error {
	behind := slices.DeleteFunc(slices.Clone(w.signatures.unchecked), func(u *unchecked) bool { return u.Index > index })
	return func() error {
		if proofs, err := w.forgeries(behind); err != nil || len(proofs) > 0 {
			writer.Abort() // the batch is still listed, so its proof will be made again
			return err
		}
		return writer.Commit()
	}
}
