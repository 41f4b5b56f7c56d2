// Package backup saves a cut of the records, and starts a new cluster from one.
//
// A backup holds what the cut was made from: for each shard a checkpoint that a
// witness has signed, the log after it, and witnesses' vouchers for that log's
// last batch. Its reader makes the cut again, and so trusts nobody who kept the file.
//
// If the shard has had no leader for 5 s, the cut also takes the log's last batches, whose
// certificates no witness has. A salvage stops each shard before any transfer whose other half is
// lost. It gives up at most 10,000 batches for that, and cannot go back past a checkpoint.
package backup

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

const kind = "backup"

// Backup is one that has been written, or read and checked whole.
type Backup struct {
	Sum      sig.Hash      `json:"sha256"`
	Time     time.Time     `json:"time,omitzero"`
	Batches  []uint64      `json:"batches"`
	Salvaged bool          `json:"salvaged"`
	Doubts   []string      `json:"doubts,omitempty"` // see follow.Cut
	State    cluster.State `json:"state"`            // likewise
	Records  int           `json:"records"`
	OnceIDs  int           `json:"once_ids"`
	// Witnesses is how many vouch for it, in the shard with the fewest. It is zero only in format 1.
	Witnesses int `json:"witnesses"`

	// Cut and Edges are set if it has gone on through an archive. See follow.Cut.
	Cut   feed.CutID    `json:"-"`
	Edges []follow.Edge `json:"-"`
	// Unread is what that archive lacks after the cut.
	Unread []error `json:"-"`
	// Silent has the jobs after the cut that stay stopped though their memos do not say so.
	Silent []SilentJob `json:"-"`

	// File names those witnesses. It comes from the backup, and so vouches only for itself.
	File *cluster.File `json:"-"`
	// FreezeNumber is that of the owner's order, unless State is Thawed.
	FreezeNumber uint64 `json:"-"`
	// Revoked has only coordinators' keys in format 1.
	Revoked []sig.PublicKey `json:"-"`
	// Each passes on every record that has a value. Nothing may be made of them before it has returned without an error.
	Each func(func(*ledger.Kept)) error `json:"-"`

	deleted []iter.Seq[ledger.Kept] // of each shard that has any
	lapsed  ledger.Lapsed           // in any of the shards, since an id may move to any new one
	floor   uint64                  // of versions, likewise
	// newest is the cluster file under which an archive was replayed, or nil.
	newest *cluster.File
}

// Open checks a whole backup.
func Open(path string) (*Backup, error) {
	version, err := pack.VersionOf(path, kind)
	switch {
	case err != nil:
		return nil, err
	case version == 1:
		return openUnsigned(path)
	}
	return openSigned(path)
}

func fromCut(file *cluster.File, cut *follow.Cut, sum sig.Hash) *Backup {
	b := &Backup{Sum: sum, Time: cut.Time, Batches: cut.Batches, Salvaged: cut.Salvaged, State: cut.State, Doubts: cut.Doubts, Cut: cut.ID, Edges: cut.Edges, File: file, Witnesses: len(cut.Vouchers[0])}
	b.FreezeNumber = cut.Ledgers[0].FreezeNumber()
	for shard, l := range cut.Ledgers {
		b.Witnesses, b.Revoked = min(b.Witnesses, cut.Vouchers[shard].Having()), slices.AppendSeq(b.Revoked, l.Revocations())
		b.lapsed, b.floor = b.lapsed.With(l.Lapsed()), max(b.floor, l.VersionFloor())
		for range l.Deleted {
			b.deleted = append(b.deleted, l.Deleted)
			break
		}
	}
	slices.SortFunc(b.Revoked, func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	b.Revoked = slices.Compact(b.Revoked)
	b.Each = func(f func(*ledger.Kept)) error {
		var k ledger.Kept
		for k = range cut.Written {
			f(&k)
		}
		return nil
	}
	for k := range cut.Written {
		b.count(&k)
	}
	return b
}

func (b *Backup) count(k *ledger.Kept) {
	if wire.IsOnce(k.Name) {
		b.OnceIDs++
	} else {
		b.Records++
	}
}
