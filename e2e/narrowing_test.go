package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestANarrowerCertificateBindsEveryShardThoughNobodyUsesIt(t *testing.T) {
	ctx, profile, old := begin(t), t.TempDir(), t.TempDir()
	cl := sharded(t)
	enrolAs(ctx, t, cl, "worker", profile, "--write", "old/", "--write", "own/", "--expires", "1h")
	copyProfile(t, profile, old)
	enrolAs(ctx, t, cl, "worker", profile, "--write", "own/")
	c := open(ctx, t, old)
	for shard := range uint16(3) {
		wantError(t, errorOf(c.Get(ctx, onShard(t, cl, "old/", shard))), lockledger.ErrDenied)
		must(t, errorOf(c.Get(ctx, onShard(t, cl, "own/", shard))))
	}
}

// withTenant has a key with "old/" and "own/" in the profiles "tenant" and "copy". It returns the start of a command that renews it.
// The copy "unaware" of the owner's directory has no note of that key.
func withTenant(t *testing.T, flags ...string) (_ *runbook, enrol string) {
	r := newRunbook(t, append(flags, "--coordinators", "1")...)
	enrol = "enrol --role worker --key " + r.keygen("tenant")
	r.copyProfile("owner", "unaware")
	r.run(enrol + " --out @tenant --owner @owner --write old/ --write own/ --expires 1h")
	r.copyProfile("tenant", "copy")
	return r, enrol + " --out @tenant"
}

func TestAnOperatorHandsInWhatTheOwnerCouldNot(t *testing.T) {
	lengthy.Test(t)
	r, enrol := withTenant(t)
	nodes := []string{"witness-0", "witness-1", "witness-2", "coordinator-0"}
	r.kill(t, nodes...)
	out, said, status := command(r.ctx, t, r.words(enrol+" --owner @owner --write own/")...)
	if status != 0 || strings.Contains(out, "In every shard") || !strings.Contains(said, "lockledger revoke --profile DIR "+r.path("tenant/cert.pem")) {
		t.Fatalf("status %d: %s%s", status, out, said)
	}
	r.cluster.start(t, nodes...)
	r.run("put --profile @copy old/secret 1 --timeout " + patience.String())
	r.refuses("revoke --profile @worker @tenant/cert.pem", "only an operator")
	r.refuses("revoke --profile @operator @witness-0/cert.pem", "not a client's")
	r.says("revoke --profile @operator @tenant/cert.pem", "In every shard")
	r.refuses("revoke --profile @operator @copy/cert.pem", "a later certificate")
	r.wantRefused(true)
	r.run("put --profile @copy own/1 1")
}

func TestAnIdleClientShowsItsNarrowerCertificateToEveryShard(t *testing.T) {
	lengthy.Test(t)
	r, enrol := withTenant(t, "--shards", "3")
	nodes := []string{"witness-0", "witness-1", "witness-2", "coordinator-0"}
	r.kill(t, nodes...)
	r.run(enrol + " --owner @owner --write own/")
	r.cluster.start(t, nodes...)
	r.run("put --profile @copy old/secret 1 --timeout " + patience.String())
	wantEveryShardShown(t, r)
}

func TestAClientShowsEveryShardANarrowingThatTheOwnersNotesDoNot(t *testing.T) {
	lengthy.Test(t)
	r, enrol := withTenant(t, "--shards", "3")
	nodes := []string{"witness-0", "witness-1", "witness-2", "coordinator-0"}
	r.kill(t, nodes...)
	r.run(enrol + " --owner @unaware --write own/")
	r.run(enrol + " --owner @unaware")
	r.cluster.start(t, nodes...)
	r.run("put --profile @copy old/secret 1 --timeout " + patience.String())
	wantEveryShardShown(t, r)
}

func TestEnrolHandsInANarrowingThatTheOwnersNotesDoNotShow(t *testing.T) {
	lengthy.Test(t)
	r, fewer := withTenant(t)
	shorter := "enrol --role worker --out @plain --key " + r.keygen("plain")
	r.run(shorter + " --owner @owner --expires 1h")
	r.copyProfile("plain", "longer")
	r.run(fewer + " --owner @unaware --write own/ --expires 1h")
	r.run(shorter + " --owner @unaware --expires 1ms")
	r.refuses("put old/1 1 --profile @copy", "newer certificate")
	r.refuses("put old/1 1 --profile @longer", "expired")
}

func wantEveryShardShown(t *testing.T, r *runbook) {
	open(r.ctx, t, r.path("tenant"))
	c := open(r.ctx, t, r.path("copy"))
	for n, shards := 0, map[lockledger.Shard]bool{}; len(shards) < 3; n++ {
		name := fmt.Sprint("old/", n)
		shards[c.ShardOf(name)] = true
		eventually(r.ctx, t, "the refusal of "+name, func() bool { return errors.Is(errorOf(c.Get(r.ctx, name)), lockledger.ErrDenied) })
	}
}

func TestOldNotesCanNarrowAKeyAndWidenItOnlyIfAsked(t *testing.T) {
	lengthy.Test(t)
	r, enrol := withTenant(t)
	r.copyProfile("owner", "saved")
	r.copyProfile("owner", "saved-too")
	r.run(enrol + " --owner @owner --write own/ --expires 1ms")
	r.refuses("put --profile @copy own/1 1", "expired")
	r.run(enrol + " --owner @saved")
	r.run("put --profile @tenant own/1 1")
	r.refuses("put --profile @tenant old/1 1", "newer certificate")
	r.run(enrol + " --owner @saved --write old/ --write own/ --write new/")
	r.run("put --profile @tenant old/1 1")
	r.copyProfile("tenant", "widest")
	r.run(enrol + " --owner @saved-too --write old/ --write own/") // which these notes take for no change
	r.refuses("put --profile @widest new/1 1", "newer certificate")
}

func TestANarrowedKeyIsRenewedByAnHeirAndAfterARestore(t *testing.T) {
	lengthy.Test(t)
	r, enrol := withTenant(t)
	r.run(enrol + " --owner @owner --write own/ --expires 1ms")
	r.passToHeir("operator")
	r.refuses("revoke --profile @operator @tenant/cert.pem", "former owner")
	r.run(enrol + " --owner @heir --expires 1h")
	r.run("put --profile @tenant own/1 1")
	r.refuses("put --profile @copy old/1 1", "newer certificate")

	r.run("backup @backup --profile @operator")
	dir := t.TempDir() + "/new"
	r.run("restore @backup --owner @heir --local " + dir)
	ownCluster(t, dir)
	for _, name := range []string{"cert.pem", "cluster.json"} {
		must(t, os.Remove(r.path("tenant/"+name)))
	}
	enrol += " --owner " + dir + "/owner"
	r.run(enrol)
	r.run("put --profile @tenant own/1 2")
	r.refuses("put --profile @tenant old/1 1", "not allowed")
	r.copyProfile("tenant", "restored")
	r.says(enrol+" --write own/a/", "In every shard")
	r.refuses("put --profile @restored own/1 3", "newer certificate")
}
