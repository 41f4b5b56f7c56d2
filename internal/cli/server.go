package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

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

// serve calls run as the only process with the directory's key, and keeps the
// pid file meanwhile.
func (f ServerFlags) serve(ctx context.Context, role cluster.Role, run func() error) error {
	if _, err := loadServer(f.Dir, role); err != nil {
		return err
	}
	pidFile := filepath.Join(f.Dir, pidName)
	key := flock.New(filepath.Join(f.Dir, cluster.KeyName))
	defer key.Close()
	wait, cancel := context.WithTimeout(ctx, predecessorWait)
	defer cancel()
	if _, err := key.TryLockContext(wait, 10*time.Millisecond); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("another process is running this %s; %s has its id", role, pidFile)
	} else if err != nil {
		return err
	}
	if err := renameio.WriteFile(pidFile, fmt.Appendln(nil, os.Getpid()), 0o644); err != nil {
		return err
	}
	defer os.Remove(pidFile)
	if err := run(); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		if err != nil { // printing it blocks if nothing reads, and the node must end to be restarted
			time.AfterFunc(lastWordsLimit, func() { os.Exit(exitFailure) })
		}
		return err
	}
	return nil
}

func loadServer(dir string, role cluster.Role) (*cluster.Member, error) {
	member, err := profiles.LoadMember(dir)
	if err == nil && member.Credential.Role != role {
		return nil, fmt.Errorf("%s has the role %s, not %s", dir, member.Credential.Role, role)
	}
	return member, err
}
