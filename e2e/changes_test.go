package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// printedCommit is a line of `changes --json`.
type printedCommit struct {
	Cursor, Once, Key string
	Writes            []struct {
		Name     string
		Old, New *string
		Version  uint64
	}
}

func printedChanges(ctx context.Context, t *testing.T, c *cluster, args ...string) (commits []printedCommit) {
	t.Helper()
	for line := range strings.Lines(succeed(ctx, t, append([]string{"changes", "--json", "--profile", filepath.Join(c.dir, "reader")}, args...)...)) {
		commits = append(commits, printedCommit{})
		must(t, json.Unmarshal([]byte(line), &commits[len(commits)-1]))
	}
	return commits
}

type exportedRecord struct {
	Name, Value string
	Version     uint64
}

func exportWithCursor(ctx context.Context, t *testing.T, c *cluster) (records map[string]exportedRecord, cursor string) {
	t.Helper()
	stdout, stderr, status := command(ctx, t, "export", "--json", "--profile", c.profile())
	if status != 0 {
		t.Fatal(stderr)
	}
	records = map[string]exportedRecord{}
	for line := range strings.Lines(stdout) {
		var r exportedRecord
		must(t, json.Unmarshal([]byte(line), &r))
		records[r.Name] = r
	}
	return records, found(`Cursor: (\S+)`, stderr)[0]
}

// payment returns the nth job's payer, payee and amount.
func payment(n int64) (from, to string, amount int64) {
	return fmt.Sprint("acct/", n%23), fmt.Sprint("acct/", (n+1+n%19)%23), 1 + n%97
}

// payAll posts numbered jobs until stop, which returns how many. Each is repeated until it is acknowledged.
func payAll(ctx context.Context, t *testing.T, client *lockledger.Client, paid *atomic.Int64) (stop func() int64) {
	var next atomic.Int64
	var stopped atomic.Bool
	var workers sync.WaitGroup
	for range 6 {
		workers.Go(func() {
			for !stopped.Load() && ctx.Err() == nil {
				n := next.Add(1)
				from, to, amount := payment(n)
				for err := errors.ErrUnsupported; err != nil && !errors.Is(err, lockledger.ErrAlreadyCommitted) && ctx.Err() == nil; {
					_, err = client.Apply(ctx, lockledger.Once(fmt.Sprint(n)), lockledger.Add(from, -amount), lockledger.Add(to, amount))
				}
				paid.Add(1)
			}
		})
	}
	t.Cleanup(func() { stop() })
	return func() int64 {
		stopped.Store(true)
		workers.Wait()
		return next.Load()
	}
}

// followPayments checks each commit against its job until the record "acct/end" is written. It resumes from its cursor every so often.
func followPayments(ctx context.Context, client *lockledger.Client, cursor string, seen map[string]bool) error {
	last := map[string]lockledger.Write{}
	for {
		for commit, err := range client.Changes(ctx, "acct/", cursor) {
			if err != nil || commit.Writes[0].Name == "acct/end" {
				return err
			}
			moved := map[string]int64{}
			for _, w := range commit.Writes {
				if before := last[w.Name]; !reflect.DeepEqual(w.Old, before.New) || w.Version != before.Version+1 {
					return fmt.Errorf("%+v follows %+v", w, before)
				}
				was, _ := strconv.ParseInt(string(w.Old), 10, 64)
				is, _ := strconv.ParseInt(string(w.New), 10, 64)
				moved[w.Name], last[w.Name] = is-was, w
			}
			n, _ := strconv.ParseInt(commit.Once, 10, 64)
			if from, to, amount := payment(n); seen[commit.Once] || !maps.Equal(moved, map[string]int64{from: -amount, to: amount}) {
				return fmt.Errorf("job %q moves %v, or comes twice", commit.Once, moved)
			}
			if seen[commit.Once], cursor = true, commit.Cursor; len(seen)%37 == 0 {
				break
			}
		}
	}
}

