package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

var sites, providers = []string{"oslo", "rome", "bern"}, []string{"provider-1", "provider-2"}

func variable(host, what string) string {
	return strings.ToUpper(strings.ReplaceAll(host, "-", "_")) + "_" + what
}

// deployed follows steps 2 to 5 of docs/deploy.md, on loopback addresses. Each test has a port of its own.
func deployed(t *testing.T, port string) *reader {
	r := newReader(t, "deploy.md")
	r.swaps = []string{"10.0.", fmt.Sprintf("127.%d.", 1+os.Getpid()%250), ":7400", ":" + port}
	units, err := filepath.Abs("../deploy")
	must(t, err)
	must(t, os.Symlink(units, r.path("deploy")))
	for _, host := range sites {
		r.set(variable(host, "KEY"), r.on(host).enter(r.line("# at each site")))
	}
	for _, host := range providers {
		r.set(variable(host, "KEY"), r.on(host).enter(r.line("# at the provider")))
	}
	r.enter(r.line("keygen --dir owner"))
	r.follow("init --owner", "")
	r.sh("cp public/oslo/cluster.json .")
	r.onEveryNode(r.block("public/oslo/*"), ".* init .*")
	for _, keygen := range []string{"keygen --dir profile", "keygen --dir operator"} {
		r.set("KEY", r.enter(r.line(keygen)))
		r.follow(keygen, "")
	}
	return r
}

// onEveryNode enters oslo's commands on each host. Coordinators leave out what a pattern matches.
func (r *reader) onEveryNode(commands, witnessOnly string) {
	r.t.Helper()
	for _, host := range sites {
		r.on(host).enter(strings.ReplaceAll(commands, "oslo", host))
	}
	commands = regexp.MustCompile(witnessOnly).ReplaceAllString(commands, "")
	for _, host := range providers {
		r.on(host).enter(strings.NewReplacer("oslo", host, "witness", "coordinator").Replace(commands))
	}
	for _, host := range sites {
		r.awaitGood(host)
	}
}

func (r *reader) awaitGood(site string) {
	r.t.Helper()
	eventually(r.ctx, r.t, site+" is good", func() bool { return strings.Contains(read(r.t, r.path(site+"/log")), "is=good") })
}

func (r *reader) awaitServing() {
	r.t.Helper()
	eventually(r.ctx, r.t, "status says serving", func() bool {
		_, _, status := command(r.ctx, r.t, r.words("status --profile @profile")...)
		return status == 0
	})
}

// reboot forgets the markers of witnesses that have stopped.
func (r *reader) reboot() {
	f, err := profiles.Load(r.path("cluster.json"))
	must(r.t, err)
	must(r.t, store.RemoveMarkers(f.ID.String()))
}

func TestRunbookOfAPowerCut(t *testing.T) {
	lengthy.Test(t)
	r := deployed(t, "7401")
	r.page = "operations.md"
	steps := strings.Split(r.block("--vouch"), "\n")
	for _, host := range sites {
		r.on(host).enter(steps[0])
	}
	r.reboot()
	vouch := found(`lockledger (witness .*?) +#`, steps[1])[0]
	for _, host := range sites[1:] {
		r.on(host).serve("witness", strings.ReplaceAll(vouch, "/var/lib/lockledger", "@"+host))
	}
	r.awaitServing()
	r.says("add --profile @profile acct/1 1", "101")
	for n, host := range sites[1:] {
		r.on(host).end("witness", syscall.SIGINT)
		r.enter(steps[2])
		r.awaitServing()
		r.says("add --profile @profile acct/1 1", fmt.Sprint(102+n))
	}
}

func TestRunbookOfARestoreOnRealHosts(t *testing.T) {
	lengthy.Test(t)
	r := deployed(t, "7402")
	enrol := r.block("keygen --dir profile")
	r.page = "data.md"
	r.run("backup --profile @profile @monday.backup")
	r.run("put --profile @profile acct/1 later")
	for _, host := range sites {
		r.set(variable(host, "NONCE"), r.on(host).enter(r.block("lockledger nonce")))
	}
	r.follow("--out public-2", "")
	r.onEveryNode(r.block("data-before-restore"), ".*monday.backup.*")
	r.reboot()
	r.sh("cp public-2/oslo/cluster.json .")
	r.set("KEY", r.keygen("profile"))
	r.enter(strings.NewReplacer("public/", "public-2/", "acct/1", "acct/2").Replace(enrol))
	r.says("get --profile @profile acct/1", "100")
}

