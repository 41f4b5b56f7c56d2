package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/dataset"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

func init() {
	register(command{
		name: "export", group: groupData, order: 20, flags: &exportCommand{},
		summary: "Write all records as CSV or JSON Lines, as of one moment.",
		detail: "It takes no lock, and settlement goes on. The export has every write that was acknowledged before it began, " +
			"and no half transfer. Records are sorted by name, and `lockledger import` reads back the same bytes. " +
			"On standard error it prints the cursor from which `lockledger changes` goes on.\n\n" +
			"A key with prefixes gets the records that it may read. It takes a brief shared lock on each, and the result rests on a witness's word.\n\n" +
			"With --archive it gives the records as they were at a past time or cut, and needs neither the cluster nor a profile.",
		example: "lockledger export --profile cluster/reader balances.csv\nlockledger export --prefix acct/ --format jsonl | jq .value\n" +
			"lockledger export --archive cluster/archive --at 2027-01-06T00:00:00Z end-of-day.csv",
	})
}

type exportCommand struct {
	File    string `arg:"" default:"-" help:"The file to make, which appears only once it is whole. The default is standard output."`
	Profile string `env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"Directory with the cluster file, a key and its certificate."`
	SalvageFlag
	PastFlags
	Format dataset.Format `enum:",csv,jsonl" default:"" placeholder:"csv|jsonl" help:"By default the file's name decides, and otherwise it is CSV. A name that ends in .tsv gets tabs."`
	JSON   bool           `name:"json" help:"The same as --format jsonl."`
	Prefix verbatim       `placeholder:"TEXT" help:"Only records whose names start like this."`
}

func refuseWorkbook(path string) error {
	if slices.Contains([]string{".xlsx", ".xls", ".ods"}, strings.ToLower(filepath.Ext(path))) {
		return fmt.Errorf("%s would not be a workbook; give a name that ends in .csv, which spreadsheets open", path)
	}
	return nil
}

// Validate is called by the parser.
func (c *exportCommand) Validate() error {
	switch {
	case c.Archive == "" && c.Profile == "":
		return errors.New("give --profile, or --archive and --at")
	case c.Archive != "" && c.Salvage:
		return errors.New("--salvage is for a running cluster, and not for --archive")
	}
	return cmp.Or(refuseWorkbook(c.File), c.check())
}

func (c *exportCommand) Run(ctx context.Context) error {
	if c.File == "-" {
		return c.write(ctx, stdout, func() error { return nil })
	}
	if err := refuseExisting(c.File); err != nil {
		return err
	}
	out, err := durable.Create(c.File)
	if err != nil {
		return err
	}
	defer out.Abort()
	out.Exclusive = true
	return c.write(ctx, out, out.Commit)
}

// read also returns the end of the sentence that says what it has exported, and the cursor's line.
func (c *exportCommand) read(ctx context.Context) (records []ledger.Kept, report string, _ error) {
	if c.Archive != "" {
		return c.recordsOf(c.reach(ctx))
	}
	live := CutFlags{ProfileFlag{c.Profile}, c.SalvageFlag}
	member, err := live.current(ctx)
	if err != nil {
		return nil, "", err
	}
	if !member.Rights().ReadsAll() && !c.Salvage {
		records, cursor, err := c.readConfined(ctx, member)
		return records, fmt.Sprintf("of those that this key may read, on a witness's word.\nCursor: %v\n", cursor), err
	}
	changes.Witnesses{Member: member}.Announce(ctx) // first, so that they keep all changes after the cut
	return c.recordsOf(live.cut(ctx, member))
}

func (c *exportCommand) recordsOf(cut *follow.Cut, err error) (records []ledger.Kept, report string, _ error) {
	if err != nil {
		return nil, "", err
	}
	prefix := []byte(c.Prefix)
	for k := range cut.Written {
		if !wire.IsOnce(k.Name) && bytes.HasPrefix(k.Name, prefix) {
			records = append(records, k)
		}
	}
	if report = asOf(cut.Time) + ".\n"; !cut.Salvaged {
		report += fmt.Sprintf("Cursor: %v\n", cut.Name())
	}
	for shard, edge := range cut.Edges {
		if edge.End != nil && edge.Latest.Sub(cut.Time) > time.Second {
			report += fmt.Sprintf("Shard %d goes on longer in the archive, and has its writes up to %s too.\n", shard, describeWhen(edge.When))
		}
	}
	return records, report, nil
}

func (c *exportCommand) write(ctx context.Context, out io.Writer, finish func() error) error {
	records, report, err := c.read(ctx)
	if err != nil {
		return err
	}
	slices.SortFunc(records, func(a, b ledger.Kept) int { return bytes.Compare(a.Name, b.Name) })
	if c.JSON {
		c.Format = dataset.JSONLines
	}
	if err := dataset.Write(out, cmp.Or(c.Format, dataset.FormatOf(c.File)), records); err != nil {
		return err
	}
	if err := finish(); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Exported %d records %s", len(records), report)
	return nil
}
