package book

import (
	"bufio"
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/tools/archive"
)

// This file lists one shard's volumes, and merges them so that a look-up opens few.

const (
	// So many volumes of one level are merged. Two levels make an hour of a busy shard, and three make days of a quiet one.
	fanIn, topLevel = 24, 3
	// No merge takes more than this of the disk beside its volumes.
	largestMerge = 128 << 30
)

// shelf is a directory of volumes.
type shelf string

func shelfOf(a *archive.Archive, shard uint16) shelf {
	return shelf(filepath.Join(a.Dir(), fmt.Sprintf("book-%d", shard)))
}

// spine is what a volume's name says, so that a period's can be found without opening any.
type spine struct {
	archive.Batches
	level    uint8
	from, to int64 // Unix seconds that enclose its times
}

const spineFormat = "%012d-%012d.%d.%d-%d"

func (f *footer) spine() spine {
	return spine{f.Batches, f.level, time.Unix(0, f.times.Earliest).Unix(), time.Unix(0, f.times.Latest).Unix() + 1}
}

func (s spine) times() books.When {
	return books.When{Earliest: s.from * int64(time.Second), Latest: s.to * int64(time.Second)}
}

func (s shelf) path(v spine) string {
	return filepath.Join(string(s), fmt.Sprintf(spineFormat, v.First, v.Last, v.level, v.from, v.to))
}

// list returns the volumes in order, and apart from them those that a merge has replaced.
func (s shelf) list() (volumes, replaced []spine, _ error) {
	entries, err := os.ReadDir(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	var all []spine
	for _, entry := range entries {
		var v spine
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d.%d.%d-%d", &v.First, &v.Last, &v.level, &v.from, &v.to); err == nil && filepath.Base(s.path(v)) == entry.Name() {
			all = append(all, v)
		}
	}
	slices.SortFunc(all, func(a, b spine) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last)) })
	for _, v := range all {
		if len(volumes) == 0 || v.First > volumes[len(volumes)-1].Last {
			volumes = append(volumes, v)
		} else {
			replaced = append(replaced, v)
		}
	}
	return volumes, replaced, err
}

func (s shelf) open(a *archive.Archive, shard uint16, name spine) (*volume, error) {
	v, err := openVolume(s.path(name))
	if err == nil && (v.spine() != name || v.cluster != a.File().ID || v.shard != shard) {
		v.close()
		return nil, v.failed(errors.New("it is another volume than its name says"))
	}
	return v, err
}

func (s shelf) save(f *footer, content []byte) error {
	if err := durable.MakeDir(string(s)); err != nil {
		return err
	}
	return durable.WriteFile(s.path(f.spine()), content, 0o600)
}

// tidy merges what is due, and deletes the volumes that are replaced or ended before a time. A crash leaves all or none of a merge, beside its parts.
// It tells expiring the last batch of each volume that is about to go for its age.
func (s shelf) tidy(ctx context.Context, a *archive.Archive, shard uint16, expired time.Time, expiring func(last uint64)) error {
	for {
		volumes, drop, err := s.list()
		for len(volumes) > 1 && volumes[0].to < expired.Unix() {
			expiring(volumes[0].Last)
			drop, volumes = append(drop, volumes[0]), volumes[1:]
		}
		for _, v := range drop {
			err = cmp.Or(err, os.Remove(s.path(v)))
		}
		due := s.due(volumes)
		if err != nil || due == nil {
			return err
		} else if err := s.merge(ctx, a, shard, due); err != nil {
			return err
		}
	}
}

// due returns the oldest volumes that are to be merged.
func (s shelf) due(volumes []spine) []spine {
	for first, i := 0, 0; i < len(volumes); i++ {
		if i > 0 && (volumes[i].level != volumes[first].level || volumes[i].First != volumes[i-1].Last+1) {
			first = i
		}
		if i-first+1 < fanIn || volumes[i].level >= topLevel {
			continue
		}
		var size int64
		for _, v := range volumes[first : i+1] {
			if info, err := os.Stat(s.path(v)); err == nil { // or else the merge says so
				size += info.Size()
			}
		}
		if size <= largestMerge {
			return volumes[first : i+1]
		}
		first = i + 1
	}
	return nil
}

func (s shelf) merge(ctx context.Context, a *archive.Archive, shard uint16, names []spine) error {
	var parts tables
	var f footer
	for i, name := range names {
		v, err := s.open(a, shard, name)
		if err != nil {
			return err
		}
		defer v.close()
		if parts = append(parts, &table{volume: v, shift: f.pageBytes}); i == 0 {
			f = footer{cluster: v.cluster, shard: v.shard, Batches: v.Batches, level: v.level + 1, times: v.times}
		}
		f.times = books.When{Earliest: min(f.times.Earliest, v.times.Earliest), Latest: max(f.times.Latest, v.times.Latest)}
		f.Last, f.end, f.tip, f.pageBytes, f.entries = v.Last, v.end, v.tip, f.pageBytes+v.pageBytes, f.entries+v.entries
	}
	open, err := parts[len(parts)-1].openPins()
	if err != nil {
		return err
	}
	file, err := durable.Create(s.path(f.spine()))
	if err != nil {
		return err
	}
	defer file.Abort()
	out := bufio.NewWriterSize(stoppable{ctx, file}, 1<<20)
	for _, t := range parts {
		if _, err := out.ReadFrom(io.NewSectionReader(t.data, 0, t.pageBytes)); err != nil {
			return err
		}
	}
	err = finish(out, &f, slices.Clone(parts).merged, open)
	for _, t := range parts {
		err = cmp.Or(t.err, err)
	}
	if err = cmp.Or(err, out.Flush()); err != nil {
		return err
	}
	return file.Commit()
}

type stoppable struct {
	ctx context.Context
	io.Writer
}

func (s stoppable) Write(b []byte) (int, error) {
	if s.ctx.Err() != nil {
		return 0, context.Cause(s.ctx)
	}
	return s.Writer.Write(b)
}

// table reads a volume's entries in order. It checks each bucket, since a merge gives them new checksums.
type table struct {
	*volume
	shift  int64 // of its pages
	bucket uint64
	rest   []byte
	head   entry
	err    error
}

func (t *table) next() bool {
	for ; len(t.rest) == 0; t.bucket++ {
		if t.err != nil || t.bucket == 1<<t.bucketBits() {
			return false
		}
		t.rest, t.err = t.volume.bucket(t.bucket)
	}
	t.head, t.rest = entryAt(t.rest), t.rest[entrySize:]
	t.head.page += t.shift
	return true
}

// tables is a heap.
type tables []*table

func (h tables) Len() int           { return len(h) }
func (h tables) Less(i, j int) bool { return h[i].head.compare(h[j].head) < 0 }
func (h tables) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *tables) Push(any)          { panic("no table is added") }
func (h *tables) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

func (h tables) merged(yield func(entry) bool) {
	h = slices.DeleteFunc(h, func(t *table) bool { return !t.next() })
	for heap.Init(&h); len(h) > 0 && yield(h[0].head); {
		if h[0].next() {
			heap.Fix(&h, 0)
		} else {
			heap.Pop(&h)
		}
	}
}
