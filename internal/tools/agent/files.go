package agent

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path"
	"syscall"
)

// On HTTP/1 each call that waits keeps a connection. If those used up the open files, no holder's Commit
// would be accepted and the queue would never move. So the last files are kept for calls that end at once.
// The kernel gives out the lowest free descriptor, so a connection's own says how many are in use.

var errNoFiles = fmt.Errorf("%w: it is short of open files; raise its limit, or call it over gRPC", errFull)

// mayUse is the share of the open files beyond which a call is refused. A Watch is a holder's, and comes before waiters.
var mayUse = map[string]float64{"Acquire": waitersShare, "Get": waitersShare, "Apply": waitersShare, "List": waitersShare, "Watch": 7.0 / 8}

const waitersShare = 3.0 / 4

type filesKey struct{}

// withFilesUsed notes what share of the open files was in use when a connection was accepted.
func withFilesUsed(ctx context.Context, conn net.Conn) context.Context {
	var limit syscall.Rlimit
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil && syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		_ = raw.Control(func(fd uintptr) { ctx = context.WithValue(ctx, filesKey{}, float64(fd)/float64(limit.Cur)) }) // fails only once it is closed
	}
	return ctx
}

func filesUsed(r *http.Request) float64 {
	used, _ := r.Context().Value(filesKey{}).(float64)
	return used
}

// freeingFiles lets no connection idle on one of the last files.
func freeingFiles(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if filesUsed(r) > waitersShare {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

func checkFiles(r *http.Request) error {
	if share, waits := mayUse[path.Base(r.URL.Path)]; waits && filesUsed(r) > share {
		return errNoFiles
	}
	return nil
}
