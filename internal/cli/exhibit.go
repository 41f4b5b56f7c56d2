package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// job is `audit --job`. It prints what verify would, and what only the log shows.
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
	job := &exhibit.Job{ID: string(*c.Job), Shard: file.ShardOf(made.Job), Attempts: []*exhibit.Attempt{}}
	if len(made.Parts) > 0 {
		job, err = exhibit.Check(file, encoded)
	}
	if err == nil && c.Out != "" {
		err = made.Save(c.Out)
	}
	if err != nil {
		return err
	}
	result := struct {
		*exhibit.Job
		MayHaveRun  bool               `json:"may_have_run,omitempty"`
		Ticketless  []audit.Ticketless `json:"ticketless,omitempty"`
		Undated     []audit.Undated    `json:"undated,omitempty"`
		Gaps        []audit.Gap        `json:"gaps,omitempty"`
		Stalled     bool               `json:"stalled,omitempty"`
		ArchiveEnds uint64             `json:"archive_ends,omitempty"`
		Forged      *follow.Fault      `json:"forged,omitempty"`
	}{job, made.MayHaveRun, made.Ticketless, made.Undated, made.Gaps, made.Stalled, made.ArchiveEnds, made.Forged}
	err = c.report(result, func() {
		printJob(job, made.Ticketless)
		if made.MayHaveRun {
			fmt.Fprintf(stdout, "A run had started the job before it was called off, so it may have been done. An exhibit shows that start only for the id %q.\n", runmarks.Name(job.ID, 1))
		}
		for _, u := range made.Undated {
			fmt.Fprintf(stdout, "Batch %d was seen at %s UTC or earlier. Too few witnesses gave their times for it, and an exhibit could prove that bound only by showing values. "+
				"Ask them without --archive while they still have it.\n", u.Batch, u.NoLaterThan.Format(millisLayout))
		}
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
			if len(made.Ticketless) > 0 {
				fmt.Fprintln(stdout, "It lacks what was answered without a ticket, which only the log can prove.")
			}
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

// printJob numbers the attempts in the order of their batches.
func printJob(job *exhibit.Job, ticketless []audit.Ticketless) {
	n, all := 0, len(job.Attempts)
	for i := range ticketless {
		if !ticketless[i].Look {
			all++
		}
	}
	head := func(look bool, session string) {
		what := "a look at its id"
		if !look {
			n++
			what = fmt.Sprintf("attempt %d of %d", n, all)
		}
		fmt.Fprintf(stdout, "Job %s, %s, by session %s in shard %d.\n", oneWord(job.ID), what, session, job.Shard)
	}
	for attempts := job.Attempts; len(attempts)+len(ticketless) > 0; {
		if len(ticketless) == 0 || len(attempts) > 0 && attempts[0].Steps[0].Batch <= ticketless[0].Batch {
			head(false, attempts[0].Session)
			printAttempt(attempts[0])
			attempts = attempts[1:]
			continue
		}
		t := &ticketless[0]
		head(t.Look, t.Session)
		fmt.Fprintf(stdout, "It was answered %q without a ticket in batch %d, seen at %s and certified at %s. Its worker had it: %s.\n",
			t.Answer, t.Batch, describeSeen(&t.When), describeCertified(&t.When), describeReply(&exhibit.Step{ReplyMS: t.ReplyMS}))
		ticketless = ticketless[1:]
	}
}

func printAttempt(a *exhibit.Attempt) {
	if !a.CalledUnconfirmed.IsZero() {
		fmt.Fprintf(stdout, "It was called at %s, and its client kept it for %.1f ms. Its worker's clock says %s UTC, which no witness confirms.\n",
			describeDate(time.Time{}, a.CalledNoEarlierThan, a.CalledNoLaterThan), a.UnsentMS, a.CalledUnconfirmed.Format(millisLayout))
	} else if !a.Called.IsZero() {
		fmt.Fprintf(stdout, "It was called at %s UTC by its worker's clock, and its client kept it for %.1f ms.\n", a.Called.Format(millisLayout), a.UnsentMS)
	}
	columns("SEEN (UTC)\tCERTIFIED (UTC)\tBATCH\tLEADER\tRECORD\tMODE\tTICKET\tSTEP\tVERSION\tORDER\tWORKER HAD IT", func(out io.Writer) {
		for _, s := range a.Steps {
			fmt.Fprintf(out, "%s\t%s\t%d\t%s\t%s\t%s\t%d\t%s\t%d\t%s\t%s\n", describeSeen(&s.When), describeCertified(&s.When), s.Batch, s.Coordinator,
				recordOrJob(s.Record), s.Mode, s.Ticket, s.Kind, s.Version, describePlace(&s), describeReply(&s))
		}
	})
	printEnding(a)
	if a.Unended() {
		fmt.Fprintln(stdout, "The exhibit does not show its end. A request that gives up or is released leaves no entry for its worker.")
	}
}

// printEnding says what the attempt wrote to the job's id, or found there.
func printEnding(a *exhibit.Attempt) {
	for _, s := range slices.Backward(a.Steps) {
		switch {
		case s.Ending == "":
			continue
		case s.Kind == lock.Written.String() || s.Kind == lock.Applied.String():
			fmt.Fprintf(stdout, "It recorded the job as %s.\n", s.Ending)
		default:
			fmt.Fprintf(stdout, "It found the job already recorded as %s.\n", s.Ending)
		}
		return
	}
}

func describeSeen(w *exhibit.When) string {
	return describeDate(w.Seen, w.SeenNoEarlierThan, w.SeenNoLaterThan)
}

func describeCertified(w *exhibit.When) string {
	if w.Certified.IsZero() && w.NoEarlierThan.IsZero() {
		return "an unknown time"
	}
	return describeDate(w.Certified, w.NoEarlierThan, w.NoLaterThan)
}

func describeDate(exact, earliest, latest time.Time) string {
	switch {
	case !exact.IsZero():
		return exact.Format(millisLayout)
	case !earliest.IsZero() && latest.IsZero():
		return earliest.Format(millisLayout) + " or later"
	case !earliest.IsZero():
		return describeBounds(earliest, latest)
	case latest.IsZero():
		return "a time that the maker withheld"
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
