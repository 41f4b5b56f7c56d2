package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// runbook follows docs/members.md on a cluster of its own.
type runbook struct {
	*cluster
	ctx context.Context
	t   *testing.T
}

func newRunbook(t *testing.T, flags ...string) *runbook {
	ctx := begin(t)
	return &runbook{ownCluster(t, t.TempDir(), append([]string{"--witnesses", "3"}, flags...)...), ctx, t}
}

func (r *runbook) path(name string) string { return filepath.Join(r.dir, name) }

// words splits a command line, in which @ stands for the cluster's directory.
func (r *runbook) words(line string) []string {
	return strings.Fields(strings.ReplaceAll(line, "@", r.dir+"/"))
}

func (r *runbook) run(line string) string {
	r.t.Helper()
	out, complaint, status := command(r.ctx, r.t, r.words(line)...)
	if status != 0 {
		r.t.Fatalf("%s: status %d\n%s%s", line, status, out, complaint)
	}
	return out
}

func (r *runbook) says(line, want string) {
	r.t.Helper()
	if out := r.run(line); !strings.Contains(out, want) {
		r.t.Fatalf("%s does not say %q:\n%s", line, want, out)
	}
}

func (r *runbook) refuses(line, why string) {
	r.t.Helper()
	if out, complaint, status := command(r.ctx, r.t, r.words(line)...); status == 0 || !strings.Contains(complaint, why) {
		r.t.Fatalf("%s is not refused with %q: status %d\n%s%s", line, why, status, out, complaint)
	}
}

func (r *runbook) start(line, log string) *exec.Cmd {
	r.t.Helper()
	out, err := os.Create(r.path(log))
	must(r.t, err)
	defer out.Close()
	cmd := exec.Command(binary, r.words(line)...)
	cmd.Stdout, cmd.Stderr = out, out
	must(r.t, cmd.Start())
	r.processes = append(r.processes, cmd)
	return cmd
}

func (r *runbook) keygen(name string) string {
	return regexp.MustCompile(`[0-9a-f]{64}`).FindString(r.run("keygen --dir @" + name))
}

// newNode returns NAME,HOST:PORT,KEY. The cluster has its host to itself, and uses no port this low.
func (r *runbook) newNode(name string, port int) string {
	f, err := profiles.Load(r.path("cluster.json"))
	must(r.t, err)
	host, _, _ := net.SplitHostPort(f.Coordinators[0].Address)
	return fmt.Sprintf("%s,%s:%d,%s", name, host, port, r.keygen(name))
}

// enact starts an order's newcomers, each given as ROLE NAME, submits it and tells the owner.
func (r *runbook) enact(owner, out string, newcomers ...string) {
	r.t.Helper()
	for _, n := range newcomers {
		role, name, _ := strings.Cut(n, " ")
		must(r.t, os.CopyFS(r.path(name), os.DirFS(r.path(out+"/"+name))))
		r.start(role+" --dir @"+name, name+"/log")
	}
	r.says("members submit --profile @operator @"+out+"/order.json", "has taken effect in every shard")
	r.run("members record --owner @" + owner + " @operator/cluster.json")
}

func (r *runbook) copyProfile(from, to string) {
	must(r.t, os.CopyFS(r.path(to), os.DirFS(r.path(from))))
	must(r.t, os.Chmod(r.path(to+"/key.pem"), 0o600))
}

func (r *runbook) awaitVersion(version uint32, dirs ...string) {
	r.t.Helper()
	for _, dir := range dirs {
		eventually(r.ctx, r.t, dir+" has saved the new file", func() bool {
			f, err := profiles.Load(r.path(dir + "/cluster.json"))
			return err == nil && f.Version == version
		})
	}
}

