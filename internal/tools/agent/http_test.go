package agent_test

import (
	"compress/zlib"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func curlCommand(socket, method, body string, flags ...string) *exec.Cmd {
	return exec.Command("curl", append(flags, "-sS", "--unix-socket", socket, "http://agent/lockledger.v1.Agent/"+method,
		"-H", "Content-Type: application/json", "-d", body)...)
}

func curl(t *testing.T, socket, method, body string, flags ...string) (reply map[string]any) {
	t.Helper()
	out, err := curlCommand(socket, method, body, flags...).CombinedOutput()
	if err != nil || json.Unmarshal(out, &reply) != nil {
		t.Fatalf("%s: %v: %s", method, err, out)
	}
	return reply
}

func testCurl(t *testing.T, c *local.Cluster) {
	socket := startAgent(t, c.Profile(), roomy).socket
	grant := curl(t, socket, "Acquire", `{"exclusive": ["curl"]}`)["grant"]
	for _, bad := range []string{fmt.Sprintf(`{"grant": %q, "writs": []}`, grant), `{"grant":`, `[]`} {
		if reply := curl(t, socket, "Commit", bad); reply["code"] != "invalid_argument" {
			t.Errorf("%s gave %v", bad, reply)
		}
	}
	if reply := curl(t, socket, "Commit", fmt.Sprintf(`{"grant": %q, "writes": [{"name": "curl", "text": "100"}]}`, grant)); len(reply) > 0 {
		t.Errorf("the commit gave %v", reply)
	}
	if reply := fmt.Sprint(curl(t, socket, "Get", `{"names": ["curl"]}`)); !strings.Contains(reply, "bytes:MTAw") {
		t.Errorf("read back %s", reply)
	}
	if reply := curl(t, socket, "get", `{}`); reply["code"] != "unimplemented" {
		t.Errorf("a misspelt call gave %v", reply)
	}
	if reply := fmt.Sprint(curl(t, socket, "Acquire", `{"exclusive": ["curl"], "once": ""}`)); !strings.Contains(reply, "an empty Once id") {
		t.Errorf("an empty id gave %s", reply)
	}
	// As curl -d, requests and fetch send a string, and as others name JSON.
	for _, kind := range []string{"application/x-www-form-urlencoded", "", "text/plain;charset=UTF-8", "application/json;charset=UTF-8"} {
		get := exec.Command("curl", "-sS", "--unix-socket", socket, "http://agent/lockledger.v1.Agent/Get", "-H", "Content-Type:"+kind, "-d", `{"names": ["curl"]}`)
		if out, err := get.CombinedOutput(); err != nil || !strings.Contains(string(out), "MTAw") {
			t.Errorf("with the content type %q: %v: %q", kind, err, out)
		}
	}
}

func testCompression(t *testing.T, c *local.Cluster) {
	socket := startAgent(t, c.Profile(), roomy).socket
	for _, options := range [][]connect.ClientOption{
		{connect.WithGRPC(), connect.WithSendGzip()},
		{connect.WithProtoJSON(), connect.WithSendGzip()},
		{connect.WithGRPC(), connect.WithSendCompression("deflate"),
			connect.WithAcceptCompression("deflate", func() connect.Decompressor { return nil }, func() connect.Compressor { return zlib.NewWriter(nil) })},
	} {
		a := agentpb.NewAgentClient(unixClient(socket, true), "http://agent", options...)
		expect(t, ok, second(a.Get(t.Context(), &agentpb.GetRequest{Names: []string{"gzip"}})))
		expect(t, connect.CodeResourceExhausted, second(a.Get(t.Context(), &agentpb.GetRequest{Names: make([]string, 1<<20)})))
		expect(t, connect.CodeResourceExhausted, second(a.Commit(t.Context(), &agentpb.CommitRequest{Grant: strings.Repeat("x", 9<<20)})))
	}
}

func testReflection(t *testing.T, c *local.Cluster) {
	stream := grpcreflect.NewClient(unixClient(startAgent(t, c.Profile(), roomy).socket, true), "http://agent", connect.WithGRPC()).NewStream(t.Context())
	defer func() { _, _ = stream.Close() }()
	services := must(stream.ListServices())
	if fmt.Sprint(services) != "[lockledger.v1.Agent grpc.health.v1.Health]" {
		t.Errorf("the services are %v", services)
	}
	for _, service := range services {
		if files, err := stream.FileContainingSymbol(service); err != nil || len(files) == 0 {
			t.Errorf("%s is not described: %v", service, err)
		}
	}
}

// giveUp makes a call that gets no answer, and hangs up without a word.
func giveUp(t *testing.T, socket, method, body string) {
	t.Helper()
	if out, err := curlCommand(socket, method, body, "--max-time", "0.5").Output(); err == nil {
		t.Fatalf("%s gave %s", method, out)
	}
}

func testDeadCaller(t *testing.T, c *local.Cluster) {
	a, sent := startAgent(t, c.Profile(), roomy), time.Now()
	g := a.lock("dead", time.Minute)
	// Had the waiter kept its place, or the holder its whole hold, the last request would wait for a minute.
	giveUp(t, a.socket, "Acquire", `{"exclusive": ["dead"], "holdMs": 60000}`)
	giveUp(t, a.socket, "Watch", fmt.Sprintf(`{"grant": %q}`, g.Grant))
	next := a.lock("dead", 0)
	expectKept(t, sent, g.ValidMs)
	expect(t, ok, a.release(next))
	expect(t, connect.CodeAborted, a.commit(g))
}

// The holder lives and renews, but its HTTP library gives up on the silent Watch.
func testImpatientWatcher(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	g := a.lock("impatient", 3*time.Second)
	giveUp(t, a.socket, "Watch", fmt.Sprintf(`{"grant": %q}`, g.Grant))
	for start := time.Now(); time.Since(start) < 3500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		expect(t, ok, a.renew(g))
		expect(t, connect.CodeFailedPrecondition, a.try("impatient"))
	}
	expect(t, ok, a.commit(g, text("impatient", "still held")))
}