func TestTheFeedHasEveryPaymentOnceThroughFaults(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--shards", "3", "--witnesses", "3")
	client, reader := open(ctx, t, c.profile(), lockledger.WithLease(time.Second)), open(ctx, t, filepath.Join(c.dir, "reader"))
	start, err := reader.Cursor(ctx)
	must(t, err)
	var following errgroup.Group
	seen := map[string]bool{}
	following.Go(func() error { return followPayments(ctx, reader, start, seen) })
	var paid atomic.Int64
	stop := payAll(ctx, t, client, &paid)
	paySome := func() {
		goal := paid.Load() + 25
		eventually(ctx, t, "payments", func() bool { return paid.Load() > goal })
	}
	paySome()
	records, cursor := exportWithCursor(ctx, t, c)
	for _, nodes := range [][]string{{"coordinator-0"}, {"witness-0"}, {"witness-0", "witness-1", "witness-2"}} {
		if c.kill(t, nodes...); len(nodes) == 1 {
			paySome()
		}
		c.start(t, nodes...)
		paySome()
	}
	c.signal(t, syscall.SIGSTOP, "witness-1")
	paySome()
	c.signal(t, syscall.SIGCONT, "witness-1")
	jobs := stop()
	must(t, put(ctx, client, "acct/end", ""))
	if must(t, following.Wait()); int64(len(seen)) != jobs {
		t.Errorf("the feed has %d of %d jobs", len(seen), jobs)
	}

	for _, commit := range printedChanges(ctx, t, c, "", "--after", cursor) {
		for _, w := range commit.Writes {
			if w.Version != records[w.Name].Version+1 {
				t.Fatalf("after the export, version %d of %s follows %+v", w.Version, w.Name, records[w.Name])
			}
			records[w.Name] = exportedRecord{w.Name, *w.New, w.Version}
		}
	}
	if later, _ := exportWithCursor(ctx, t, c); !maps.Equal(records, later) {
		t.Errorf("an export and the changes after it give\n%v\nand a later export\n%v", records, later)
	}
}

func TestTheFeedGoesOnWhileEveryWitnessIsReplaced(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2", "--coordinators", "1")
	r.start("changes acct/ --follow --json --profile @reader --after "+r.run("changes --cursor --profile @reader"), "followed")
	var paid atomic.Int64
	stop := payAll(r.ctx, t, open(r.ctx, t, r.profile()), &paid)
	for n, name := range []string{"riga", "kyiv", "oslo"} {
		old := fmt.Sprint("witness-", n)
		r.run("members change --owner @owner --out @to-" + name + " --replace " + old + "=" + r.newNode(name, 9001+n))
		r.enact("owner", "to-"+name, "witness "+name)
		r.kill(t, old)
		soFar := int(paid.Load())
		eventually(r.ctx, t, "the reader to follow", func() bool { return strings.Count(read(t, r.path("followed")), `"once":`) > soFar })
	}
	jobs := int(stop())
	eventually(r.ctx, t, "the last payment", func() bool { return strings.Count(read(t, r.path("followed")), `"once":`) >= jobs })
	ids := found(`"once":"(\d+)"`, read(t, r.path("followed")))
	if slices.Sort(ids); len(ids) != jobs || len(slices.Compact(ids)) != jobs {
		t.Errorf("of %d jobs, the feed has %q", jobs, ids)
	}
}

