package history

import "slices"

// checkValues works out which writes one record has had, and holds every
// grant's value against them.
func (c *checker) checkValues(byToken []grant) {
	writes, ok := c.savedWrites(byToken)
	if !ok {
		c.mu.Lock()
		c.unread[byToken[0].Record] = true
		c.mu.Unlock()
		return
	}
	versions := map[Value]uint64{}
	for i, w := range writes {
		versions[w.written()] = uint64(i + 1)
	}
	var reads []grant
	for _, g := range byToken {
		if g.Answer != Granted {
			continue // an Apply that is here only for its writes
		}
		if g.OneRound && g.Read != (Value{}) {
			g.Version = versions[g.Read]
		}
		v := g.Version
		if g.Writes && g.End == Committed && (v >= uint64(len(writes)) || writes[v] != g) {
			c.fail(LostWrite, g.record(), "record %d: the write of %v is not among its %d writes", g.Record, g, len(writes))
		}
		if v > uint64(len(writes)) || g.Read != valueAt(writes, v) {
			c.fail(FalseValue, g.record(), "record %d: %v read %+v, which is not that version", g.Record, g, g.Read)
			continue
		}
		reads = append(reads, g)
		if !g.fenced() {
			continue
		}
		// Tokens fence: a grant sees the writes of all lower tokens, and no others.
		if v > 0 && writes[v-1].Token > g.Token {
			c.fail(OutOfOrder, g.record(), "record %d: %v saw the write of %v", g.Record, g, writes[v-1])
		}
		if v < uint64(len(writes)) && writes[v].fenced() && writes[v].Token < g.Token {
			c.fail(OutOfOrder, g.record(), "record %d: %v missed the write of %v", g.Record, g, writes[v])
		}
	}
	c.checkLinearizable(writes, reads)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.money += valueAt(writes, uint64(len(writes))).Balance
	for _, w := range writes {
		c.saved[w.Job]++
		if w.Deletes {
			c.verdict.Deletions++
		}
	}
}

func valueAt(writes []grant, version uint64) Value {
	if version == 0 {
		return Value{}
	}
	return writes[version-1].written()
}

// savedWrites returns the writes that led to the record's final value, oldest
// first. Each value names its writer, and each writer recorded the value that
// it replaced, so this settles every unknown outcome without asking the system.
func (c *checker) savedWrites(grants []grant) (writes []grant, ok bool) {
	last := slices.IndexFunc(grants, func(g grant) bool { return g.Final })
	if last < 0 {
		c.fail(Unverifiable, grants[0].record(), "record %d was not granted to a final read", grants[0].Record)
		return nil, false
	}
	writers, deletions := map[Value]grant{}, map[uint64]grant{}
	for _, g := range grants {
		if g.Deletes && c.deleters[g.ID] {
			deletions[g.Version+1] = g
		} else if g.Writes && !g.Deletes {
			writers[g.written()] = g
		}
	}
	var floor uint64
	for g := grants[last]; g.Version > 0; {
		w, found := writers[g.Read]
		if g.Read == (Value{}) {
			w, found = deletions[g.Version]
		}
		if found && w.Version == 0 && c.floors {
			floor = g.Version - 1
		}
		if !found || floor+w.Version != g.Version-1 {
			c.fail(FalseValue, g.record(), "record %d: %v read %+v, which nobody wrote as that version", g.Record, g, g.Read)
			return nil, false
		}
		writes = append(writes, w)
		g = w
	}
	slices.Reverse(writes)
	c.removeFloor(grants, floor)
	return writes, true
}

// findDeleters settles which deletions were saved. A deleted record names no writer,
// but the job's other write does, and every value is read before it is replaced.
func (c *checker) findDeleters(jobs []Job) {
	c.deleters = map[uint64]bool{}
	for i := range jobs {
		if slices.ContainsFunc(jobs[i].Locks, func(l Lock) bool { return l.Deletes }) {
			c.deleters[jobs[i].ID] = false
		}
	}
	for i := range jobs {
		for _, l := range jobs[i].Locks {
			if _, deletes := c.deleters[l.Read.Writer]; deletes {
				c.deleters[l.Read.Writer] = true
			}
		}
	}
}
