package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

func init() {
	register(command{
		name: "audit", group: groupDisputes, order: 40, flags: &auditCommand{},
		summary: "Replay the log and count late replies, or show one job.",
		detail: "It checks every signature and rule again, and exits 1 if a batch fails. It counts the replies that missed the " +
			"reply time, apart from waiting for locks, by the times that workers signed.\n\n" +
			"With --archive it reads that first. If no other process keeps the archive, it adds to it and, without --from or --to, reports on what it adds.",
		example: `lockledger audit --profile cluster/reader --reply-time 20ms
lockledger audit --profile cluster/reader --archive cluster/archive --from 15m --late
lockledger audit --profile cluster/reader --archive cluster/archive --job payment-7 --out payment-7.exhibit
lockledger audit --archive archive --cluster cluster/cluster.json \
  --from 2027-01-05T09:00:00Z --to 2027-01-05T10:00:00Z --reply-time 20ms`,
	})
}

type auditCommand struct {
	LogFlags
	JSONFlag
	Follow    bool          `help:"Go on until SIGTERM or Ctrl-C, and report then."`
	Job       *verbatim     `placeholder:"ID" help:"Show the times and order of the job with this Once id, in place of the report."`
	Out       string        `placeholder:"PATH" help:"With --job, the file for its exhibit. Otherwise the directory for any proof against a coordinator (default: evidence)."`
	ReplyTime time.Duration `default:"50ms" help:"The wait for a reply above which a request counts as late."`
	Late      bool          `help:"Before the report, list each request that is late, unconfirmed or in doubt."`
	PeriodFlags
	WithoutFlag
}

var errNoReplyTime = errors.New("--reply-time must be above zero")

// Validate is called by the parser.
func (c *auditCommand) Validate() error {
	switch {
	case c.ReplyTime <= 0:
		return errNoReplyTime
	case c.Job != nil && (c.Follow || c.Late || c.ranged() || len(c.WithoutKey) > 0):
		return errors.New("--job goes with none of --follow, --late, --without-key, --from and --to")
	case c.Follow && c.Cluster != "":
		return errors.New("--follow reads from the witnesses, and --cluster works offline")
	}
	return c.check()
}

// audited is the JSON of audit, and of verify for an archive.
type audited struct {
	File    string        `json:"file,omitempty"`
	Valid   bool          `json:"valid"`
	Kind    string        `json:"kind,omitempty"`
	Cluster *trusted      `json:"cluster,omitempty"`
	Problem string        `json:"problem,omitempty"`
	Fault   *follow.Fault `json:"fault,omitempty"`
	Runs    []audit.Run   `json:"runs"`
	*audit.Report
	// UnservedSeconds is missing if the pass has failed, and from verify.
	UnservedSeconds *int64 `json:"unserved_seconds,omitempty"`
	// DelayRecords are the witnesses', so an audit of an archive alone has none.
	DelayRecords []audit.Delayed `json:"delay_records,omitempty"`
}

func newAudited(report *audit.Report, err error) audited {
	result := audited{Valid: err == nil, Runs: report.Runs, Report: report}
	if err != nil {
		result.Problem = err.Error()
		result.Fault, _ = errors.AsType[*follow.Fault](err)
	}
	return result
}

func (c *auditCommand) Run(ctx context.Context) error {
	file, member, err := c.load(ctx)
	if err != nil {
		return err
	}
	if c.Job != nil {
		return acrossChanges(ctx, file, member, c.job)
	}
	a, err := c.audit(ctx, file, member)
	report, finished := a.Report(), err == nil
	var unserved *int64
	if finished {
		unserved, err = c.unserved(ctx, file, member, report)
	}
	err = errors.Join(err, a.Forged())
	result := newAudited(report, err)
	result.UnservedSeconds = unserved
	c.warnUnused(report.Without)
	if member != nil && finished {
		result.DelayRecords = delayRecords(ctx, member, audit.Terms{From: c.From.Time, To: c.To.Time})
	}
	return errors.Join(err, c.report(result, func() {
		printRuns(report.Runs)
		if err == nil {
			fmt.Fprintln(stdout, "Every signature and every step of the lock rules holds.")
		}
		if finished {
			c.printDelays(report)
			printUnserved(unserved)
			printDelayRecords(result.DelayRecords)
		}
	}))
}

