package agent_test

import (
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func allocated() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

// TestManyEmptyItems is not parallel, since it counts what the whole process allocates.
func TestManyEmptyItems(t *testing.T) {
	client := unixClient(startAgent(t, startCluster(t).Profile(), roomy).socket, false)
	for _, r := range []struct{ call, kind, body string }{
		{"Get", "json", `{"names": [` + strings.Repeat(`"a",`, 2_000_000) + `"a"]}`},
		{"Commit", "json", `{"writes": [` + strings.Repeat(`{},`, 2_666_000) + `{}]}`},
		{"Commit", "proto", strings.Repeat("\x12\x00", 4_000_000)},
	} {
		before := allocated()
		response, err := client.Post("http://agent/lockledger.v1.Agent/"+r.call, "application/"+r.kind, strings.NewReader(r.body))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if times := (allocated() - before) / uint64(len(r.body)); response.StatusCode != http.StatusTooManyRequests || times > 12 {
			t.Errorf("a %s in %s gave %s, and took %d times its size", r.call, r.kind, response.Status, times)
		}
	}
}

// The largest requests that make sense must still get in, and keep no room while they wait.
func testLargeRequests(t *testing.T, c *local.Cluster) {
	socket := startAgent(t, c.Profile(), roomy).socket
	a := agentpb.NewAgentClient(unixClient(socket, false), "http://agent", connect.WithProtoJSON())
	acquire, commit := &agentpb.AcquireRequest{HoldMs: 60_000}, new(agentpb.CommitRequest)
	const longest = 256 // of the records that can all have the longest names and values
	for i := range longest {
		name := fmt.Sprintf("large/%03d", i) + strings.Repeat("\x01", lockledger.MaxName-9)
		acquire.Exclusive = append(acquire.Exclusive, name)
		commit.Writes = append(commit.Writes, text(name, strings.Repeat("\x01", lockledger.MaxCommit/longest)))
	}
	commit.Grant = must(a.Acquire(t.Context(), acquire)).Grant
	read := make(chan error, 6) // more than are decoded at once
	for range cap(read) {
		go func() { read <- second(a.Get(t.Context(), &agentpb.GetRequest{Names: acquire.Exclusive})) }()
	}
	await(t, "the readers to wait", func() bool {
		_, metrics := page(unixClient(socket, false), "http://agent/metrics")
		return strings.Contains(metrics, "\nlockledger_agent_open_grants 7\n")
	})
	expect(t, ok, second(a.Commit(t.Context(), commit)))
	for range cap(read) {
		expect(t, ok, <-read)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	awaitFor(t, 20*time.Second, what, done)
}

func awaitFor(t *testing.T, patience time.Duration, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("waited in vain for", what)
		}
	}
}

func testStalledUploads(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	g, most := a.lock("stalled", time.Minute), []byte(strings.Repeat(" ", 8<<20-1))
	var uploads []net.Conn
	for range 8 {
		conn := must(net.Dial("unix", a.socket))
		uploads = append(uploads, conn)
		fmt.Fprintf(conn, "POST /lockledger.v1.Agent/Get HTTP/1.1\r\nHost: agent\r\nContent-Length: %d\r\n\r\n", len(most)+1)
		must(conn.Write(most))
	}
	large := &agentpb.RenewRequest{Grant: strings.Repeat("x", 4<<20)}
	expect(t, connect.CodeUnavailable, second(a.Renew(t.Context(), large)))
	expect(t, ok, a.renew(g))
	waiting := make(chan error) // on HTTP/1 a request waits for room
	go func() {
		waiting <- second(agentpb.NewAgentClient(unixClient(a.socket, false), "http://agent").Renew(t.Context(), large))
	}()
	for _, conn := range uploads {
		conn.Close()
	}
	expect(t, connect.CodeNotFound, <-waiting)
	await(t, "room", func() bool { return connect.CodeOf(second(a.Renew(t.Context(), large))) == connect.CodeNotFound })
	expect(t, ok, a.release(g))
}

func TestANettingJobGetsThroughAsJSON(t *testing.T) {
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}))
	t.Cleanup(c.Close)
	a := agentpb.NewAgentClient(unixClient(startAgent(t, c.Profile(), roomy).socket, false), "http://agent", connect.WithProtoJSON())
	job := new(agentpb.ApplyRequest)
	for i := range lockledger.MaxRecords {
		change := addOne(fmt.Sprint("netted/", i)).Changes[0]
		change.AtLeast, change.IfVersion = new(int64(0)), new(uint64(0))
		job.Changes = append(job.Changes, change)
	}
	expect(t, ok, second(a.Apply(t.Context(), job)))
}
