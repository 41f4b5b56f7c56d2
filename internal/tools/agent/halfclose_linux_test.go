package agent_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// forward passes one connection on as a port forwarder does: it takes the end of the input for a half-close.
func forward(t *testing.T, to string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	out := must(net.Dial("tcp", to)).(*net.TCPConn)
	go func() {
		defer out.Close()
		in, err := l.Accept()
		if err != nil {
			return
		}
		defer in.Close()
		go func() {
			_, _ = io.Copy(out, in)
			_ = out.CloseWrite()
		}()
		_, _ = io.Copy(in, out)
	}()
	return l.Addr().String()
}

func TestHalfCloseOnTCP(t *testing.T) {
	c := must(local.Start(t.Context(), filepath.Join(t.TempDir(), "cluster"), local.Options{Witnesses: 3, Coordinators: 1}))
	t.Cleanup(c.Close)
	file, l := filepath.Join(t.TempDir(), "token"), must(net.Listen("tcp", "127.0.0.1:0"))
	admin := must(net.Listen("tcp", "127.0.0.1:0"))
	serve(t, must(agent.WithToken(l, file)), admin, c.Profile(), roomy)
	token, address := strings.TrimSpace(string(must(os.ReadFile(file)))), l.Addr().String()
	holder := startAgent(t, c.Profile(), roomy)
	g := holder.lock("a", time.Minute)
	waiting := func(n int) {
		t.Helper()
		await(t, fmt.Sprint(n, " waiters"), func() bool {
			_, metrics := page(http.DefaultClient, "http://"+admin.Addr().String()+"/metrics")
			return strings.Contains(metrics, fmt.Sprintf("open_grants %d\n", n))
		})
	}
	call := func(address, version string) *net.TCPConn {
		const body = `{"names": ["a"]}`
		conn := must(net.Dial("tcp", address)).(*net.TCPConn)
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		must(fmt.Fprintf(conn, "POST /lockledger.v1.Agent/Get %s\r\nHost: agent\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", version, token, len(body), body))
		return conn
	}
	const expecting = "HTTP/1.1\r\nExpect: 100-continue"
	readers := []*net.TCPConn{call(address, "HTTP/1.0"), call(address, "HTTP/1.1"), call(address, expecting), call(forward(t, address), "HTTP/1.1")}
	for _, conn := range readers {
		_ = conn.CloseWrite()
	}
	waiting(len(readers))

	// Each first reads so much, since a close with unread bytes would send a reset.
	for _, gone := range []struct {
		address, version, reads string
		halfFirst               bool
	}{
		{address, "HTTP/1.1", "", false},
		{address, "HTTP/1.0", "HTTP/1.", true},
		{forward(t, address), "HTTP/1.0", "", false},
		{forward(t, address), expecting, "HTTP/1.1 100 Continue\r\n\r\n", false},
	} {
		conn := call(gone.address, gone.version)
		if waiting(len(readers) + 1); gone.halfFirst {
			_ = conn.CloseWrite()
		}
		if got, _ := io.ReadAll(io.LimitReader(conn, int64(len(gone.reads)))); string(got) != gone.reads {
			t.Fatalf("a waiter has read %q", got)
		}
		conn.Close()
		waiting(len(readers))
	}

	expect(t, ok, holder.release(g))
	for i, conn := range readers {
		replies := bufio.NewReader(conn)
		for status := http.StatusContinue; status != http.StatusOK; {
			response, err := http.ReadResponse(replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			body := must(io.ReadAll(response.Body))
			response.Body.Close()
			if status = response.StatusCode; status > http.StatusOK {
				t.Fatalf("caller %d still read, and got %s", i, body)
			}
		}
	}
}
