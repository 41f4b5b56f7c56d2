package feed

import (
	"iter"
	"slices"
)

// Draft is a Batch that only points to its long old values. A delete takes a few
// bytes of log, so a copy of all that one batch deletes could be as large as the shard.
type Draft struct {
	Mark
	Cites []Cite
	Steps []DraftStep
}

// DraftStep has an empty Old in each write whose old value is the next of Olds. Those never change.
type DraftStep struct {
	Step
	Olds [][]byte
}

func (s *DraftStep) size() int {
	n := 45 + len(s.Legs)*2*len(Digest{}) + len(s.Writes)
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

// Sections yields copies of runs of the steps, which pass a size only if one step does. The first has the cites.
func (d *Draft) Sections(size int) iter.Seq[*Draft] {
	return func(yield func(*Draft) bool) {
		section, taken := &Draft{Mark: d.Mark, Cites: slices.Clone(d.Cites)}, 0
		for _, s := range d.Steps {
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
