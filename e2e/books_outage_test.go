package e2e

import (
	"fmt"
	"os"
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

func TestAStatementAsksTheWitnessesOfEachShardThatIsUp(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--shards", "2")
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
		r.kill(t, w.Name)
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
	r.says("history ann --json"+offline, `"version":2`)
}
