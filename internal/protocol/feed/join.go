package feed

import "slices"

// Joiner puts together a batch that comes on several pages.
type Joiner struct {
	Step  uint32 // the last that those have covered so far, or zero between two batches
	begun *Batch
}

// Join takes the batches of the page that follows j.Step, and returns those that are now whole.
// There is at least one, and the last goes on after a step, unless that is zero.
func (j *Joiner) Join(batches []*Batch, step uint32) []*Batch {
	if j.begun != nil {
		j.begun.Steps = append(j.begun.Steps, batches[0].Steps...)
		batches[0], j.begun = j.begun, nil
	}
	if j.Step = step; step != 0 {
		batches, j.begun = batches[:len(batches)-1], batches[len(batches)-1]
	}
	for _, b := range batches {
		b.joinPieces()
	}
	return batches
}

// joinPieces makes the batch's steps what they would have been without a cut.
func (b *Batch) joinPieces() {
	first := slices.IndexFunc(b.Steps, func(s Step) bool { return s.PieceOf != 0 })
	if first < 0 {
		return
	}
	steps, pieces := b.Steps[:first], b.Steps[first:]
	for len(pieces) > 0 {
		of := pieces[0].PieceOf
		whole := Step{Number: of, Kind: pieces[0].Kind, Legs: pieces[0].Legs}
		var writes []Writes
		for ; len(pieces) > 0 && pieces[0].PieceOf == of; pieces = pieces[1:] {
			if len(pieces[0].Writes) > 0 { // or it has no key
				whole.Key, writes = pieces[0].Key, append(writes, pieces[0].Writes)
			}
		}
		if whole.Writes = slices.Concat(writes...); !whole.needless() {
			steps = append(steps, whole)
		}
	}
	clear(b.Steps[len(steps):])
	b.Steps = steps
}
