package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file ends the witness's set for an order, by rules 3 to 5 of models/members/rules.md.
// Witnesses give one another their countersignatures of the stop, so no leader can keep its certificate back.

var errLoadedStop = errors.New("its view changes name an order, and it holds more than those")

type stopping struct {
	order   *cluster.File
	named   *wire.Naming // what the next view change names
	namedAt time.Duration
	tries   int // view changes that were to bring the stop or its certificate
	tryAt   time.Duration

	batch   *replica.Batch // the stop, once it has been read from the log
	reading bool
	signed  [cluster.MaxWitnesses]wire.StopSigned // the latest of each witness

	withheld  []withheld
	sparesAll bool // see keepLastSetsWord
}

// WantStop says what the witness's view changes should name for an order. While that is not nil, it pre-votes to leave each epoch that brings no stop.
func (w *Witness) WantStop(order *cluster.File, named *wire.Naming) {
	if w.stopping.named == nil {
		w.stopping.namedAt = w.now
	}
	w.stopping.order, w.stopping.named = order, named
}

// hasStop reports whether the log has the set's stop, or still ends with the last set's.
func (w *Witness) hasStop() bool { return w.Ledger.Stop() != 0 }

// hasOwnStop is hasStop without the last set's stop.
func (w *Witness) hasOwnStop() bool { return w.hasStop() && w.Ledger.Tip().Epoch.Set() == w.File.Set() }

// handsOver reports whether the set is making or certifying its stop.
func (w *Witness) handsOver() bool { return w.stopping.named != nil || w.hasOwnStop() }

// inChange reports whether the set is handing over, or the witness has only just begun in a later one.
func (w *Witness) inChange() bool {
	return w.handsOver() || w.File.Set() != 0 && w.now-w.started < changeLasts
}

// wantsStop leaves the wish to witnesses in good standing, since only a majority of those can make a stop without all the others.
// It first hears the leader once more, since one that hangs is found sooner in its old epoch than in a new one.
func (w *Witness) wantsStop() bool {
	s := &w.stopping
	return s.named != nil && w.epoch.heard > s.namedAt && w.good() && w.now >= s.tryAt && !w.hasStop() && w.Ledger.Tip().Epoch == w.promise()
}

// nameOrder returns the order for a new view change. It spaces out the epochs that an order can cause, should they not bring its stop.
func (w *Witness) nameOrder() *wire.Naming {
	s := &w.stopping
	if w.handsOver() {
		s.tryAt = w.now + 100*time.Millisecond<<min(s.tries, 6)
		s.tries++
	}
	// A revocation may have entered the log since WantStop.
	if s.named != nil && !slices.ContainsFunc(s.order.Coordinators, func(n cluster.Node) bool { return !w.Ledger.Revoked(n.Key) }) {
		return nil
	}
	return s.named
}

// loadedStop reports whether a body would make a hand-over larger than its view changes.
func loadedStop(body *wire.Body) bool {
	_, stops := wire.StopFor(body.ViewChanges)
	if !stops {
		return false
	}
	bare := wire.Body{ViewChanges: body.ViewChanges}
	return body.Hash() != bare.Hash()
}

// savedStop returns the stop if the saved log has it, and otherwise nil. The first call only begins to read it.
func (w *Witness) savedStop() *replica.Batch {
	s, index := &w.stopping, w.Ledger.Stop()
	switch {
	case index == 0 || index > w.disk.index || w.Loading():
	case s.batch != nil && w.Ledger.Has(s.batch.Position) && s.batch.Position.Index == index:
		return s.batch
	case !s.reading:
		var b *replica.Batch
		var err error
		s.reading = true
		w.env.Go(func() { b, err = w.readBatch(index) }, func() {
			if err != nil && !errors.Is(err, core.ErrGone) {
				w.env.Fail(fmt.Errorf("reading the disk: %w", err))
			}
			if s.batch, s.reading = b, false; b != nil {
				w.gossipAt = 0
			}
		})
	}
	return nil
}

// signStop countersigns the stop in the promised epoch, and repeats that at the pace of gossip.
func (w *Witness) signStop() {
	b := w.savedStop()
	if b == nil || !w.mayCountersign() {
		return
	}
	m := w.stopping.signed[w.me]
	if m.Epoch != w.promise() || m.Stop != b.Position.Hash {
		m = wire.StopSigned{Epoch: w.promise(), Stop: b.Position.Hash}
		m.Witness, m.Seen = uint8(w.me), wire.WithSetting(w.env.Wall(), w.env.Now())
		m.Signature = w.Member.Key.Sign(m.Digest(w.File.ID, m.Epoch, m.Stop))
		w.stopping.signed[w.me] = m
	}
	w.toPeers(&m)
}

// CertifiedStop returns the set's hand-over, without its File, or nil if the witness has no certificate for a stop.
func (w *Witness) CertifiedStop() *wire.HandOver {
	b := w.stopping.batch
	if b == nil {
		return nil
	}
	certificate := wire.Certificate{Epoch: w.promise()}
	for _, m := range w.stopping.signed {
		if m.Epoch == certificate.Epoch && m.Stop == b.Position.Hash {
			certificate.Add(m.Countersignature)
		}
	}
	if len(certificate.Signers) < w.shard.Quorum() {
		return nil
	}
	return &wire.HandOver{Header: b.Header, ViewChanges: b.Parsed.ViewChanges, Certificate: certificate}
}
