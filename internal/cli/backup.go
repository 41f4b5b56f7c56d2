package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/backup"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

func init() {
	register(command{
		name: "backup", group: groupData, order: 30, flags: &backupCommand{},
		summary: "Save all records, their versions and the Once ids, as of one moment.",
		detail: "It takes no lock, and settlement goes on. The backup has every write that was acknowledged before it began, " +
			"and no half transfer. It needs no coordinator, and the witnesses sign it. The file appears only once it is whole, and never replaces another.",
		example: "lockledger backup --profile cluster/reader monday.backup",
	})
}

type backupCommand struct {
	File string `arg:"" help:"The file to make."`
	CutFlags
	JSONFlag
}

func (c *backupCommand) Run(ctx context.Context) error {
	defer node.TuneCollector()()
	member, err := c.unconfined(ctx)
	if err != nil {
		return err
	}
	if err := refuseExisting(c.File); err != nil {
		return err
	}
	for outline := true; ; {
		switch err := c.save(ctx, member.Newest(), outline); {
		case errors.Is(err, follow.ErrNeedsValues):
			outline = false
			debug.FreeOSMemory()
		case !errors.Is(err, follow.ErrChanged):
			return err
		}
	}
}

func (c *backupCommand) save(ctx context.Context, member *cluster.Member, outline bool) error {
	out, err := backup.Create(c.File, member.File)
	if err != nil {
		return err
	}
	defer out.Abort()
	out.Outline = outline
	cut, err := c.show(member, func() (*follow.Cut, error) { return follow.RecordCut(ctx, member, c.Salvage, out) })
	if err != nil {
		return err
	}
	s, err := out.Commit(cut)
	if err != nil {
		return err
	}
	return c.report(s, func() { fmt.Fprintf(stdout, "Saved %s in %s.\n", describeBackup(s), c.File) })
}

func describeBackup(s *backup.Backup) string {
	text := fmt.Sprintf("%d records and %d Once ids %s", s.Records, s.OnceIDs, asOf(s.Time))
	if s.State != cluster.Thawed {
		text += fmt.Sprintf(" (%v, with no lock held)", s.State)
	}
	return text
}

func asOf(cut time.Time) string {
	if cut.IsZero() {
		return "as of the cluster's start"
	}
	return "as of " + cut.Format(secondsLayout) + " UTC"
}
