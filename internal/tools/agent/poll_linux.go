package agent

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// This file reads the quiet links of the network on a few goroutines. A message then costs one system call and no switch of goroutines.

const (
	linksPerPoll = 64
	// A link that brings this much at once gets its own goroutine back, so that it holds up no other.
	muchAtOnce = 8 << 10
)

// poller is one epoll set and the goroutine that reads its links. That waits in Go's own poller, and so holds no thread.
type poller struct {
	file *os.File
	set  syscall.RawConn

	mu    sync.Mutex
	links map[int32]*link // by file descriptor; nil once it has ended
}

// newPoller returns nil if there are no files for one.
func newPoller(ctx context.Context) *poller {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	_ = unix.SetNonblock(fd, true) // it fails only for a closed descriptor
	p := &poller{file: os.NewFile(uintptr(fd), "epoll"), links: map[int32]*link{}}
	p.set, _ = p.file.SyscallConn() // likewise
	context.AfterFunc(ctx, func() { p.file.Close() })
	go p.run()
	return p
}

// add reports whether the poller has taken the link over.
func (p *poller) add(l *link) (added bool) {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = l.socket.raw.Control(func(fd uintptr) { // only its reader closes it
		_ = p.set.Control(func(set uintptr) { // which fails once the poller has ended
			if added = unix.EpollCtl(int(set), unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}) == nil; added {
				p.links[int32(fd)] = l
			}
		})
	})
	return added
}

func (p *poller) run() {
	events, buf := make([]unix.EpollEvent, linksPerPoll), make([]byte, muchAtOnce)
	_ = p.set.Read(func(set uintptr) bool { // it ends when the file is closed
		for {
			n, err := unix.EpollWait(int(set), events, 0)
			if n == 0 {
				return false
			} else if err == nil {
				for _, e := range events[:n] {
					p.read(int(set), e.Fd, buf)
				}
			}
		}
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		go l.readOn(errAgain)
	}
}

func (p *poller) read(set int, fd int32, buf []byte) {
	p.mu.Lock()
	l := p.links[fd]
	p.mu.Unlock()
	n, err := unix.Read(int(fd), buf)
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	l.socket.fed = buf[:max(n, 0)]
	if err = l.read(); n > 0 && n < len(buf) && l.isQuiet(err) {
		return
	}
	_ = unix.EpollCtl(set, unix.EPOLL_CTL_DEL, int(fd), nil) // both are open
	p.mu.Lock()
	delete(p.links, fd)
	p.mu.Unlock()
	l.socket.fed = nil
	go l.readOn(err) // it meets the end of the stream again
}
