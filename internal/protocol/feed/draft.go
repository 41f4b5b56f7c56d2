package feed

import (
	"iter"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// Draft is a Batch that only points to some of its old values. A delete takes a few
// bytes of log, so a copy of all that one batch deletes could be as large as the shard.
type Draft struct {
	Mark
	Cites []Cite
	Steps []DraftStep
	// MayCut says that the batch's rules let its steps be cut into pieces.
	MayCut bool
}

// DraftStep has an empty Old in each write whose old value is the next of Olds. Those never change.
type DraftStep struct {
	Step
	Olds [][]byte
}

func (s *DraftStep) size() int { return 45 + len(s.Legs)*2*len(Digest{}) + s.written() }

// written is the length of its writes with their old values.
func (s *DraftStep) written() int {
	n := len(s.Writes)
	for _, old := range s.Olds {
		n += len(old)
	}
	return n
}

// Size is about the length of the whole batch's encoding.
func (d *Draft) Size() (n int) {
	for i := range d.Steps {
		n += d.Steps[i].size()
	}
	return n
}

// Fill makes b the whole batch, and returns it. It shares the draft's memory.
func (d *Draft) Fill(b *Batch) *Batch {
	b.Mark, b.Cites, b.Steps = d.Mark, d.Cites, b.Steps[:0]
	for _, s := range d.Steps {
		if len(s.Olds) > 0 {
			whole := make(Writes, 0, s.size())
			for w := range s.Writes.All {
				if w.Old != nil && len(w.Old) == 0 {
					w.Old, s.Olds = s.Olds[0], s.Olds[1:]
				}
				whole.Add(w)
			}
			s.Writes = whole
		}
		b.Steps = append(b.Steps, s.Step)
	}
	return b
}

// pieceSize is about how long a step must be to be cut. Every witness must cut alike, since a reader can go on at another.
const pieceSize = 1 << 20

// pieces yields the steps, with the long ones cut if they may be. From the first cut on all are pieces, since their numbers have shifted.
func (d *Draft) pieces(yield func(DraftStep) bool) {
	var cuts uint32
	for _, s := range d.Steps {
		number := s.Number
		for size := s.written(); d.MayCut && s.Kind != Pinned && size > 2*pieceSize; cuts++ { // Open needs a pin's names whole
			piece := s.cut()
			if piece.Number, piece.PieceOf = number+cuts, number; !yield(piece) {
				return
			}
			size -= piece.written()
		}
		if cuts > 0 {
			s.Number, s.PieceOf = number+cuts, number
		}
		if !yield(s) {
			return
		}
	}
}

// cut takes the first piece off a step. Both keep its legs.
func (s *DraftStep) cut() DraftStep {
	c, olds, apart := codec.Reader(s.Writes), 0, 0
	for len(c.Rest()) > 0 && len(s.Writes)-len(c.Rest())+apart < pieceSize {
		var w Write
		if w.code(&c); w.Old != nil && len(w.Old) == 0 {
			olds, apart = olds+1, apart+len(s.Olds[olds])
		}
	}
	piece := *s
	piece.Writes, piece.Olds = s.Writes[:len(s.Writes)-len(c.Rest())], s.Olds[:olds]
	s.Writes, s.Olds = c.Rest(), s.Olds[olds:]
	return piece
}

// Sections yields copies of runs of the pieces, which pass a size only if one piece does. The first has the cites.
func (d *Draft) Sections(size int) iter.Seq[*Draft] {
	return func(yield func(*Draft) bool) {
		section, taken := &Draft{Mark: d.Mark, Cites: slices.Clone(d.Cites)}, 0
		for s := range d.pieces {
			if taken > 0 && taken+s.size() > size {
				if !yield(section) {
					return
				}
				section, taken = &Draft{Mark: d.Mark}, 0
			}
			s.Legs, s.Writes, s.Olds = slices.Clone(s.Legs), slices.Clone(s.Writes), slices.Clone(s.Olds)
			section.Steps, taken = append(section.Steps, s), taken+s.size()
		}
		yield(section)
	}
}
