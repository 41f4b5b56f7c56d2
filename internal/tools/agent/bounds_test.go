package agent_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// answer waits for a call's reply, and returns its status and size.
type answer func() (status int, size int64)

// send makes a call on a connection of its own. The reply stays unread until it is asked for.
func send(t *testing.T, socket, call string, request any) answer {
	return sendOn(t, must(net.Dial("unix", socket)), call, request)
}

func sendOn(t *testing.T, conn net.Conn, call string, request any) answer {
	body := must(json.Marshal(request))
	t.Cleanup(func() { conn.Close() })
	must(fmt.Fprintf(conn, "POST /lockledger.v1.Agent/%s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", call, len(body), body))
	return func() (int, int64) {
		_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Errorf("%s: %v", call, err)
			return 0, 0
		}
		defer response.Body.Close()
		size, _ := io.Copy(io.Discard, response.Body) // a failure shows in the size
		return response.StatusCode, size
	}
}

func testFewOpenFiles(t *testing.T, c *local.Cluster) {
	const name = "few files"
	for _, waiter := range []struct {
		call   string
		body   map[string]any
		served int
	}{
		{"Get", map[string]any{"names": []string{name}}, http.StatusOK},
		{"CallOff", map[string]any{"once": name + " CallOff"}, http.StatusConflict},
	} {
		socket := spawnAgent(t, c, "ulimit -n 128")
		a := agentpb.NewAgentClient(unixClient(socket, false), "http://agent", connect.WithProtoJSON())
		g := must(a.Acquire(t.Context(), &agentpb.AcquireRequest{Exclusive: []string{name}, Once: new(name + " " + waiter.call), HoldMs: 60_000}))
		var waiters []answer
		for range 200 {
			waiters = append(waiters, send(t, socket, waiter.call, waiter.body))
		}
		if got, _ := send(t, socket, "Commit", map[string]any{"grant": g.Grant})(); got != http.StatusOK {
			t.Fatalf("beside waiters in %s, the holder's commit gave %d", waiter.call, got)
		}
		answers := map[int]int{}
		for _, reply := range waiters {
			status, _ := reply()
			answers[status]++
		}
		if served := answers[waiter.served]; served < 50 || served+answers[http.StatusServiceUnavailable] != len(waiters) {
			t.Errorf("the waiters in %s got %v", waiter.call, answers)
		}
	}
}

// Three pools of 40 connections take more than three quarters of the files, and each is idle before the next opens.
func testIdleConnections(t *testing.T, c *local.Cluster) {
	socket := spawnAgent(t, c, "ulimit -n 128")
	for n := range 120 {
		if n == 40 || n == 80 {
			time.Sleep(1500 * time.Millisecond)
		}
		client := unixClient(socket, false)
		t.Cleanup(client.CloseIdleConnections)
		expect(t, ok, second(agentpb.NewAgentClient(client, "http://agent").Get(t.Context(), &agentpb.GetRequest{Names: []string{"idle"}})))
	}
}

