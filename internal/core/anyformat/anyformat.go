// Package anyformat checks evidence of today's format and of format 1.
//
// Witnesses and commands use it, since an upgrade keeps the old pieces. Workers only make
// new pieces, so they use package evidence and do not link the reader of format 1.
package anyformat

import (
	"slices"

	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// IsEvidence reports whether b is marked as a piece.
func IsEvidence(b []byte) bool { return evidence.Is(b) || format1.IsEvidence(b) }

// CheckEvidence is like evidence.Check. The verdict on a piece of format 1 has no Exhibit.
func CheckEvidence(f *cluster.File, b []byte) (*evidence.Verdict, error) {
	if !format1.IsEvidence(b) {
		return evidence.Check(f, b)
	}
	old, err := format1.CheckEvidence(f.OfSet(0), b)
	if err != nil {
		return nil, err
	}
	charge, err := chargeNamed(old.Charge)
	if err != nil {
		return nil, err
	}
	return &evidence.Verdict{
		ID: old.ID, Kind: evidence.Kind(old.Kind),
		Accusation:  evidence.Accusation{Charge: charge, Shard: old.Shard, Epoch: wire.Epoch(old.Epoch), Accused: old.Accused},
		Coordinator: old.Coordinator, Batch: old.Batch, Record: old.Record, Deposes: old.Deposes, Signers: old.Signers,
		Summary: old.Summary, RestsOn: old.RestsOn, Piece: b,
	}, nil
}

// chargeNamed returns the charge that stands for one of format 1.
func chargeNamed(name string) (c evidence.Charge, err error) {
	if err = c.UnmarshalText([]byte(name)); c.Kind() == evidence.KindDelay { // format 1 made this charge in a finding
		c = evidence.Retired + evidence.Charge(slices.Index(format1.Charges(), name))
	}
	return c, err
}
