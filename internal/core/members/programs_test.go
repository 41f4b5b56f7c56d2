package members

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestCallersAreShownSafelyUntilTheirAgentLeaves(t *testing.T) {
	c, agent := &Core{env: new(env), callers: map[core.Peer][]core.Linked{}}, core.Peer{Role: cluster.Worker, N: 1, Key: sig.PublicKey{7}}
	many, _ := json.Marshal(make([]core.Linked, core.MaxCallers+1))
	for _, bad := range []string{"", "{}", `[{"role": "\u001b[H"}]`, string(many), strings.Repeat(" ", 1<<20) + "[]"} {
		if c.noteCallers(agent, []byte(bad)) == nil {
			t.Errorf("%.40q is taken", bad)
		}
	}
	if err := c.noteCallers(agent, []byte(`[{"role": "worker", "release": "\u001b[H", "rules": 5, "links": -3}]`)); err != nil {
		t.Fatal(err)
	}
	want := core.Linked{Program: cluster.Program{Release: "of an unknown version", Rules: 5}, Role: "worker", Behind: agent.Key, Links: 1}
	if got := c.programs(core.Peer{}); len(got) != 1 || got[0] != want {
		t.Errorf("the node shows %+v", got)
	}
	if c.forget(agent); len(c.programs(core.Peer{})) > 0 {
		t.Error("they are shown after the agent has left")
	}
}
