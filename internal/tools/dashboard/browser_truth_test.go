package dashboard_test

import (
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/dashboard"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// This file checks statements by which an operator decides whom to evict, or whether all is well.

// operate runs commands in the cluster's directory.
func operate(t *testing.T, c *local.Cluster, lines ...string) {
	for _, line := range lines {
		cmd := exec.CommandContext(t.Context(), must(os.Executable()), strings.Fields(line)...)
		cmd.Dir, cmd.Env = c.Dir(), append(os.Environ(), "LOCKLEDGER_LOCAL_NODE=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", line, err, out)
		}
	}
}

func TestBrowserNamesWhoIsEvictedAndSaysSoAfterwards(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3})
	var sessions []string
	for _, label := range []string{"holder", "waiter"} {
		client := must(lockledger.Open(t.Context(), c.Profile(), lockledger.WithLabel(label)))
		defer client.Close()
		must(client.Acquire(t.Context(), lockledger.Exclusive(label)))
		if sessions = append(sessions, client.Session()); label == "waiter" {
			go func() { _, _ = client.Acquire(t.Context(), lockledger.Exclusive("holder")) }() // until its eviction
		}
	}
	url, _ := serve(t, c.Profile())
	visit(t, func(_, session string) string { operate(t, c, "evict --profile operator "+session); return "" }, "says", url,
		"open ?session="+sessions[1]+" | #session | waits to write", " | #evict | waiter.*lockledger evict",
		"open ?record=holder | #tickets | still holds.*still waits",
		"ask evict: "+sessions[1]+" | #tickets | still holds.*evicted while waiting",
		"ask evict: "+sessions[0]+" | #tickets | evicted.*evicted while waiting",
		"search "+strings.Repeat("x", 300)+" | main .problem | at most 256 bytes")
}

func TestBrowserShowsAStuckChangeAndASeal(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3})
	url, _ := serve(t, c.Profile())
	absent := must(c.Reserve("absent"))
	deeds := map[string][]string{
		"change": {
			fmt.Sprintf("members change --owner owner --out change --add-coordinator absent,%s,%s", absent.Address, absent.Key),
			"members submit --profile operator --no-wait change/order.json",
		},
		"seal": {"freeze --seal --owner owner --out seal.json", "freeze --seal --profile operator seal.json"},
	}
	visit(t, func(deed, _ string) string { operate(t, c, deeds[deed]...); return "" }, "says", url,
		"ask change | #state.warn | version 2 of the cluster file has yet to take effect", "ask seal | #state.bad | Sealed")
}

func TestBrowserSaysWhatItsProfileCannotKnow(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3})
	other := must(lockledger.Open(t.Context(), c.Profile()))
	defer other.Close()
	must(other.Acquire(t.Context(), lockledger.Exclusive("hidden")))
	visit(t, nil, "says", serveAs(t, c, "confined", "--read own/"), " | #latency | not measured",
		"open ?session="+other.Session()+" | #session | waits for nothing among the records that this profile may read")
	visit(t, nil, "says", serveAs(t, c, "expiring", "--expires 5s"), " | #state | Not known.*refuse this profile")
}

func TestBrowserSearchSaysThatAShardIsLeftOut(t *testing.T) {
	// The shards share only one witness, so that one shard can be down alone.
	c := startAs(t, local.Options{Witnesses: 5, Shards: 2}, func(dir string, o local.Options) error {
		return local.CreateAs(dir, o, sig.GenerateKey(), func(f *cluster.File) error {
			all := f.Witnesses()
			f.Shards[0].Witnesses, f.Shards[1].Witnesses = all[:3], all[2:]
			return nil
		})
	})
	client := must(lockledger.Open(t.Context(), c.Profile()))
	defer client.Close()
	inShard := func(prefix string, shard uint16) string {
		for n := 0; ; n++ {
			if name := fmt.Sprint(prefix, n); c.File.ShardOf([]byte(name)) == shard {
				return name
			}
		}
	}
	prefix := inShard("bank-", 0)
	must(client.Acquire(t.Context(), lockledger.Exclusive(inShard(prefix+"/", 1))))
	url, _ := serve(t, c.Profile())
	for _, n := range c.Witnesses[2:] {
		n.Kill()
	}
	visit(t, nil, "says", url, " | #state | Partly serving.*witness-2 is unreachable", "search "+prefix+" | #found | Some shards are left out")
}

func TestBrowserShowsRareStates(t *testing.T) {
	if !*browser {
		t.Skip("run `npm run check` in browser/")
	}
	server := httptest.NewServer(dashboard.RareStates())
	defer server.Close()
	visit(t, nil, "says", server.URL, " | #waits tr | 2m1s.*for 2m10s", " | #ticket-1 | 00:00:00.000 to 00:00:05.000.*2 s to 7 s")
	visit(t, nil, "advice", server.URL)
}
