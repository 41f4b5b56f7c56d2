package history

// checkBatches demands that a job runs only once the one before it has an ending, and that their sums show that order.
func (c *checker) checkBatches(jobs []Job) {
	followed := map[uint64]*Job{}
	for i := range jobs {
		if id := jobs[i].Follows; id != 0 {
			followed[id] = nil
		}
	}
	for i := range jobs {
		if _, is := followed[jobs[i].ID]; is {
			followed[jobs[i].ID] = &jobs[i]
		}
	}
	for i := range jobs {
		j, before := &jobs[i], followed[jobs[i].Follows]
		if before == nil || j.End != Committed && j.Answer != Unmet {
			continue
		}
		if !before.mayHaveEnding() {
			c.fail(OutOfTurn, j.records(), "%v ran, though %v before it did not", j, before)
		} else if before.End == Committed && j.missed(before) {
			c.fail(OutOfTurn, j.records(), "%v missed the write of %v before it", j, before)
		}
	}
}

func (j *Job) mayHaveEnding() bool {
	return j.End == Committed || j.End == CommitUnknown || j.Answer == Unmet || j.Answer == StillUnmet || j.Answer == AlreadyCommitted
}

func (j *Job) missed(writer *Job) bool {
	for i, l := range j.Locks {
		for _, written := range writer.Locks {
			if l.Record == written.Record && (grant{j, &j.Locks[i]}).read() && l.Version <= written.Version {
				return true
			}
		}
	}
	return false
}
