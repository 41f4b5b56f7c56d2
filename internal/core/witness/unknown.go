package witness

import (
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file records a batch that was refused for an outcome of a set that the witness does not know.
// That convicts nobody: an honest leader sends the same batch if the witness has missed a change.

// citation is a batch's word that a version of the cluster file is in force.
type citation struct {
	evidence.Accusation
	header wire.Header
	set    uint32
	at     time.Duration
}

// noteCitation keeps one for each term.
func (w *Witness) noteCitation(h *wire.Header, fault error) {
	missing, ok := errors.AsType[*verify.MissingFile](fault)
	if !ok || !errors.Is(fault, verify.ErrCarried) {
		return
	}
	c := citation{evidence.Against(h, evidence.UnknownSet), *h, missing.Set, w.now}
	if !slices.ContainsFunc(w.citations, func(o citation) bool { return o.Accusation == c.Accusation }) {
		w.citations = append(w.citations, c)
	}
}

// recordCitations first gives every peer that is up the time to tell of the file.
func (w *Witness) recordCitations() {
	for ; len(w.citations) > 0 && w.now-w.citations[0].at > upFor; w.citations = w.citations[1:] {
		if c := &w.citations[0]; w.Newest.OfSet(c.set) == nil {
			particulars := evidence.Particulars{Number: uint64(c.set), Delay: w.now - c.at}
			particulars.Cite(w.File, c.Accusation, c.header)
			w.recordDelay(c.Accusation, particulars, nil)
		}
	}
}
