package witness

import (
	"cmp"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/changelog"
	"github.com/lockledger/lockledger/internal/core/replica"
)

// This file gives package changelog its place in the witness.

// NewChangelog returns the Recorder that a witness's replica must have. It makes pages of twice the size of a reply of log, so that simulated runs turn many.
func NewChangelog(cfg replica.Config) *changelog.Log {
	return changelog.New(cfg.Store, len(cfg.Member.File.Shards), cmp.Or(2*cfg.LogPerReply, core.ChangesPerPage), int(cmp.Or(cfg.Budget, core.Ample).Changes))
}

func (v view) Worked() uint64 { return v.w.Ledger.Worked() }

func (v view) Lags() bool {
	since := v.w.lag.since
	return !v.w.good() || since != 0 && v.w.env.Now()-since > spareWithin/4
}
