package history

// A record's first write goes above its shard's floor of versions. The other checks want versions that count writes.

// removeFloor gives them that, for one record's grants.
func (c *checker) removeFloor(grants []grant, floor uint64) {
	for _, g := range grants {
		if g.Version > floor {
			g.Version, g.VersionFloor = g.Version-floor, floor
		} else if g.Version > 0 {
			c.fail(FalseValue, g.record(), "record %d: %v is below its first version, %d", g.Record, g, floor+1)
		}
	}
}

// checkSumsFloor demands that a sum's versions keep step with the writes that it counts.
func (c *checker) checkSumsFloor(grants []grant) {
	var floor uint64
	for _, g := range grants {
		if g.Version == 0 || g.VersionFloor == 0 {
			continue
		}
		if floor == 0 && c.floors {
			floor = g.VersionFloor
		}
		if g.VersionFloor != floor {
			c.fail(FalseValue, g.record(), "record %d: %v was told of version %d", g.Record, g, g.Version+g.VersionFloor)
		}
	}
}
