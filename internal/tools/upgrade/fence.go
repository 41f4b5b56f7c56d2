package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A fence passes for a checkpoint of storage version 0. A store of any version
// refuses a directory with such a file, and changes nothing in it.
const (
	fenceName  = store.FenceName
	fenceMagic = "lockldgr\x00\x00\x00\x00"
)

// fence says whose disk this is and how far it goes, so that a partial copy of it is noticed.
type fence struct {
	Cluster sig.Hash         `json:"cluster"`
	Node    string           `json:"node"`
	Tip     format1.Position `json:"tip"`
	Damaged bool             `json:"damaged"`
}

func readFence(dir string) (f fence, _ error) {
	b, err := os.ReadFile(filepath.Join(dir, fenceName))
	if err != nil {
		return f, err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(b, []byte(fenceMagic)), &f); err != nil {
		return f, fmt.Errorf("%s: %w", filepath.Join(dir, fenceName), err)
	}
	return f, nil
}

// ErrDone means that a node has nothing left to upgrade.
var ErrDone = errors.New("its data has the current format already")

// site is a stopped node, whose directories this process has to itself.
type site struct {
	*cluster.Member
	name string
	// shards has the directories that are not yet upgraded, by shard. An empty one counts.
	shards map[uint16]string
	done   []string // the others
	locks  []io.Closer
}

// withSite fences the node in dir, and calls then while it still holds the locks.
func withSite(ctx context.Context, dir string, check, then func(*site) error) error {
	member, err := profiles.LoadMember(dir)
	if err != nil {
		return err
	}
	self, ok := member.File.Node(member.Credential.Key)
	if !ok {
		return fmt.Errorf("%s is a %s's directory, which needs no upgrade", dir, member.Credential.Role)
	}
	s := &site{Member: member, name: self.Name, shards: map[uint16]string{}}
	defer func() {
		for _, lock := range s.locks {
			lock.Close()
		}
	}()
	err = s.lock(dir)
	finished := func(s *site) error {
		if len(s.shards) == 0 {
			return ErrDone
		}
		return nil
	}
	for _, step := range []func(*site) error{check, finished, func(s *site) error { return s.fence(ctx) }, then} {
		if err == nil && step != nil {
			err = step(s)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	return nil
}

func (s *site) isWitness() bool { return s.Credential.Role == cluster.Witness }

func (s *site) lock(dir string) error {
	for shard := range uint16(len(s.File.Shards)) {
		if s.isWitness() && s.File.Shards[shard].Witness(s.Credential.Key) < 0 {
			continue
		}
		path := node.ShardDir(dir, shard)
		upgraded := s.upgraded(path)
		lock, err := vfs.OpenDir(path)
		if errors.Is(err, vfs.ErrInUse) {
			return errors.New("the node is running; stop every node first")
		} else if err != nil {
			return err
		}
		s.locks = append(s.locks, lock)
		if upgraded {
			s.done = append(s.done, path)
		} else {
			s.shards[shard] = path
		}
	}
	return nil
}

// upgraded takes a store that is damaged, or a witness's that has never held anything, for a lost disk of format 1.
func (s *site) upgraded(dir string) bool {
	if segments, _ := fs.Glob(os.DirFS(dir), "log-*"); len(segments) == 0 || store.Outdated(dir) {
		return false
	}
	disk, err := store.Open(dir, store.Options{})
	if err != nil {
		return !errors.Is(err, core.ErrDamaged)
	}
	defer disk.Close()
	_, last := disk.Bounds()
	return !s.isWitness() || last > 0 || disk.Vote() != nil
}

func (s *site) fence(ctx context.Context) error {
	for shard, dir := range s.shards {
		path, f := filepath.Join(dir, fenceName), fence{Cluster: s.File.ID, Node: s.name}
		if exists(path) {
			continue
		}
		// A node that was killed leaves log that only memory has. A power cut must not leave less than the fence says.
		segments, _ := fs.Glob(os.DirFS(dir), "log-*")
		for _, name := range segments {
			if err := syncFile(filepath.Join(dir, name)); err != nil {
				return err
			}
		}
		if len(segments) > 0 && !store.Outdated(dir) {
			f.Damaged = true // no header of format 1 is left
		} else if s.isWitness() {
			old, err := format1.OpenStore(os.DirFS(dir), s.File, shard)
			f.Damaged = errors.Is(err, format1.ErrDamaged)
			if err == nil {
				f.Tip = old.Tip
			} else if !f.Damaged {
				return err
			}
		}
		text, err := json.Marshal(f)
		if err != nil {
			return err
		}
		if err := change(ctx, path, func() error { return durable.WriteFile(path, append([]byte(fenceMagic), text...), 0o600) }); err != nil {
			return err
		}
	}
	return nil
}

var syncFile = func(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// Fence keeps every program from starting on the data of the stopped node in dir.
func Fence(ctx context.Context, dir string) error { return withSite(ctx, dir, nil, nil) }
