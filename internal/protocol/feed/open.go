package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// Open is the transfers that are under way in one shard after some batch: a Pinned step for each pin that
// is held, and a Commit step without writes for each leg that a home remembers. The key is the leg's ID.
//
// A reader that starts at a cut needs these to tell which of the pins' writes belong to commits before the cut.
type Open map[Digest]OpenLeg

// OpenLeg is what its step has besides the ID.
type OpenLeg struct {
	Kind   Kind
	digest Digest
	names  Writes
}

// Follow moves o on by one step. It keeps nothing of the step's memory.
func (o Open) Follow(s *Step) {
	for _, leg := range s.Legs {
		switch s.Kind {
		case Commit:
			o[leg.ID] = OpenLeg{Kind: Commit, digest: leg.Writes}
		case Pinned:
			o[leg.ID] = OpenLeg{Pinned, leg.Writes, slices.Clone(s.Writes)}
		case Unpinned, Forgotten:
			delete(o, leg.ID)
		}
	}
}

// After returns a batch that stands for the log up to a mark, with the open steps as its own.
func (o Open) After(at Mark) *Batch {
	if len(o) == 0 {
		return &Batch{Mark: at}
	}
	legs, steps := make([]Leg, 0, len(o)), make([]Step, len(o))
	for id, open := range o {
		legs = append(legs, Leg{id, open.digest})
	}
	slices.SortFunc(legs, func(a, b Leg) int { return a.ID.compare(&b.ID) })
	for i := range legs {
		open := o[legs[i].ID]
		steps[i] = Step{Kind: open.Kind, Legs: legs[i : i+1 : i+1], Writes: open.names}
	}
	return &Batch{Mark: at, Steps: steps}
}

// compare is bytes.Compare, which the first eight bytes nearly always settle.
func (d *Digest) compare(other *Digest) int {
	if a, b := binary.BigEndian.Uint64(d[:]), binary.BigEndian.Uint64(other[:]); a != b {
		return cmp.Compare(a, b)
	}
	return bytes.Compare(d[:], other[:])
}

// FollowBatch is Follow for each of a batch's steps.
func (o Open) FollowBatch(b *Batch) {
	for i := range b.Steps {
		o.Follow(&b.Steps[i])
	}
}
