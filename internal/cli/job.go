package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/host/bookclient"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func init() {
	register(command{
		name: "job", group: groupDisputes, order: 34, flags: &jobCommand{},
		summary: "Show how the job with a Once id ended, when, and what it wrote.",
		detail: "It is quick if the archive keeps a book. Otherwise it replays the log near the job. It exits 1 if no such job has ended in the log that could be read. " +
			"If log from after the job is missing, it shows the job and exits 1, since the id may have been used again.\n\n" +
			"With --out it saves the writes with their proofs, for `verify`.",
		example: "lockledger job INV-4711 --archive cluster/archive",
	})
}

type jobCommand struct {
	ID verbatim `arg:"" help:"The job's Once id."`
	BookFlags
	JSONFlag
	Out string `placeholder:"FILE" help:"Also save it in this new file, with its proofs."`
}

// Validate is called by the parser.
func (c *jobCommand) Validate() error { return cmp.Or(books.CheckID(string(c.ID)), c.checkBook()) }

func (c *jobCommand) Run(ctx context.Context) error {
	if c.Out != "" {
		if err := refuseExisting(c.Out); err != nil {
			return err
		}
	}
	source, _, err := c.past(ctx)
	if err != nil {
		return err
	}
	jobs, reach, err := source.Jobs(ctx, string(c.ID), c.Out != "")
	if err != nil {
		return err
	} else if len(jobs) == 0 {
		return noSuchJob(string(c.ID), reach)
	} else if err := bookclient.RefuteCallOff(ctx, source, jobs); err != nil {
		return err
	}
	if c.JSON {
		text := jsontext.Value(appendJobs(nil, jobs))
		_ = text.Indent(jsontext.WithIndent("  ")) // it is valid
		fmt.Fprintln(stdout, text)
	} else {
		printJobs(jobs)
	}
	fmt.Fprintf(os.Stderr, "%s.\n", describeReach(reach))
	lacks, whole := reach.CoversJobs(jobs)
	if len(lacks.Gaps) < len(reach.Gaps) {
		fmt.Fprintf(os.Stderr, "Log from %s is missing, and any earlier use of the id with it.\n", describeGap(reach.Gaps[0]))
	}
	if err := c.save(source.File(), jobs); err != nil || whole {
		return err
	}
	return fmt.Errorf("the id may have been used again, since there is no log %s", describeShortfall(reach, lacks))
}

func (c *jobCommand) save(file *cluster.File, jobs []books.Job) error {
	if c.Out == "" {
		return nil
	}
	content := encodeJobs(file, jobs)
	if _, err := checkJobs(file, jobs); err != nil {
		return err
	} else if err := durable.WriteNew(c.Out, content, 0o600); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Saved the job as %s.\n", oneWord(c.Out))
	return nil
}

func noSuchJob(id string, reach *books.Reach) error {
	var missing string
	if lacks, whole := reach.CoversJobs(nil); !whole {
		missing = " There is no log " + describeShortfall(reach, lacks) + "."
	}
	return fmt.Errorf("no job with the id %q has ended in the log that could be read. %s.%s Give the whole id", id, describeReach(reach), missing)
}

func printJobs(jobs []books.Job) {
	for i, job := range jobs {
		if i > 0 {
			fmt.Fprintln(stdout, "\nThe cluster had forgotten that id, and it was used again:")
		}
		fmt.Fprintf(stdout, "The job %s ended as %s at %s UTC, by the key %.16s.\n", oneWord(job.ID()), job.Ending(), describeLineTime(job.Spent.When), job.Spent.Key)
		if len(job.Spent.IDs()) > 1 {
			fmt.Fprintf(stdout, "Its commit had the ids %s.\n", describeIDs(&job.Spent))
		}
		if len(job.Writes) > 0 {
			columns("RECORD\tVERSION\tCHANGE\tOLD\tNEW", func(out io.Writer) {
				for _, l := range job.Writes {
					fmt.Fprintf(out, "%s\t%s\n", oneWord(string(l.Name)), valueCells(&l.Write))
				}
			})
		}
		if job.Spent.Partial {
			fmt.Fprintln(stdout, "PARTIAL: its writes in some other shard are not in the log that could be read.")
		}
	}
}

// appendJobs gives the last use of an id, with any others as its field "earlier".
func appendJobs(b []byte, jobs []books.Job) []byte {
	job := &jobs[len(jobs)-1]
	b = appendField(appendField(append(b, '{'), "id", []byte(job.ID())), "ending", []byte(job.Ending().String()))
	b = append(appendCommitFields(b, &job.Spent), `"writes":[`...)
	for i := range job.Writes {
		w := &job.Writes[i].Write
		b = append(appendValueFields(appendField(append(b, '{'), "name", w.Name), w), "},"...)
	}
	if b = closeList(b); len(jobs) > 1 {
		b = append(b, `,"earlier":[`...)
		for earlier := range slices.Chunk(jobs[:len(jobs)-1], 1) {
			b = append(appendJobs(b, earlier), ',')
		}
		b = closeList(b)
	}
	return append(b, '}')
}

func closeList(b []byte) []byte {
	if b[len(b)-1] == ',' {
		b = b[:len(b)-1]
	}
	return append(b, ']')
}
