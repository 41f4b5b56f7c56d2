// Package memfs is a directory in memory that fails the way disks do. All its
// choices come from a seed.
package memfs

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// The errors that a Disk injects.
var (
	ErrDown = errors.New("memfs: the process or machine is down")
	ErrFull = errors.New("memfs: no space left")
	ErrSync = errors.New("memfs: sync failed")
)

// Disk holds one directory. It is safe for concurrent use.
type Disk struct {
	mu      sync.Mutex
	rng     *rand.Rand
	names   map[string]*inode
	durable map[string]*inode
	renames []rename // not yet synced

	mount     int // handles of earlier mounts are dead
	capacity  int64
	stepsLeft int // until the disk goes down; negative for never
	syncsLeft int // until one fails; negative for never
}

// rename also stands for creating (no from) and removing (no to).
type rename struct {
	from, to string
	inode    *inode
}

func (r rename) apply(names map[string]*inode) {
	if names[r.from] == r.inode {
		delete(names, r.from)
	} else if r.from != "" {
		return // the name that it needs was lost
	}
	if r.to != "" {
		names[r.to] = r.inode
	}
}

// New returns an empty disk.
func New(seed uint64) *Disk {
	return &Disk{
		rng:   rand.New(rand.NewPCG(seed, 0)),
		names: map[string]*inode{}, durable: map[string]*inode{},
		capacity: math.MaxInt64, stepsLeft: -1, syncsLeft: -1,
	}
}

// Mount returns the directory, for use until the next Kill or Crash.
func (d *Disk) Mount() vfs.Dir {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &dir{handle{disk: d, mount: d.mount}}
}

// Kill ends the process. What it wrote stays readable, and stays unsynced.
func (d *Disk) Kill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
}

func (d *Disk) kill() { d.mount, d.stepsLeft, d.syncsLeft = d.mount+1, -1, -1 }

// Crash cuts the power. It keeps what was synced and a random part of the rest.
func (d *Disk) Crash() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
	keep := d.luck()
	for _, r := range d.renames {
		if keep() {
			r.apply(d.durable)
		}
	}
	d.names, d.renames = maps.Clone(d.durable), nil
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		n := d.names[name]
		n.save(d.luck())
		n.cached = slices.Clone(n.durable)
	}
}

// luck returns a coin whose bias is random too, so that keeping nothing, nearly
// all and all are each common.
func (d *Disk) luck() func() bool {
	p := []float64{0, 0.5, 0.9, 1}[d.rng.IntN(4)]
	return func() bool { return d.rng.Float64() < p }
}

// Clone returns a copy of the files as they read now, all synced: a backup.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := New(d.rng.Uint64())
	for name, n := range d.names {
		c.names[name] = &inode{cached: slices.Clone(n.cached), durable: slices.Clone(n.cached)}
	}
	c.durable = maps.Clone(c.names)
	return c
}

// Synced returns a file as it was last synced, or nil.
func (d *Disk) Synced(name string) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := d.durable[name]; n != nil {
		return slices.Clone(n.durable)
	}
	return nil
}

// DownAfter lets n more changes or syncs happen. Then all of them fail with
// ErrDown until Kill or Crash, which so come in the middle of a call to the store.
func (d *Disk) DownAfter(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stepsLeft = n
}

// FailSyncAfter lets n more syncs succeed and fails the next. Like Linux, the
// disk then forgets that a random part of the file was never saved.
func (d *Disk) FailSyncAfter(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncsLeft = n
}

// SetCapacity limits the total size of the files.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// Flip inverts one bit of an existing file.
func (d *Disk) Flip(name string, bit int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.names[name]
	n.cached[bit/8] ^= 1 << (bit % 8)
	if bit/8 < int64(len(n.durable)) {
		n.durable[bit/8] ^= 1 << (bit % 8)
	}
}

func (d *Disk) free() int64 {
	free := d.capacity
	for _, n := range d.names {
		free -= int64(len(n.cached))
	}
	return max(free, 0)
}

func (d *Disk) syncFails() bool {
	d.syncsLeft = max(d.syncsLeft, -1) - 1
	return d.syncsLeft == -1
}
