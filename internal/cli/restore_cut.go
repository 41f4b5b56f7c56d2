package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/backup"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file takes a restore on from its backup, through an archive.

// ReplayFlags is embedded by restore.
type ReplayFlags struct {
	Archive string      `placeholder:"DIR" help:"Go on from the backup through this archive, up to --cut, --until or --to-end. Every site needs it and the cut too."`
	Cut     feed.Cursor `placeholder:"CUT" help:"With --archive: end exactly at this cut. History prints the cut before each write, and the cursor of an export or of changes --cursor is one too."`
	Until   time.Time   `placeholder:"TIME" help:"With --archive: look up the cut that keeps what history dates before this time, such as 2027-01-05T09:00:00.250Z."`
	ToEnd   bool        `help:"With --archive: keep all that it has, but for half of a transfer across shards and what follows that."`
}

func (f *ReplayFlags) check() error {
	switch {
	case !f.Cut.IsZero() && !f.Until.IsZero(), f.ToEnd && (!f.Cut.IsZero() || !f.Until.IsZero()):
		return errors.New("give only one of --cut, --until and --to-end")
	case (f.Archive == "") != (f.Cut.IsZero() && f.Until.IsZero() && !f.ToEnd):
		return errors.New("--archive and one of --cut, --until and --to-end go together")
	}
	return nil
}

// replay opens a backup and goes on through the archive.
func (f *ReplayFlags) replay(ctx context.Context, path string, known []*cluster.File) (*backup.Backup, error) {
	target := cutTarget(f.Cut)
	target.Until, target.ToEnd = f.Until, f.ToEnd
	return backup.OpenUntil(ctx, path, f.Archive, target, known...)
}

func cutTarget(at feed.Cursor) follow.Target {
	target := follow.Target{Cut: at.Cut}
	if at.Step != 0 {
		target.Inside = &at.Shard
	}
	return target
}

// cutFlags gives the flags that take another restore to the same cut, if there is one.
func cutFlags(b *backup.Backup) string {
	if b.Cut.IsZero() {
		return ""
	}
	return " --archive ARCHIVE --cut " + b.Cut.String()
}

// printCut says where a restore through an archive ends.
func printCut(b *backup.Backup) {
	if b.Cut.IsZero() {
		return
	}
	fmt.Fprintf(stdout, "Cut: %v\n", b.Cut)
	for shard, edge := range b.Edges {
		when := "as in the backup"
		if !edge.Latest.IsZero() {
			when = "from " + describeWhen(edge.When)
		}
		dropped := describeWrite(edge.Dropped, "none in the archive")
		if edge.Unread != nil {
			dropped = fmt.Sprintf("unknown, since the log after the cut cannot be replayed: %v", edge.Unread)
		}
		fmt.Fprintf(stdout, "Shard %d ends with batch %d, %s.\n  Last write kept: %s.\n  First write dropped: %s.\n",
			shard, edge.Batch, when, describeWrite(edge.Kept, "none since the backup"), dropped)
		if end := edge.End; end != nil && end.Needs != nil {
			fmt.Fprintf(stdout, "  NOT KEPT: batches %d to %d, since the first depends on batch %d of shard %d, which %s. They may hold half a transfer.\n",
				edge.Batch+1, end.Last, end.Needs.Batch, end.Needs.Shard, whyMissing(b.Edges, *end.Needs))
		}
	}
	if slices.ContainsFunc(b.Edges, func(e follow.Edge) bool { return e.End != nil && e.End.Needs == nil && e.End.Last > e.Batch }) {
		fmt.Fprintln(stdout, "That was the archive's last cut when it was printed, so each shard ends at its own time. This archive has later batches.")
	} else if b.Edges[0].End != nil {
		fmt.Fprintln(stdout, "That is the archive's last cut. Writes that it never got are lost, and each shard's archive ends at its own time.")
	}
	for _, unread := range b.Unread {
		fmt.Fprintf(stdout, "Not read from the archive: %v. A job that was stopped there stays so only if a later state remembers it.\n", unread)
	}
	printSilentJobs(b.Silent)
}

// printSilentJobs lists the ids that a restore keeps on its own judgement.
func printSilentJobs(jobs []backup.SilentJob) {
	unnamed := 0
	for _, job := range jobs {
		switch {
		case job.ID == "":
			unnamed++
		case job.PastAnEnd:
			fmt.Fprintf(stdout, "Kept as too old: %s. A run finished it about when another shard ends, or later. What its program wrote in that shard may be lost. To do it again, give it a new id.\n", recordOrJob(job.ID))
		case job.Run:
			fmt.Fprintf(stdout, "Kept as too old: %s. A run finished it after the cut. What its program wrote to the cluster is taken back, and what it did elsewhere is not. To do it again, give it a new id.\n", recordOrJob(job.ID))
		case job.Unclear:
			fmt.Fprintf(stdout, "Kept as too old: %s. A client of 0.5.0 or earlier finished it, and the archive lacks the part that shows whether it wrote a record.\n", recordOrJob(job.ID))
		default:
			fmt.Fprintf(stdout, "Kept as done: %s. A client of 0.5.0 or earlier finished it with no write. If it should delete a record of the cut, give it a new id.\n", recordOrJob(job.ID))
		}
	}
	if unnamed > 0 {
		fmt.Fprintf(stdout, "Kept as too old: %d of the ids in what was not read, whose names no state has. Clients of 0.5.0 or earlier finished their jobs, and any writes are taken back.\n", unnamed)
	}
}

func whyMissing(edges []follow.Edge, batch follow.BatchID) string {
	if batch.Batch > edges[batch.Shard].End.Last {
		return "the archive lacks"
	}
	return "is not kept"
}

func describeWrite(w *follow.Write, none string) string {
	if w == nil {
		return none
	}
	what := fmt.Sprintf("%s version %d, by the key %s", recordOrJob(w.Name), w.Version, w.Label())
	if w.Batch == 0 {
		return what + ", as the rest of a transfer that another shard had decided"
	}
	return fmt.Sprintf("%s, in batch %d from %s", what, w.Batch, describeWhen(w.When))
}

func describeWhen(w follow.When) string {
	if w.Latest.After(w.Earliest) {
		return describeBounds(w.Earliest, w.Latest) + " UTC"
	}
	return w.Earliest.Format(millisLayout) + " UTC"
}
