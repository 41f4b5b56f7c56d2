package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	ll "github.com/lockledger/lockledger"
)

// A stream is one reading of the change feed, from a cursor on. The record has these lines for it:
//
//	stream  its start: when the cursor was taken, and for an export its records
//	commit  each commit, with its cursor in the same line, so a killed reader resumes exactly
//	upto    a loop with UntilNow has ended, so all that was acknowledged before it began has been given
//	broke   a loop has ended with an error
//	refusal an export has failed, so there is no stream
type stream struct {
	*loader
	c                *ll.Client
	name, prefix, at string
	given            int
}

// begin starts a stream at the present, or returns nil.
func (l *loader) begin(ctx context.Context, c *ll.Client, prefix, how string) *stream {
	o := &Op{ID: l.id(), Kind: "stream", How: how, Prefix: prefix, Call: now()}
	cursor, err := c.Cursor(ctx)
	if err != nil {
		time.Sleep(100 * time.Millisecond)
		return nil
	}
	o.Client, o.Got, o.Cursor = o.ID, now(), cursor
	emit(o)
	return &stream{loader: l, c: c, name: o.ID, prefix: prefix, at: cursor}
}

// export starts a stream with `lockledger export`, or returns nil.
func (l *loader) export(ctx context.Context, c *ll.Client, program, profile, prefix string) *stream {
	o := &Op{ID: l.id(), Kind: "stream", How: "export", Prefix: prefix, Call: now()}
	return l.exportAs(ctx, c, o, program, "--profile", profile)
}

// exportAs writes an export down as the start of a stream, and as a list of names.
func (l *loader) exportAs(ctx context.Context, c *ll.Client, o *Op, program string, flags ...string) *stream {
	cmd := exec.CommandContext(ctx, program, append([]string{"export", "--json", "--prefix", o.Prefix}, flags...)...) //nolint:gosec // the driver names the program
	var said bytes.Buffer
	cmd.Stderr = &said
	rows, err := cmd.Output()
	if err != nil {
		emit(&Op{ID: o.ID, Kind: "refusal", How: o.How, Call: o.Call, Msg: said.String()})
		return nil
	}
	o.Client, o.Got, o.Cursor = o.ID, cmp.Or(o.Got, now()), regexp.MustCompile(`Cursor: (\S+)`).FindStringSubmatch(said.String())[1]
	list := &Op{ID: l.id(), Client: o.ID, Kind: "list", How: o.How, Prefix: o.Prefix, Call: o.Call, Got: o.Got, Err: "ok"}
	for line := range bytes.Lines(rows) {
		var row struct {
			Name, Value string
			Version     uint64
		}
		insist(json.Unmarshal(line, &row))
		o.Keys = append(o.Keys, Key{Name: row.Name, Seen: true, Ver: row.Version, Val: show(append([]byte{}, row.Value...))})
		list.Names = append(list.Names, row.Name)
	}
	emit(o)
	emit(list)
	return &stream{loader: l, c: c, name: o.ID, prefix: o.Prefix, at: o.Cursor}
}

// read runs one loop, and leaves it after at most so many commits. It returns "ok" only at the end of UntilNow.
func (s *stream) read(ctx context.Context, untilNow bool, most int) string {
	var options []ll.ChangesOption
	if untilNow {
		options = append(options, ll.UntilNow())
	}
	if rand.IntN(2) == 0 {
		options = append(options, ll.WithProgress(time.Duration(rand.IntN(50))*time.Millisecond))
	}
	began := now()
	for commit, err := range s.c.Changes(ctx, s.prefix, s.at, options...) {
		if err != nil {
			if !strings.HasSuffix(class(err), "ctx") || ctx.Err() == nil {
				emit(&Op{ID: s.id(), Client: s.name, Kind: "broke", Call: began, Got: now(), Err: class(err), Msg: err.Error() + " after " + s.at})
				time.Sleep(50 * time.Millisecond)
			}
			return class(err)
		}
		if s.at = commit.Cursor; len(commit.Writes) == 0 || foreign(commit.Writes[0].Name) {
			continue
		}
		s.given++
		o := &Op{ID: s.id(), Client: s.name, Kind: "commit", Call: now(), Nth: s.given, Cursor: s.at, Names: commit.IDs, Msg: commit.Key}
		for _, w := range commit.Writes {
			o.Keys = append(o.Keys, Key{Name: w.Name, Ver: w.Version, Val: show(w.New), Old: show(w.Old)})
		}
		o.Got = o.Call
		emit(o)
		if most--; most == 0 {
			return "left"
		}
	}
	if !untilNow {
		emit(&Op{ID: s.id(), Client: s.name, Kind: "broke", Call: began, Got: now(), Err: "other", Msg: "a loop that follows has ended without an error"})
		return "other"
	}
	emit(&Op{ID: s.id(), Client: s.name, Kind: "upto", Call: began, Got: now(), Nth: s.given, Cursor: s.at})
	return "ok"
}

