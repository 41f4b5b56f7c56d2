package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/tools/dataset"
)

func init() {
	register(command{
		name: "statement", group: groupDisputes, order: 32, flags: &statementCommand{},
		summary: "List a record's writes in a period, with their times, ids and values.",
		detail: "It is quick if the archive keeps a book. Otherwise it replays the period's log, and resumes if it is stopped.\n\n" +
			"It exits 1 if there is no log for some of the period. With --out it saves the lines with their proofs, for `verify`.",
		example: `lockledger statement acct/7 --archive cluster/archive --from 168h
lockledger statement acct/7 --archive cluster/archive --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z --out january.statement`,
	})
}

// A record that is locked for longer than this leaves its statement without a closing read.
const closingReadWithin = 3 * time.Second

type statementCommand struct {
	Name verbatim `arg:"" help:"The record."`
	BookFlags
	PeriodFlags
	JSON   bool           `name:"json" help:"The same as --format jsonl."`
	Format dataset.Format `enum:",csv,jsonl" default:"" placeholder:"csv|jsonl" help:"Print the lines like this, and not as a table."`
	Out    string         `placeholder:"FILE" help:"Also save them in this new file, with their proofs. A name that ends in .csv or .tsv gets a spreadsheet's rows, which have none."`
}

// Validate is called by the parser.
func (c *statementCommand) Validate() error {
	if c.JSON && c.Format == dataset.CSV {
		return errors.New("give only one of --json and --format")
	}
	return cmp.Or(books.CheckName(string(c.Name)), c.check(), c.checkBook(), refuseWorkbook(c.Out))
}

// lineWriter takes each line of a statement.
type lineWriter struct {
	add func(*books.Line) error
	end func() error
}

func (c *statementCommand) Run(ctx context.Context) error {
	if c.Out != "" {
		if err := refuseExisting(c.Out); err != nil {
			return err
		}
	}
	source, online, err := c.past(ctx)
	if err != nil {
		return err
	}
	q := books.Question{Name: string(c.Name), Period: books.Between(c.From.Time, c.To.Time)}
	printed, saved := c.printer(), lineWriter{func(*books.Line) error { return nil }, nil}
	var out *durable.File
	var proved *statementWriter
	if c.Out != "" {
		if out, err = durable.Create(c.Out); err != nil {
			return err
		}
		defer out.Abort()
		if q.Around = !isSheet(c.Out); q.Around {
			proved = newStatementWriter(out, source.File(), q, c.closingRead(ctx, online))
			saved = lineWriter{proved.add, proved.end}
		} else {
			saved = sheetOfLines(out, dataset.FormatOf(c.Out))
		}
	}
	lines, unsaved := 0, error(nil)
	reach, err := source.Statement(ctx, q, func(l *books.Line) error {
		if unsaved == nil { // it may be a gap's, which is the better thing to say
			unsaved = saved.add(l)
		}
		if !q.Has(l.When) {
			return nil
		}
		lines++
		return printed.add(l)
	})
	if err = cmp.Or(err, printed.end()); err != nil {
		return err
	}
	if err := cmp.Or(sayReach(q, reach, lines), unsaved); err != nil || out == nil {
		return err
	}
	out.Exclusive = true
	if err := saved.end(); err != nil {
		return err
	} else if err := out.Commit(); err != nil {
		return err
	}
	if fmt.Fprintf(os.Stderr, "Saved the statement as %s.\n", oneWord(c.Out)); proved != nil {
		printUnprovedOfStatement(os.Stderr, &proved.Statement)
	}
	return nil
}

// sayReach fails if the period has a time without log.
func sayReach(q books.Question, reach *books.Reach, lines int) error {
	fmt.Fprintf(os.Stderr, "Writes to %s: %d. %s.\n", oneWord(q.Name), lines, describeReach(reach))
	lacks, whole := reach.Covers(q.Period)
	if len(lacks.Gaps) < len(reach.Gaps) {
		fmt.Fprintf(os.Stderr, "There is no log from %s.\n", describeGap(reach.Gaps[0]))
	}
	if !whole {
		return fmt.Errorf("writes may be missing, since there is no log %s; give a period without that", describeShortfall(reach, lacks))
	}
	return nil
}

// closingRead comes before the log is read, so that the statement has the version that it shows.
func (c *statementCommand) closingRead(ctx context.Context, online bool) []byte {
	if !online {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, closingReadWithin)
	defer cancel()
	client, err := ProfileFlag{c.Profile}.open(ctx)
	if err != nil {
		return nil
	}
	defer client.Close()
	read, err := client.Read(ctx, string(c.Name))
	if err != nil {
		return nil
	}
	return read.Proof()
}

func (c *statementCommand) printer() lineWriter {
	out := bufio.NewWriter(stdout)
	switch {
	case c.Format == dataset.CSV:
		return sheetOfLines(stdout, dataset.CSV)
	case c.JSON || c.Format == dataset.JSONLines:
		return lineWriter{func(l *books.Line) error {
			_, err := out.Write(append(appendValueFields(appendCommitFields(append(out.AvailableBuffer(), '{'), l), &l.Write), "}\n"...))
			return err
		}, out.Flush}
	}
	table, heading := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), "TIME (UTC)\tONCE\tKEY\tVERSION\tCHANGE\tOLD\tNEW\n"
	return lineWriter{func(l *books.Line) error {
		_, err := fmt.Fprintf(table, "%s%s\t%s\t%.16s\t%s\n", heading, describeLineTime(l.When), describeIDs(l), l.Key, valueCells(&l.Write))
		heading = ""
		return err
	}, func() error { return cmp.Or(table.Flush(), out.Flush()) }}
}

// valueCells are VERSION, CHANGE, OLD and NEW.
func valueCells(w *books.Write) string {
	return fmt.Sprintf("%d\t%s\t%s\t%s", w.Version(), cmp.Or(changeOf(w), "-"), briefBytes(w.Old), briefBytes(w.New))
}

func briefBytes(value []byte) string {
	const most = 40
	if len(value) > most {
		return fmt.Sprintf("%.*q... (%d bytes)", most/2, value, len(value))
	}
	return valueOrNone(value)
}

func sheetOfLines(out io.Writer, format dataset.Format) lineWriter {
	sheet := dataset.NewSheet(out, format, "time", "latest", "once", "old", "new", "change", "version", "key", "partial")
	return lineWriter{func(l *books.Line) error {
		var earliest, latest, partial string
		if l.Earliest != 0 {
			earliest = instantOf(l.Earliest).Format(millisLayout)
		}
		if l.Earliest < l.Latest {
			latest = instantOf(l.Latest).Format(millisLayout)
		}
		if l.Partial {
			partial = "yes"
		}
		return sheet.Add(earliest, latest, strings.Join(l.IDs(), "\n"),
			string(l.Old), string(l.New), changeOf(&l.Write), strconv.FormatUint(l.Version(), 10), l.Key.String(), partial)
	}, sheet.Flush}
}

func isSheet(path string) bool {
	return dataset.FormatOf(path) == dataset.CSV || dataset.FormatOf(path) == dataset.TSV
}
