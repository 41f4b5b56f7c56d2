package agent

import (
	"context"
	"net"
	"net/http"
	"time"

	"golang.org/x/sys/unix"
)

type connKey struct{}

func (f *files) withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(context.WithValue(ctx, filesKey{}, f.used(conn)), connKey{}, conn)
}

// openerOf is opener for a call's connection.
func openerOf(ctx context.Context) (pid int32, died bool) {
	if conn, ok := ctx.Value(connKey{}).(*net.UnixConn); ok {
		return opener(conn)
	}
	return 0, false
}

// untilHangUp keeps the call of a caller that has only shut its sending side, which net/http takes for a hang-up.
func untilHangUp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 {
			next.ServeHTTP(w, r)
			return
		}
		ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
		defer cancel()
		await, interrupt := func() {}, cancel
		switch conn := r.Context().Value(connKey{}).(type) {
		case *net.UnixConn:
			await = func() { awaitHangUp(conn) }
			interrupt = func() { _ = conn.SetReadDeadline(time.Now()) } // fails only on a closed connection, which ends the wait too
		case *tcpConn:
			conn.expectReply()
			await = func() { conn.awaitHangUp(ctx) }
		}
		ended := make(chan struct{})
		stop := context.AfterFunc(r.Context(), func() {
			await()
			cancel()
			close(ended)
		})
		defer func() {
			if !stop() {
				interrupt()
				<-ended
			}
		}()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// awaitHangUp returns when the caller or the agent has closed conn, or its deadline for reading has passed.
func awaitHangUp(conn *net.UnixConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool {
			for {
				// With no events asked for, only a hang-up or an error counts.
				if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, 0); err != unix.EINTR {
					return n != 0
				}
			}
		})
	}
}
