package e2e

import (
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
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// checkpointed writes until every witness has a checkpoint, from which newcomers then start.
func (r *runbook) checkpointed() {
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
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	r.run("put --profile @worker acct/1 archived")
	r.archiveUpTo("archived")
	cursor := strings.TrimSpace(r.run("changes --profile @reader --cursor"))
	r.run("put --profile @worker acct/1 behind")
	r.checkpointed()
	r.ctx = deadline(t) // for each step, since the whole takes as long as the machine needs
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

	// Those that have left do not see this revocation.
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
