package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// checkpointed writes until every witness has a checkpoint, from which newcomers then start.
func (r *runbook) checkpointed() {
	r.ctx = lengthy.Context(r.t) // hundreds of large commits, one after another
	defer func() { r.ctx = deadline(r.t) }()
	c := open(r.ctx, r.t, r.profile(), lockledger.WithLease(patience))
	member, err := profiles.LoadMember(r.path("reader"))
	must(r.t, err)
	for n := range 3 {
		link := ask.To(member, 0, core.Witness(n), patience)
		eventually(r.ctx, r.t, "a checkpoint", func() bool {
			bounds, err := ask.For[*wire.Fetched](r.ctx, link, &wire.Fetch{})
			if must(r.t, err); bounds.Checkpoint == 0 {
				r.fill(c, 20)
			}
			return bounds.Checkpoint != 0
		})
		link.Close()
	}
}

// fill makes commits that each change about 240 KB.
func (r *runbook) fill(c *lockledger.Client, commits int) {
	value := make([]byte, 60_000)
	for range commits {
		_, err := c.Apply(r.ctx, lockledger.Put("doc/1", value), lockledger.Put("doc/2", value))
		must(r.t, err)
	}
}

func (r *runbook) orderNewSites() {
	r.run(fmt.Sprintf("members change --owner @owner --out @all --replace witness-0=%s --replace witness-1=%s --replace witness-2=%s",
		r.newNode("oslo", 7001), r.newNode("rome", 7002), r.newNode("bern", 7003)))
}

// archiveUpTo runs the archive until it has a value of acct/1, and returns that record's history.
func (r *runbook) archiveUpTo(value string) (history string) {
	for runs := 100 * time.Millisecond; !strings.Contains(history, value); runs *= 2 {
		if r.ctx = deadline(r.t); runs > time.Minute {
			r.t.Fatalf("the archive lacks %q:\n%s", value, history)
		}
		archive := r.start("archive --profile @reader --dir @kept", "kept.log")
		time.Sleep(runs) // it saves as it stops
		must(r.t, archive.Process.Signal(syscall.SIGTERM))
		_ = archive.Wait() // its status is that of the signal
		history, _, _ = command(r.ctx, r.t, r.words("history --archive @kept --cluster @operator/cluster.json acct/1")...)
	}
	return history
}

func TestReadersGetWhatOnlyWitnessesThatHaveLeftHave(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	r.run("put --profile @worker acct/1 archived")
	r.archiveUpTo("archived")
	cursor := strings.TrimSpace(r.run("changes --profile @reader --cursor"))
	r.run("put --profile @worker acct/1 behind")
	r.checkpointed()
	r.orderNewSites()
	r.enact("owner", "all", "witness oslo", "witness rome", "witness bern")
	r.run("put --profile @worker acct/1 latest")

	if history := r.archiveUpTo("latest"); !strings.Contains(history, "behind") || strings.Contains(history, "GAP") {
		t.Errorf("the archive has:\n%s", history)
	}
	r.ctx = deadline(t)
	r.run("verify --cluster @operator/cluster.json @kept")
	r.says("changes acct/ --profile @reader --after "+cursor, "behind")

	eventually(r.ctx, t, "a newcomer to spend its nonce", func() bool {
		_, err := os.Stat(r.path("oslo/nonce"))
		return os.IsNotExist(err)
	})

	// Those that have left see none of these certificates.
	renew := "enrol --owner @owner --role reader --key " + r.keygen("tenant")
	r.run(renew + " --out @tenant --read acct/ --expires 1h")
	r.copyProfile("tenant", "copy")
	r.run(renew + " --out @tenant")
	r.says("get acct/1 --profile @tenant", "latest")
	r.says("changes acct/ --profile @tenant --after "+cursor, "behind")
	r.says("changes acct/ --profile @copy --after "+cursor, "behind")

	// Nor do they see this revocation.
	worker, err := profiles.LoadMember(r.path("worker"))
	must(t, err)
	left := ask.Former(worker, 0, time.Second)[0]
	defer left.Close()
	reads := func() bool {
		_, err := ask.For[*wire.Fetched](r.ctx, left, &wire.Fetch{From: 1})
		return err == nil
	}
	eventually(r.ctx, t, "the worker to read the old log", reads)
	r.run("revoke --owner @owner --out @order.json --key " + r.keygen("worker"))
	r.run("revoke --profile @operator @order.json")
	eventually(r.ctx, t, "the revoked key to be shut out", func() bool { return !reads() && r.ctx.Err() == nil })
}

