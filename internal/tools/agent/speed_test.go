package agent_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

type locker func(caller int) (release func() error)

// BenchmarkGrant locks a record, and releases it in a second call, through the
// Go client and through an agent in another process. It times the first call.
func BenchmarkGrant(b *testing.B) {
	c := must(local.Start(b.Context(), b.TempDir(), local.Options{}))
	defer c.Close()
	direct := must(lockledger.Open(b.Context(), c.Profile()))
	defer direct.Close()
	socket := spawnAgent(b, c, "true")
	through := func(clients int, http2 bool, protocol connect.ClientOption) locker {
		var all []agentpb.AgentClient
		for range clients {
			all = append(all, agentpb.NewAgentClient(unixClient(socket, http2), "http://agent", protocol))
		}
		return func(caller int) func() error {
			a := all[caller%clients]
			g := must(a.Acquire(b.Context(), &agentpb.AcquireRequest{Shared: []string{fmt.Sprint("acct/", caller)}}))
			return func() error { return second(a.Release(b.Context(), &agentpb.ReleaseRequest{Grant: g.Grant})) }
		}
	}
	for _, way := range []struct {
		name    string
		acquire locker
	}{
		{"go", func(caller int) func() error {
			g := must(direct.Acquire(b.Context(), lockledger.Shared(fmt.Sprint("acct/", caller))))
			return func() error { return g.Release(b.Context()) }
		}},
		{"grpc", through(1, true, connect.WithGRPC())},
		{"grpc-32-connections", through(32, true, connect.WithGRPC())},
		{"json", through(1, false, connect.WithProtoJSON())},
	} {
		for _, callers := range []int{1, 512} {
			b.Run(fmt.Sprintf("%s/callers=%d", way.name, callers), func(b *testing.B) { timeGrants(b, callers, way.acquire) })
		}
	}
}

func timeGrants(b *testing.B, callers int, acquire locker) {
	took := make([]time.Duration, b.N)
	var next atomic.Int64
	var running sync.WaitGroup
	for n := range callers {
		running.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				start := time.Now()
				release := acquire(n)
				took[i] = time.Since(start)
				if err := release(); err != nil {
					b.Error(err)
				}
			}
		})
	}
	running.Wait()
	slices.Sort(took)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "grants/s")
	b.ReportMetric(took[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[b.N*99/100].Seconds()*1000, "p99-ms")
}

// spawnAgent starts one in a process of its own, after a command of the shell.
func spawnAgent(b testing.TB, c *local.Cluster, first string) (socket string) {
	socket = socketPath(b)
	command := exec.Command("sh", "-c", first+` && exec "$0" "$@"`, os.Args[0], "agent", "--profile", c.Profile(), "--socket", socket)
	output := must(command.StdoutPipe())
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = command.Process.Kill(); _ = command.Wait() })
	must(bufio.NewReader(output).ReadString('\n'))
	return socket
}
