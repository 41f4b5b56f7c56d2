package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// OpenUntil is Open, and then replays an archive from the backup up to a target. The result rests on
// the backup's signatures and the log's certificates, and on no state that the archive has.
// The members may have changed since the backup, so it goes by the newest of the cluster's files: the backup's, the archive's and any among known.
func OpenUntil(ctx context.Context, path, archiveDir string, target follow.Target, known ...*cluster.File) (*Backup, error) {
	if version, err := pack.VersionOf(path, kind); err != nil {
		return nil, err
	} else if version == 1 {
		return nil, errors.New("a backup of format 1 has no place in the log to go on from; take a new one")
	}
	signed, err := readSigned(path)
	if err != nil {
		return nil, err
	}
	if own, err := profiles.Load(filepath.Join(archiveDir, cluster.FileName)); err == nil { // or else Open says what is wrong
		known = append(known, own)
	}
	file := signed.file.NewestOf(known)
	kept, err := archive.Open(archiveDir, file)
	if err != nil {
		return nil, err
	}
	if kept, err = kept.WithUnlisted(ctx); err != nil {
		return nil, err
	}
	if target.ToEnd {
		if target.Listed, err = kept.Ends(); err != nil {
			return nil, err
		}
	}
	stopped, err := findStopped(ctx, file, signed.ledgers, kept)
	if err != nil {
		return nil, err
	}
	load := func() ([]*ledger.Ledger, error) { // those ledgers have gone past the cut
		again, err := readSigned(path)
		if err != nil {
			return nil, err
		} else if again.sum != signed.sum {
			return nil, fmt.Errorf("%s has changed while it was read", path)
		}
		return again.ledgers, nil
	}
	target.KeepsID = stopped.keeps
	cut, err := follow.Reach(ctx, file, load, signed.vouchers, kept.Log, target)
	if err != nil {
		return nil, err
	}
	// The owner signs this, and so every site must stop at the same batches.
	sum := sig.Digest("lockledger/2/restore-until", signed.sum, codec.Append(nil, codec.Func(func(c *codec.Coder) { codec.U64s(c, &cut.Batches) })))
	b := fromCut(signed.file, cut, sum)
	b.Unread, b.newest = stopped.unread, file
	return b, stopped.addTo(b)
}
