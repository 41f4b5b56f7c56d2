package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/gather"
)

func init() {
	register(command{
		name: "evidence", group: groupDisputes, order: 10, flags: &evidenceCommand{},
		summary: "List or export the evidence that the witnesses hold.",
		detail: "A proof rests on the coordinator's own signature, a finding on witnesses' word, and a report on one worker's. " +
			"Each piece is checked before it is shown.\n\n" +
			"For each shard, a witness keeps 32 MiB each of proofs and findings against a coordinator, and 128 MiB each of reports and delay records. " +
			"Beyond that it drops the oldest of the charge that takes the most room, but never the first or latest conviction on a charge. " +
			"A report over 8 MiB stays with the client that made it.",
		example: "lockledger evidence list --profile cluster/worker\nlockledger evidence export --profile cluster/worker --out evidence",
	})
}

type evidenceCommand struct {
	List   evidenceListCommand   `cmd:"" help:"Say what each piece shows, strongest first."`
	Export evidenceExportCommand `cmd:"" help:"Write pieces to files, for lockledger verify."`
}

type evidenceListCommand struct {
	ProfileFlag
	JSONFlag
}

func (c *evidenceListCommand) fetch(ctx context.Context) ([]*evidence.Verdict, error) {
	member, err := c.unconfined(ctx)
	if err != nil {
		return nil, err
	}
	result, err := gather.All(ctx, member)
	if err != nil {
		return nil, err
	}
	for _, problem := range result.Problems {
		fmt.Fprintln(os.Stderr, "lockledger: skipped", problem)
	}
	return append([]*evidence.Verdict{}, result.Verdicts...), nil
}

func (c *evidenceListCommand) Run(ctx context.Context) error {
	verdicts, err := c.fetch(ctx)
	if err != nil {
		return err
	}
	return c.report(verdicts, func() {
		count := map[evidence.Kind]int{}
		for _, v := range verdicts {
			count[v.Kind]++
			fmt.Fprintf(stdout, "%s  %-7s  %v\n  %s\n  Rests on %s\n", v.ID, v.Kind, v.Charge, v.Summary, v.RestsOn)
		}
		fmt.Fprintf(stdout, "%d proofs, %d findings, %d reports, %d delay records\n",
			count[evidence.KindProof], count[evidence.KindFinding], count[evidence.KindReport], count[evidence.KindDelay])
	})
}

type evidenceExportCommand struct {
	evidenceListCommand
	Out string   `default:"evidence" placeholder:"DIR" help:"Write the files here (default: ${default})."`
	IDs []string `arg:"" optional:"" name:"id" help:"Which pieces, as the list names them. The default is all."`
}

type exported struct {
	Path string `json:"path"`
	*evidence.Verdict
}

// savePiece keeps the file private, since a piece can hold records' values.
func savePiece(dir string, v *evidence.Verdict) (path string, err error) {
	if err := durable.MakeDir(dir); err != nil {
		return "", err
	}
	path = filepath.Join(dir, v.FileName())
	return path, durable.WriteFile(path, v.Piece, 0o600)
}

func (c *evidenceExportCommand) Run(ctx context.Context) error {
	verdicts, err := c.fetch(ctx)
	if err != nil {
		return err
	}
	for _, id := range c.IDs {
		if !slices.ContainsFunc(verdicts, func(v *evidence.Verdict) bool { return v.ID == id }) {
			return fmt.Errorf("no witness holds evidence %q; `lockledger evidence list` gives the ids", id)
		}
	}
	files := []exported{}
	for _, v := range verdicts {
		if len(c.IDs) > 0 && !slices.Contains(c.IDs, v.ID) {
			continue
		}
		path, err := savePiece(c.Out, v)
		if err != nil {
			return err
		}
		files = append(files, exported{path, v})
	}
	return c.report(files, func() {
		if len(files) == 0 {
			fmt.Fprintln(os.Stderr, "The witnesses hold no evidence.")
		}
		for _, file := range files {
			fmt.Fprintln(stdout, file.Path)
		}
	})
}
