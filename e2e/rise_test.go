package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	protocol "github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestTheRulesRiseOnlyOnceEveryKeyIsSeenAndEveryAgentNamed(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	must(t, local.CreateAs(dir, local.Options{Witnesses: 3, Coordinators: 1}, sig.GenerateKey(), func(f *protocol.File) error {
		f.Rules = protocol.EarliestRules
		return nil
	}))
	r := &runbook{ownCluster(t, dir, "--gateways", "1"), ctx, t}
	keys := map[string]string{}
	for _, name := range []string{"direct", "by-gateway", "by-agent", "idle", "gone", "relay"} {
		keys[name] = r.keygen(name)
		r.run("enrol --owner @owner --role worker --name " + name + " --out @" + name + " --key " + keys[name])
	}
	r.run("revoke --owner @owner --out @gone.json --key " + keys["gone"])
	agent := strings.Split(r.newNode("spare", 9001), ",")[1]
	serve := "agent --profile @relay --listen 127.0.0.1:0 --serve " + agent
	relay := r.start(serve, "relay/log")
	call := func(profile string, way lockledger.Option) {
		c := open(ctx, t, r.path(profile), way)
		wantValue(ctx, t, c, "a", "1")
		must(t, c.Close())
	}
	r.run("put --profile @worker a 1")
	call("reader", lockledger.WithGateways())
	call("direct", lockledger.WithGateways())
	call("by-gateway", lockledger.WithGateways(profiles.SplitGateways(read(t, r.path("gateways")))...))
	call("by-agent", lockledger.WithAgents(agent))

	r.run("members change --owner @owner --out @raise --rules 6")
	awaitUnready := func(lines ...string) {
		eventually(ctx, t, "members lists "+strings.Join(lines, " and "), func() bool {
			out := r.run("members --profile @operator --clients @raise/clients.txt")
			_, listed, _ := strings.Cut(out, "Not ready")
			return strings.Count(listed, "\n  ") == len(lines) && !slices.ContainsFunc(lines, func(l string) bool { return !strings.Contains(listed, l) })
		})
	}
	const submit = "members submit --profile @operator @raise/order.json"
	unseen, unnamed := keys["idle"][:16]+" has not been seen", keys["relay"]+" must be enrolled again"
	awaitUnready(unseen, unnamed)
	r.refuses(submit, unseen)
	must(t, relay.Process.Kill())
	awaitUnready(unseen, "and then be started")
	r.refuses(submit, unnamed)
	r.start(serve, "relay/log")

	r.run("enrol --owner @owner --role worker --name agent-1 --out @relay --key " + keys["relay"])
	awaitUnready(unseen)
	roll := filepath.Join(dir, "raise", "clients.txt")
	lines := strings.SplitAfter(read(t, roll), "\n")
	must(t, os.Remove(roll))
	r.refuses(submit, "the list of clients")
	lines = slices.DeleteFunc(lines, func(l string) bool { return strings.HasPrefix(l, keys["idle"]) })
	must(t, os.WriteFile(roll, []byte(strings.Join(lines, "")), 0o600))
	r.enact("owner", "raise")
	call("by-agent", lockledger.WithAgents(agent)) // which learns of the new rules
	call("by-agent", lockledger.WithAgents(agent))
}