func TestChangesShowsValuesIDsAndProgress(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, c *cluster) {
		client := open(ctx, t, c.profile())
		start := strings.TrimSpace(succeed(ctx, t, "changes", "--cursor", "--profile", c.profile()))
		for _, steps := range [][]lockledger.Step{
			{lockledger.Put("fed/a", []byte{}), lockledger.Put("fed/b", []byte{0xff}), lockledger.Put("unfed", nil), lockledger.Once("fed-2"), lockledger.Once("fed-1")},
			{lockledger.Put("unfed", []byte("1"))},
			{lockledger.Delete("fed/a")},
		} {
			_, err := client.Apply(ctx, steps...)
			must(t, err)
		}
		_, err := client.Apply(ctx, lockledger.Add("fed/c", -1).AtLeast(0), lockledger.Once("fed/refused"))
		wantError(t, err, lockledger.ErrCondition)
		var got []lockledger.Commit
		for commit, err := range client.Changes(ctx, "fed/", start, lockledger.UntilNow(), lockledger.WithProgress(time.Hour)) {
			must(t, err)
			got = append(got, commit)
		}
		if len(got) != 4 || len(got[1].Key) != 64 || !reflect.DeepEqual(got, []lockledger.Commit{
			{Cursor: start},
			{Cursor: got[1].Cursor, Key: got[1].Key, Once: "fed-1", IDs: []string{"fed-1", "fed-2"}, Writes: []lockledger.Write{
				{Name: "fed/a", New: []byte{}, Version: 1}, {Name: "fed/b", New: []byte{0xff}, Version: 1},
			}},
			{Cursor: got[2].Cursor, Key: got[1].Key, Writes: []lockledger.Write{{Name: "fed/a", Old: []byte{}, Version: 2}}},
			{Cursor: got[3].Cursor},
		}) {
			t.Fatalf("got %+v", got)
		}
		printed := succeed(ctx, t, "changes", "fed/", "--after", start, "--json", "--profile", c.profile())
		if want := `"once":"fed-1","ids":["fed-1","fed-2"],"key":"` + got[1].Key + `","writes":[{"name":"fed/a","old":null,"new":"","version":1},` +
			`{"name":"fed/b","old":null,"new_base64":"/w==","version":1}]}` + "\n"; !strings.Contains(printed, want) || strings.Count(printed, "\n") != 2 {
			t.Errorf("it prints\n%s", printed)
		}
		for _, err = range client.Changes(ctx, "fed/", got[3].Cursor, lockledger.WithProgress(time.Hour)) {
			must(t, client.Close())
		}
		wantError(t, err, lockledger.ErrClosed)
	})
}

func TestChangesRefusesACursorThatIsNotOfThisLog(t *testing.T) {
	ctx := begin(t)
	client := open(ctx, t, common(t).profile())
	own, err := client.Cursor(ctx)
	must(t, err)
	batch, digest, _ := strings.Cut(own, "-")
	for _, cursor := range []string{"yesterday", batch + "-0123456789abcdef", batch + "000000-" + digest, own + "_" + own} {
		for _, err = range client.Changes(ctx, "", cursor) {
			break
		}
		wantError(t, err, lockledger.ErrInvalid)
	}
}

func TestOlderChangesComeFromTheArchiveAndNoneFromBeforeARestore(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	c := ownCluster(t, filepath.Join(dir, "old"), "--shards", "2", "--witnesses", "3")
	client := open(ctx, t, c.profile())
	const commits = 10 // which change more than the witnesses keep without a reader
	for n := range commits {
		steps := []lockledger.Step{lockledger.Once(fmt.Sprint(n)), lockledger.Add("count", 1)}
		for i := range 15 {
			steps = append(steps, lockledger.Put(fmt.Sprint("large/", i), make([]byte, lockledger.MaxValue)))
		}
		_, err := client.Apply(ctx, steps...)
		must(t, err)
	}
	if stdout, stderr, status := command(ctx, t, "changes", "count", "--profile", c.profile()); status != 1 || stdout != "" || !strings.Contains(stderr, "a gap") {
		t.Fatalf("without the archive it exits with %d:\n%s%s", status, stdout, stderr)
	}
	all := printedChanges(ctx, t, c, "count", "--archive", filepath.Join(c.dir, "archive"))
	if len(all) != commits || !slices.IsSortedFunc(all, func(a, b printedCommit) int { return strings.Compare(a.Once, b.Once) }) {
		t.Fatalf("got %+v", all)
	}
	if rest := printedChanges(ctx, t, c, "count", "--archive", filepath.Join(c.dir, "archive"), "--after", all[1].Cursor); len(rest) != commits-2 || *rest[0].Writes[0].Old != "2" {
		t.Fatalf("after the second come %+v", rest)
	}

	backup := filepath.Join(dir, "backup")
	succeed(ctx, t, "backup", "--profile", c.profile(), backup)
	must(t, client.Close())
	c.stop()
	succeed(ctx, t, "restore", backup, "--owner", filepath.Join(c.dir, "owner"), "--local", filepath.Join(dir, "new"))
	c = ownCluster(t, filepath.Join(dir, "new"))
	succeed(ctx, t, "add", "count", "1", "--profile", c.profile())
	if _, stderr, status := command(ctx, t, "changes", "", "--after", all[commits-1].Cursor, "--profile", c.profile()); status != 1 || !strings.Contains(stderr, "before a restore") {
		t.Errorf("an old cursor exits with %d: %s", status, stderr)
	}
	if since := printedChanges(ctx, t, c, ""); len(since) != 1 || *since[0].Writes[0].Old != "10" {
		t.Errorf("since the restore come %+v", since)
	}
}

