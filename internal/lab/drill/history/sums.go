package history

import (
	"cmp"
	"slices"
	"strconv"
)

// An Add cannot sign its name. So a sum is a record whose integer has the balance in its high
// half and the count of its writes in the low one. Every write, by any call, raises that count.

// Floor is the least balance that a Floored write may leave.
const Floor = -1500

// SumOf is the integer of a sum. With a version of 1, it is also what an Add needs to change a balance.
func SumOf(balance int64, version uint64) int64 { return balance<<32 + int64(version) }

// ReadSum notes what a sum held, given its text.
func (l *Lock) ReadSum(text []byte) {
	n, err := strconv.ParseInt(string(text), 10, 64)
	l.Version, l.Read = uint64(uint32(n)), (Value{Balance: n >> 32})
	if err != nil && len(text) > 0 {
		l.Read.Writer = Garbled
	}
}

// ReadHeldSum is ReadSum for a grant, which also has a version.
func (l *Lock) ReadHeldSum(text []byte, version uint64) {
	l.ReadSum(text)
	if l.VersionFloor = version - l.Version; version < l.Version || l.Version == 0 && version > 0 {
		l.Read.Writer = Garbled
	}
}

// ReadNewSum notes what a sum held before the job's write, given its text afterwards.
func (l *Lock) ReadNewSum(text []byte) {
	l.ReadSum(text)
	l.Version, l.Read.Balance = l.Version-1, l.Read.Balance-l.Amount
}

// SumText is what the job writes to a sum that it has read.
func (l *Lock) SumText() []byte {
	return strconv.AppendInt(nil, SumOf(l.Read.Balance+l.Amount, l.Version+1), 10)
}

// read reports whether the job learnt what this record held.
func (g grant) read() bool { return g.Answer == Granted || g.Answer == Unmet && g.Floored }

// checkSum holds all that was read from one sum and written to it against one series of balances.
func (c *checker) checkSum(all []grant) {
	reads := slices.DeleteFunc(slices.Clone(all), func(g grant) bool { return !g.read() })
	final := slices.IndexFunc(reads, func(g grant) bool { return g.Final })
	if final < 0 || reads[final].Version > uint64(len(all)) {
		c.fail(Unverifiable, all[0].record(), "record %d has no final read that its %d jobs can explain", all[0].Record, len(all))
		c.mu.Lock()
		c.unread[all[0].Record] = true
		c.mu.Unlock()
		return
	}
	last := reads[final]
	balances, writes := map[uint64]int64{0: 0}, make([]grant, last.Version)
	fits := func(version uint64, balance int64) bool {
		if _, known := balances[version]; !known {
			balances[version] = balance
		}
		return version <= last.Version && balances[version] == balance
	}
	reads = slices.DeleteFunc(reads, func(g grant) bool {
		if g.Read.Writer == Garbled || !fits(g.Version, g.Read.Balance) {
			c.fail(FalseValue, g.record(), "record %d: %v read %+v, which is not that version", g.Record, g, g.Read)
			return true
		}
		if after := g.Read.Balance + g.Amount; g.Floored && (after < Floor) != (g.Answer == Unmet) {
			c.fail(WrongFloor, g.record(), "record %d: %v would leave %d", g.Record, g, after)
		}
		return false
	})
	for _, g := range reads {
		switch {
		case !g.Writes || g.End != Committed:
		case !fits(g.Version+1, g.Read.Balance+g.Amount) || writes[g.Version].Job != nil:
			c.fail(LostWrite, g.record(), "record %d: the write of %v is not among its %d writes", g.Record, g, len(writes))
		default:
			writes[g.Version] = g
		}
	}
	c.explainGaps(all, writes, balances)
	c.checkInTime(writes, reads, all[0].Record)
	c.checkFences(reads)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.money += last.Read.Balance
}

// explainGaps demands a write in doubt for each version that no acknowledged write has made, with
// the right amount where that is known. A write that is certain from its Once id must have a place.
func (c *checker) explainGaps(all, writes []grant, balances map[uint64]int64) {
	inDoubt, certain, counted := map[int64]int{}, 0, map[uint64]bool{}
	doubts := 0
	for _, g := range all {
		id := c.ids[g.Once]
		if !g.Writes || g.End != CommitUnknown || counted[g.Once] || id.committed != nil || cmp.Or(id.unmet, id.stillUnmet) != nil {
			continue
		}
		inDoubt[g.Amount]++
		doubts++
		counted[g.Once] = g.Once != 0
		if id.already != nil {
			certain++
		}
	}
	record := all[0].record()
	for v := range writes {
		if writes[v].Job != nil {
			continue
		}
		writes[v] = grant{&Job{End: CommitUnknown}, all[0].Lock} // made at any time
		doubts, certain = doubts-1, certain-1
		before, known := balances[uint64(v)]
		after, alsoKnown := balances[uint64(v)+1]
		if known && alsoKnown {
			inDoubt[after-before]--
		}
		if doubts < 0 || known && alsoKnown && inDoubt[after-before] < 0 {
			c.fail(Phantom, record, "record %d: no write that may have been saved made version %d", record[0], v+1)
		}
	}
	if certain > 0 {
		c.fail(LostWrite, record, "record %d lacks %d writes whose ids were said to be committed", record[0], certain)
	}
}

