package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/agent"
)

func init() {
	register(command{
		name: "batch", group: groupLocks, order: 23, flags: &batchCommand{},
		summary: "Apply a file of jobs in order, each with its own id and outcome.",
		detail: "Each line is one job, in the JSON of the agent's Apply. If a line is wrong, no job runs. " +
			"It prints each job's id with done, repeat, refused, called-off, failed, skipped, unknown or error. A job that a condition refuses does not stop the later ones.\n\n" +
			"Exits with 0 if every job is done, now or before, and with 65 if the others are refused, called off or failed. " +
			"After 74 it has stopped part of the way: run the file again, once you have mended any line that it blames.",
		example: `echo '{"once": "pay-1", "issued": "2027-01-05T09:00:00Z", "changes": [{"name": "a", "add": -5, "atLeast": 0}, {"name": "b", "add": 5}]}' >payments.jsonl
lockledger batch --profile cluster/worker payments.jsonl`,
	})
}

type batchCommand struct {
	File string `arg:"" help:"The jobs, or - for standard input."`
	ProfileFlag
	Timeout *time.Duration `placeholder:"DURATION" help:"Give up after this time. The default is to wait."`
	JSONFlag
}

// batchJob is one line of the file, and how it has ended.
type batchJob struct {
	Line    int    `json:"line"`
	Once    string `json:"once"`
	Outcome string `json:"outcome"`
	Error   string `json:"error,omitempty"`

	job     *agent.Job
	outcome lockledger.Outcome
}

func readJobs(in io.Reader) (jobs []*batchJob, _ error) {
	text, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	} else if bytes.HasPrefix(text, []byte("\xff\xfe")) || bytes.HasPrefix(text, []byte("\xfe\xff")) {
		return nil, errors.New("it is in UTF-16; save it as UTF-8")
	}
	for n, line := range bytes.Split(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\n")) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		job, err := agent.ReadJob(line)
		if err != nil && (!json.Valid(line) || bytes.TrimSpace(line)[0] != '{') {
			return nil, fmt.Errorf("line %d: %w; each line must be one whole JSON object", n+1, err)
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", n+1, err)
		}
		jobs = append(jobs, &batchJob{Line: n + 1, Once: job.ID, job: job, outcome: lockledger.Outcome{Err: lockledger.ErrSkipped}})
	}
	if len(jobs) == 0 {
		return nil, errors.New("it has no job")
	}
	return jobs, nil
}

// runJobs goes on from the first job that has no ending, so that a try after an outage calls no job of its own a repeat.
func runJobs(ctx context.Context, client *lockledger.Client, jobs []*batchJob) error {
	for len(jobs) > 0 && jobs[0].outcome.Ended() {
		jobs = jobs[1:]
	}
	steps := make([][]lockledger.Step, len(jobs))
	for i, j := range jobs {
		steps[i] = j.job.Steps
	}
	outcomes, _ := client.Batch(ctx, steps)
	var stop error
	for i, o := range outcomes {
		if skipped := errors.Is(o.Err, lockledger.ErrSkipped); !skipped && !jobs[i].outcome.Ended() {
			jobs[i].outcome = o
		}
		if stop == nil && !o.Ended() && !errors.Is(o.Err, lockledger.ErrSkipped) {
			stop = fmt.Errorf("line %d: %w", jobs[i].Line, o.Err)
		}
	}
	return stop
}

func (j *batchJob) describe() {
	j.Outcome = "error"
	for word, err := range map[string]error{
		"done": nil, "repeat": lockledger.ErrAlreadyCommitted, "refused": lockledger.ErrCondition, "called-off": lockledger.ErrCalledOff,
		"failed": lockledger.ErrJobFailed, "skipped": lockledger.ErrSkipped, "unknown": lockledger.ErrUnknownOutcome,
	} {
		if errors.Is(j.outcome.Err, err) {
			j.Outcome = word
		}
	}
	if j.Outcome == "error" || j.Outcome == "refused" {
		j.Error = j.outcome.Err.Error()
	}
}

func (c *batchCommand) Run(ctx context.Context) error {
	jobs, err := readInput(ctx, c.File, readJobs)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	names := []string{wire.OncePrefix + jobs[0].Once}
	for _, j := range jobs {
		names = append(names, j.job.Names...)
	}
	var stop error
	err = WaitFlags{ProfileFlag: c.ProfileFlag, Timeout: c.Timeout}.apply(ctx, names, func(ctx context.Context, client *lockledger.Client) error {
		stop = runJobs(ctx, client, jobs)
		return stop
	})
	counts := map[string]int{}
	for _, j := range jobs {
		j.describe()
		counts[j.Outcome]++
	}
	if err != nil && counts["skipped"]+counts["error"] == len(jobs) {
		return err // nothing is saved
	}
	printed := reportWrite(func() error { return c.report(jobs, func() { printBatch(jobs) }) })
	switch others := len(jobs) - counts["done"] - counts["repeat"]; {
	case errors.Is(stop, lockledger.ErrIDReused) || errors.Is(stop, lockledger.ErrInvalid) || errors.Is(stop, lockledger.ErrTooOld) || errors.Is(stop, lockledger.ErrTooLarge):
		return exitWith(exitMaybeSaved, fmt.Errorf("%w; the jobs before it have ended, so mend that line and run the file again", stop))
	case err != nil:
		return exitWith(exitMaybeSaved, fmt.Errorf("%w; the jobs before it have ended, so run the same file again", cmp.Or(stop, err)))
	case others > 0 && stdout.failed.Load() == nil:
		return exitWith(exitRefused, fmt.Errorf("%d of the %d jobs are refused, called off or failed", others, len(jobs)))
	}
	return printed
}

func printBatch(jobs []*batchJob) {
	var out bytes.Buffer
	for _, j := range jobs {
		fmt.Fprintf(&out, "%s\t%s", oneWord(j.Once), j.Outcome)
		if j.Error != "" {
			fmt.Fprintf(&out, "\t%s", j.Error)
		}
		out.WriteByte('\n')
	}
	_, _ = stdout.Write(out.Bytes()) // which keeps its error
}
