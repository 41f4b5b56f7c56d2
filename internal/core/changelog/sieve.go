package changelog

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reads each recent batch once for all readers of narrow prefixes, to most of whom it says the same.

// sieve belongs to the work beside the core.
type sieve struct {
	batches    map[feed.Mark]*sifted
	size, room int
}

type sifted struct {
	names [][]byte // of its records, sorted
	// rest is what a reader of none of them gets. It depends on the reader's rights only if it has ids.
	rest   feed.Page
	hasIDs bool
}

// add appends what a reader needs of a whole batch, which is a page of its own.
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
