package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/backup"
)

// This file takes a restore on from its backup, through an archive.

// ReplayFlags is embedded by restore.
type ReplayFlags struct {
	Archive string    `placeholder:"DIR" help:"Go on from the backup through this archive, up to --until. Every site needs both too."`
	Until   time.Time `placeholder:"TIME" help:"With --archive: leave out all from this moment on, such as 2027-01-05T09:00:00.250Z."`
}

func (f *ReplayFlags) check() error {
	if (f.Archive == "") != f.Until.IsZero() {
		return errors.New("--archive and --until go together")
	}
	return nil
}

// replay opens a backup and goes on through the archive.
func (f *ReplayFlags) replay(ctx context.Context, path string, known []*cluster.File) (*backup.Backup, error) {
	return backup.OpenUntil(ctx, path, f.Archive, f.Until, known...)
}

// printCut says where a restore through an archive ends.
func printCut(b *backup.Backup) {
	for _, later := range b.Later {
		fmt.Fprintf(stdout, "LATER WRITES are kept, as transfers from before that moment depend on them: %s.\n", later)
	}
	for _, guess := range b.Guesses {
		fmt.Fprintf(stdout, "CHECK THE RECORDS: %s.\n", guess)
	}
}
