package shell

import (
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Linux also ends a link whose peer has kept its receive window shut for TCP_USER_TIMEOUT, though the peer
// acknowledges every probe. That peer is only slow to read. This file gives it stalledAfter instead.

// window follows the peer's receive window. It looks only once more has been written than the window
// was last seen to take, so a quiet link has no timer.
type window struct {
	written  atomic.Uint64
	edge     atomic.Uint64 // how much of all that is written the peer has room for. TCP never moves it back
	watching atomic.Bool
	// These are set once, by spareSlowReader.
	raw     syscall.RawConn
	silence time.Duration // the link's own limit; zero if the window is not followed
}

// spareSlowReader starts to follow the window. It must precede any concurrent use.
func (w *window) spareSlowReader(raw syscall.RawConn) {
	w.raw = raw
	_ = raw.Control(func(fd uintptr) { // it fails only once the socket is closed
		ms, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		w.silence = time.Duration(ms) * time.Millisecond
	})
}

// wrote counts bytes that are about to be given to the kernel.
func (w *window) wrote(n int) {
	if w.written.Add(uint64(n)) > w.edge.Load() && w.silence != 0 && !w.watching.Swap(true) {
		time.AfterFunc(w.silence/4, w.look)
	}
}

// look sets the limit that suits the link now, and has itself called again for as long as bytes wait for the window.
func (w *window) look() {
	err := w.raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		w.edge.Store(info.Bytes_acked + uint64(info.Snd_wnd))
		// One probe may go unanswered, since a kernel answers only two a second.
		answering := info.Retransmits == 0 && info.Probes < 2
		limit := w.silence
		if answering && w.written.Load() > w.edge.Load() {
			limit = stalledAfter
		}
		_ = dropWhenSilent(int(fd), limit) // it succeeded on this socket before
	})
	if err == nil {
		w.watching.Store(false)
		w.wrote(0)
	}
}
