package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"time"

	ll "github.com/lockledger/lockledger"
)

// books asks an archive for statements and jobs. Each answer is also saved with its proofs, for `lockledger verify`.
type books struct {
	*loader
	program string
	source  []string // the flags that name the book
}

// written is a write as those commands print it.
type written struct {
	Name, Once, Key string
	Old, New        *string
	Version         uint64
	Latest          string
	Partial         bool
}

func (w *written) key() Key {
	value := func(text *string) string {
		if text == nil {
			return none
		}
		return show(append([]byte{}, *text...))
	}
	return Key{Name: w.Name, Ver: w.Version, Val: value(w.New), Old: value(w.Old)}
}

func (b books) ask(ctx context.Context, o *Op, args ...string) (printed []byte, err error) {
	args = slices.Concat(args, b.source, []string{"--json", "--out", b.dir + "/proofs/" + o.ID + ".proof"})
	cmd := exec.CommandContext(ctx, b.program, args...) //nolint:gosec // the driver names the program
	var said bytes.Buffer
	cmd.Stderr = &said
	if printed, err = cmd.Output(); err != nil {
		o.Msg = said.String()
	}
	return printed, err
}

// statement writes one down as a stream of the feed. It ends at the moment of an export.
func (b books) statement(ctx context.Context, name string, from int64, export *Op) {
	o := &Op{ID: b.id(), Kind: "stream", How: "statement", Prefix: name, Call: from, Got: from, Parent: export.ID}
	o.Client = o.ID
	lines, err := b.ask(ctx, o, "statement", name,
		"--from", timeOfDay(from).Format(time.RFC3339Nano), "--to", timeOfDay(export.Got).Format(time.RFC3339Nano))
	if err != nil {
		emit(&Op{ID: o.ID, Kind: "refusal", How: "past", Call: from, Msg: o.Msg})
		return
	}
	given := 0
	for line := range bytes.Lines(lines) {
		w := written{Name: name}
		if insist(json.Unmarshal(line, &w)); w.Latest != "" { // a wide range goes by its end, which may be after the acknowledgement
			o.Call = 1
		}
		given++
		emit(b.line(o, given, w))
	}
	emit(o)
	emit(&Op{ID: b.id(), Client: o.ID, Kind: "upto", Call: export.Call, Got: export.Got, Nth: given})
}

func (b books) line(statement *Op, nth int, w written) *Op {
	return &Op{ID: b.id(), Client: statement.ID, Kind: "commit", Call: now(), Got: now(), Nth: nth, Names: strings.Fields(w.Once), Partial: w.Partial, Msg: w.Key, Keys: []Key{w.key()}}
}

type printedJob struct {
	Partial     bool
	Ending, Key string
	Writes      []written
}

func parseJob(printed []byte) (job printedJob) {
	insist(json.Unmarshal(printed, &job))
	return job
}

// job writes down how the archive says that a job has ended, and its writes as a stream of one commit.
func (b books) job(ctx context.Context, delivery *Op) {
	o := &Op{ID: b.id(), Kind: "ending", Once: delivery.Once, Date: delivery.Date, Call: now()}
	printed, err := b.ask(ctx, o, "job", o.Once)
	var job printedJob
	if err == nil {
		job = parseJob(printed)
	}
	o.Got, o.Ending = now(), job.Ending
	emit(o)
	b.jobsWrites(job, o.Once, "job", "")
}

func (b books) jobsWrites(job printedJob, id, how, prefix string) {
	if len(job.Writes) > 0 && !job.Partial {
		s := &Op{ID: b.id(), Kind: "stream", How: how, Prefix: prefix, Call: 1}
		s.Client = s.ID
		commit := &Op{ID: b.id(), Client: s.ID, Kind: "commit", Call: now(), Got: now(), Nth: 1, Names: []string{id}, Msg: job.Key}
		for _, w := range job.Writes {
			commit.Keys = append(commit.Keys, w.key())
		}
		emit(s)
		emit(commit)
	}
}

// served writes down a statement that the archive's keeper gives, from some seconds ago up to the present.
func (l *loader) served(ctx context.Context, c *ll.Client, name string) {
	from := now() - rand.Int64N(5*sec)
	o := &Op{ID: l.id(), Kind: "stream", How: "served", Prefix: name, Call: 1, Got: from}
	o.Client = o.ID
	emit(o)
	asked, given := now(), 0
	for line, err := range c.Statement(ctx, name, timeOfDay(from), time.Time{}) {
		if err != nil {
			if !oneOf(class(err), "unavailable gap ctx") {
				emit(&Op{ID: l.id(), Client: o.ID, Kind: "broke", Call: asked, Got: now(), Err: class(err), Msg: err.Error()})
			}
			return
		}
		given++
		write := Key{Name: name, Ver: line.Version, Val: show(line.New), Old: show(line.Old)}
		emit(&Op{ID: l.id(), Client: o.ID, Kind: "commit", Call: now(), Got: now(), Nth: given, Names: line.IDs, Partial: line.Partial, Msg: line.Key, Keys: []Key{write}})
	}
	emit(&Op{ID: l.id(), Client: o.ID, Kind: "upto", Call: asked, Got: now(), Nth: given})
}
