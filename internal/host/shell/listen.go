package shell

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const (
	// When this many handshakes are under way, the oldest gets handshakeGrace
	// and then makes room. So idle strangers cannot keep members out for long.
	maxHandshakes  = 1024
	handshakeGrace = 500 * time.Millisecond
	// One handshake computes at a time for each so many cores.
	coresPerHandshake = 4
	// Neither clients nor strangers may use the last of the process's open
	// files, which the stores and the links to other servers need.
	ownFiles      = 1024
	filesPerShard = 128
	// Under a low limit they get half of it, or up to three quarters to have this many.
	leastPerShard = 16
	// The handshakes' files divided by this are kept for operators' links.
	staffShare = 8

	acceptPause = 50 * time.Millisecond
	warnEvery   = 10 * time.Second
)

// listener admits the links of all shards.
type listener struct {
	shell      *Shell
	config     *tls.Config
	handshakes int
	turns      turns
	staffTurns turns // so that no wave of workers keeps a restarted witness from its peers
	slots      *slots
	lastClient atomic.Int64
}

// Listen accepts links on the member's address in the cluster file. Links for
// a shard are refused until Run has started it.
func (s *Shell) Listen() error { return s.ListenOn("") }

// ListenOn is Listen on another address, such as 0.0.0.0:7400, unless that is empty.
func (s *Shell) ListenOn(address string) error {
	self, ok := s.member.File.Node(s.member.Key.Public())
	if s.member.Credential.Role == cluster.Gateway {
		self.Name = "gateway"
	} else if !ok {
		return errors.New("only a witness, a coordinator or a gateway can listen")
	}
	if address == "" {
		address = self.Address
	}
	socket, err := listen(s.ctx, address)
	if err != nil {
		return fmt.Errorf("%s: %w", self.Name, err)
	}
	if err := s.serve(socket); err != nil {
		socket.Close()
		return err
	}
	return nil
}

func listen(ctx context.Context, address string) (net.Listener, error) {
	return listenWith(ctx, address, deadAfter)
}

// listenWith opens a socket whose links end after so long a silence.
func listenWith(ctx context.Context, address string, silence time.Duration) (net.Listener, error) {
	probes := keepAlive
	probes.Count = int((silence - probes.Idle) / probes.Interval)
	config := net.ListenConfig{KeepAliveConfig: probes, Control: dropAfter(silence)}
	config.SetMultipathTCP(false) // the option that dropAfter sets is one of plain TCP
	return config.Listen(ctx, "tcp", address)
}

func (s *Shell) serverTLS() (*tls.Config, error) {
	config, err := profiles.ServerTLS(s.member)
	if err == nil {
		config.VerifyConnection = s.admits
	}
	return config, err
}

func (s *Shell) serve(socket net.Listener) error {
	config, err := s.serverTLS()
	if err != nil {
		return err
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	handshakes, clients := shareFiles(int(min(files.Cur, math.MaxInt32)), len(s.member.File.Shards))
	staff := handshakes / staffShare
	l := &listener{shell: s, config: config, handshakes: handshakes - staff, slots: &slots{memory: s.Memory, files: clients, staff: staff}}
	l.turns, l.staffTurns = newTurns(), newTurns()

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return errClosed
	}
	s.goroutines.Go(func() { l.run(socket) })
	s.goroutines.Go(func() {
		<-s.ctx.Done()
		socket.Close()
	})
	return nil
}

// shareFiles says how many of a process's open files may go to each kind of connection.
func shareFiles(limit, shards int) (handshakes, clients int) {
	handshakes = min(maxHandshakes, max(limit/8, 1))
	return handshakes, limit - handshakes - min(ownFiles+shards*filesPerShard, max(limit/2, min(shards*leastPerShard, limit/4*3)))
}

// turns bounds the handshakes that compute at once. Go runs goroutines in turn, so the thousands
// that follow a restart would keep the cores' own turns waiting until frames were overdue.
type turns chan struct{}

func newTurns() turns { return make(turns, max(runtime.GOMAXPROCS(0)/coresPerHandshake, 1)) }

// inTurn reads for a handshake, which has a turn from the peer's hello until it next waits for the peer.
type inTurn struct {
	io.Reader
	held turns
}

// take gives up after handshakeGrace. In a longer queue, diallers would time out just as their turn came, and dial again for ever.
func (r *inTurn) take(ctx context.Context, t turns) error {
	select {
	case t <- struct{}{}:
		r.held = t
		return nil
	case <-time.After(handshakeGrace):
	case <-ctx.Done():
	}
	return ErrBusy
}

func (r *inTurn) give() {
	if r.held != nil {
		<-r.held
		r.held = nil
	}
}

func (r *inTurn) Read(b []byte) (int, error) {
	r.give()
	return r.Reader.Read(b)
}

// arrival is a connection whose peer may not be known yet.
type arrival struct {
	since   atomic.Int64    // by Now: when it came, and then when it had its turn
	settled context.Context // ends with the handshake
	settle  context.CancelFunc
}

