package e2e

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/netfault"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

func TestADistantReaderMissesNoCommitThatFollowsItsCall(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir())
	profile, links := c.distantProfile(t)
	near, far := open(ctx, t, c.profile()), open(ctx, t, profile)
	links.each(func(p *netfault.Proxy) { p.SetRoundTrip(200 * time.Millisecond) })
	_, err := near.Apply(ctx, lockledger.Add("before", 1))
	must(t, err)
	feed := far.Changes(ctx, "after", "", lockledger.UntilNow())
	_, err = near.Apply(ctx, lockledger.Add("after", 1))
	must(t, err)
	commits := 0
	for _, err := range feed {
		must(t, err)
		commits++
	}
	if commits != 1 {
		t.Errorf("the feed has %d commits", commits)
	}
}

// A wrapper's caller has gone on by the time that its agent hears of the feed.
func TestADistantAgentMissesNoCommitAfterTheTimeThatItIsGiven(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--shards", "2")
	profile, links := c.distantProfile(t)
	near := open(ctx, t, c.profile())
	far := runAgent(ctx, t, profile)
	links.each(func(p *netfault.Proxy) { p.SetRoundTrip(200 * time.Millisecond) })
	pay := func() {
		for n := range int64(10) {
			from, to, amount := payment(n)
			_, err := near.Apply(ctx, lockledger.Add(from, -amount), lockledger.Add(to, amount))
			must(t, err)
		}
	}
	pay()
	time.Sleep(2 * time.Second) // far more than the trip by which the start may be early
	since := time.Now()
	pay()
	start, err := far.Changes(ctx, &agentpb.ChangesRequest{SinceUs: uint64(since.UnixMicro())})
	must(t, err)
	commits := 0
	for commit, err := range near.Changes(ctx, "acct/", start.Cursor, lockledger.UntilNow()) {
		if commits++; err != nil || len(commit.Writes) != 2 {
			t.Fatal(commit, err)
		}
	}
	if commits != 10 {
		t.Errorf("%d commits follow the start, and not the 10 that were made since", commits)
	}
}

// runAgent starts an agent that lasts for the test.
func runAgent(ctx context.Context, t *testing.T, profile string) agentpb.AgentClient {
	dir, err := os.MkdirTemp(filepath.Dir(binary), "") // a socket's path must be short
	must(t, err)
	socket := filepath.Join(dir, "s")
	agent := exec.CommandContext(ctx, binary, "agent", "--profile", profile, "--socket", socket)
	output, err := agent.StdoutPipe()
	must(t, err)
	must(t, agent.Start())
	t.Cleanup(func() { _, _ = agent.Process.Kill(), agent.Wait() })
	_, err = bufio.NewReader(output).ReadString('\n') // it is ready
	must(t, err)
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	return agentpb.NewAgentClient(&http.Client{Transport: &http.Transport{DialContext: dial}}, "http://agent")
}
