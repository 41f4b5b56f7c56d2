package e2e

import (
	"strings"
	"testing"
)

// The witness listens only at its old address, and its peers dial only the new one.
func TestAWitnessThatIsDownWhileItsAddressChanges(t *testing.T) {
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
