package changelog

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reads each recent batch once for all readers of narrow prefixes, to most of whom it says the same.

// sieve belongs to the work beside the core.
type sieve struct {
	batches    map[feed.Mark]*sifted
	size, room int
	// fromDisk has the pages that were read last, as readers who have fallen behind together all want the same.
	fromDisk []page
	worked   int // bytes that were read or decoded
}

// read returns the saved page that goes on from a batch and a step, or nil.
func (s *sieve) read(store core.ChangeStore, after uint64, step uint32) (feed.Page, core.PageEnd) {
	if i := slices.IndexFunc(s.fromDisk, func(p page) bool { return step == 0 && p.goesOnFrom(after, 0) }); i >= 0 {
		return s.fromDisk[i].bytes, s.fromDisk[i].end()
	}
	saved, end := store.ReadChanges(core.PageEnd{Batch: after + 1, Step: step + 1})
	s.worked += len(saved)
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

type sifted struct {
	names [][]byte // of its records, sorted
	// rest is what a reader of none of them gets. It depends on the reader's rights only if it has ids.
	rest   feed.Page
	hasIDs bool
}

func (s *sieve) add(to *feed.Page, batch feed.Page, prefix []byte, rights cluster.Rights) error {
	if len(prefix) > 0 && string(prefix) != feed.Readable {
		known, err := s.sift(batch)
		if err != nil {
			return err
		}
		i, _ := slices.BinarySearchFunc(known.names, prefix, bytes.Compare)
		if (i == len(known.names) || !bytes.HasPrefix(known.names[i], prefix)) && (!known.hasIDs || rights.ReadsAll()) {
			*to = append(*to, known.rest...)
			return nil
		}
	}
	s.worked += len(batch)
	b, err := batch.Next()
	if err == nil {
		to.Add(b.Under(prefix, rights))
	}
	return err
}

func (s *sieve) sift(batch feed.Page) (*sifted, error) {
	mark, _ := new(batch).Skip() // the decoding reports that
	if known := s.batches[mark]; known != nil {
		return known, nil
	}
	s.worked += len(batch)
	b, err := batch.Next()
	if err != nil {
		return nil, err
	}
	const perBatch, perName = 160, 32
	made, size := new(sifted), perBatch
	for _, step := range b.Steps {
		for w := range step.Writes.All {
			if wire.IsOnce(w.Name) {
				made.hasIDs = made.hasIDs || len(step.Legs) > 0
			} else {
				made.names, size = append(made.names, bytes.Clone(w.Name)), size+perName+len(w.Name)
			}
		}
	}
	slices.SortFunc(made.names, bytes.Compare)
	made.rest.Add(b.Under([]byte(feed.NoRecords), cluster.Rights{}))
	if size += len(made.rest); s.batches == nil || s.size+size > s.room {
		s.batches, s.size = map[feed.Mark]*sifted{}, 0
	}
	s.batches[mark], s.size = made, s.size+size
	return made, nil
}
