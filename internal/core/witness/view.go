package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/desk"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/core/serve"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// view is all that the witness's parts in other packages can see of it. It changes nothing.
type view struct{ w *Witness }

func (v view) Now() time.Duration             { return v.w.now }
func (v view) Today() int64                   { return v.w.Today() }
func (v view) Run() wire.Run                  { return v.w.standing.run }
func (v view) Writing() uint64                { return v.w.Writing() }
func (v view) Good() bool                     { return v.w.good() }
func (v view) Promise() wire.Epoch            { return v.w.promise() }
func (v view) Opened() bool                   { return v.w.epoch.opened }
func (v view) Waiting() int                   { return v.w.rule.Waiting() }
func (v view) Base() uint64                   { return v.w.base() }
func (v view) SavedIndex() uint64             { return v.w.disk.index }
func (v view) Tip() wire.Position             { return v.w.Ledger.Tip() }
func (v view) Ledger() listing.Ledger         { return v.w.Ledger }
func (v view) Sessions() desk.Ledger          { return v.w.Ledger }
func (v view) Leader() sig.PublicKey          { return v.w.epoch.leader.Key }
func (v view) Revoked(key sig.PublicKey) bool { return v.w.Ledger.Revoked(key) }
func (v view) Curtailed(p core.Peer) bool     { return access.Curtailed(v.w.Ledger, p) }
func (v view) Peer(n int) (wire.Run, bool)    { return v.w.peers[n].Run, v.w.up(&v.w.peers[n]) }

func (v view) Notices() (mark uint64, since time.Duration) {
	s := &v.w.standing
	return uint64(s.run) + s.notices, v.w.env.Now() - s.noticedAt
}

func (v view) Stopped() bool {
	return v.w.Ledger.Stop() != 0 || v.w.disk.tip.Epoch.Set() != v.w.File.Set()
}

func (v view) Saved() serve.Saved {
	s := serve.Saved{Tip: v.w.disk.tip, Index: v.w.disk.index, Truncations: v.w.disk.truncations, Emptied: v.w.vote.Emptied}
	if v.w.Loading() { // an earlier process has replayed all but the last
		s.Index = v.w.End().Index - 1
	}
	return s
}

func (v view) Epoch() wire.Epoch {
	latest := v.w.promise()
	for n := range v.w.peers {
		latest = max(latest, v.w.peers[n].Promise)
	}
	return latest
}