// makeRoom returns once the handshake is over, and ends it after its grace.
func (a *arrival) makeRoom() {
	for a.settled.Err() == nil {
		left := time.Duration(a.since.Load()) + handshakeGrace - Now()
		if left <= 0 {
			a.settle()
		}
		select {
		case <-a.settled.Done():
		case <-time.After(left):
		}
	}
}

func (l *listener) run(socket net.Listener) {
	failed := func(err error) { l.shell.warn(&l.shell.quiet, "cannot accept", "error", err) }
	acceptEach(l.shell.ctx, socket, l.handshakes, failed, func(a *arrival, raw net.Conn) {
		l.shell.goroutines.Go(func() { l.admit(a, raw) })
	})
}

// acceptEach keeps to so many handshakes under way, until ctx ends.
func acceptEach(ctx context.Context, socket net.Listener, handshakes int, failed func(error), arrived func(*arrival, net.Conn)) {
	recent := make([]*arrival, handshakes)
	for i := 0; ctx.Err() == nil; i = (i + 1) % len(recent) {
		if old := recent[i]; old != nil {
			old.makeRoom()
		}
		raw, err := socket.Accept()
		if err != nil {
			if ctx.Err() == nil {
				failed(err)
				time.Sleep(acceptPause)
			}
			continue
		}
		a := new(arrival)
		a.since.Store(int64(Now()))
		a.settled, a.settle = context.WithCancel(ctx)
		recent[i] = a
		arrived(a, raw)
	}
}

func (l *listener) admit(a *arrival, raw net.Conn) {
	s, turn := newSocket(raw), &inTurn{Reader: raw}
	s.reader = turn
	var isRetired bool
	t := tls.Server(s, &tls.Config{MinVersion: l.config.MinVersion, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		queue := l.turns
		if profiles.ClaimsStaff(hello) {
			queue = l.staffTurns
		}
		err := turn.take(a.settled, queue)
		a.since.Store(int64(Now()))
		if err != nil || l.shell.member.Credential.Role != cluster.Gateway {
			return l.config, err
		}
		config := l.config
		if l.shell.member.Renewed() != nil {
			if config, err = l.shell.serverTLS(); err != nil {
				return nil, err
			}
		}
		return sparingRetired(config, &isRetired), nil
	}})
	var (
		who  cluster.Credential
		loop *Loop
		peer core.Peer
		slot *slot
		from = dialler{host: HostOf(raw)}
	)
	before := l.shell.rosters()
	err := handshake(a.settled, raw, func() (err error) {
		var shard uint16
		if from.Program, shard, err = readGreeting(t); err != nil {
			return err
		}
		if who, err = profiles.PeerOf(t); err != nil {
			return err
		}
		if rules := l.shell.rulesIn(shard); from.Rules < rules {
			_, err = t.Write(refusal(rules))
			return errors.Join(fmt.Errorf("%w: %w", ErrVersion, from.TooOldFor(rules, build.Version)), err)
		}
		if isRetired {
			return errors.Join(cluster.ErrRetired, l.shell.bidFarewell(a.settled, t, t.ConnectionState().PeerCertificates[0], shard))
		}
		var verdict answer
		if loop, peer, verdict = l.place(who, t.ConnectionState().PeerCertificates[0], shard); peer.Role.IsClient() {
			l.shell.Sightings.Note(from.Rules, who.Key)
			slot, verdict = l.slots.take(peer)
		}
		_, err = t.Write([]byte{byte(verdict)})
		return errors.Join(verdict.err(), err)
	})
	a.settle()
	s.reader = raw
	turn.give()
	if err == nil {
		admitted := stillAdmits(before, t.ConnectionState().PeerCertificates[0])
		loop.accept(newConn(t, s, l.shell.member.Credential.Role, peer.Role), peer, who.Key, from, admitted, func() { l.slots.give(slot) })
		return
	}
	switch l.slots.give(slot); {
	case errors.Is(err, ErrVersion):
		l.shell.warn(&l.shell.quietOnReleases, "refused another release", "from", raw.RemoteAddr().String(), "role", who.Role, "key", who.Key, "error", err)
	case !errors.Is(err, io.EOF) && l.shell.ctx.Err() == nil: // EOF is a port probe, or a dial given up
		l.shell.warn(&l.shell.quiet, "refused a connection", "from", raw.RemoteAddr().String(), "error", err)
	}
}

// place decides which core a member may talk to, and as whom.
func (l *listener) place(who cluster.Credential, cert *x509.Certificate, shard uint16) (*Loop, core.Peer, answer) {
	member := l.shell.member
	loop := l.shell.loop(shard)
	peer := core.Peer{Role: who.Role}
	switch {
	case loop == nil:
		return nil, core.Peer{}, wrongShard
	case !dials(who.Role, member.Credential.Role) || !l.shell.admitsTo(loop, cert):
		return nil, core.Peer{}, wrongRole
	case !who.Role.IsClient():
		var listed bool
		if peer, listed = loop.roster.Load().Peer(who.Key); !listed {
			return nil, core.Peer{}, wrongRole
		} else if peer.Role == core.Abroad {
			peer.N = int(l.lastClient.Add(1))
		}
	default:
		peer.N, peer.Key, peer.Rights = int(l.lastClient.Add(1)), who.Key, who.Rights
	}
	return loop, peer, welcome
}
