package compat

import (
	"archive/zip"
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// This file writes and opens what a keeper of books has: compressed log, a book, hourly counts, and the files that are made from them.

var freezing = flag.Bool("freeze-books", false, "write the fixture of this program's books, in place of an unreleased one")

const (
	keptReplyTime = time.Second
	keptHour      = 4 // seconds
)

// keptAnswers are the questions whose answers a fixture has, by file. All but the first must do without the log.
var keptAnswers = []struct{ file, question string }{
	{"export.jsonl", "export --to-end --json"},
	{"alice.jsonl", "statement alice --json"},
	{"bob.csv", "statement bob --format csv"},
	{"paid.json", "job paid --json"},
	{"refused.json", "job refused --json"},
}

func TestFrozenBooksGiveTheSameAnswers(t *testing.T) {
	for _, fixture := range must(filepath.Glob("testdata/books*.zip")) {
		t.Run(filepath.Base(fixture), func(t *testing.T) { checkKept(t, unzip(t, fixture)) })
	}
}

func TestNewBooksWouldServeAsAFixture(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := makeKept(t)
	var packed bytes.Buffer
	w := zip.NewWriter(&packed)
	check(w.AddFS(os.DirFS(dir)))
	check(w.Close())
	if checkKept(t, dir); *freezing && !t.Failed() {
		check(os.WriteFile(fmt.Sprintf("testdata/books%d.zip", wire.Rules), packed.Bytes(), 0o644))
	}
}

func checkKept(t *testing.T, dir string) {
	must(commandIn(t, dir, "verify", "--cluster", cluster.FileName, "kept", "alice.statement", "paid.job", "alice.peek"))
	must(commandIn(t, dir, "verify", "--cluster", cluster.FileName, "hours.claim", "kept"))
	for i, a := range keptAnswers {
		if i == 1 {
			for _, log := range must(filepath.Glob(filepath.Join(dir, "kept", "shard-*", "log-*"))) {
				check(os.Remove(log))
			}
		}
		if got, want := askKept(t, dir, a.question), string(read(dir, a.file)); got != want {
			t.Errorf("%s gives\n%s\nand gave\n%s", a.question, got, want)
		}
	}
	counter := keptCounter(dir)
	want := must(claim.Check(counter.Archive.File(), read(dir, "hours.claim")))
	counter.From, counter.To = want.From, want.To
	made, _, err := counter.Claim(t.Context())
	check(err)
	if got := must(claim.Check(counter.Archive.File(), made.Seal(nil))); got.Counts != want.Counts || got.Requests == 0 {
		t.Errorf("the hours add up to %+v, and did to %+v", got.Counts, want.Counts)
	}
}

func askKept(t *testing.T, dir, question string) string {
	return must(commandIn(t, dir, append(strings.Fields(question), "--archive", "kept")...))
}

func keptCounter(dir string) *audit.Counter {
	kept := must(archive.Open(filepath.Join(dir, "kept"), must(profiles.Load(filepath.Join(dir, cluster.FileName)))))
	return &audit.Counter{Archive: kept, Statements: must(kept.Statements()), Terms: audit.Terms{ReplyTime: keptReplyTime}, Hour: keptHour}
}

// makeKept returns a directory with no key in it.
func makeKept(t *testing.T) string {
	dir, home := t.TempDir(), t.TempDir()
	check(local.Create(home, size))
	check(os.WriteFile(filepath.Join(dir, cluster.FileName), read(home, cluster.FileName), 0o644))
	running := must(local.Start(t.Context(), home, local.Options{}))
	defer running.Close()
	keeper := exec.CommandContext(t.Context(), must(os.Executable()), "archive", "--profile", filepath.Join(home, "reader"), "--dir", filepath.Join(dir, "kept"), "--book")
	keeper.Env = append(os.Environ(), "LOCKLEDGER_LOCAL_NODE=1")
	check(keeper.Start())
	work := func(line string) error {
		_, err := commandIn(t, dir, append(strings.Fields(line), "--profile", filepath.Join(home, "worker"))...)
		return err
	}
	from := time.Now().Truncate(keptHour * time.Second).Add(keptHour * time.Second)
	time.Sleep(time.Until(from))
	for _, line := range []string{"add alice 100 bob 0 --once opening", "add alice -25 bob 25 --once paid", "put bob =text", "get --peek alice --proof alice.peek"} {
		check(work(line))
	}
	if work("add alice -500 carol 500 --at-least 0 --once refused") == nil {
		t.Fatal("the overdraft was paid")
	}
	to := time.Now().Truncate(keptHour * time.Second).Add(keptHour * time.Second)
	time.Sleep(time.Until(to.Add(20 * time.Second))) // an hour is counted once its calls have had the time to end
	check(work("add alice 1"))
	check(work("statement alice --archive kept --out alice.statement"))
	check(keeper.Process.Signal(os.Interrupt))
	check(keeper.Wait())

	must(commandIn(t, dir, "job", "paid", "--archive", "kept", "--out", "paid.job"))
	must(commandIn(t, dir, "claim", "--archive", "kept", "--cluster", cluster.FileName, "--reply-time", keptReplyTime.String(),
		"--from", from.Format(time.RFC3339), "--to", to.Format(time.RFC3339), "--out", "hours.claim"))
	check(keptCounter(dir).CountHours(t.Context(), to))
	for _, a := range keptAnswers {
		check(os.WriteFile(filepath.Join(dir, a.file), []byte(askKept(t, dir, a.question)), 0o644))
	}
	if lines := strings.Split(string(read(dir, "alice.jsonl")), "\n"); !slices.ContainsFunc(lines, func(l string) bool { return strings.Contains(l, `"old":"100","new":"75"`) }) {
		t.Fatalf("the statement lacks the payment: %q", lines)
	}
	return dir
}
