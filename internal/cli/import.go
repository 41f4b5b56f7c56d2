package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/dataset"
)

func init() {
	register(command{
		name: "import", group: groupData, order: 10, flags: &importCommand{},
		summary: "Load records from CSV or JSON Lines, without overwriting any.",
		detail: "Each row has a name and a value. The whole file is checked first, and with any bad row nothing is loaded. " +
			"A record that exists, or was deleted within the retention, is left alone, so running it again resumes an import that was stopped. " +
			"It exits 1 if such a record does not have the value in the file.\n\n" +
			"CSV may be separated by comma, semicolon, tab or bar, with up to 19 lines of title above the header. If a title is longer, or has cells where a name and a value would be, give --header-line. JSON is one object after " +
			"another, or one array. The name's column is the only one called name, name_base64, key, record, account or id, and the " +
			"value's is value, value_base64 or balance. Other columns are left out, and identical rows count once.\n\n" +
			"Values are stored as text, so 1.250,50 is those eight characters. Spaces around an unquoted cell are dropped, CRLF in a cell " +
			"becomes LF, and a JSON value that is no string loses its white space.\n\n" +
			"It refuses a file whose name column is in doubt, and a name in two rows that differ. In CSV it also refuses a row with too " +
			"many or too few cells, an amount that a comma may have split, stray quotes around other rows, a row above the header, a footer such as \"Total EUR\", and a spoilt cell such as a blank, #N/A, NULL or 4.00012E+15. To load a " +
			"record that only looks like one of those, give it in JSON Lines.",
		example: `lockledger import --profile cluster/worker --count 2000 --total 1250000.50 accounts.csv
lockledger import --profile cluster/worker --name-column IBAN --value-column Saldo konten.csv`,
	})
}

type importCommand struct {
	File    string `arg:"" help:"The file. A dash reads standard input."`
	Profile string `env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"A worker's directory, with the cluster file, a key and its certificate."`
	JSONFlag
	Format      dataset.Format `enum:",csv,jsonl" default:"" placeholder:"csv|jsonl" help:"By default the file's name or first character decides."`
	Encoding    string         `placeholder:"NAME" help:"Such as windows-1252, for a file that is not UTF-8 and has no byte order mark."`
	NameColumn  string         `xor:"name" placeholder:"HEADING" help:"The column or field with the records' names."`
	ValueColumn string         `xor:"value" placeholder:"HEADING" help:"The column or field with their values."`
	NoHeader    bool           `xor:"name,value,header" help:"The CSV file has no header, and each row is a name and a value."`
	HeaderLine  *int           `xor:"header" placeholder:"N" help:"The CSV file's header is on this line, counted from 1. All above it is left out."`
	Total       *dataset.Total `placeholder:"AMOUNT" help:"Load nothing unless the values add up to exactly this. Write it with the file's decimal mark: 1250.50 or 1250,50."`
	Count       *int           `placeholder:"N" help:"Load nothing unless the file has this many records."`
	Revive      bool           `help:"Also load records that had been deleted before this run."`
	DryRun      bool           `help:"Load nothing, and print the records as they are read, in JSON Lines. It needs no cluster."`
}

// Validate is called by the parser.
func (c *importCommand) Validate() error {
	if c.Profile == "" && !c.DryRun {
		return errors.New("missing flags: --profile=DIR")
	}
	if c.HeaderLine != nil && *c.HeaderLine < 1 {
		return errors.New("--header-line counts from 1")
	}
	return nil
}

func (c *importCommand) Run(ctx context.Context) error {
	if c.DryRun {
		return c.show(ctx)
	}
	profile := ProfileFlag{c.Profile}
	member, err := profile.member()
	if err != nil {
		return err
	}
	if member.Credential.Role == cluster.Reader {
		return fmt.Errorf("%s is a reader's profile, which cannot write; use a worker's", c.Profile)
	}
	table, err := c.read(ctx)
	if err != nil {
		return err
	}
	defer table.Close()
	names, err := namesToWatch(table, member)
	if err != nil {
		return fmt.Errorf("nothing was loaded from %s: %w", c.File, err)
	}
	w, err := WaitFlags{ProfileFlag: profile}.connect(ctx, names)
	if err != nil {
		return err
	}
	defer w.stop()
	defer w.close()
	if err := enclosed(w.ctx, member, names); err != nil {
		return err
	}
	loader := dataset.NewLoader(table)
	loader.Revive = c.Revive
	stop := showProgress(func() string {
		n := loader.Counts()
		return fmt.Sprintf("%d of %d records (%d%%)", n.Done(), n.Rows, 100*n.Done()/max(n.Rows, 1))
	})
	err = loader.Load(w.ctx, w.client, member.File)
	stop()
	n := loader.Counts()
	if err != nil {
		err = fmt.Errorf("%w\nThe import is incomplete: up to %d of %d records remain. Run the same command again to resume it", cmp.Or(context.Cause(w.ctx), err), n.Rows-n.Done(), n.Rows)
	} else if n.Differ > 0 {
		err = fmt.Errorf("%d records already have another value or have been deleted, and were left as they are. --revive loads deleted ones again:\n%s", n.Differ, strings.Join(n.FirstDiffering, "\n"))
	}
	return errors.Join(err, c.report(n, func() {
		fmt.Fprintf(stdout, "Loaded %d of %d records; %d were there already with the same value, and %d with another.\n", n.Loaded, n.Rows, n.Present, n.Differ)
	}))
}

// namesToWatch returns the first name in each shard, and those that an enclosing run may hold.
// It fails if the member may not write every row.
func namesToWatch(table *dataset.Table, member *cluster.Member) (names []string, err error) {
	rights, around, seen := member.Rights(), heldAround(), make([]bool, len(member.File.Shards))
	for row := range table.Rows() {
		if !rights.Writes([]byte(row.Name)) {
			return nil, rights.RefuseWrite(fmt.Sprintf("%q", row.Name))
		}
		if shard := member.File.ShardOf([]byte(row.Name)); !seen[shard] || slices.Contains(around, row.Name) {
			names, seen[shard] = append(names, row.Name), true
		}
	}
	return names, table.Err()
}

func (c *importCommand) read(ctx context.Context) (*dataset.Table, error) {
	defer showProgress(func() string { return "checking " + c.File })()
	table, err := readInput(ctx, c.File, func(in io.Reader) (*dataset.Table, error) {
		return dataset.Read(in, dataset.Options{
			Format: cmp.Or(c.Format, dataset.FormatOf(c.File)), Encoding: c.Encoding, Name: c.NameColumn, Value: c.ValueColumn, NoHeader: c.NoHeader,
			HeaderLine: *cmp.Or(c.HeaderLine, new(int)), Count: c.Count, Total: c.Total,
		})
	})
	if err != nil {
		return nil, fmt.Errorf("nothing was loaded from %s:\n%w", c.File, err)
	}
	for _, note := range table.Notes {
		fmt.Fprintf(os.Stderr, "%s: %s\n", c.File, note)
	}
	return table, nil
}

func (c *importCommand) show(ctx context.Context) error {
	table, err := c.read(ctx)
	if err != nil {
		return err
	}
	defer table.Close()
	return table.Show(stdout)
}
