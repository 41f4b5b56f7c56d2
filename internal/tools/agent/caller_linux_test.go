package agent_test

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

func TestADaemonKeepsItsHoldsThoughItsParentOpenedItsConnection(t *testing.T) {
	lengthy.Test(t)
	if socket := os.Getenv("CONNECT_TO"); socket != "" {
		if err := unix.Connect(3, &unix.SockaddrUnix{Name: socket}); err != nil {
			t.Fatal(err)
		}
		return
	}
	t.Parallel()
	a := startAgent(t, startCluster(t).Profile(), roomy)
	file := os.NewFile(uintptr(must(unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))), "inherited")
	defer file.Close()
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	parent.Env, parent.ExtraFiles = append(os.Environ(), "CONNECT_TO="+a.socket, "GORACE=atexit_sleep_ms=0"), []*os.File{file}
	must(parent.Output())
	client := unixClient(a.socket, true)
	defer client.CloseIdleConnections()
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return net.FileConn(file) }
	daemon := *a
	daemon.AgentClient = agentpb.NewAgentClient(client, "http://agent", connect.WithGRPC())

	grants := []*agentpb.AcquireResponse{daemon.lock("taken on that connection", time.Minute), a.lock("taken on another", time.Minute)}
	for _, g := range grants {
		go daemon.Watch(t.Context(), &agentpb.WatchRequest{Grant: g.Grant}) //nolint:errcheck // the release shows a loss
	}
	time.Sleep(roomy.Lease + 2*time.Second) // past what was promised
	for _, g := range grants {
		if err := a.release(g); err != nil {
			t.Error(err)
		}
	}
}
