package eager

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/base/nap"
)

const (
	// Two looks at the sockets are at least this far apart. To wake a thread for each message costs its sender and
	// its reader more than the message does. See journal/many-links.md.
	beat = 400 * time.Microsecond
	// One goroutine reads up to this many sockets in a row, which takes about a beat.
	socketsInRow = 32
)

// Poller reads many quiet sockets, which then need no goroutines.
type Poller struct {
	alarm *nap.Alarm
	// idle is an epoll set that watches the other only while that has nothing. So the poller waits in Go's, which no message wakes during a beat.
	idle *os.File

	mu      sync.Mutex
	set     int // of epoll, or -1 once that is closed
	sockets map[int32]*polled
}

// NewPoller returns one that runs until ctx ends.
func NewPoller(ctx context.Context) (*Poller, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	idle, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(set))
	}
	_ = unix.SetNonblock(idle, true) // it fails only for a closed descriptor
	p := &Poller{idle: os.NewFile(uintptr(idle), "epoll"), set: set, sockets: map[int32]*polled{}}
	if err = os.NewSyscallError("epoll_ctl", unix.EpollCtl(idle, unix.EPOLL_CTL_ADD, set, new(unix.EpollEvent))); err == nil {
		p.alarm, err = nap.NewAlarm()
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(set), p.idle.Close())
	}
	context.AfterFunc(ctx, func() { p.idle.Close() })
	go p.run(set)
	return p, nil
}

// Add is for a socket's reader. If it is true, the poller calls read from then on whenever there may be something
// to read, never twice at once. That must read until ErrLater, or else report that it wants no more calls.
func (p *Poller) Add(s *Socket, read func() (over bool)) bool {
	e := &polled{poller: p, socket: s, reader: read}
	e.notices.Store(1)
	if !p.take(e) {
		return false
	}
	e.serve(aside)
	return true
}

// take moves a socket to a descriptor that Go does not know. Otherwise each message would still wake Go's own poller.
func (p *Poller) take(e *polled) bool {
	s := e.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.behind {
		return false
	}
	var err error
	if s.raw.Control(func(fd uintptr) { e.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(e.fd)}
	if unix.EpollCtl(p.set, unix.EPOLL_CTL_ADD, e.fd, &event) != nil {
		_ = unix.Close(e.fd) // the socket stays open
		return false
	}
	p.sockets[event.Fd], s.polled = e, e
	s.Conn.Close()
	return true
}

func (p *Poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, int32(fd))
	_ = unix.EpollCtl(p.set, unix.EPOLL_CTL_DEL, fd, nil) // it fails only once the poller has ended
}

func (p *Poller) run(set int) {
	defer p.end()
	var (
		events = make([]unix.EpollEvent, 32*socketsInRow)
		n      int
		waits  bool
		lot    []*polled
	)
	look := func(idle uintptr) bool {
		// Linux may not tell of what came just before the watch began, so another look follows that.
		for n = ready(set, events); waits != (n <= 0); {
			var wanted unix.EpollEvent
			if waits = !waits; waits {
				wanted.Events = unix.EPOLLIN
			}
			if _ = unix.EpollCtl(int(idle), unix.EPOLL_CTL_MOD, set, &wanted); waits { // both are open
				n = ready(set, events)
			}
		}
		return !waits
	}
	for idle, _ := p.idle.SyscallConn(); idle.Read(look) == nil; {
		began := time.Now()
		lot = p.noticed(events[:n], lot[:0])
		own := lot
		for ; len(own) > socketsInRow; own = own[socketsInRow:] {
			go serveAll(slices.Clone(own[:socketsInRow]))
		}
		serveAll(own)
		if left := beat - time.Since(began); left > 0 && n < len(events) {
			p.alarm.Sleep(left)
		}
	}
}

// noticed appends the sockets that have something to read, and nobody to do so.
func (p *Poller) noticed(events []unix.EpollEvent, lot []*polled) []*polled {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		if e := p.sockets[event.Fd]; e != nil && e.notice(event.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0) {
			lot = append(lot, e)
		}
	}
	return lot
}

func serveAll(lot []*polled) {
	for _, e := range lot {
		e.serve(inRow)
	}
	clear(lot)
}

func (p *Poller) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = unix.Close(p.set) // nothing is lost if it fails
	p.set = -1
	p.alarm.Close()
}
