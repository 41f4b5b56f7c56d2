package e2e

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// The witness listens only at its old address, and its peers dial only the new one.
func TestAWitnessThatIsDownWhileItsAddressChanges(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t)
	address := strings.Split(r.newNode("unused", 7001), ",")[1]
	r.kill(t, "witness-2")
	r.run("members change --owner @owner --out @move --move witness-2=" + address)
	r.enact("owner", "move")
	r.cluster.start(t, "witness-2")
	eventually(r.ctx, t, "every witness is good", func() bool {
		out, _, _ := command(r.ctx, t, r.words("status --profile @operator")...)
		return strings.Contains(out, "3 of 3")
	})
}

func TestANodeThatHasLeftStartsAgainAndTellsLateClients(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	r.copyProfile("worker", "late")
	r.orderNewSites()
	r.enact("owner", "all", "witness oslo", "witness rome", "witness bern")
	r.run("members change --owner @owner --out @provider-2 --replace coordinator-0=" + r.newNode("provider", 9001))
	r.enact("owner", "provider-2", "coordinator provider")
	eventually(r.ctx, t, "witness-0 has saved a file without it", func() bool {
		f, err := profiles.Load(r.path("witness-0/cluster.json"))
		return err == nil && f.Version > 1
	})
	for _, name := range []string{"witness-0", "witness-1", "witness-2", "coordinator-0"} {
		r.kill(t, name)
	}
	r.start("witness --dir @witness-0", "left.log")
	eventually(r.ctx, t, "the late client writes", func() bool {
		_, _, status := command(r.ctx, t, r.words("put --profile @late acct/1 1")...)
		return status == 0
	})
}