func TestAWitnessSavesTheChangesWhileItWaitsForItsSeat(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	r.run("changes --profile @reader --cursor")
	r.orderNewSites()
	must(t, os.CopyFS(r.path("oslo"), os.DirFS(r.path("all/oslo"))))
	r.start("witness --dir @oslo", "oslo/log")
	r.start("members submit --profile @operator @all/order.json", "submit.log")
	c := open(r.ctx, t, r.profile(), lockledger.WithLease(patience))
	eventually(r.ctx, t, "saved changes", func() bool {
		r.fill(c, 1)
		saved, _ := filepath.Glob(r.path("oslo/data/*/changes-*"))
		return len(saved) > 0
	})
}

// holdAtArchive starts a command, and holds it where it has its cluster file and opens its archive, as a long replay would.
// The function that it returns gives the command a copy of an archive, and returns what it then prints.
func (r *runbook) holdAtArchive(name, line string) func(archive string) (string, error) {
	r.copyProfile("reader", name)
	dir := r.path(name + "/archive")
	pipe := filepath.Join(dir, "cluster.json")
	must(r.t, os.Mkdir(dir, 0o700))
	must(r.t, syscall.Mkfifo(pipe, 0o600))
	cmd := r.start(fmt.Sprintf("%s --profile @%s --archive @%[2]s/archive", strings.ReplaceAll(line, "OUT", "@"+name+"/out"), name), name+"/log")
	held, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	must(r.t, err)
	return func(archive string) (string, error) {
		must(r.t, os.Remove(pipe))
		text, err := os.ReadFile(r.path(archive + "/cluster.json"))
		must(r.t, err)
		must(r.t, os.WriteFile(pipe, text, 0o600))
		must(r.t, os.CopyFS(filepath.Join(dir, "shard-0"), os.DirFS(r.path(archive+"/shard-0"))))
		_, err = held.Write(text)
		must(r.t, errors.Join(err, held.Close()))
		failed := cmd.Wait()
		out, err := os.ReadFile(r.path(name + "/log"))
		return string(out), errors.Join(failed, err)
	}
}

func TestReadersGoOnAcrossAChangeThatComesWhileTheyRun(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	r.run("put --profile @worker acct/1 archived")
	r.archiveUpTo("archived")
	must(t, os.CopyFS(r.path("behind"), os.DirFS(r.path("kept"))))
	var checks []func()
	for line, want := range map[string]string{
		"history acct/1":                      "latest",
		"history --key " + r.keygen("worker"): "latest",
		"audit --job pay-1 --out OUT":         "Saved the exhibit",
		"audit --from 1h":                     "Every signature",
		"claim --from 1h --to 0s --out OUT":   "Saved the claim",
	} {
		for _, archive := range []string{"behind", "kept"} {
			if archive == "kept" && want == "Every signature" {
				continue // that audit is itself the archive's keeper
			}
			finish := r.holdAtArchive(fmt.Sprint("held-", len(checks)), line)
			checks = append(checks, func() {
				if out, err := finish(archive); err != nil || !strings.Contains(out, want) || strings.Contains(out, "may be missing") || strings.Contains(out, "archive alone") {
					t.Errorf("%s, with the archive %q: %v\n%s", line, archive, err, out)
				}
			})
		}
	}
	r.ctx = deadline(t)
	r.orderNewSites()
	r.enact("owner", "all", "witness oslo", "witness rome", "witness bern")
	r.run("put --profile @worker --once pay-1 acct/1 latest")
	r.archiveUpTo("latest")
	for _, check := range checks {
		check()
	}
}