// checkInTime is checkLinearizable without its search, which the many writes that
// overlap on a sum would make endless. No access may end before an earlier one begins.
func (c *checker) checkInTime(writes, reads []grant, record uint32) {
	var begun Time
	for version, accesses := range accesses(writes, reads) {
		before := begun
		for _, a := range accesses {
			if a.to < before {
				c.fail(StaleRead, []uint32{record}, "record %d had version %d by %v, and an earlier state after %v", record, version, a.to, before)
				return
			}
			begun = max(begun, a.from)
			if a.write {
				before = begun
			}
		}
	}
}

// checkFences demands that a higher token never sees an older version.
func (c *checker) checkFences(byToken []grant) {
	var last grant
	for _, g := range byToken {
		if g.Token == 0 {
			continue
		}
		if last.Job != nil && (g.Version < last.Version || g.Version == last.Version && last.Writes && last.End == Committed) {
			c.fail(OutOfOrder, g.record(), "record %d: %v missed what %v saw or wrote", g.Record, g, last)
		}
		last = g
	}
}

// checkPassing looks for a call of one round that began and ended while a conflicting lock was held.
func (c *checker) checkPassing(grants []grant) {
	bySent := slices.DeleteFunc(slices.Clone(grants), func(g grant) bool { return !g.valid() && (!g.OneRound || !g.read() || g.Peeks) })
	since := func(g grant) Time {
		if g.OneRound {
			return g.Sent
		}
		return g.Answered
	}
	slices.SortFunc(bySent, func(a, b grant) int { return cmp.Compare(since(a), since(b)) })
	var holders lastHolders
	for _, g := range bySent {
		if !g.OneRound {
			holders.outlasting(g)
		} else if rival := holders.against(g); rival.Job != nil && rival.Held > g.Answered && rival.Answered < g.Sent {
			c.fail(Conflict, g.record(), "record %d: %v passed %v", g.Record, g, rival)
		}
	}
}

// deliveries has, of the jobs on sums under one Once id, one with each kind of end.
type deliveries struct{ committed, doubted, already, unmet, stillUnmet *Job }

// checkSumJobs makes the checks that need no record's history, and gathers the ids.
func (c *checker) checkSumJobs(jobs []Job) {
	for i := range jobs {
		j := &jobs[i]
		if !j.onSums() {
			continue
		}
		var total int64
		for _, l := range j.Locks {
			total += l.Read.Balance
		}
		if j.AllSums && j.Answer == Granted && total != 0 {
			c.fail(Torn, j.records(), "%v read balances that add up to %d", j, total)
		}
		id := c.ids[j.Once]
		switch {
		case j.Once == 0:
			continue
		case j.End == Committed && id.committed != nil:
			c.fail(Repeated, j.records(), "%v and %v were both saved under one id", id.committed, j)
		case j.End == Committed:
			id.committed = j
		case j.End == CommitUnknown:
			id.doubted = j
		case j.Answer == AlreadyCommitted:
			id.already = j
		case j.Answer == Unmet:
			id.unmet = j
		case j.Answer == StillUnmet:
			id.stillUnmet = j
		}
		c.ids[j.Once] = id
	}
	for _, id := range c.ids {
		if saved, refused := cmp.Or(id.committed, id.already), cmp.Or(id.unmet, id.stillUnmet); saved != nil && refused != nil {
			c.fail(Repeated, saved.records(), "%v and %v have one id", saved, refused)
		} else if id.stillUnmet != nil && id.unmet == nil && id.doubted == nil {
			c.fail(Repeated, id.stillUnmet.records(), "%v, but nothing was refused under its id", id.stillUnmet)
		} else if id.already != nil && id.committed == nil && id.doubted == nil {
			c.fail(Repeated, id.already.records(), "%v, but nothing was saved under its id", id.already)
		}
	}
}

func (j *Job) onSums() bool { return len(j.Locks) > 0 && j.Locks[0].Sum }
