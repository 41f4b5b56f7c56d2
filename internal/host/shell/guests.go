package shell

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"time"
)

// Guests accepts TLS links that belong to no core, such as an agent's. Their handshakes are bounded as a node's are.
type Guests struct {
	// Config is asked for each handshake.
	Config func() (*tls.Config, error)
	// Begin returns what TLS is to run over, and the function that serves the link. That is called in a goroutine of its own.
	Begin func(raw net.Conn) (net.Conn, func(*tls.Conn), error)
	// Failed hears of each connection that is not served.
	Failed func(error)
}

// guestDeadAfter is longer than any hold at an agent, whose grants end with their link.
const guestDeadAfter = 70 * time.Second

// ListenForGuests opens a socket whose links end when their peers vanish.
func ListenForGuests(ctx context.Context, address string) (net.Listener, error) {
	return listenWith(ctx, address, guestDeadAfter)
}

// RefusesGuest reports whether a dial has failed for the dialler's certificate. A server with too many handshakes sends an alert too.
func RefusesGuest(err error) bool { return strings.Contains(alert(err), "certificate") }

// Serve accepts until ctx ends. The socket must be closed then.
func (g *Guests) Serve(ctx context.Context, socket net.Listener, files int) {
	handshakes, _ := shareFiles(files, 0)
	queue := newTurns()
	acceptEach(ctx, socket, handshakes, g.Failed, func(a *arrival, raw net.Conn) {
		go func() {
			if t, serve, err := g.admit(a, raw, queue); err != nil {
				g.Failed(err)
			} else {
				go serve(t) // a handshake leaves a large stack
			}
		}()
	})
}

func (g *Guests) admit(a *arrival, raw net.Conn, queue turns) (*tls.Conn, func(*tls.Conn), error) {
	defer a.settle()
	conn, serve, err := g.Begin(raw)
	if err != nil {
		raw.Close()
		return nil, nil, err
	}
	turn := &inTurn{Reader: conn}
	defer turn.give()
	t := tls.Server(readThrough{conn, turn}, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		err := turn.take(a.settled, queue)
		if a.since.Store(int64(Now())); err != nil {
			return nil, err
		}
		return g.Config()
	}})
	return t, serve, handshake(a.settled, raw, t.Handshake)
}

type readThrough struct {
	net.Conn
	reader io.Reader
}

func (r readThrough) Read(b []byte) (int, error) { return r.reader.Read(b) }
