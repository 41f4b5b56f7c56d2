package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/lockledger/lockledger/internal/tools/audit"
)

// This file prints an audit's report.

func printRuns(runs []audit.Run) {
	for _, r := range runs {
		if r.Skipped > 0 {
			fmt.Fprintf(stdout, "Shard %d: GAP of %d batches, which were gone before they could be read.\n", r.Shard, r.Skipped)
		}
		if r.Stalled {
			printStalled(r.Shard)
		}
		if r.Last < r.First {
			continue
		}
		start := "from the log's start"
		if r.First > 1 {
			start = fmt.Sprintf("from a saved state at batch %d", r.First-1)
		}
		fmt.Fprintf(stdout, "Shard %d: checked batches %d to %d (%s to %s UTC), %s.\n", r.Shard, r.First, r.Last, r.From.Format(secondsLayout), r.To.Format(secondsLayout), start)
		printUnproved(r.UnprovedKeys)
	}
}

func printUnproved(sessions int) {
	if sessions > 0 {
		fmt.Fprintf(stdout, "UNPROVED: the keys of %d sessions that began earlier rest on a saved state alone. They are shown with a question mark.\n", sessions)
	}
}

func (c *auditCommand) printDelays(r *audit.Report) {
	if r.From.IsZero() {
		fmt.Fprintln(stdout, "Those batches hold no request to report on.")
	} else {
		c.printLines(r)
	}
	for _, o := range r.Orders {
		did := "revoked the key " + o.Of.Label()
		if o.Evicted != "" {
			did = fmt.Sprintf("evicted session %s, of the key %s", o.Evicted, o.Of.Label())
		}
		fmt.Fprintf(stdout, "At %s, in batch %d of shard %d, %s %s.\n", describeRange(o.Time, o.Latest, " UTC"), o.Batch, o.Shard, o.By.Label(), did)
	}
	if r.Unlisted > 0 {
		fmt.Fprintf(stdout, "%d requests that are late or unconfirmed are in log of format 1. They are counted, but not listed.\n", r.Unlisted)
	}
	if r.ExpiredUnsent > 0 {
		fmt.Fprintf(stdout, "%d more calls gave up before their client could send them.\n", r.ExpiredUnsent)
	}
}

func spread(s audit.Spread) string { return fmt.Sprintf("%.1f/%.1f/%.1f", s.P50, s.P99, s.Max) }

func (c *auditCommand) printLines(r *audit.Report) {
	fmt.Fprintf(stdout, "\nSent from %s to %s UTC, against a reply time of %v. Delays are p50/p99/max in ms.\n", r.From.Format(secondsLayout), r.To.Format(secondsLayout), c.ReplyTime)
	columns("\tREQUESTS\tLATE\tUNCONFIRMED\tREPLY\tWITNESSES\tQUEUED\tLOCK WAIT", func(out io.Writer) {
		for i, l := range []audit.Line{r.Reads, r.Writes, r.Commits, r.Releases} {
			fmt.Fprintf(out, "%s\t%d\t%d (%.3f%%)\t%d\t%s\t%s", []string{"reads", "writes", "commits", "releases"}[i],
				l.Requests, l.Late, 100*float64(l.Late)/float64(max(l.Requests, 1)), l.Unconfirmed, spread(l.Provider), spread(l.Witnesses))
			if i < 2 {
				fmt.Fprintf(out, "\t%d\t%s\n", l.Queued, spread(l.Lock))
			} else {
				fmt.Fprintln(out, "\t-\t-")
			}
		}
	})
	if r.Reads.Late+r.Writes.Late+r.Commits.Late+r.Releases.Late > 0 {
		fmt.Fprintln(stdout, "LATE is what the workers saw, whoever caused it. `lockledger claim` counts those that the provider caused.")
	}
	if r.MaybeOutside > 0 {
		fmt.Fprintf(stdout, "MAYBE OUTSIDE: %d of these requests, about whose time the witnesses' clocks disagree. An audit of the next period may count them too.\n", r.MaybeOutside)
	}
	if n := r.Reads.InDoubt + r.Writes.InDoubt + r.Commits.InDoubt + r.Releases.InDoubt; n > 0 {
		fmt.Fprintf(stdout, "IN DOUBT: %d requests, which may have waited only for a lock. They are not counted as late.\n", n)
	}
	fmt.Fprintf(stdout, "Overtaken by a later request: %d of the writes, by %s ms. Unknown for %d.\n", r.Overtaken.Writes, spread(r.Overtaken.By), r.Overtaken.Unknown)
}

// list prints one request. There may be millions, so each is a line of its own.
func (c *auditCommand) list(r *audit.Request) {
	_ = c.report(r, func() { // the report's own write fails too
		verdict := "unconfirmed"
		if r.Late {
			verdict = fmt.Sprintf("late %.1f ms (%.1f unsent, %.1f charged)", r.ProviderMS, r.UnsentMS, r.ChargedMS)
		} else if r.InDoubt {
			verdict = "in doubt"
		}
		line := fmt.Sprintf("%s  %-7s  %s  key %s  session %s  op %d  batch %d/%d", describeRange(r.Called, r.Latest, ""), r.Class, verdict, r.Label(), r.Session, r.Op, r.Shard, r.Batch)
		if r.Record != "" {
			line += "  " + oneWord(r.Record)
		}
		fmt.Fprintln(stdout, line)
	})
}

// describeRange gives one time in a zone, or bounds if there is a latest.
func describeRange(earliest, latest time.Time, zone string) string {
	if latest.IsZero() {
		return earliest.Format(millisLayout) + zone
	}
	return describeBounds(earliest, latest)
}