// audit adds to the archive if it can, and reads that unless the report is to be on what it adds.
func (c *auditCommand) audit(ctx context.Context, file *cluster.File, member *cluster.Member) (*audit.Audit, error) {
	begin := func(reported bool) *audit.Audit {
		terms := audit.Terms{ReplyTime: c.ReplyTime, From: c.From.Time, To: c.To.Time, Without: c.WithoutKey}
		if c.Late && reported {
			terms.List = c.list
		}
		a := audit.New(file, terms)
		a.Proven = func(ctx context.Context, proof *evidence.Verdict) error { return c.prove(ctx, member, proof) }
		return a
	}
	var rest *cluster.Member // for the log after the archive's end
	if member != nil {
		only := c.Archive == "" || c.Follow || !c.ranged()
		a := begin(only)
		switch err := c.live(ctx, a, member); {
		case errors.Is(err, archive.ErrKept) && !c.Follow:
			rest = member
		case err != nil || only:
			return a, err
		}
		file = member.Newest().File // the pass may have crossed a change
	}
	a := begin(true)
	return a, auditArchive(ctx, a, c.Archive, file, rest, c.From.Time)
}

// prove saves a proof and, unless the audit is offline, has its coordinator deposed.
func (c *auditCommand) prove(ctx context.Context, member *cluster.Member, proof *evidence.Verdict) error {
	fmt.Fprintln(os.Stderr, proof.Summary)
	path, err := savePiece(cmp.Or(c.Out, "evidence"), proof)
	if err == nil {
		fmt.Fprintf(os.Stderr, "Saved the proof as %s.\n", path)
	}
	if member == nil {
		return err
	}
	witnesses := follow.Connect(member, proof.Shard)
	defer witnesses.Close()
	if failure := witnesses.Hand(ctx, proof.Piece); failure != nil {
		return errors.Join(err, fmt.Errorf("no witness took the proof, so revoke the key of %s: %w", proof.Coordinator, failure))
	}
	fmt.Fprintf(os.Stderr, "The witnesses have the proof, which deposes %s.\n", proof.Coordinator)
	return err
}

func (c *auditCommand) live(ctx context.Context, a *audit.Audit, member *cluster.Member) (err error) {
	var keeper *archive.Keeper
	if c.Archive != "" {
		if keeper, err = archive.Keep(c.Archive, member.File); err != nil {
			return err
		}
		defer keeper.Close()
	}
	if c.Follow {
		fmt.Fprintln(os.Stderr, "Following the log. Stop with Ctrl-C for the report.")
		if keeper == nil {
			fmt.Fprintln(os.Stderr, "The log is not being kept; for that, give --archive.")
		}
	}
	var checked uint64
	grew := time.Now()
	defer showProgress(func() string {
		r := a.Report()
		var batches uint64
		for _, run := range r.Runs {
			batches += run.Last + 1 - run.First
		}
		gaps := len(r.Runs) - min(len(r.Runs), len(member.File.Shards))
		still := ""
		if batches != checked {
			checked, grew = batches, time.Now()
		} else if batches > 0 {
			still = fmt.Sprintf("; NO NEW BATCH for %v", time.Since(grew).Round(time.Second))
		}
		return fmt.Sprintf("checked %d batches; late: %d of %d reads, %d of %d writes; gaps: %d%s",
			batches, r.Reads.Late, r.Reads.Requests, r.Writes.Late, r.Writes.Requests, gaps, still)
	})()
	if err = a.Live(ctx, member, keeper, c.Follow); err == nil && !c.Follow {
		return context.Cause(ctx)
	}
	return err
}

func auditArchive(ctx context.Context, a *audit.Audit, dir string, file *cluster.File, member *cluster.Member, from time.Time) error {
	opened, err := archive.OpenWhole(ctx, dir, file)
	if err != nil {
		return err
	}
	return a.Archive(ctx, opened.Since(from), member)
}

// heededSignal is true with --follow, for which Ctrl-C asks for the report.
func (c *auditCommand) heededSignal() bool { return c.Follow }