func testToken(t *testing.T, c *local.Cluster) {
	file, l := filepath.Join(t.TempDir(), "token"), must(net.Listen("tcp", "127.0.0.1:0"))
	admin := must(net.Listen("tcp", "127.0.0.1:0"))
	serve(t, must(agent.WithToken(l, file)), admin, c.Profile(), roomy)
	for url, want := range map[string]int{
		l.Addr().String() + "/readyz": 200, l.Addr().String() + "/metrics": 401,
		admin.Addr().String() + "/readyz": 200, admin.Addr().String() + "/metrics": 200, admin.Addr().String() + "/lockledger.v1.Agent/Get": 404,
	} {
		if status, _ := page(http.DefaultClient, "http://"+url); status != want {
			t.Errorf("%s gave %d without the token", url, status)
		}
	}
	token := strings.TrimSpace(string(must(os.ReadFile(file))))
	for header, want := range map[string]int{"Bearer " + token: 200, "bearer " + token: 200, "Basic " + token: 401, "": 401, "Bearer": 401, "Bearer " + token[1:]: 401} {
		request := must(http.NewRequest(http.MethodPost, fmt.Sprintf("http://%v/lockledger.v1.Agent/Get", l.Addr()), strings.NewReader(`{"names":["a"]}`)))
		request.Header = http.Header{"Authorization": {header}, "Content-Type": {"application/json"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%q gave %s", header, response.Status)
		}
	}
	for content, mode := range map[string]os.FileMode{token: 0o644, "\n": 0o600, token + "\n" + token: 0o600, "\ufeff" + token: 0o600} {
		if os.WriteFile(file, []byte(content), mode) != nil || os.Chmod(file, mode) != nil || second(agent.WithToken(l, file)) == nil {
			t.Errorf("the token %q with mode %v was accepted", content, mode)
		}
	}
}

func TestSocket(t *testing.T) {
	path := socketPath(t)
	foreign := must(net.ListenUnix("unix", &net.UnixAddr{Name: path}))
	if second(agent.ListenUnix(path)) == nil {
		t.Fatal("another program's socket was taken over")
	}
	foreign.SetUnlinkOnClose(false)
	foreign.Close()
	l := must(agent.ListenUnix(path))
	if mode := must(os.Stat(path)).Mode(); mode.Perm()&0o077 != 0 {
		t.Errorf("the socket has mode %v", mode)
	}
	if err := second(agent.ListenUnix(path)); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("a second agent got %v", err)
	}
	l.Close()
	if os.WriteFile(path, []byte("data"), 0o600) != nil || second(agent.ListenUnix(path)) == nil || string(must(os.ReadFile(path))) != "data" {
		t.Error("a file was replaced")
	}
}

func testHalfClose(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	g := a.lock("half closed", time.Minute)
	waiting := func(n int) {
		await(t, fmt.Sprint(n, " waiters"), func() bool {
			_, metrics := page(unixClient(a.socket, false), "http://agent/metrics")
			return strings.Contains(metrics, fmt.Sprintf("open_grants %d\n", 1+n))
		})
	}
	var conns [2]*net.UnixConn
	var replies [2]answer
	for i := range conns {
		conns[i] = must(net.DialUnix("unix", nil, &net.UnixAddr{Name: a.socket}))
		replies[i] = sendOn(t, conns[i], "Get", map[string]any{"names": []string{"half closed"}})
		if err := conns[i].CloseWrite(); err != nil {
			t.Fatal(err)
		}
	}
	waiting(2)
	conns[0].Close()
	waiting(1)
	expect(t, ok, a.release(g))
	if status, _ := replies[1](); status != http.StatusOK {
		t.Errorf("the caller that still read got %d", status)
	}
}