func TestRunbookOfALostMajority(t *testing.T) {
	lengthy.Test(t)
	r := deployed(t, "7404")
	r.set("KEY", r.on("keeper").enter(r.line("keygen --dir /var/lib/lockledger/archive")))
	r.follow("public/archive", "")
	r.run("backup --profile @profile @monday.backup")
	r.says("add --profile @profile acct/1 1 --once INV-1", "101")
	eventually(r.ctx, t, "the archive has that job", func() bool {
		_, _, status := command(r.ctx, t, r.words("export --archive @keeper/archive/log --at "+time.Now().UTC().Format(time.RFC3339Nano))...)
		return status == 0
	})
	for _, host := range []string{"oslo", "rome"} {
		must(t, r.services[host+"witness"].Process.Kill())
		_ = r.services[host+"witness"].Wait() // it was killed
	}
	for _, host := range providers {
		r.on(host).end("coordinator", syscall.SIGTERM)
	}
	r.on("keeper").end("archive", syscall.SIGTERM)
	must(t, os.Symlink("keeper/archive/log", r.path("archive")))

	r.set("KEY_1", r.keygen("bern/witness"))
	for n, dir := range []string{"par-1/witness", "dub-1/witness", "provider-3/coordinator"} {
		r.set(fmt.Sprint("KEY_", n+2), r.keygen(dir))
	}
	r.page = "data.md"
	r.set("NONCE", r.on("bern").enter(r.block("lockledger nonce")))
	onSite := r.block("data-before-restore")
	r.page, r.swaps = "regions.md", append(r.swaps, "lon-1", "bern")
	cut := found(`Cut: (\S+)`, r.enter(r.block("--to-end")))[0]
	onSite = strings.Replace(onSite, "monday.backup --dir", "monday.backup --archive archive --cut "+cut+" --dir", 1)
	r.on("bern").enter(strings.ReplaceAll(onSite, "oslo", "bern"))
	onNewSite := regexp.MustCompile(`.*(systemctl stop|data-before-restore).*`).ReplaceAllString(onSite, "")
	for _, host := range []string{"par-1", "dub-1"} {
		r.on(host).enter(strings.ReplaceAll(onNewSite, "oslo", host))
	}
	onNewSite = regexp.MustCompile(`.*monday.backup.*`).ReplaceAllString(onNewSite, "")
	r.on("provider-3").enter(strings.NewReplacer("oslo", "provider-3", "witness", "coordinator").Replace(onNewSite))
	r.reboot()
	r.sh("cp public-2/bern/cluster.json .")

	r.follow("--all", "Enrolled 3 clients again")
	r.sh("cp public-2/clients/" + r.keygen("profile") + "/* profile")
	r.awaitServing()
	r.matches(r.sh("lockledger add --profile profile acct/1 1 --once INV-1 2>&1 || true"), "done already")
	r.says("add --profile @profile acct/1 1 --once INV-2", "102")
}

func TestRunbookOfAChangeOfMembers(t *testing.T) {
	lengthy.Test(t)
	r := deployed(t, "7403")
	r.set("KEY", r.on("keeper").enter(r.line("keygen --dir /var/lib/lockledger/archive")))
	r.follow("public/archive", "")
	r.page = "members.md"
	r.set("RIGA_KEY", r.on("riga").enter(r.block("keygen --dir /var")))
	r.follow("--replace oslo", "riga")
	r.follow("change/riga/*", "has taken effect in every shard")
	r.follow("members record", "")
	r.on("oslo").end("witness", syscall.SIGTERM)
	r.says("get --profile @profile acct/1", "100")
	r.on("keeper").end("archive", syscall.SIGTERM)
}

func TestRunbooksOfTheOwner(t *testing.T) {
	lengthy.Test(t)
	r, c := newLocalReader(t, "members.md")
	r.run("members change --owner @owner --out @stuck --replace witness-0=" + (&runbook{c, r.ctx, t}).newNode("riga", 1100))
	r.follow("members withdraw", "")
	r.follow("--new-owner", "has taken effect in every shard")
}

