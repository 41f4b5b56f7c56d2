package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/history"
)

func init() {
	register(command{
		name: "history", group: groupDisputes, order: 30, flags: &historyCommand{},
		summary: "Replay the log and show a record's receipts, grants and writes.",
		detail: "Every signature and every step of the lock rules is checked again here. " +
			"If a coordinator signed anything else, it says what and exits 1.\n\n" +
			"Beside each write is the cut before it, which `lockledger restore --cut` takes.\n\n" +
			"Witnesses keep only recent log. For older history, give the archive, and --from to skip what is before.",
		example: `lockledger history --profile cluster/reader acct/1
lockledger history --profile cluster/reader --archive cluster/archive --key 31c07d5e --from 1h
lockledger history --archive archive --cluster cluster/cluster.json acct/1   # offline`,
	})
}

type historyCommand struct {
	Name verbatim `arg:"" optional:"" help:"The record."`
	Key  string   `placeholder:"KEY" help:"In place of a record: list what this key wrote. Its first 8 digits will do."`
	LogFlags
	PeriodFlags
	JSONFlag
	Last  *uint  `placeholder:"N" help:"Show only this many of the newest entries; 0 shows all. The default is 100, or all with --from. All are checked."`
	Proof string `placeholder:"FILE" help:"A worker's proof of a grant on the record, to hold against the replay."`
}

// Validate is called by the parser.
func (c *historyCommand) Validate() error {
	switch {
	case (c.Name == "") == (c.Key == "") || c.Key != "" && c.Proof != "":
		return errors.New("give a record's name, or else --key")
	case c.Key != "" && !keyOrItsStart.MatchString(c.Key):
		return errors.New("--key takes 8 to 64 hex digits")
	}
	return c.check()
}

var keyOrItsStart = regexp.MustCompile(`^[0-9a-f]{8,64}$`)

// last leaves out nothing of a period whose start is given, since its first write is the one to restore before.
func (c *historyCommand) last() int {
	if c.Last != nil {
		return int(*c.Last)
	} else if c.From.IsZero() {
		return 100
	}
	return 0
}

func (c *historyCommand) query(ctx context.Context, file *cluster.File, member *cluster.Member) (q history.Query, err error) {
	q.Name, q.Last, q.Period = string(c.Name), c.last(), history.Period{From: c.From.Time, To: c.To.Time}
	q.File, q.Member, q.Cuts = file, member, true
	if c.Proof != "" {
		content, err := readEvidence(ctx, c.Proof)
		if err != nil {
			return q, err
		}
		if format1.IsProof(content) {
			q.Format1Proof, err = format1.CheckProof(q.File.OfSet(0), content)
		} else {
			q.Proof, err = verify.Proof(q.File, content)
		}
		if err != nil {
			return q, fmt.Errorf("%s does not verify: %w", c.Proof, err)
		}
	}
	if c.Archive != "" {
		kept, err := archive.OpenWhole(ctx, c.Archive, q.File)
		if err != nil {
			return q, err
		}
		q.Archive = kept.Since(q.From)
	}
	return q, nil
}

func (c *historyCommand) Run(ctx context.Context) error {
	file, member, err := c.load(ctx)
	if err != nil {
		return err
	}
	return acrossChanges(ctx, file, member, c.read)
}

func (c *historyCommand) read(ctx context.Context, file *cluster.File, member *cluster.Member) error {
	q, err := c.query(ctx, file, member)
	if err != nil {
		return err
	}
	if c.Key != "" {
		w, err := history.ByKey(ctx, follow.Scope{File: q.File, Member: q.Member, Archive: q.Archive}, c.Key, q.Period, q.Last)
		if err != nil {
			return err
		}
		if err := c.report(w, func() { printWrites(w, q.Period) }); err != nil || w.Forged == nil {
			return err
		}
		return w.Forged
	}
	h, err := history.Read(ctx, q)
	if err != nil {
		return err
	}
	if err := c.report(h, func() { c.print(h, q.Period) }); err != nil || h.Fault == nil && h.Forged == nil {
		return err
	}
	return cmp.Or(h.Fault, h.Forged)
}

func (c *historyCommand) print(h *history.History, period history.Period) {
	for i, s := range h.Spans {
		switch {
		case i > 0:
			fmt.Fprintf(stdout, "GAP: batches %d to %d are gone. After them the record had version %d, by a witness's checkpoint.\n", h.Spans[i-1].To+1, s.From-1, s.Version)
		case s.From > 1 && period.Precedes(h.Began):
			fmt.Fprintf(stdout, "This history starts at batch %d, as no older log can be replayed. The record then had version %d, by a witness's checkpoint.\n", s.From, s.Version)
		}
		fmt.Fprintf(stdout, "Replayed batches %d to %d of shard %d.\n", s.From, s.To, h.Shard)
		printUnproved(s.UnprovedKeys)
	}
	printLeftOut(h.Total - len(h.Entries))
	if len(h.Entries) > 0 {
		columns("TIME (UTC)\tBATCH\tTICKET\tMODE\tSTEP\tKEY\tSESSION\tVERSION\tHOLDERS\tVALUE\tCUT BEFORE", func(out io.Writer) {
			for _, e := range h.Entries {
				e.Kind = cmp.Or(strings.ReplaceAll(e.Why, " ", "-"), e.Kind)
				if e.Disputed {
					e.Kind += " (by the rules)"
				}
				fmt.Fprintf(out, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", entryTime(&e),
					e.Batch, e.Ticket, e.Mode, e.Kind, e.Label(), e.Session, e.Version, e.Holders, briefValue(&e), cutBefore(&e))
			}
		})
	}
	printAboutCuts(h.Entries, func(e *history.Entry) *history.Entry { return e })
	switch name := oneWord(h.Name); {
	case h.Fault != nil:
		return
	case h.Total == 0:
		fmt.Fprintf(stdout, "No request named %s in those batches.\n", name)
	case h.Total > len(h.Entries):
		fmt.Fprintf(stdout, "All %d entries of %s keep the lock rules. These are the last %d; see --last.\n", h.Total, name, len(h.Entries))
	default:
		fmt.Fprintf(stdout, "All %d entries of %s keep the lock rules.\n", h.Total, name)
	}
	if c.Proof != "" {
		fmt.Fprintln(stdout, "The proof agrees with them.")
	}
	if h.Stalled {
		printStalled(h.Shard)
	}
}

