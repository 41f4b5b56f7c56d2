package cluster

import (
	"cmp"
	"slices"
	"sync"
)

// Trust has the file that a client trusts in each shard. Shards hand over one at a time, so those may differ.
// All that a process does under one Member shares it, from any goroutine.
type Trust struct {
	// Save, if set, keeps the files for the next process.
	Save func(byShard []*File) error

	mu      sync.Mutex
	byShard []*File // nil while the Member's File serves in all; replaced, not changed
}

// NewTrust returns a Trust that starts with these files.
func NewTrust(byShard []*File) *Trust { return &Trust{byShard: byShard} }

func (t *Trust) files() []*File {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byShard
}

// Trusted returns the file that the member now trusts in each shard. Nobody may change the list.
func (m *Member) Trusted() []*File {
	if files := m.Trust.files(); files != nil {
		return files
	}
	return slices.Repeat([]*File{m.File}, len(m.File.Shards))
}

// In returns the member with the file that it now trusts in a shard.
func (m *Member) In(shard uint16) *Member {
	in := *m
	if files := m.Trust.files(); files != nil {
		in.File = files[shard]
	}
	return &in
}

// Newest returns the member with the latest file that it has learned in any shard.
func (m *Member) Newest() *Member {
	newest := m.In(0)
	newest.File = newest.File.Newest()
	return newest
}

// Adopt trusts f in a shard whose hand-over to it has been checked.
func (m *Member) Adopt(shard uint16, f *File) {
	t := m.Trust
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	files := slices.Clone(t.byShard)
	if files == nil {
		files = slices.Repeat([]*File{m.File}, len(f.Shards))
	}
	if f.Set() <= files[shard].Set() {
		return
	}
	files[shard] = f
	newest := slices.MaxFunc(files, func(a, b *File) int { return cmp.Compare(a.Newest().Set(), b.Newest().Set()) })
	for i, own := range files {
		files[i] = cmp.Or(newest.OfSet(own.Set()), own)
	}
	t.byShard = files
}

// SaveTrust keeps what the member has adopted, if it has a place for that. It may block.
func (m *Member) SaveTrust() error {
	if files := m.Trust.files(); files != nil && m.Trust.Save != nil {
		return m.Trust.Save(files)
	}
	return nil
}
