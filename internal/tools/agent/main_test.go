package agent_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/cli"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestMain(m *testing.M) {
	if local.IsChild() || len(os.Args) > 1 && slices.Contains([]string{"agent", "revoke", "members", "evict", "freeze"}, os.Args[1]) {
		cli.Main()
	}
	m.Run()
}

var roomy = agent.Limits{Grants: 10_000, Age: time.Minute, Lease: 5 * time.Second}

func withLease(lease time.Duration) agent.Limits {
	limits := roomy
	limits.Lease = lease
	return limits
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startCluster(t *testing.T) *local.Cluster {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Env: []string{"GORACE=atexit_sleep_ms=0"}}))
	t.Cleanup(c.Close)
	return c
}

// socketPath is shorter than one in t.TempDir, which may be too long for a socket.
func socketPath(t testing.TB) string {
	dir := must(os.MkdirTemp("", "agent"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	return filepath.Join(dir, "socket")
}

// caller speaks gRPC to an agent of its own.
type caller struct {
	agentpb.AgentClient
	t      *testing.T
	socket string
	agent  *agent.Agent
	stop   func() // returns when the agent has
}

func startAgent(t *testing.T, profile string, limits agent.Limits) *caller {
	socket := socketPath(t)
	a, stop := serve(t, must(agent.ListenUnix(socket)), nil, profile, limits)
	client := unixClient(socket, true)
	t.Cleanup(client.CloseIdleConnections)
	return &caller{agentpb.NewAgentClient(client, "http://agent", connect.WithGRPC()), t, socket, a, stop}
}

func serve(t *testing.T, l *agent.Listener, admin net.Listener, profile string, limits agent.Limits) (a *agent.Agent, stop func()) {
	a = must(agent.Open(t.Context(), profile, limits, func(e lockledger.Evidence) {
		if !voidedByFailover(t.Context(), profile, e) {
			t.Error(e.Summary)
		}
	}))
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := a.Serve(ctx, l, nil, admin); err != nil {
			t.Error(err)
		}
		a.Close()
	})
	stop = func() { cancel(); serving.Wait() }
	t.Cleanup(stop)
	return a, stop
}

// voidedByFailover is true of the one report that an honest leader can earn, on a machine that stalls.
func voidedByFailover(ctx context.Context, profile string, e lockledger.Evidence) bool {
	member := must(profiles.LoadMember(profile))
	v := must(evidence.Check(member.File, e.Bytes))
	return v.Charge == evidence.VoidReceipt && inspect.ShardStatus(ctx, member, int(v.Shard)).Epoch > v.Epoch
}

func (c *caller) lock(name string, hold time.Duration) *agentpb.AcquireResponse {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 20*time.Second)
	defer cancel()
	g, err := c.Acquire(ctx, &agentpb.AcquireRequest{Exclusive: []string{name}, HoldMs: uint32(hold.Milliseconds()), Text: true})
	if err != nil {
		c.t.Fatal(err)
	}
	return g
}

func (c *caller) try(name string) error {
	g, err := c.Acquire(c.t.Context(), &agentpb.AcquireRequest{Exclusive: []string{name}, NoWait: true})
	if err != nil {
		return err
	}
	return c.release(g)
}

func text(name, value string) *agentpb.Write {
	return &agentpb.Write{Name: name, Value: &agentpb.Write_Text{Text: value}}
}

func (c *caller) commit(g *agentpb.AcquireResponse, writes ...*agentpb.Write) error {
	_, err := c.Commit(c.t.Context(), &agentpb.CommitRequest{Grant: g.Grant, Writes: writes})
	return err
}

func (c *caller) release(g *agentpb.AcquireResponse) error {
	_, err := c.Release(c.t.Context(), &agentpb.ReleaseRequest{Grant: g.Grant})
	return err
}

func (c *caller) renew(g *agentpb.AcquireResponse) error {
	_, err := c.Renew(c.t.Context(), &agentpb.RenewRequest{Grant: g.Grant})
	return err
}

const ok connect.Code = 0

func expect(t *testing.T, want connect.Code, err error) {
	t.Helper()
	if (err == nil) != (want == ok) || err != nil && connect.CodeOf(err) != want {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// expectKept is called when a lock has passed on, with the last promise made of it.
func expectKept(t *testing.T, sent time.Time, validMs uint64) {
	t.Helper()
	if promised := time.Duration(validMs) * time.Millisecond; promised == 0 || time.Since(sent) < promised {
		t.Errorf("the lock was promised for %v, and passed on after %v", promised, time.Since(sent))
	}
}

func second[T any](_ T, err error) error { return err }

func unixClient(socket string, http2 bool) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: 1024, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", socket)
	}}
	transport.HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true} // keep to one connection, as gRPC libraries do
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	return &http.Client{Transport: transport}
}
