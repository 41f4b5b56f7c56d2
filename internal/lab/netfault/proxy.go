// Package netfault is a TCP proxy on loopback that delays, stalls or cuts the
// connections to one server. It stands in for distance and for partitions in
// a local cluster.
package netfault

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/nap"
)

// A direction holds at most maxChunks reads of chunkBytes; then the sender blocks.
const (
	chunkBytes = 32 << 10
	maxChunks  = 1024
)

// Proxy forwards the connections made to Addr. Its methods are safe for any
// number of goroutines.
type Proxy struct {
	listener net.Listener
	target   func(client net.Conn) string
	wg       sync.WaitGroup

	mu      sync.Mutex
	oneWay  time.Duration
	healed  chan struct{}   // nil unless blackholed; closed by Heal
	links   context.Context // Cut ends it, and with it every connection
	dropAll context.CancelFunc
}

// Start listens on a free loopback port and forwards to target, which need not
// be listening yet.
func Start(target string) (*Proxy, error) {
	return StartSwitch(func(net.Conn) string { return target })
}

// StartSwitch is Start with a target for each connection.
func StartSwitch(target func(client net.Conn) string) (*Proxy, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("starting a proxy: %w", err)
	}
	p := &Proxy{listener: l, target: target}
	p.links, p.dropAll = context.WithCancel(context.Background())
	p.wg.Go(p.accept)
	return p, nil
}

// Addr is the address to dial in place of the target.
func (p *Proxy) Addr() string { return p.listener.Addr().String() }

// SetRoundTrip adds half of d to each direction, on open connections too.
func (p *Proxy) SetRoundTrip(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.oneWay = d / 2
}

// Cut closes every connection, and each new one until Heal.
func (p *Proxy) Cut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dropAll()
}

// Blackhole keeps connections open but passes nothing, not even a close. What
// was sent arrives after Heal, as TCP's retransmissions would bring it.
func (p *Proxy) Blackhole() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healed == nil {
		p.healed = make(chan struct{})
	}
}

// Heal undoes Cut and Blackhole. The round trip stays.
func (p *Proxy) Heal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healed != nil {
		close(p.healed)
		p.healed = nil
	}
	if p.links.Err() != nil {
		p.links, p.dropAll = context.WithCancel(context.Background())
	}
}

// Close stops the proxy and waits for its connections to end.
func (p *Proxy) Close() error {
	err := p.listener.Close()
	p.wg.Wait()
	return err
}

func (p *Proxy) conditions() (oneWay time.Duration, healed <-chan struct{}, links context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.oneWay, p.healed, p.links
}

func (p *Proxy) accept() {
	defer p.Cut()
	for {
		client, err := p.listener.Accept()
		if err != nil {
			return
		}
		_, _, links := p.conditions()
		p.wg.Go(func() { p.serve(links, client) })
	}
}

func (p *Proxy) serve(ctx context.Context, client net.Conn) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	if !p.passable(ctx) {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", p.target(client))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	p.wg.Go(func() {
		defer end()
		p.forward(ctx, client, server)
	})
	p.forward(ctx, server, client)
}

// passable waits out a blackhole, and reports whether the connection still stands.
func (p *Proxy) passable(ctx context.Context) bool {
	if _, healed, _ := p.conditions(); healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

type chunk struct {
	data []byte // nil once the sender has closed
	due  time.Time
}

// forward copies one direction. Reading runs ahead of writing, so that delay
// does not cap throughput.
func (p *Proxy) forward(ctx context.Context, dst, src net.Conn) {
	line := make(chan chunk, maxChunks)
	p.wg.Go(func() {
		defer close(line)
		buf := make([]byte, chunkBytes)
		for open := true; open; {
			n, _ := src.Read(buf) // TCP returns bytes or an error, never both
			oneWay, _, _ := p.conditions()
			c := chunk{due: time.Now().Add(oneWay)}
			open = n > 0
			if open {
				c.data = bytes.Clone(buf[:n])
			}
			select {
			case line <- c:
			case <-ctx.Done():
				return
			}
		}
	})
	for c := range line {
		nap.For(time.Until(c.due))
		if !p.passable(ctx) || c.data == nil {
			return
		}
		if _, err := dst.Write(c.data); err != nil {
			p.passable(ctx)
			return
		}
	}
}