func TestEverythingGoesOnAcrossChangesOfTheWitnesses(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2", "--coordinators", "1")
	r.copyProfile("worker", "sleeper")
	r.copyProfile("reader", "auditor")
	archive := r.start("archive --profile @reader --dir @kept", "archive.log")
	client := open(r.ctx, t, r.path("worker"), lockledger.WithLease(time.Minute))
	var warnings strings.Builder
	r.copyProfile("worker", "unsaved")
	unsaved := open(r.ctx, t, r.path("unsaved"), lockledger.WithLogger(slog.New(slog.NewTextHandler(&warnings, nil))))
	must(t, os.RemoveAll(r.path("unsaved"))) // which stands for a read-only profile, since root may write anywhere
	held := acquire(r.ctx, t, client, lockledger.Exclusive("a"), lockledger.Exclusive("b"), lockledger.Exclusive("c"), lockledger.Exclusive("d"))
	r.run("add --profile @worker --once pay-1 --proof @before.proof acct/1 5")
	r.run("audit --profile @reader --job pay-1 --out @before.exhibit")
	r.run("backup --profile @reader @before.backup")

	r.run("members change --owner @owner --out @grow --add-witness " + r.newNode("riga", 9001) + " --add-witness " + r.newNode("kyiv", 9002))
	r.enact("owner", "grow", "witness riga", "witness kyiv")
	r.run("add --profile @worker --once pay-2 acct/1 5")
	r.run("members change --owner @owner --out @shrink --remove witness-0,witness-1 --tolerance 20ms --replace coordinator-0=" + r.newNode("provider", 9003))
	r.enact("owner", "shrink", "coordinator provider")
	for _, name := range []string{"witness-0", "witness-1", "coordinator-0"} {
		r.kill(t, name)
	}

	add(held, "a", 1)
	add(held, "d", 1)
	must(t, held.Commit(r.ctx))
	must(t, os.WriteFile(r.path("across.proof"), held.Proof(), 0o600))
	wantValue(r.ctx, t, unsaved, "a", "1")
	if must(t, unsaved.Close()); !strings.Contains(warnings.String(), "could not save the new cluster file") {
		t.Errorf("a client that cannot save the file logs %q", &warnings)
	}
	r.run("add --profile @sleeper --once pay-3 acct/1 5")
	r.run("audit --profile @auditor --job pay-3 --out @after.exhibit")
	r.awaitVersion(3, "worker", "sleeper", "auditor", "kept", "witness-2", "riga")
	r.says("members --profile @reader", "No change is under way")
	r.says("status --profile @reader", "provider")
	r.says("history --profile @auditor acct/1", "15")
	r.run("backup --profile @reader @after.backup")
	r.says("restore @after.backup --cluster @cluster.json", "3 records and 3 Once ids")
	r.says("restore @before.backup --cluster @operator/cluster.json", "1 records and 1 Once ids")

	must(t, archive.Process.Signal(syscall.SIGTERM))
	_ = archive.Wait() // its status is that of the signal
	r.run("verify --cluster @operator/cluster.json @before.proof @before.exhibit @across.proof @after.exhibit @kept")
	r.says("history --archive @kept --cluster @kept/cluster.json acct/1", "15")
	for _, file := range []string{"across.proof", "after.exhibit", "kept"} {
		r.refuses("verify --cluster @cluster.json @"+file, "needs another version of the cluster file")
	}
	var pieces []struct{ Kind, Summary string }
	must(t, json.Unmarshal([]byte(r.run("evidence list --profile @reader --json")), &pieces))
	for _, p := range pieces {
		if p.Kind == "proof" || p.Kind == "finding" {
			t.Errorf("an honest coordinator is accused: %s", p.Summary)
		}
	}
}

func TestAnOrderCanBeWithdrawnOrRefused(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t)
	r.refuses("members change --owner @owner --out @none", "would change nothing")
	r.refuses("members change --owner @owner --out @even --add-witness "+r.newNode("lone", 9001), "odd number")
	r.run("members change --owner @owner --out @stuck --replace witness-0=" + r.newNode("never", 9002))
	r.refuses("members change --owner @owner --out @other --tolerance 9ms", "members record")
	r.refuses("tolerance --owner @owner 9ms", "members change --tolerance")
	r.refuses("members submit --profile @worker @stuck/order.json", "only an operator")
	r.run("members submit --no-wait --profile @operator @stuck/order.json")
	r.says("members --profile @reader", "never does not answer")
	r.refuses("members record --owner @owner @stuck/order.json", "may not have taken effect")
	r.run("members withdraw --owner @owner --out @withdrawal")
	r.enact("owner", "withdrawal")
	if out := r.run("status --profile @reader"); !regexp.MustCompile(`needs 2 +3\.\d+ `).MatchString(out) {
		t.Errorf("the epoch does not start with the file's version:\n%s", out)
	}
	r.refuses("members submit --profile @operator @stuck/order.json", "version 3 is already in force")

	r.run("members change --owner @owner --out @quick --tolerance 9ms")
	r.run("members withdraw --owner @owner --out @late")
	r.enact("owner", "quick")
	r.refuses("members submit --profile @operator @late/order.json", "version 4 is in force")

	r.kill(t, "witness-1")
	r.run("members change --owner @owner --out @risky --move witness-0=127.0.0.1:9 --move witness-2=127.0.0.1:19")
	r.refuses("members submit --profile @operator @risky/order.json", "no working majority")
	r.run("put --profile @worker acct/1 1")
}

