package archive

// Held returns the runs of a shard's log that the archive has, oldest first, apart from any of format 1.
func (a *Archive) Held(shard uint16) (held []Batches, _ error) {
	runs, err := a.index(shard)
	for _, r := range runs {
		if r.Format != 0 && r.Last > r.Base {
			held = append(held, Batches{r.Base + 1, r.Last})
		}
	}
	return held, err
}