func printLeftOut(entries int) {
	if entries > 0 {
		fmt.Fprintf(stdout, "Earlier entries that are left out: %d. --last 0 shows all.\n", entries)
	}
}

func printStalled(shard uint16) {
	fmt.Fprintf(stdout, "Shard %d has no leader or no majority of witnesses, so its last batches may be missing.\n", shard)
}

// entryTime gives the earliest that it can be, so that a restore until then leaves the entry out.
func entryTime(e *history.Entry) string {
	if e.OrEarlier {
		return e.Time.Format(millisLayout) + " (or earlier)"
	} else if e.Latest.IsZero() {
		return e.Time.Format(millisLayout)
	}
	return describeBounds(e.Time, e.Latest)
}

func describeBounds(earliest, latest time.Time) string {
	return fmt.Sprintf("%s (or up to %v later)", earliest.Format(millisLayout), latest.Sub(earliest).Truncate(time.Millisecond)+time.Millisecond)
}

func printWrites(w *history.Writes, period history.Period) {
	for i, r := range w.Replayed {
		if i > 0 && w.Replayed[i-1].Shard == r.Shard {
			fmt.Fprintf(stdout, "GAP: batches %d to %d of shard %d are gone, with any writes in them.\n", w.Replayed[i-1].Last+1, r.First-1, r.Shard)
		} else if r.First > 1 && period.Precedes(r.From) {
			fmt.Fprintf(stdout, "This history starts at batch %d of shard %d, as no older log can be replayed.\n", r.First, r.Shard)
		}
		fmt.Fprintf(stdout, "Replayed shard %d from %s to %s UTC.\n", r.Shard, r.From.Format(secondsLayout), r.To.Format(secondsLayout))
	}
	printUnproved(w.UnprovedKeys)
	printLeftOut(w.Total - len(w.Writes))
	if len(w.Writes) > 0 {
		columns("TIME (UTC)\tSHARD\tBATCH\tKEY\tSESSION\tRECORD\tVERSION\tVALUE\tCUT BEFORE", func(out io.Writer) {
			for _, e := range w.Writes {
				fmt.Fprintf(out, "%s\t%d\t%d\t%s\t%s\t%s\t%d\t%s\t%s\n", entryTime(&e.Entry), e.Shard, e.Batch, e.Label(), e.Session,
					recordOrJob(cmp.Or(e.Record, wire.OncePrefix+e.Job)), e.Version, briefValue(&e.Entry), cutBefore(&e.Entry))
			}
		})
	}
	printAboutCuts(w.Writes, func(w *history.Write) *history.Entry { return &w.Entry })
	fmt.Fprintf(stdout, "Writes by that key: %d.\n", w.Total)
	if w.Total > len(w.Writes) {
		fmt.Fprintf(stdout, "These are the last %d; see --last.\n", len(w.Writes))
	}
	for _, shard := range w.Stalled {
		printStalled(shard)
	}
}

const unknownCut = "(unknown)"

// printAboutCuts explains the last column.
func printAboutCuts[T any](items []T, entry func(*T) *history.Entry) {
	known, unknown := false, false
	for i := range items {
		e := entry(&items[i])
		known, unknown = known || !e.Cut.IsZero(), unknown || cutBefore(e) == unknownCut
	}
	if known {
		fmt.Fprintln(stdout, "A restore with --cut drops the whole batch of that write, with any earlier write in it.")
	}
	if unknown {
		fmt.Fprintln(stdout, "A cut is unknown unless every shard's log from then can be read, for which --archive may help. Log of format 1 has none.")
	}
}

// cutBefore is empty for a step that writes nothing.
func cutBefore(e *history.Entry) string {
	if briefValue(e) != "" && e.Cut.IsZero() {
		return unknownCut
	}
	return e.Cut.String()
}

func briefValue(e *history.Entry) string {
	const most = 40
	switch {
	case e.Ending != "":
		return "(" + e.Ending + ")"
	case e.Deleted:
		return "(deleted)"
	case e.ValueBase64 != nil:
		return fmt.Sprintf("(%d bytes)", len(e.ValueBase64))
	case e.Value == nil:
		return ""
	case len(*e.Value) > most:
		return fmt.Sprintf("%.*q... (%d bytes)", most/2, *e.Value, len(*e.Value))
	}
	return strconv.Quote(*e.Value)
}
