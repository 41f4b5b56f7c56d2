package agent

import (
	"container/list"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// On HTTP/1 each call that waits keeps a connection. If those used up the open files, no holder's Commit
// would be accepted and the queue would never move. So the last files are kept for calls that end at once.
// The kernel gives out the lowest free descriptor, so a connection's own says how many are in use.

var errNoFiles = fmt.Errorf("%w: it is short of open files; raise its limit, or call it over gRPC", errFull)

// mayUse returns the share of the open files beyond which a request is refused. A call counts as a waiter unless it is named here.
func mayUse(urlPath string) float64 {
	switch call, ours := strings.CutPrefix(urlPath, "/"+agentpb.AgentName+"/"); {
	case !ours, slices.Contains([]string{"Commit", "MarkDone", "MarkFailed", "Release", "Renew", "Stamp"}, call):
		return 1
	case call == "Watch": // it is a holder's, and comes before waiters
		return 7.0 / 8
	}
	return waitersShare
}

const (
	waitersShare = 3.0 / 4
	stalledShare = 1.0 / 2 // for calls that need a shard which does not answer, while another does
	// A connection that is closed just as a call is sent leaves its outcome unknown, so one in steady use stays.
	idleAfter = time.Second
)

type filesKey struct{}

// files knows the connections that have no call.
type files struct {
	mu    sync.Mutex
	idle  list.List // of idleConn, the longest idle first
	place map[net.Conn]*list.Element
}

type idleConn struct {
	net.Conn
	since time.Time
}

func (f *files) follow(conn net.Conn, state http.ConnState) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if e := f.place[conn]; e != nil {
		f.idle.Remove(e)
		delete(f.place, conn)
	}
	if state == http.StateIdle {
		f.place[conn] = f.idle.PushBack(idleConn{conn, time.Now()})
	}
}

// closeIdle returns how many files it has freed.
func (f *files) closeIdle() (closed int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; f.idle.Len() > 0 && time.Since(f.idle.Front().Value.(idleConn).since) > idleAfter; closed++ {
		conn := f.idle.Remove(f.idle.Front()).(idleConn).Conn
		delete(f.place, conn)
		conn.Close()
	}
	return closed
}

// used returns what share of the open files was in use when a connection was accepted. Idle ones make way for it.
func (f *files) used(conn net.Conn) float64 {
	var limit syscall.Rlimit
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	var used float64
	_ = raw.Control(func(fd uintptr) { used = float64(fd) }) // fails only once it is closed
	if used > waitersShare*float64(limit.Cur) {
		used -= float64(f.closeIdle())
	}
	return used / float64(limit.Cur)
}

func filesUsed(ctx context.Context) float64 {
	used, _ := ctx.Value(filesKey{}).(float64)
	return used
}

// freeingFiles lets no connection idle on one of the last files.
func freeingFiles(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if filesUsed(r.Context()) > waitersShare {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

func checkFiles(r *http.Request) error {
	if filesUsed(r.Context()) > mayUse(r.URL.Path) {
		return errNoFiles
	}
	return nil
}