func TestRunbooksOfData(t *testing.T) {
	lengthy.Test(t)
	r, c := newLocalReader(t, "data.md")
	must(t, os.WriteFile(r.path("accounts.csv"), regexp.MustCompile(` +\{.*`).ReplaceAll([]byte(r.block("name,value")), nil), 0o600))
	r.follow("import --dry-run", "122550$")
	r.follow("export balances.csv", "is whole: 2 records")
	r.follow("freeze --owner", "Every shard is frozen.*takes requests again")
	r.sh("lockledger put acct/1 bad")
	key := r.keygen("cluster/worker")[:8]
	r.swaps = []string{"31c07d5e", key}
	history := r.enter(r.line("history --profile"))
	bad := regexp.MustCompile(`.*\bbad\b.*`).FindString(history)
	r.matches(bad, `\d+-[0-9a-f]{16}`)

	r.follow("up --dir restored", "")
	r.says("get --profile @restored/worker acct/1", "122550")
	c.stop() // a running archive can be 30 s behind
	r.swaps = []string{"1204-9f3c2a71d0b4e655", found(`(\d+-[0-9a-f]{16})`, bad)[0], "restored", "before"}
	r.matches(r.enter(r.line("--cut")), "dropped.*acct/1")
}

func TestPrintedCommandsOfDisputes(t *testing.T) {
	lengthy.Test(t)
	began := time.Now().UTC()
	r, _ := newLocalReader(t, "commands.md")
	r.swaps = []string{"2027-01-05T09:00:00Z", began.Format(time.RFC3339), "payment-7", "pay-7"}
	r.follow("--once pay-7", "-25.25")
	r.sh("for job in settle interest; do printf '#!/bin/sh\\necho %s\\n' $job >$job.sh; chmod +x $job.sh; done")
	r.follow("./settle.sh", "^settle.interest$")
	r.follow("--again", "^interest")
	r.page = "audit.md"
	r.follow("--job payment-7", "pay-7")
	r.page = "claims.md"
	r.swaps = []string{"2027-01-01T00:00:00Z", began.Add(-time.Hour).Format(time.RFC3339), "2027-02-01T00:00:00Z", began.Add(time.Hour).Format(time.RFC3339)}
	r.follow("lockledger claim", "UNSERVED SECONDS")
}

func TestPrintedCommandsOfPermissions(t *testing.T) {
	r, _ := newLocalReader(t, "permissions.md")
	r.set("KEY", r.keygen("profile"))
	r.follow("--name bank-7", "bank-7/")
	r.follow("cp public/bank-7", "")
	r.run("put --profile @profile bank-7/1 1")
	r.refuses("put --profile @profile bank-9/1 1", strings.TrimSpace(r.block("not allowed")))
}

func TestPrintedCommandsOfUpkeep(t *testing.T) {
	lengthy.Test(t)
	r, _ := newLocalReader(t, "changes.md")
	r.sh("lockledger put acct/1 before")
	r.swaps = []string{"1204-9f3c2a71d0b4e655", found(`Cursor: (\S+)`, r.enter("exec 2>&1\n"+r.line("balances.jsonl")))[0], " --follow", ""}
	r.sh("lockledger put acct/1 after")
	r.matches(r.enter(r.line("--after")), "before.*after")

	r.page, r.swaps = "deploy.md", []string{"10.0.9.7", "127.0.0.1"}
	r.set("KEY", r.keygen("cluster/reader"))
	r.follow("revoke --owner", "[Rr]evoked")
	r.set("KEY", r.keygen("provider-3"))
	r.follow("lockledger tolerance", "")
	r.matches(read(t, r.path("owner/cluster.json")), "provider-3")
}

func TestPrintedCommandsOfGateways(t *testing.T) {
	newReader(t, "gateways.md").follow("--gateways 2", "serving.*GATEWAY")
}

func TestAnIdleArchiveFitsTheManualsFigures(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	figures := regexp.MustCompile(`each batch (\d+) bytes plus (\d+) a witness`).FindStringSubmatch(read(t, "../docs/sizing.md"))
	if figures == nil {
		t.Fatal("sizing.md allows no room for a batch")
	}
	base, _ := strconv.Atoi(figures[1])
	perWitness, _ := strconv.Atoi(figures[2])
	batches := func() int {
		var status struct{ Shards []struct{ Batch int } }
		out, _, _ := command(r.ctx, t, r.words("status --json --profile @worker")...)
		must(t, json.Unmarshal([]byte(out), &status))
		return status.Shards[0].Batch
	}
	eventually(r.ctx, t, "25 batches", func() bool { return batches() >= 25 })
	r.kill(t, "coordinator-0")
	allowed := batches() * (base + 3*perWitness)
	r.stop()
	files, err := filepath.Glob(r.path("archive/shard-0/log-*"))
	must(t, err)
	size := 0
	for _, file := range files {
		size += len(read(t, file))
	}
	if size == 0 || size > allowed {
		t.Errorf("the archive has %d bytes of log, and the manual allows %d", size, allowed)
	}
}
