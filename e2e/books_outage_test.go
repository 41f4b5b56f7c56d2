package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestTheBookAnswersWhileNoCoordinatorLeads(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	books := " --profile @worker --books " + r.serveBook()
	r.run("add --profile @worker ann -5 bo 5 --once pay-1")
	r.run("job pay-1" + books)
	r.run("add --profile @worker cy 1 --once pay-2") // so that the unsettled batches may have work
	r.kill(t, "coordinator-0")
	r.says("job pay-1"+books, "ended as done")
	r.says("job pay-1 --profile @reader --archive @books", "ended as done")
	r.says("statement ann"+books, "pay-1")
}

// saveJob makes a job while an archive runs, which then stops.
func (r *runbook) saveJob(name, id string) {
	keeper := r.start("archive --profile @reader --dir @kept --book", "kept.log")
	r.run(fmt.Sprintf("add --profile @worker %s 1 --once %s", name, id))
	eventually(r.ctx, r.t, "the archive has the job", func() bool {
		_, _, status := command(r.ctx, r.t, r.words("job --cluster @cluster.json --archive @kept "+id)...)
		return status == 0
	})
	must(r.t, keeper.Process.Signal(syscall.SIGTERM))
	must(r.t, keeper.Wait())
}

// shardsApart starts two shards that share no witness.
func shardsApart(t *testing.T) (*runbook, map[string]*exec.Cmd) {
	host := newRunbook(t, "--coordinators", "1") // for an address that no other test uses
	r := &runbook{&cluster{dir: host.path("apart")}, host.ctx, t}
	t.Cleanup(r.stop)
	must(t, os.Mkdir(r.dir, 0o700))
	r.keygen("owner")
	own, err := profiles.Load(host.path("cluster.json"))
	must(t, err)
	address, _, _ := strings.Cut(own.Coordinators[0].Address, ":")
	roles, line := map[string]string{"c": "coordinator"}, fmt.Sprintf(" --coordinator c,%s:9000,%s", address, r.keygen("c"))
	for n := range 6 {
		name := fmt.Sprint("w", n)
		roles[name], line = "witness", line+fmt.Sprintf(" --witness %s,%s:%d,%s,site%d", name, address, 9001+n, r.keygen(name), n%3)
	}
	r.run("init --owner @owner --out @public --shards 2" + line)
	must(t, os.Link(r.path("owner/cluster.json"), r.path("cluster.json")))
	nodes := map[string]*exec.Cmd{}
	for name, role := range roles {
		if must(t, os.CopyFS(r.path(name), os.DirFS(r.path("public/"+name)))); role == "witness" {
			r.run("init --dir @" + name)
		}
		nodes[name] = r.start(role+" --dir @"+name, name+"/log")
	}
	for _, role := range []string{"worker", "reader"} {
		r.run(fmt.Sprintf("enrol --owner @owner --role %s --out @signed-%[1]s --key %s", role, r.keygen(role)))
		must(t, os.CopyFS(r.path(role), os.DirFS(r.path("signed-"+role))))
	}
	eventually(r.ctx, t, "both shards serve", func() bool {
		out, _, _ := command(r.ctx, t, r.words("status --json --profile @worker")...)
		return len(regexp.MustCompile(`"good": ?3`).FindAllString(out, -1)) == 2
	})
	return r, nodes
}

func TestAStatementAsksTheWitnessesOfEachShardThatIsUp(t *testing.T) {
	lengthy.Test(t)
	r, nodes := shardsApart(t)
	file, err := profiles.Load(r.path("cluster.json"))
	must(t, err)
	inShard := func(prefix string, shard uint16) string {
		for n := 0; ; n++ {
			if name := fmt.Sprint("n", n); file.ShardOf([]byte(prefix+name)) == shard {
				return name
			}
		}
	}
	down, up, id := inShard("", 0), inShard("", 1), inShard(wire.OncePrefix, 0)
	r.saveJob(down, id)
	for _, w := range file.Shards[0].Witnesses {
		must(t, nodes[w.Name].Process.Kill())
		_ = nodes[w.Name].Wait() // it was killed
	}
	r.run("put --profile @worker " + up + " unsaved")
	r.says("statement --profile @reader --archive @kept "+up, "unsaved")
	if out, complaint, status := command(r.ctx, t, r.words("job --profile @reader --archive @kept "+id)...); status != 1 || !strings.Contains(out, "ended as done") {
		t.Errorf("a job of the shard that is down gives status %d\n%s%s", status, out, complaint)
	}
}

func TestAnswersHaveTheLogThatAnOldIndexDoesNotList(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	r.saveJob("ann", "pay-1")
	index, err := os.ReadFile(r.path("kept/shard-0/index"))
	must(t, err)
	r.saveJob("ann", "pay-2")
	must(t, os.WriteFile(r.path("kept/shard-0/index"), index, 0o600))
	must(t, os.RemoveAll(r.path("kept/book-0")))
	const offline = " --cluster @cluster.json --archive @kept"
	r.says("statement ann"+offline, "pay-2")
	r.says("job pay-2"+offline, "ended as done")
	r.says("history ann --json"+offline, `"version": 2`)
}
