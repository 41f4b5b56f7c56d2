package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/archive"
)

func init() {
	register(command{
		name: "changes", group: groupData, order: 25, flags: &changesCommand{},
		summary: "Print each commit under a prefix, with its id and the old and new values.",
		detail: "Each commit comes once and whole, and each record's writes come in order. To resume, give the last cursor that you have handled as --after. " +
			"Without --follow it ends at the present. Without --after it starts at the cluster's first commit or, with --follow, now.\n\n" +
			"It exits 1 if any commit after the cursor is no longer kept. In JSON, a value is null if the record has none, " +
			"and a field x that is not UTF-8 becomes x_base64.",
		example: "lockledger changes --profile cluster/reader --cursor\nlockledger changes acct/ --after 1204-9f3c2a71d0b4e655 --follow --json",
	})
}

type changesCommand struct {
	Prefix *verbatim `arg:"" optional:"" help:"What the records' names start with. An empty prefix gives all."`
	ProfileFlag
	After    feed.Cursor   `placeholder:"CURSOR" help:"Start after this cursor, from changes or export, or after a cut from history."`
	Follow   bool          `help:"Go on with new commits as they come, through outages too."`
	Archive  string        `placeholder:"DIR" help:"Replay this archive for commits that the witnesses no longer have. That needs the memory for the shards."`
	Progress time.Duration `placeholder:"DURATION" help:"Also print a cursor with no writes at the start, at the end, and after this long without a commit."`
	Cursor   bool          `help:"Only print the present cursor."`
	JSON     bool          `name:"json" help:"Print one line of JSON for each commit."`
}

// Validate is called by the parser.
func (c *changesCommand) Validate() error {
	switch {
	case c.Cursor && (!c.After.IsZero() || c.Follow || c.Archive != "" || c.Progress != 0):
		return errors.New("--cursor prints the present cursor, so it does not go with --after, --follow, --archive or --progress")
	case !c.Cursor && c.Prefix == nil:
		return errors.New(`give a prefix, which is "" for all records, or --cursor`)
	case c.Progress < 0:
		return errors.New("--progress must be above zero")
	}
	return nil
}

func (c *changesCommand) Run(ctx context.Context) error {
	began := changes.Begin()
	member, err := c.client(ctx)
	if err != nil {
		return err
	}
	witnesses := changes.Witnesses{Member: member}
	if c.Cursor {
		return c.printCursor(ctx, witnesses, began)
	}
	out := bufio.NewWriterSize(stdout, 1<<16)
	defer out.Flush()
	r := changes.Reader{Source: witnesses, Prefix: string(*c.Prefix), Follow: c.Follow, Progress: c.Progress, Each: commitPrinter(out, c.JSON), Idle: out.Flush}
	if c.Archive != "" {
		kept, err := archive.Open(c.Archive, member.File)
		if err != nil {
			return err
		}
		r.Source = kept.Changes(witnesses)
	}
	if c.After.IsZero() && !c.Follow {
		c.After = firstCursor(member.File)
	}
	end := c.After
	err = c.throughOutages(ctx, func() (err error) {
		if end.IsZero() {
			if end, err = witnesses.Cut(ctx, began); err != nil {
				return err
			}
		}
		end, err = r.Read(ctx, end)
		return err
	})
	switch {
	case c.Follow && ctx.Err() != nil: // which is how it ends
		return nil
	case errors.Is(err, lockledger.ErrGap) && c.Archive == "":
		return fmt.Errorf("%w; give --archive, or start again from the cursor of a new export", err)
	case err == nil && out.Flush() == nil && !c.JSON:
		fmt.Fprintf(stderr, "Cursor: %v\n", end)
	}
	return err
}

func (c *changesCommand) printCursor(ctx context.Context, source changes.Witnesses, began changes.Start) error {
	now, err := source.Soon(ctx, began)
	if err != nil {
		return err
	}
	return JSONFlag{c.JSON}.report(map[string]string{"cursor": now.String()}, func() { fmt.Fprintln(stdout, now) })
}

// firstCursor is where a cluster's log begins.
func firstCursor(file *cluster.File) (first feed.Cursor) {
	first.Cut.Shards = make([]feed.Mark, len(file.Shards))
	for n := range first.Cut.Shards {
		if file.Incarnation > 0 {
			at := ledger.Restored(file, uint16(n)).Tip()
			first.Cut.Shards[n] = feed.MarkOf(at.Index, at.Hash)
		}
	}
	return first
}

func (c *changesCommand) throughOutages(ctx context.Context, read func() error) error {
	for {
		err := read()
		if !c.Follow || !errors.Is(err, lockledger.ErrUnavailable) || ctx.Err() != nil {
			return err
		}
		complain(fmt.Errorf("%w; still waiting", err))
	}
}
