package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file takes an export from an archive.

// PastFlags is embedded by export.
type PastFlags struct {
	Archive string    `placeholder:"DIR" help:"Export from this archive, as of --at or --to-end."`
	At      timeOrCut `aliases:"cut" placeholder:"TIME|CUT" help:"With --archive: what was written before this time, such as 2027-01-06T00:00:00Z, or up to a cut that history or an export has printed."`
	ToEnd   bool      `help:"With --archive: as of the last cut that it has."`
	Cluster string    `placeholder:"FILE" help:"With --archive: check it against this cluster file, and not against its own copy."`
}

type timeOrCut struct {
	moment moment
	cursor feed.Cursor
}

func (t *timeOrCut) UnmarshalText(text []byte) error {
	if err := t.moment.UnmarshalText(text); err != nil && t.cursor.UnmarshalText(text) != nil {
		return fmt.Errorf("%w, nor a whole cut", err)
	}
	return nil
}

func (f *PastFlags) check() error {
	switch at := !f.At.moment.IsZero() || !f.At.cursor.IsZero(); {
	case at && f.ToEnd:
		return errors.New("give only one of --at and --to-end")
	case (f.Archive != "") != (at || f.ToEnd), f.Archive == "" && f.Cluster != "":
		return errors.New("--archive and one of --at and --to-end go together, and --cluster only with them")
	case f.At.moment.After(time.Now()):
		return errors.New("--at is yet to come; --to-end gives all that the archive has")
	}
	return nil
}

func (f *PastFlags) reach(ctx context.Context) (*follow.Cut, error) {
	file, err := archiveFile(f.Archive, f.Cluster)
	if err != nil {
		return nil, err
	}
	kept, err := archive.Open(f.Archive, file)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	defer showProgress(func() string { return fmt.Sprintf("reading the archive, %v", time.Since(start).Round(time.Second)) })()
	target := cutTarget(f.At.cursor)
	if target.Until, target.ToEnd = f.At.moment.Time, f.ToEnd; !target.Until.IsZero() {
		kept.Await(ctx, target.Until)
	} else if f.ToEnd {
		kept.Await(ctx, start)
	}
	return kept.Reach(ctx, target)
}

// archiveFile loads the cluster file that is given, or else the archive's own.
func archiveFile(dir, given string) (*cluster.File, error) {
	file, err := profiles.Load(cmp.Or(given, filepath.Join(dir, cluster.FileName)))
	if given == "" && errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%s is not an archive; `lockledger archive` makes one", dir)
	}
	return file, err
}
