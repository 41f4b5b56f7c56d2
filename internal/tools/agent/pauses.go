package agent

import (
	"context"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
)

// A call may have lain in its socket for as long as the agent stood still, or had no file to accept it with, and its id
// may have been forgotten meanwhile. So a job that gives neither its date nor its first try counts as tried before that.

const (
	// A shorter gap fits in the time that an id is kept beyond its watch.
	shortestPause = 3 * time.Second
	noteEvery     = shortestPause / 6
	// A call that has lain there is read within this time of running.
	backlogTime = 10 * time.Second
)

// pauses follows when this process stood still.
type pauses struct {
	mu     sync.Mutex
	ran    time.Duration // last
	awake  time.Duration // for how long it has run in all
	recent []pause       // whose calls may still be unread, oldest first
}

type pause struct{ from, awake time.Duration }

// watch notes that the process runs, until ctx ends.
func (p *pauses) watch(ctx context.Context) {
	for tick := time.Tick(noteEvery); ; {
		p.earliest(shell.Now())
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// dating notes when each call may have been sent, before it waits for anything here.
func (p *pauses) dating(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(patient.Since(r.Context(), p.earliest(shell.Now()))))
	})
}

// earliest returns when a call that is read now may have been sent.
func (p *pauses) earliest(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if gap := now - p.ran; p.ran != 0 && gap > shortestPause {
		p.recent = append(p.recent, pause{p.ran, p.awake})
	} else if gap > 0 {
		p.awake += min(gap, noteEvery) // for the rest it stood still too
	}
	p.ran = max(p.ran, now)
	for len(p.recent) > 0 && p.awake-p.recent[0].awake >= backlogTime {
		p.recent = p.recent[1:]
	}
	if len(p.recent) > 0 {
		return p.recent[0].from
	}
	return now
}

// backlog is a listener that counts it as a pause if connections wait that it could not accept.
type backlog struct {
	net.Listener
	pauses *pauses
	since  time.Duration // zero unless an Accept has failed since the queue was last empty
}

func (b *backlog) Accept() (net.Conn, error) {
	conn, err := b.Listener.Accept()
	if err != nil || b.since != 0 {
		b.note(shell.Now())
	}
	return conn, err
}

func (b *backlog) note(now time.Duration) {
	p, earliest := b.pauses, b.pauses.earliest(now)
	if b.since == 0 {
		b.since = earliest
	}
	if now-b.since > shortestPause {
		p.mu.Lock()
		p.recent = []pause{{min(b.since, earliest), p.awake}}
		p.mu.Unlock()
	}
	if !waiting(b.Listener) {
		b.since = 0
	}
}

// waiting reports whether a connection is in a listener's queue.
func waiting(l net.Listener) (some bool) {
	if socket, ok := l.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // fails only once it is closed
				n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
				some = n != 0 // also after an error
			})
		}
	}
	return some
}