const feedManual = "../docs/changes.md"

// buildReverse returns the directory that it has put the manual's program in. With standIn, that imports a package below the real one.
func buildReverse(t *testing.T, standIn string) string {
	dir := t.TempDir()
	_, program, _ := strings.Cut(snippets(t, feedManual, "go"), "package main")
	program = strings.Replace(program, `/lockledger"`, "/lockledger"+standIn+`"`, 1)
	must(t, os.WriteFile(filepath.Join(dir, "reverse.go"), []byte("package main"+program), 0o600))
	output(t.Context(), t, nil, "go", "build", "-o", filepath.Join(dir, "reverse"), filepath.Join(dir, "reverse.go"))
	return dir
}

func TestTheManualsProgramReversesEachCommitOnce(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := buildReverse(t, "/e2e/testdata/forgetful")
	paidTwice, err := json.Marshal([]lockledger.Commit{
		{Once: "pay", IDs: []string{"pay"}, Writes: []lockledger.Write{{Name: "ann", New: []byte("10"), Version: 1}}},
		{Once: "pay", IDs: []string{"pay"}, Writes: []lockledger.Write{{Name: "ann", Old: []byte("10"), New: []byte("20"), Version: 2}}},
	})
	must(t, err)
	feed := filepath.Join(dir, "feed")
	must(t, os.WriteFile(feed, paidTwice, 0o600))
	for run, want := range []int{2, 0} {
		got := output(deadline(t), t, []string{"FEED=" + feed}, "sh", "-c", `LOCKLEDGER_PROFILE=$FEED "$0" cursor pay`, filepath.Join(dir, "reverse"))
		if strings.Count(got, "posted [ann -10]") != want || strings.Count(got, "posted") != want {
			t.Errorf("run %d should post %d reversals, but prints\n%s", run+1, want, got)
		}
	}
	for _, ids := range [][]string{{"invoice", "pay"}, {"pay", "rent"}} {
		mixed, err := json.Marshal([]lockledger.Commit{{Once: ids[0], IDs: ids, Writes: []lockledger.Write{{Name: "ann", New: []byte("10"), Version: 1}}}})
		must(t, errors.Join(err, os.WriteFile(feed, mixed, 0o600)))
		got := output(deadline(t), t, []string{"FEED=" + feed}, "sh", "-c", `! LOCKLEDGER_PROFILE=$FEED "$0" cursor pay 2>&1`, filepath.Join(dir, "reverse"))
		if strings.Contains(got, "posted") || !strings.Contains(got, "nothing is reversed") {
			t.Errorf("a commit of %q should stop it, but it prints\n%s", ids, got)
		}
	}
}

func TestTheManualsReversalUndoesJustTheBadJobs(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := buildReverse(t, "")
	ownCluster(t, filepath.Join(dir, "cluster"), "--shards", "2", "--witnesses", "3")
	_, script, _ := strings.Cut(snippets(t, feedManual, "sh"), "export LOCKLEDGER_PROFILE")
	got := output(deadline(t), t, []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH"), "IN=" + dir}, "sh", "-ec", `cd "$IN"; export LOCKLEDGER_PROFILE`+script)
	if want := strings.Join(found(`get .* # (.*)`, script), ""); want == "" || !strings.HasSuffix(got, want) {
		t.Errorf("it prints\n%s\nwhich does not end in %q", got, want)
	}
}
