package changelog

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reads each recent batch once for all readers of narrow prefixes, to most of whom it says the same.

// sieve belongs to the work beside the core.
type sieve struct {
	// newer and older are by batch. Once newer fills its room, it takes the place of older.
	newer, older map[uint64]*sifted
	size, room   int
	// fromDisk has the pages that were read last, as readers who have fallen behind together all want the same.
	fromDisk []page
	worked   time.Duration // about how long it has read and decoded
}

// What a byte takes to be read from the disk's cache, and to be decoded.
const readPerByte, decodePerByte = time.Nanosecond, 8 * time.Nanosecond

type sifted struct {
	length int // of the batch
	// names has those of its records, sorted. Each ends where ends says.
	names []byte
	ends  []uint32
	// rest is what a reader of none of them gets. It depends on the reader's rights only if it has ids.
	rest   feed.Page
	hasIDs bool
}

func (k *sifted) name(i int) []byte {
	if i == 0 {
		return k.names[:k.ends[0]]
	}
	return k.names[k.ends[i-1]:k.ends[i]]
}

// passes reports whether a reader gets only the rest.
func (k *sifted) passes(prefix []byte, rights cluster.Rights) bool {
	if k == nil || !narrow(prefix) || k.hasIDs && !rights.ReadsAll() {
		return false
	}
	i := sort.Search(len(k.ends), func(i int) bool { return bytes.Compare(k.name(i), prefix) >= 0 })
	return i == len(k.ends) || !bytes.HasPrefix(k.name(i), prefix)
}

func narrow(prefix []byte) bool { return len(prefix) > 0 && string(prefix) != feed.Readable }

// known returns nil for a batch that has not been sifted lately.
func (s *sieve) known(batch uint64) *sifted { return cmp.Or(s.newer[batch], s.older[batch]) }

// read returns the saved page that goes on from a batch and a step, or nil.
func (s *sieve) read(store core.ChangeStore, after uint64, step uint32) (feed.Page, core.PageEnd) {
	if i := slices.IndexFunc(s.fromDisk, func(p page) bool { return step == 0 && p.goesOnFrom(after, 0) }); i >= 0 {
		return s.fromDisk[i].bytes, s.fromDisk[i].end()
	}
	saved, end := store.ReadChanges(core.PageEnd{Batch: after + 1, Step: step + 1})
	s.worked += time.Duration(len(saved)) * readPerByte
	batches := feed.Page(saved)
	if head, err := batches.Skip(); err == nil && end.Step == 0 && batches.FirstStep() <= 1 { // no section
		s.fromDisk = append(s.fromDisk, page{after: head.Batch, last: end.Batch, bytes: saved})
	}
	for size(s.fromDisk) > 2*s.room {
		s.fromDisk = slices.Delete(s.fromDisk, 0, 1)
	}
	return saved, end
}

// addAll appends what a reader needs of a page's batches, which must be whole.
func (s *sieve) addAll(to *feed.Page, batches feed.Page, prefix []byte, rights cluster.Rights) (err error) {
	for err == nil && len(batches) > 0 {
		err = s.add(to, batches.Cut(1), prefix, rights)
	}
	return err
}

func (s *sieve) add(to *feed.Page, batch feed.Page, prefix []byte, rights cluster.Rights) error {
	mark, _ := new(batch).Skip() // the decoding reports that
	if narrow(prefix) && s.known(mark.Batch) == nil {
		if err := s.sift(batch); err != nil {
			return err
		}
	}
	if known := s.known(mark.Batch); known.passes(prefix, rights) {
		*to = append(*to, known.rest...)
		return nil
	}
	b, err := s.decode(batch)
	if err == nil {
		to.Add(b.Under(prefix, rights))
	}
	return err
}

func (s *sieve) decode(batch feed.Page) (*feed.Batch, error) {
	s.worked += time.Duration(len(batch)) * decodePerByte
	return batch.Next()
}

func (s *sieve) sift(batch feed.Page) error {
	b, err := s.decode(batch)
	if err != nil {
		return err
	}
	made := &sifted{length: len(batch)}
	var names [][]byte
	for _, step := range b.Steps {
		for w := range step.Writes.All {
			if wire.IsOnce(w.Name) {
				made.hasIDs = made.hasIDs || len(step.Legs) > 0
			} else {
				names = append(names, w.Name)
			}
		}
	}
	slices.SortFunc(names, bytes.Compare)
	made.names, made.ends = bytes.Join(names, nil), make([]uint32, len(names))
	for i, end := 0, 0; i < len(names); i++ {
		end += len(names[i])
		made.ends[i] = uint32(end)
	}
	made.rest.Add(b.Under([]byte(feed.NoRecords), cluster.Rights{}))
	const perBatch = 160
	size := perBatch + len(made.names) + 4*len(made.ends) + len(made.rest)
	if s.newer == nil || s.size+size > s.room {
		s.older, s.newer, s.size = s.newer, map[uint64]*sifted{}, 0
	}
	s.newer[b.Batch], s.size = made, s.size+size
	return nil
}
