package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
)

// The witness listens only at its old address, and its peers answer it only at the new one.
func TestAWitnessThatIsDownWhileItsAddressChanges(t *testing.T) {
	const bug, symptom = "moved-witness-never-returns", "the witness does not learn its new address"
	r := newRunbook(t)
	address := strings.Split(r.newNode("unused", 7001), ",")[1]
	r.kill(t, "witness-2")
	r.run("members change --owner @owner --out @move --move witness-2=" + address)
	r.enact("owner", "move")
	r.cluster.start(t, "witness-2")

	learned := false
	for end := time.Now().Add(5 * time.Second); !learned && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		f, err := profiles.Load(r.path("witness-2/cluster.json"))
		must(t, err)
		learned = f.Version == 2
	}

	// A copy of the file brings it back.
	r.kill(t, "witness-2")
	text, err := os.ReadFile(r.path("operator/cluster.json"))
	must(t, err)
	must(t, os.WriteFile(r.path("witness-2/cluster.json"), text, 0o644))
	r.cluster.start(t, "witness-2")
	eventually(r.ctx, t, "every witness is good", func() bool {
		out, _, _ := command(r.ctx, t, r.words("status --profile @operator")...)
		return strings.Contains(out, "3 of 3")
	})
	knownbug.Shows(t, bug, !learned, symptom)
}
