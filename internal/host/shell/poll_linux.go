package shell

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// This file reads a crowd's links on a few goroutines. An idle link then has no stack, and
// frames that arrive together share one wake, one check of their signatures and one turn of the core.

const linksPerPoll = 64

// poller is one epoll set and the goroutine that reads its links. That waits in Go's own poller, and so holds no thread.
type poller struct {
	loop *Loop
	set  syscall.RawConn

	mu    sync.Mutex
	links map[int32]*link // by file descriptor
}

func newPoller(l *Loop) (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(fd, true) // it fails only for a closed descriptor
	file := os.NewFile(uintptr(fd), "epoll")
	p := &poller{loop: l, links: map[int32]*link{}}
	p.set, _ = file.SyscallConn() // likewise
	l.shell.goroutines.Go(func() {
		defer file.Close()
		context.AfterFunc(l.shell.ctx, func() { file.Close() })
		p.run()
	})
	return p, nil
}

// add has the poller read a link, until that ends or brings much.
func (p *poller) add(k *link) { p.change(k, unix.EPOLL_CTL_ADD) }

// remove must precede the closing of the link's socket, since another link may then get its descriptor.
func (p *poller) remove(k *link) { p.change(k, unix.EPOLL_CTL_DEL) }

func (p *poller) change(k *link, op int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fd := k.conn.socket.fd
	switch {
	case op == unix.EPOLL_CTL_ADD && k.ctx.Err() == nil:
		p.links[fd] = k
	case op == unix.EPOLL_CTL_DEL && p.links[fd] == k:
		delete(p.links, fd)
	default:
		return
	}
	_ = p.set.Control(func(set uintptr) { // it fails only once the shell is closing, which ends the link
		if err := unix.EpollCtl(int(set), op, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: fd}); err != nil {
			k.cancel(err)
		}
	})
}

func (p *poller) run() {
	var (
		events [linksPerPoll]unix.EpollEvent
		ready  int
		lot    []letter
	)
	poll := func(set uintptr) bool {
		ready, _ = unix.EpollWait(int(set), events[:], 0) // with no time-out it cannot be interrupted
		return ready > 0
	}
	for p.set.Read(poll) == nil {
		lot = lot[:0]
		var ends []func()
		for _, e := range events[:ready] {
			k := p.link(e.Fd)
			if k == nil {
				continue
			}
			var err error
			if lot, err = k.gather(lot, clientLot, false); !errors.Is(err, errDry) || k.conn.socket.spent() || k.conn.receiving.midway() {
				ends = append(ends, func() { p.release(k, err) })
			}
		}
		p.loop.bring(lot)
		for _, end := range ends {
			end()
		}
	}
}

func (p *poller) link(fd int32) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.links[fd]
}

// release stops polling a link that has ended, or that brings much, which a goroutine then reads so that it delays no other.
// It must follow the delivery of the link's messages so far.
func (p *poller) release(k *link, err error) {
	p.remove(k)
	if !errors.Is(err, errDry) && !errors.Is(err, errUnpaid) {
		k.cancel(err)
		return
	}
	p.loop.shell.goroutines.Go(func() {
		k.read(true)
		p.add(k)
	})
}
