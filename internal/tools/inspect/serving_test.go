package inspect_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestWitnessesThatTurnHandshakesAwayAreNotTakenForDown(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	t.Run("all", func(t *testing.T) { busyWitnesses(t, false, 3500*time.Millisecond) })
	t.Run("one, and the rest are silent", func(t *testing.T) { busyWitnesses(t, true, 7500*time.Millisecond) })
}

func TestSilentWitnessesAreNotSaidToBeDown(t *testing.T) {
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 1}))
	member := must(profiles.LoadMember(c.ProfileOf(cluster.Worker)))
	c.Close()
	socket := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer socket.Close()
	for n := range member.File.Shards[0].Witnesses {
		member.File.Shards[0].Witnesses[n].Address = socket.Addr().String()
	}
	ctx, stop := inspect.WhileServing(t.Context(), member, 0, func() bool { return false })
	defer stop()
	<-ctx.Done()
	if cause := context.Cause(ctx); !errors.Is(cause, inspect.ErrNotServing) || strings.Contains(cause.Error(), "is not serving") {
		t.Error("the wait ends with", cause)
	}
}

func busyWitnesses(t *testing.T, silent bool, outlasts time.Duration) {
	t.Helper()
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 1}))
	member := must(profiles.LoadMember(c.ProfileOf(cluster.Worker)))
	c.Close()
	busy := &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, errors.New("busy")
	}}
	var sockets []net.Listener
	for n := range member.File.Shards[0].Witnesses {
		socket := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
		defer socket.Close()
		sockets, member.File.Shards[0].Witnesses[n].Address = append(sockets, socket), socket.Addr().String()
		if n > 0 && silent {
			continue // the kernel accepts for it
		}
		go func() {
			for conn, err := socket.Accept(); err == nil; conn, err = socket.Accept() {
				_ = tls.Server(conn, busy).HandshakeContext(t.Context()) // it always fails
				conn.Close()
			}
		}()
	}

	ctx, stop := inspect.WhileServing(t.Context(), member, 0, func() bool { return false })
	defer stop()
	select {
	case <-ctx.Done():
		t.Fatal(context.Cause(ctx))
	case <-time.After(outlasts):
	}
	// One busy witness is no majority.
	sockets[0].Close()
	sockets[1].Close()
	select {
	case <-ctx.Done():
	case <-time.After(time.Minute):
	}
	if cause := context.Cause(ctx); !errors.Is(cause, inspect.ErrNotServing) {
		t.Errorf("once they are down, the wait ends with %v", cause)
	}
}
