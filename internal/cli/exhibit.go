package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// job is `audit --job`. It prints what verify would.
func (c *auditCommand) job(ctx context.Context, file *cluster.File, member *cluster.Member) (err error) {
	if c.Out != "" {
		if err := refuseExisting(c.Out); err != nil {
			return err
		}
	}
	var kept *archive.Archive
	if c.Archive != "" {
		if kept, err = archive.Open(c.Archive, file); err != nil {
			return err
		}
	}
	made, err := audit.Job(ctx, file, member, kept, string(*c.Job))
	if err != nil {
		return err
	}
	encoded := codec.Append(nil, &made.Exhibit)
	job, err := exhibit.Check(file, encoded)
	if err == nil && c.Out != "" {
		err = made.Save(c.Out)
	}
	if err != nil {
		return err
	}
	result := struct {
		*exhibit.Job
		Gaps        []audit.Gap   `json:"gaps,omitempty"`
		Stalled     bool          `json:"stalled,omitempty"`
		ArchiveEnds uint64        `json:"archive_ends,omitempty"`
		Forged      *follow.Fault `json:"forged,omitempty"`
	}{job, made.Gaps, made.Stalled, made.ArchiveEnds, made.Forged}
	err = c.report(result, func() {
		printJob(job)
		for _, gap := range made.Gaps {
			fmt.Fprintf(stdout, "GAP: batches %d to %d of shard %d could not be searched, and may have other attempts.\n", gap.First, gap.Last, job.Shard)
		}
		if made.Stalled {
			printStalled(job.Shard)
		}
		if made.ArchiveEnds != 0 {
			fmt.Fprintf(stdout, "Only the archive was searched, which ends at batch %d of shard %d. Later batches may have other attempts.\n", made.ArchiveEnds, job.Shard)
		}
		if c.Out != "" {
			fmt.Fprintf(stdout, "Saved the exhibit, of %d bytes, as %s.\n", len(encoded), c.Out)
		}
	})
	if err != nil || made.Forged == nil {
		return err
	}
	return made.Forged
}

// recordOrJob shows the record of a Once id as that id.
func recordOrJob(name string) string {
	if wire.IsOnce(name) {
		return "once:" + oneWord(name[1:])
	}
	return oneWord(name)
}

func printJob(job *exhibit.Job) {
	for i, a := range job.Attempts {
		fmt.Fprintf(stdout, "Job %s, attempt %d of %d, by session %s in shard %d.\n", oneWord(job.ID), i+1, len(job.Attempts), a.Session, job.Shard)
		if !a.CalledUnconfirmed.IsZero() {
			fmt.Fprintf(stdout, "It was called at %s, and its client kept it for %.1f ms. Its worker's clock says %s UTC, which no witness confirms.\n",
				describeDate(time.Time{}, a.CalledNoEarlierThan, a.CalledNoLaterThan), a.UnsentMS, a.CalledUnconfirmed.Format(millisLayout))
		} else if !a.Called.IsZero() {
			fmt.Fprintf(stdout, "It was called at %s UTC by its worker's clock, and its client kept it for %.1f ms.\n", a.Called.Format(millisLayout), a.UnsentMS)
		}
		columns("CERTIFIED (UTC)\tBATCH\tLEADER\tRECORD\tMODE\tTICKET\tSTEP\tVERSION\tORDER\tWORKER HAD IT", func(out io.Writer) {
			for _, s := range a.Steps {
				fmt.Fprintf(out, "%s\t%d\t%s\t%s\t%s\t%d\t%s\t%d\t%s\t%s\n", describeDate(s.Certified, s.NoEarlierThan, s.NoLaterThan), s.Batch, s.Coordinator,
					recordOrJob(s.Record), s.Mode, s.Ticket, s.Kind, s.Version, describePlace(&s), describeReply(&s))
			}
		})
		if a.Unended() {
			fmt.Fprintln(stdout, "The exhibit does not show its end. A request that gives up or is released leaves no entry for its worker.")
		}
	}
}

func describeDate(exact, earliest, latest time.Time) string {
	switch {
	case !exact.IsZero():
		return exact.Format(millisLayout)
	case !earliest.IsZero():
		return describeBounds(earliest, latest)
	}
	return latest.Format(millisLayout) + " or earlier"
}

func describePlace(s *exhibit.Step) string {
	place := "-"
	if s.Oldest == s.Ticket {
		place = "first"
	} else if s.Oldest != 0 {
		place = fmt.Sprint("behind ticket ", s.Oldest)
	}
	if s.OvertakenMS > 0 {
		place += fmt.Sprintf(", overtaken by %.1f ms", s.OvertakenMS)
	} else if s.OvertakenUnknown {
		place += ", unknown if overtaken"
	}
	return place
}

func describeReply(s *exhibit.Step) string {
	switch {
	case s.ReplyMS == nil:
		return "unconfirmed"
	case !s.SinceCall && (s.Kind == lock.Written.String() || s.Kind == lock.Released.String()):
		return fmt.Sprintf("%.1f ms or more after the commit", *s.ReplyMS)
	}
	return fmt.Sprintf("%.1f ms after the call", *s.ReplyMS)
}
