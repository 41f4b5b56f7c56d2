package feed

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
	return batches
}