// finish reads up to the present, in pieces.
func (s *stream) finish(ctx context.Context) string {
	for {
		if end := s.read(ctx, true, 1+rand.IntN(3000)); end == "ok" || end == "gap" || end == "invalid" || ctx.Err() != nil {
			return end
		}
	}
}

// resumed finds the long stream of a reader's earlier life.
func (l *loader) resumed(c *ll.Client, file string) (s *stream) {
	b, _ := os.ReadFile(file)
	for line := range bytes.Lines(b) {
		var o Op
		switch err := json.Unmarshal(line, &o); {
		case err != nil:
		case o.Kind == "stream" && o.How == "long":
			s = &stream{loader: l, c: c, name: o.ID, prefix: o.Prefix, at: o.Cursor}
		case s != nil && o.Client == s.name && o.Cursor != "":
			s.at, s.given = o.Cursor, o.Nth
		}
	}
	return s
}

// follow keeps one long stream, which it often leaves and resumes, and beside it opens short ones from new cursors and exports.
// On SIGUSR1 it reads up to the present and ends.
func follow(args []string) {
	l, f := &loader{}, flag.NewFlagSet("follow", flag.ExitOnError)
	f.StringVar(&l.dir, "dir", "", "the run's folder")
	f.StringVar(&l.name, "name", "", "this process's, in the record")
	file, bin := f.String("file", "", "the record, which all its lives share"), f.String("bin", "", "the program, for exports")
	profile, prefix := f.String("profile", "", "its credential"), f.String("prefix", "", "of the long stream")
	book := f.String("books", "", "the address of an archive to ask for statements")
	f.Int64Var(&epoch, "epoch", 0, "the time of day, in ns, at which the monotonic clock was zero")
	insist(f.Parse(args))
	running, _ := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	recordTo(*file)
	c, err := ll.Open(context.Background(), *profile, ll.WithBooks(*book))
	for err != nil {
		time.Sleep(100 * time.Millisecond)
		c, err = ll.Open(context.Background(), *profile, ll.WithBooks(*book))
	}
	var wg sync.WaitGroup
	wg.Go(func() {
		for time.Sleep(time.Second); running.Err() == nil; time.Sleep(rand.N(500 * time.Millisecond)) {
			var s *stream
			if prefix := []string{"a/", "r/", "b/", "r/1", "j/", ""}[rand.IntN(6)]; len(prefix) == 2 && prefix != "j/" && rand.IntN(2) == 0 {
				s = l.export(running, c, *bin, *profile, prefix)
			} else {
				s = l.begin(running, c, prefix, "short")
			}
			if s != nil {
				time.Sleep(rand.N(time.Second))
				s.finish(running)
			}
		}
	})
	for range 12 {
		wg.Go(func() {
			for ; running.Err() == nil; time.Sleep(100 * time.Millisecond) {
				l.watch(running, c, fmt.Sprintf("%c/%d/{t%d}", "ar"[rand.IntN(2)], rand.IntN(3)*rand.IntN(10), rand.IntN(10)))
			}
		})
	}
	for n := 0; n < 3 && *book != ""; n++ {
		wg.Go(func() {
			for ; running.Err() == nil; time.Sleep(rand.N(100 * time.Millisecond)) {
				l.served(running, c, fmt.Sprintf("a/0/{t%d}", rand.IntN(10))) // the busiest accounts
			}
		})
	}
	if *book != "" {
		wg.Go(func() {
			for ; running.Err() == nil; time.Sleep(rand.N(time.Second)) {
				books{l, *bin, []string{"--books", *book, "--profile", "member"}}.asMember(running)
			}
		})
	}
	s := l.resumed(c, *file)
	for running.Err() == nil {
		if s == nil {
			s = l.begin(running, c, *prefix, "long")
			continue
		}
		insist(os.WriteFile(l.dir+"/"+l.name+".ready", nil, 0o600))
		ctx, cancel := context.WithTimeout(running, rand.N(20*time.Second))
		if s.read(ctx, rand.IntN(4) == 0, 1+rand.IntN([]int{3, 50, 3000}[rand.IntN(3)])) == "gap" {
			s = nil
		}
		cancel()
	}
	wg.Wait()
	if s != nil {
		s.finish(context.Background())
	}
	c.Close()
}
