package agent

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/lockledger/lockledger/internal/base/durable"
)

const minToken = 20

// ListenUnix makes a socket that only this user can open. It replaces one that
// a dead agent has left.
func ListenUnix(path string) (_ *Listener, err error) {
	// This also keeps "@name" from being an abstract socket, which has no permissions.
	if path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	if limit := len(syscall.RawSockaddrUnix{}.Path) - 1; len(path) > limit {
		return nil, fmt.Errorf("%s is longer than a socket's path can be, %d bytes; give another with --socket", path, limit)
	}
	lock := flock.New(path + ".lock")
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another agent serves %s", path)
	}
	if err := durable.LeaveToOwner(lock.Path()); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		// If it is not an agent's and still answers, it stays, and Listen fails.
		if conn, err := net.Dial("unix", path); errors.Is(err, syscall.ECONNREFUSED) {
			os.Remove(path)
		} else if err == nil {
			conn.Close()
		}
	}
	defer syscall.Umask(syscall.Umask(0o077)) // a chmod afterwards would leave a moment open
	l, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return &Listener{Listener: lockedListener{l, lock}}, nil
}

type lockedListener struct {
	*net.UnixListener
	lock *flock.Flock
}

func (l lockedListener) Close() error { return errors.Join(l.UnixListener.Close(), l.lock.Unlock()) }

// WithToken admits only callers that send the token in a file, which it creates if there is none.
func WithToken(l net.Listener, file string) (*Listener, error) {
	info, err := os.Stat(file)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = errors.Join(renameio.WriteFile(file, []byte(rand.Text()+"\n"), 0o600), durable.LeaveToOwner(file))
	case err == nil && info.Mode().Perm()&0o007 != 0:
		err = fmt.Errorf("%s is open to every user; run chmod o= on it", file)
	}
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	token := strings.TrimSpace(string(content))
	if len(token) < minToken {
		return nil, fmt.Errorf("the token in %s is shorter than %d characters; remove the file to have one made", file, minToken)
	}
	if strings.ContainsFunc(token, func(r rune) bool { return r < ' ' || r > '~' }) { // few libraries could send it
		return nil, fmt.Errorf("the token in %s is not one line of ASCII; save it without a byte order mark, or remove the file to have one made", file)
	}
	return &Listener{l, token}, nil
}
