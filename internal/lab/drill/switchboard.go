package drill

import (
	"net"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sockets"
	"github.com/lockledger/lockledger/internal/lab/netfault"
)

// switchboard gives each link a proxy of its own, though all members have the same cluster file, as they must in a change.
// A node's address in that file is a switch, which asks the kernel whose connection it has. Where it cannot tell, it takes it for a client's.
type switchboard struct {
	links    []link
	switches map[string]*nodeSwitch // by the node behind each
}

type nodeSwitch struct {
	*netfault.Proxy
	listens string // the node's own address

	mu      sync.Mutex
	proxies map[*node]string // by who dials
}

// route returns a node's switch, whoever asks.
func (b *switchboard) route(_, to, address string) (string, error) {
	if s := b.switches[to]; s != nil {
		return s.Addr(), nil
	}
	clients, err := b.addLink("", to, address)
	if err != nil {
		return "", err
	}
	s := &nodeSwitch{listens: address, proxies: map[*node]string{}}
	if s.Proxy, err = netfault.StartSwitch(func(c net.Conn) string { return s.choose(c, clients) }); err != nil {
		return "", err
	}
	if b.switches == nil {
		b.switches = map[string]*nodeSwitch{}
	}
	b.switches[to] = s
	return s.Addr(), nil
}

func (b *switchboard) addLink(from, to, address string) (string, error) {
	p, err := netfault.Start(address)
	if err != nil {
		return "", err
	}
	b.links = append(b.links, link{from, to, p})
	return p.Addr(), nil
}

func (s *nodeSwitch) choose(c net.Conn, otherwise string) string {
	socket, found := sockets.Find(c.RemoteAddr(), c.LocalAddr())
	s.mu.Lock()
	defer s.mu.Unlock()
	for n, proxy := range s.proxies {
		if found && socket.OpenIn(n.PID()) {
			return proxy
		}
	}
	return otherwise
}

// command has each node listen behind its switch.
func (b *switchboard) command(name string, argv []string) []string {
	if s := b.switches[name]; s != nil {
		return append(argv, "--listen", s.listens)
	}
	return argv
}

// connect makes the links between these nodes that are missing. They carry only later connections.
func (b *switchboard) connect(nodes []*node) error {
	for _, to := range nodes {
		s := b.switches[to.Name]
		for _, from := range nodes {
			if s == nil || s.proxies[from] != "" {
				continue
			}
			proxy, err := b.addLink(from.Name, to.Name, s.listens)
			if err != nil {
				return err
			}
			s.mu.Lock()
			s.proxies[from] = proxy
			s.mu.Unlock()
		}
	}
	return nil
}

func (b *switchboard) close() {
	for _, l := range b.links {
		_ = l.Close() // the drill is over
	}
	for _, s := range b.switches {
		_ = s.Close()
	}
}
