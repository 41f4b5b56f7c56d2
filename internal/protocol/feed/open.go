package feed

import (
	"bytes"
	"maps"
	"slices"
)

// Open is the transfers that are under way in one shard after some batch: a Pinned step for each pin that
// is held, and a Commit step without writes for each leg that a home remembers. The key is the leg's ID.
//
// A reader that starts at a cut needs these to tell which of the pins' writes belong to commits before the cut.
type Open map[Digest]Step

// Follow moves o on by one step. It keeps nothing of the step's memory.
func (o Open) Follow(s *Step) {
	for _, leg := range s.Legs {
		switch s.Kind {
		case Commit:
			o[leg.ID] = Step{Kind: Commit, Legs: []Leg{leg}}
		case Pinned:
			o[leg.ID] = Step{Kind: Pinned, Legs: []Leg{leg}, Writes: slices.Clone(s.Writes)}
		case Unpinned, Forgotten:
			delete(o, leg.ID)
		}
	}
}

// After returns a batch that stands for the log up to a mark, with the open steps as its own.
func (o Open) After(at Mark) *Batch {
	byID := func(a, b Step) int { return bytes.Compare(a.Legs[0].ID[:], b.Legs[0].ID[:]) }
	return &Batch{Mark: at, Steps: slices.SortedFunc(maps.Values(o), byID)}
}

// FollowBatch is Follow for each of a batch's steps.
func (o Open) FollowBatch(b *Batch) {
	for i := range b.Steps {
		o.Follow(&b.Steps[i])
	}
}
