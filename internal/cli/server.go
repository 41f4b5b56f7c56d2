package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A killed process keeps its locks until the kernel has freed its memory.
const predecessorWait = 2 * time.Second

const lastWordsLimit = time.Second

// ServerFlags is embedded by the commands that run a node.
type ServerFlags struct {
	Dir    string `required:"" placeholder:"DIR" help:"The node's directory: cluster file, key, certificate and data."`
	Listen string `placeholder:"ADDR" help:"Listen here and not on the node's address in the cluster file, as behind NAT: 0.0.0.0:7400."`
	Admin  string `placeholder:"ADDR" help:"Serve metrics, health checks and profiles here, without authentication: 127.0.0.1:9400."`
}

const pidName = "pid"

// serve calls run as the only process with the directory's key, and keeps the pid file meanwhile.
func (f ServerFlags) serve(ctx context.Context, role cluster.Role, run func(node.Options) error) error {
	if _, err := loadServer(f.Dir, role); err != nil {
		return err
	}
	// Neither lock is enough: the key's file may have been replaced, and the pid file may not have been written.
	pidFile := filepath.Join(f.Dir, pidName)
	key, pid := flock.New(filepath.Join(f.Dir, cluster.KeyName)), flock.New(pidFile, flock.SetFlag(os.O_RDONLY))
	defer key.Close()
	defer pid.Close()
	wait, cancel := context.WithTimeout(ctx, predecessorWait)
	defer cancel()
	for _, lock := range []*flock.Flock{key, pid} {
		if _, err := lock.TryLockContext(wait, 10*time.Millisecond); errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("another process is running this %s; %s has its id", role, pidFile)
		} else if err != nil && (lock == key || ctx.Err() != nil) {
			return err
		}
	}
	unwritten := writePID(pid)
	defer os.Remove(pidFile)
	loaded := func(log *slog.Logger) {
		if unwritten != nil { // the node may have made room by now
			if err := writePID(pid); err != nil {
				log.Warn("could not write the pid file", "err", err)
			}
		}
	}
	if err := run(node.Options{Listen: f.Listen, Admin: f.Admin, Loaded: loaded}); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		if err != nil { // printing it blocks if nothing reads, and the node must end to be restarted
			time.AfterFunc(lastWordsLimit, func() { os.Exit(exitFailure) })
		}
		return err
	}
	return nil
}

// writePID replaces the pid file, and locks the new one. If it fails, it leaves no earlier process's id there.
func writePID(lock *flock.Flock) error {
	lock.Close()
	if err := renameio.WriteFile(lock.Path(), fmt.Appendln(nil, os.Getpid()), 0o644); err != nil {
		os.Remove(lock.Path())
		return err
	}
	return lock.Lock()
}

func loadServer(dir string, role cluster.Role) (*cluster.Member, error) {
	member, err := profiles.LoadMember(dir)
	if err == nil && member.Credential.Role != role {
		return nil, fmt.Errorf("%s has the role %s, not %s", dir, member.Credential.Role, role)
	}
	return member, err
}
