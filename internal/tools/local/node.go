package local

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const (
	stopTimeout  = 10 * time.Second
	logTailBytes = 1000
)

// Node is one server of a local cluster. Signals to a node that is not running
// do nothing.
type Node struct {
	cluster.Node
	Role cluster.Role

	dir     string
	nodes   int // on this machine
	options *Options

	mu      sync.Mutex
	process *os.Process
	exited  chan struct{}
	logFrom int64 // where that process began to write
}

func newNode(c *Cluster, role cluster.Role, entry cluster.Node) *Node {
	n := &Node{Node: entry, Role: role, dir: filepath.Join(c.dir, entry.Name), options: &c.options, exited: make(chan struct{})}
	n.nodes = len(c.File.Witnesses()) + len(c.File.Coordinators)
	close(n.exited)
	return n
}

// Dir holds the node's profile, data and log.
func (n *Node) Dir() string { return n.dir }

// Log is the file that gathers the output of all the node's runs.
func (n *Node) Log() string { return filepath.Join(n.dir, "log") }

// Start runs the node, with any extra flags, and does not wait for it to serve.
func (n *Node) Start(flags ...string) error {
	argv := slices.Concat([]string{n.options.Binary}, n.Command(), flags)
	if n.options.Command != nil {
		argv = n.options.Command(n.Name, argv)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !closed(n.exited) {
		return fmt.Errorf("%s is already running", n.Name)
	}
	log, err := os.OpenFile(n.Log(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if n.logFrom, err = log.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	cmd := exec.Command(argv[0], argv[1:]...) //nolint:gosec // the caller's own command line
	cmd.Env = slices.Concat(n.share(), os.Environ(), n.options.Env, []string{childVariable + "=1"})
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()

	started, exited := make(chan error), make(chan struct{})
	go func() {
		// Linux signals the child when the thread that started it ends, so
		// that thread is kept from any goroutine that might end it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait() // the log says why it ended
			close(exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	n.process, n.exited = cmd.Process, exited
	return nil
}

// Restart kills the node if it runs, and starts it.
func (n *Node) Restart(flags ...string) error {
	n.Kill()
	return n.Start(flags...)
}

// Kill ends the node as a crash would, and waits until it is gone.
func (n *Node) Kill() { <-n.signal(syscall.SIGKILL) }

// Stop asks the node to end, even if it is paused, and kills it if it does not.
func (n *Node) Stop() { n.StopWithin(stopTimeout) }

// StopWithin is Stop for a node that may take longer.
func (n *Node) StopWithin(limit time.Duration) {
	exited := n.signal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-exited:
	case <-time.After(limit):
		n.Kill()
	}
}

// Pause freezes the node. Its connections stay open.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Exited is closed once the node's latest process has ended.
func (n *Node) Exited() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.exited
}

// PID is the id of the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if closed(n.exited) {
		return 0
	}
	return n.process.Pid
}

func (n *Node) signal(s syscall.Signal) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		_ = n.process.Signal(s) // to our own child this fails only if it has ended
	}
	return n.exited
}

func (n *Node) logTail() string {
	log, err := os.Open(n.Log())
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-logTailBytes, io.SeekEnd) // a shorter log is read from its start
	tail, _ := io.ReadAll(log)
	return string(bytes.TrimSpace(tail))
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// share gives a node its part of the machine, unless the environment says
// otherwise. A Go process that believes it has every core wakes an idle one for
// each small job, which here took a third of all the processor time. More shards get no larger part, or the nodes would starve their clients.
// One that believes it has all the memory would find its shard full too late.
func (n *Node) share() []string {
	cores := runtime.GOMAXPROCS(0)
	share := cores / 8
	if n.Role == cluster.Coordinator {
		share = cores / 4 // its links do the clients' signatures and TLS
	}
	return []string{
		fmt.Sprintf("GOMAXPROCS=%d", min(cores, max(2, share))),
		fmt.Sprintf("GOMEMLIMIT=%d", node.MemoryLimit()/int64(n.nodes)),
	}
}
