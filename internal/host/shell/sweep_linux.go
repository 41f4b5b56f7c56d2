package shell

import (
	"context"
	"errors"
	"github.com/lockledger/lockledger/internal/base/spike"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file spares a busy witness a wake for each relay, which costs it and the client more than the relay does. While batches
// come close together, the links that bring relays as often wake nobody. They are swept: read as each proposal comes, and at least once in a grace.
// A relay counts as having come at the sweep before, so that a leader gains no time by it. See journal/sweeping-relays.md.

// A link is swept once its relays and the batches each come within the first number of graces, and until either has paused for the second.
const joinsWithin, leavesAfter = 2, 10

type sweeper struct {
	last       atomic.Int64
	proposedAt atomic.Int64 // by sinceStart

	mu    sync.Mutex // held from reading the links until the inbox has their messages, which keeps those in order
	links []*link
	alarm *os.File // Go's own timers can be a millisecond late
}

// sweeping is a link's part. Only whoever reads the link touches it.
type sweeping struct {
	relayedAt time.Duration
	// unread is since when the link's reader may have missed bytes, or zero.
	unread time.Duration
	back   chan struct{} // gives the link back to its own goroutine
	err    error         // why its last sweep has stopped
}

func (l *Loop) grace() time.Duration { return core.Grace(l.roster.Load().File) }

func (l *Loop) within(graces, at time.Duration) bool {
	return at != 0 && sinceStart()-at < graces*l.grace()
}

// bringOwn is bring for a lot that the link's own goroutine has read. If the link is dry and busy, it returns only once that is no longer swept.
func (k *link) bringOwn(lot []letter, dry bool) {
	l := k.loop
	switch {
	case k.conn.self != cluster.Witness:
		l.bring(lot)
	case k.peer.Role.IsClient():
		busy := l.within(joinsWithin, k.sweeping.relayedAt) && l.within(joinsWithin, time.Duration(l.sweeper.proposedAt.Load()))
		if busy = k.dateRelays(lot) && busy; dry {
			k.sweeping.unread = 0
		}
		readAt := sinceStart()
		if l.bring(lot); dry && busy {
			k.beSwept(readAt)
		}
	case slices.ContainsFunc(lot, isProposal):
		if r := spike.Relay.Get(); r == 1 || r == 2 || r == 5 {
			l.sweeper.proposedAt.Store(int64(sinceStart()))
		}
		if spike.Relay.Get() == 2 {
			l.bring(lot)
			lot = nil
		}
		l.sweep(lot)
	default:
		l.bring(lot)
		if spike.Relay.Get() == 5 && sinceStart()-time.Duration(l.sweeper.last.Load()) > 600*time.Microsecond {
			l.sweep(nil)
		}
	}
}

func isProposal(m letter) bool {
	switch m.message.(type) {
	case *wire.Proposed, *wire.Abridged:
		return true
	}
	return false
}

// dateRelays reports whether the link's lot has any.
func (k *link) dateRelays(lot []letter) (found bool) {
	s := &k.sweeping
	for _, m := range lot {
		if relay, ok := m.message.(*wire.Relay); ok {
			if s.relayedAt, found = sinceStart(), true; s.unread != 0 && !spike.Lead.On() {
				relay.Unread = s.relayedAt - s.unread
			}
		}
	}
	return found
}

func (k *link) beSwept(readAt time.Duration) {
	l, s := k.loop, &k.loop.sweeper
	spike.Tick(10, 100)
	k.sweeping.unread, k.sweeping.back = readAt, make(chan struct{})
	s.mu.Lock()
	if len(s.links) == 0 && l.setSweepAlarm() != nil {
		s.mu.Unlock()
		return // the link's own goroutine can as well go on
	}
	k.conn.socket.wakeAt(2 * clientLot)
	s.links = append(s.links, k)
	s.mu.Unlock()
	select {
	case <-k.sweeping.back:
		k.conn.socket.wakeAt(1)
		if err := k.sweeping.err; !errors.Is(err, errDry) && !errors.Is(err, errUnpaid) {
			k.cancel(err)
		}
	case <-k.ctx.Done():
	}
}

// wakeAt has the kernel wake nobody for fewer bytes. A read still takes whatever has come.
func (s *socket) wakeAt(bytes int) {
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) }) // it fails only once the socket is closed
}

// sweep brings a lot together with all that the swept links have, so that a proposal finds the frames that it leaves out.
func (l *Loop) sweep(lot []letter) {
	s := &l.sweeper
	s.mu.Lock()
	s.last.Store(int64(sinceStart()))
	spike.Tick(8, 100)
	spike.Tick(9, int64(len(s.links)))
	batchesCome := l.within(leavesAfter, time.Duration(s.proposedAt.Load()))
	var leaving []*link
	s.links = slices.DeleteFunc(s.links, func(k *link) bool {
		var err error
		before, at := len(lot), sinceStart()
		lot, err = k.gather(lot, clientLot, false)
		k.dateRelays(lot[before:])
		dry := k.isDry(err)
		if dry {
			k.sweeping.unread = at
		}
		if dry && batchesCome && l.within(leavesAfter, k.sweeping.relayedAt) {
			return false
		}
		if k.sweeping.err, leaving = err, append(leaving, k); dry {
			k.sweeping.unread = 0
		}
		return true
	})
	if len(s.links) > 0 {
		_ = l.setSweepAlarm() // it has been made, and fails only once the shell is closing
	}
	mine := len(lot) > 0 && l.inbox.deliver(lot)
	s.mu.Unlock()
	for _, k := range leaving {
		close(k.sweeping.back)
	}
	l.brought(lot, mine)
}

// setSweepAlarm has a sweep come within a grace. The caller holds the sweeper's lock.
func (l *Loop) setSweepAlarm() error {
	s := &l.sweeper
	if s.alarm == nil {
		fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return err
		}
		s.alarm = os.NewFile(uintptr(fd), "timer")
		context.AfterFunc(l.shell.ctx, func() { s.alarm.Close() })
		l.shell.goroutines.Go(func() {
			for rings := make([]byte, 8); ; l.sweep(nil) {
				if _, err := s.alarm.Read(rings); err != nil {
					return
				}
			}
		})
	}
	raw, _ := s.alarm.SyscallConn() // it fails only for a nil file
	var failed error
	err := raw.Control(func(fd uintptr) {
		failed = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(l.grace()))}, nil)
	})
	return errors.Join(err, failed)
}