func TestWaitersForADeadShardLeaveRoomForTheOthers(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := t.TempDir()
	if err := local.CreateAs(dir, local.Options{Witnesses: 5, Coordinators: 1, Shards: 2}, sig.GenerateKey(), func(f *cluster.File) error {
		w := f.Shards[0].Witnesses
		f.Shards[0].Witnesses, f.Shards[1].Witnesses = w[:3], []cluster.Node{w[0], w[3], w[4]}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	c := must(local.Start(t.Context(), dir, local.Options{}))
	t.Cleanup(c.Close)
	var names [2][]string // in each shard
	for n := 0; len(names[0]) < 4 || len(names[1]) == 0; n++ {
		name := fmt.Sprint(n)
		shard := c.File.ShardOf([]byte(name))
		names[shard] = append(names[shard], name)
	}
	healthy, dead := map[string]any{"names": names[0][:1]}, map[string]any{"names": names[1][:1]}
	a, socket := startAgent(t, c.Profile(), agent.Limits{Grants: 3, Age: time.Minute, Lease: time.Minute}), spawnAgent(t, c, "ulimit -n 128")
	c.Node("witness-3").Kill()
	c.Node("witness-4").Kill()

	for range 3 {
		send(t, a.socket, "Get", dead)
	}
	await(t, "a full agent", func() bool {
		_, metrics := page(unixClient(a.socket, false), "http://agent/metrics")
		return strings.Contains(metrics, "open_grants 3\n")
	})
	await(t, "a call to the healthy shard", func() bool { return a.try(names[0][3]) == nil })
	expect(t, connect.CodeUnavailable, a.try(names[1][0]))
	var held []*agentpb.AcquireResponse
	for _, name := range names[0][:3] {
		held = append(held, a.lock(name, time.Minute))
	}
	expect(t, connect.CodeUnavailable, a.try(names[0][3]))
	for _, g := range held {
		expect(t, ok, a.release(g))
	}

	// Nor do they take its open files.
	send(t, socket, "Get", dead)
	await(t, "the outage to show", func() bool {
		_, why := page(unixClient(socket, false), "http://agent/readyz")
		return strings.Contains(why, "does not answer")
	})
	for range 120 {
		send(t, socket, "Get", dead)
		time.Sleep(5 * time.Millisecond)
	}
	await(t, "a file for the healthy shard", func() bool {
		status, _ := send(t, socket, "Get", healthy)()
		return status == http.StatusOK
	})
}

// TestUnreadReplies is not parallel, since it weighs the whole process.
func TestUnreadReplies(t *testing.T) {
	const callers, size = 32, 1 << 20
	agent.SetReplyRoom(t, 2*size)
	a := startAgent(t, startCluster(t).Profile(), withLease(time.Minute))
	var names []string
	for i := range size / lockledger.MaxValue {
		names = append(names, fmt.Sprint("doc/", i))
		expect(t, ok, a.commit(a.lock(names[i], time.Minute), text(names[i], strings.Repeat("x", lockledger.MaxValue))))
	}
	var replies []answer
	reads := func() (n int) {
		_, metrics := page(unixClient(a.socket, false), "http://agent/metrics")
		_, count, _ := strings.Cut(metrics, `client_seconds_count{code="ok",step="acquire"} `)
		_, _ = fmt.Sscan(count, &n)
		return n
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	idle := heap()
	for range callers {
		before := reads()
		replies = append(replies, send(t, a.socket, "Get", map[string]any{"names": names}))
		await(t, "the read", func() bool { return reads() > before })
	}
	if kept := heap() - idle; kept > callers*size/2 {
		t.Errorf("%d unread replies keep %d MiB", callers, kept>>20)
	}
	expect(t, ok, a.release(a.lock(names[0], time.Minute))) // a holder's large reply does not wait for them
	var reading sync.WaitGroup
	for _, reply := range replies {
		reading.Go(func() {
			if status, n := reply(); n < size {
				t.Errorf("status %d with %d bytes", status, n)
			}
		})
	}
	reading.Wait()
}

// pausable is the connection of a caller that stops reading once it has had a few bytes.
type pausable struct {
	net.Conn
	left   int
	paused chan struct{}
	until  <-chan struct{}
}

func (p *pausable) Read(b []byte) (int, error) {
	if p.left <= 0 {
		close(p.paused)
		<-p.until
		return 0, io.EOF
	}
	n, err := p.Conn.Read(b)
	p.left -= n
	return n, err
}

func TestAPausedGRPCCallerLosesItsRoom(t *testing.T) {
	const size = 2 << 20 // more than a socket holds, and less than a stream's window
	agent.SetReplyRoom(t, size)
	agent.SetTransferTimeout(t, 3*time.Second)
	a := startAgent(t, startCluster(t).Profile(), withLease(time.Minute))
	all := new(agentpb.GetRequest)
	for i := range size / lockledger.MaxValue {
		all.Names = append(all.Names, fmt.Sprint("doc/", i))
		expect(t, ok, a.commit(a.lock(all.Names[i], time.Minute), text(all.Names[i], strings.Repeat("x", lockledger.MaxValue))))
	}
	client, conn := unixClient(a.socket, true), &pausable{must(net.Dial("unix", a.socket)), 4096, make(chan struct{}), t.Context().Done()}
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	go agentpb.NewAgentClient(client, "http://agent", connect.WithGRPC()).Get(t.Context(), all) //nolint:errcheck // it is never answered
	<-conn.paused
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	expect(t, ok, second(a.Get(ctx, &agentpb.GetRequest{Names: all.Names[:1]})))
}

func TestEveryShardIsProbed(t *testing.T) {
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	t.Cleanup(c.Close)
	a, probes := startAgent(t, c.Profile(), roomy), c.File.Probes()
	token := func() uint64 {
		return must(a.Get(t.Context(), &agentpb.GetRequest{Names: []string{probes[1]}})).Records[probes[1]].Token
	}
	g, before := a.lock(probes[0], time.Minute), token()
	if status, body := page(unixClient(a.socket, false), "http://agent/readyz"); status != http.StatusOK {
		t.Errorf("/readyz gave %d %s", status, body)
	}
	if token() == before+1 {
		t.Error("with the first shard's probe held, /readyz did not ask the second")
	}
	expect(t, ok, a.release(g))
}
