package memfs

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

type handle struct {
	disk   *Disk
	mount  int
	closed bool
}

// look runs do under the disk's lock, if the handle is alive.
func (h *handle) look(do func(*Disk) error) error {
	h.disk.mu.Lock()
	defer h.disk.mu.Unlock()
	switch {
	case h.closed:
		return fs.ErrClosed
	case h.mount != h.disk.mount:
		return ErrDown
	}
	return do(h.disk)
}

// step is look for the calls that DownAfter counts.
func (h *handle) step(do func(*Disk) error) error {
	return h.look(func(d *Disk) error {
		if d.stepsLeft == 0 {
			return ErrDown
		}
		d.stepsLeft--
		return do(d)
	})
}

func (h *handle) Close() error {
	return h.look(func(*Disk) error {
		h.closed = true
		return nil
	})
}

type dir struct{ handle }

func (h *dir) file(n *inode) vfs.File { return &file{handle{disk: h.disk, mount: h.mount}, n} }

func (d *Disk) rename(r rename) error {
	if r.inode == nil {
		return fs.ErrNotExist
	}
	r.apply(d.names)
	d.renames = append(d.renames, r)
	return nil
}

func (h *dir) Create(name string) (f vfs.File, err error) {
	err = h.step(func(d *Disk) error {
		if d.names[name] != nil {
			return fs.ErrExist
		}
		n := &inode{}
		f = h.file(n)
		return d.rename(rename{to: name, inode: n})
	})
	return f, err
}

func (h *dir) Open(name string) (f vfs.File, err error) {
	err = h.look(func(d *Disk) error {
		if d.names[name] == nil {
			return fs.ErrNotExist
		}
		f = h.file(d.names[name])
		return nil
	})
	return f, err
}

func (h *dir) List() (files []vfs.Entry, err error) {
	err = h.look(func(d *Disk) error {
		for _, name := range slices.Sorted(maps.Keys(d.names)) {
			if !strings.Contains(name, "/") {
				files = append(files, vfs.Entry{Name: name, Size: int64(len(d.names[name].cached))})
			}
		}
		return nil
	})
	return files, err
}

func (h *dir) ListSubdirs(prefix string) (files []vfs.Entry) {
	_ = h.look(func(d *Disk) error { // a dead handle finds none
		for _, name := range slices.Sorted(maps.Keys(d.names)) {
			if strings.Contains(name, "/") && strings.HasPrefix(name, prefix) {
				files = append(files, vfs.Entry{Name: name, Size: int64(len(d.names[name].cached))})
			}
		}
		return nil
	})
	return files
}

// MakeSubdir only draws a name: a file in a subdirectory is one with a slash in its own.
func (h *dir) MakeSubdir(prefix string) (name string, err error) {
	err = h.step(func(d *Disk) error {
		name = prefix + strconv.FormatUint(d.rng.Uint64(), 10)
		return nil
	})
	return name, err
}

func (h *dir) Rename(from, to string) error {
	return h.step(func(d *Disk) error { return d.rename(rename{from, to, d.names[from]}) })
}

func (h *dir) Remove(name string) error { return h.Rename(name, "") }

func (h *dir) Sync() error {
	return h.step(func(d *Disk) error {
		if d.syncFails() {
			return ErrSync
		}
		d.durable, d.renames = maps.Clone(d.names), nil
		return nil
	})
}

func (h *dir) Free() (free int64, err error) {
	err = h.look(func(d *Disk) error {
		free = d.free()
		return nil
	})
	return free, err
}

type file struct {
	handle
	*inode
}

func (f *file) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.look(func(*Disk) error {
		n = copy(b, f.cached[min(offset, int64(len(f.cached))):])
		if n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

// WriteAt writes as much as fits.
func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.step(func(d *Disk) error {
		n = len(b)
		if grow := offset + int64(n) - int64(len(f.cached)); grow > 0 {
			n = max(0, n-int(max(0, grow-d.free())))
		}
		if n > 0 {
			f.change(change{offset, slices.Clone(b[:n])})
		}
		if n < len(b) {
			return ErrFull
		}
		return nil
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.step(func(*Disk) error {
		f.change(change{offset: size})
		return nil
	})
}

func (f *file) Sync() error {
	return f.step(func(d *Disk) error {
		if d.syncFails() {
			f.save(d.luck())
			return ErrSync
		}
		f.save(func() bool { return true })
		f.durable = resize(f.durable, int64(len(f.cached)))
		return nil
	})
}

func (f *file) Flush(_, _ int64) error { return f.look(func(*Disk) error { return nil }) }