func TestTheOwnersKeyIsReplacedAndThenRetired(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t)
	r.run("put --profile @worker --proof @old.proof acct/1 1")
	r.run("backup --profile @reader @old.backup")
	barred := r.keygen("barred")
	r.run("revoke --owner @owner --out @barred.json --key " + barred)
	r.copyProfile("owner", "thief")
	r.keygen("heir")
	r.run("members change --owner @owner --out @over --new-owner @heir")
	r.refuses("members change --owner @heir --out @early --tolerance 9ms", "not yet the owner's")
	r.enact("heir", "over")

	r.run("put --profile @worker acct/1 2")
	r.run("members change --owner @thief --out @theft-2 --tolerance 9ms")
	r.run("members change --owner @thief --out @theft-3 --tolerance 9ms --instead")
	r.refuses("members submit --profile @operator @theft-3/order.json", "but version 2 is in force")
	r.refuses("enrol --owner @heir --role worker --out @barred --key "+barred, "has revoked this key")
	r.run("enrol --owner @heir --role worker --out @fresh --key " + r.keygen("fresh"))
	r.run("put --profile @fresh acct/1 3")

	r.run("members change --owner @heir --out @retire --retire-old-keys")
	r.refuses("members submit --profile @operator @retire/order.json", "shut out this profile")
	operator, err := profiles.LoadKey(r.path("operator"))
	must(t, err)
	must(t, os.Remove(r.path("operator/cert.pem")))
	r.run("enrol --owner @heir --role operator --out @operator --key " + operator.Public().String())
	running := open(r.ctx, t, r.profile())
	r.copyProfile("reader", "stale")
	r.enact("heir", "retire")
	wantError(t, put(r.ctx, running, "acct/1", "4"), lockledger.ErrDenied)
	must(t, running.Close())
	r.refuses("put --profile @worker acct/1 4", "has been retired")
	r.says("get --profile @fresh acct/1", "3")
	r.run("verify --cluster @operator/cluster.json @old.proof")
	r.run("restore @old.backup --owner @heir --local @restored")

	r.stop()
	r.cluster = ownCluster(t, r.dir)
	r.says("get --profile @fresh acct/1", "3")

	r.kill(t, "witness-2")
	for _, line := range []string{"export", "changes --cursor", "get acct/1", "history acct/1"} {
		r.refuses(line+" --profile @stale", "retired")
	}
}

func TestAProviderThatHasVanishedIsReplaced(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--shards", "2")
	r.run("add --profile @worker --once pay-1 acct/1 5")
	r.kill(t, "coordinator-0")
	r.run("members change --owner @owner --out @change --replace coordinator-0=" + r.newNode("provider", 9001))
	r.enact("owner", "change", "coordinator provider")
	r.run("add --profile @worker --once pay-2 acct/1 5")
	r.says("audit --profile @reader", "Every signature and every step of the lock rules holds")
	r.says("history --profile @reader acct/1", "10")
	r.run("audit --profile @reader --job pay-1 --out @pay-1.exhibit")
	r.run("verify --cluster @reader/cluster.json @pay-1.exhibit")
}

func TestAWitnessThatTheOwnerHasYetToRecordIsNotCalledRevoked(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	r.run("members change --owner @owner --out @change --replace witness-0=" + r.newNode("riga", 9001))
	r.run("revoke --owner @owner --out @order.json --key " + r.keygen("riga"))
	r.enact("owner", "change", "witness riga")
	r.refuses("revoke --profile @operator @order.json", "members change --replace")
}

func TestMembersShowsWhichNodesLackACopiedFile(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--archive-size", "0")
	r.run("tolerance --owner @owner 9ms")
	text, err := os.ReadFile(r.path("owner/cluster.json"))
	must(t, err)
	must(t, os.WriteFile(r.path("operator/cluster.json"), text, 0o600))
	r.says("members --profile @operator", "version 1, OLD")
}
