package cluster

// ShardsPerWitness is how many shards the witnesses of one serve, on average.
func (f *File) ShardsPerWitness(shard uint16) int {
	served, witnesses := 0, f.Shards[shard].Witnesses
	for _, w := range witnesses {
		for i := range f.Shards {
			if f.Shards[i].Witness(w.Key) >= 0 {
				served++
			}
		}
	}
	return served / len(witnesses)
}
