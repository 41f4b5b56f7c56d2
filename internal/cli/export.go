package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/dataset"
)

func init() {
	register(command{
		name: "export", group: groupData, order: 20, flags: &exportCommand{},
		summary: "Write all records as CSV or JSON Lines, as of one moment.",
		detail: "It takes no lock, and settlement goes on. The export has every write that was acknowledged before it began, " +
			"and no half transfer. Records are sorted by name, and `lockledger import` reads back the same bytes. " +
			"On standard error it prints the cursor from which `lockledger changes` goes on.\n\n" +
			"A key with prefixes gets the records that it may read. It takes a brief shared lock on each, and the result rests on a witness's word.",
		example: "lockledger export --profile cluster/reader balances.csv\nlockledger export --prefix acct/ --format jsonl | jq .value",
	})
}

type exportCommand struct {
	File string `arg:"" default:"-" help:"The file to make, which appears only once it is whole. The default is standard output."`
	CutFlags
	Format dataset.Format `enum:",csv,jsonl" default:"" placeholder:"csv|jsonl" help:"By default the file's name decides, and otherwise it is CSV. A name that ends in .tsv gets tabs."`
	JSON   bool           `name:"json" help:"The same as --format jsonl."`
	Prefix verbatim       `placeholder:"TEXT" help:"Only records whose names start like this."`
}

// Validate is called by the parser.
func (c *exportCommand) Validate() error {
	if slices.Contains([]string{".xlsx", ".xls", ".ods"}, strings.ToLower(filepath.Ext(c.File))) {
		return fmt.Errorf("%s would not be a workbook; give a name that ends in .csv, which spreadsheets open", c.File)
	}
	return nil
}

func (c *exportCommand) Run(ctx context.Context) error {
	member, err := c.current(ctx)
	if err != nil {
		return err
	}
	if c.File == "-" {
		return c.write(ctx, member, stdout, func() error { return nil })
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
	return c.write(ctx, member, out, out.Commit)
}

// read also returns the end of the sentence that says what it has exported, and the cursor's line.
func (c *exportCommand) read(ctx context.Context, member *cluster.Member) (records []ledger.Kept, report string, _ error) {
	if !member.Rights().ReadsAll() && !c.Salvage {
		records, cursor, err := c.readConfined(ctx, member)
		return records, fmt.Sprintf("of those that this key may read, on a witness's word.\nCursor: %v\n", cursor), err
	}
	changes.Witnesses{Member: member}.Announce(ctx) // first, so that they keep all changes after the cut
	cut, err := c.cut(ctx, member)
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
	return records, report, nil
}

func (c *exportCommand) write(ctx context.Context, member *cluster.Member, out io.Writer, finish func() error) error {
	records, report, err := c.read(ctx, member)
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
