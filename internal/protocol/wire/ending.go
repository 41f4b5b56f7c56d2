package wire

// Ending is how a Once id's job ended.
type Ending uint8

// The endings.
const (
	JobDone      Ending = iota + 1
	JobRefused          // a condition of its Apply did not hold
	JobCalledOff        // it never ran, and never will
	JobFailed           // it ran under its locks, and wrote nothing but its id
	// JobUnclear is for a job that must not run, and may have been done. Either its id was committed alone before
	// IDEndings, which called it off or marked it as done, or it was called off when its id may have been forgotten.
	JobUnclear
)

func (e Ending) String() string {
	return [...]string{"unknown", "done", "refused", "called off", "failed", "called off or marked as done"}[e]
}

// The first byte of a memo. Any other counts as memoRefused, as all but zero did before IDEndings.
const (
	memoCommitted  = 0
	memoRefused    = 1
	memoCalledOff  = 3
	memoFailed     = 4
	memoMarkedDone = 5 // done, and no record was written
)

// CallOff is the memo of a job that is called off. It fits any job.
var CallOff = Memo{memoCalledOff}

// Unclear is the memo of JobUnclear.
var Unclear = noRecords

// Done returns the memo that a job writes when it has finished, and with which it asks about its id.
func (m Memo) Done() Memo {
	if m == noRecords {
		m[0] = memoMarkedDone
	}
	return m
}

// DoneElsewhere returns the memo of the same job, had it finished without setting or deleting a record.
func (m Memo) DoneElsewhere() Memo {
	m[0] = memoMarkedDone
	return m
}

// SilentOnWrites reports whether a job was done under held locks by a client of 0.5.0 or earlier, whose memo did not say whether it wrote a record.
func (m Memo) SilentOnWrites() bool {
	return m[0] == memoCommitted && m[memoNames] != 0 && m[memoChanges] == 0 && m != Unclear
}

// HasChanges reports whether the memo was made from these changes.
func (m Memo) HasChanges(changes []byte) bool {
	other := NewMemo(nil, changes)
	return string(m[memoChanges:]) == string(other[memoChanges:])
}

// Refused returns the memo of the same job, had its conditions failed.
func (m Memo) Refused() Memo {
	m[0] = memoRefused
	return m
}

// Failed returns the memo of the same job, had it failed.
func (m Memo) Failed() Memo {
	m[0] = memoFailed
	return m
}

// Ending is how the job of an id with this memo ended.
func (m Memo) Ending() Ending {
	switch {
	case m == noRecords:
		return JobUnclear
	case m[0] == memoCommitted, m[0] == memoMarkedDone:
		return JobDone
	case m[0] == memoCalledOff:
		return JobCalledOff
	case m[0] == memoFailed:
		return JobFailed
	}
	return JobRefused
}

// Repeat is what a job is told when its id has this memo.
func (m Memo) Repeat(job Memo) Answer {
	if m.Ending() != JobUnclear && m.Answer(job) == Reused {
		return Reused
	}
	return [...]Answer{JobDone: Spent, JobRefused: Refused, JobCalledOff: CalledOff, JobFailed: Failed, JobUnclear: TooOld}[m.Ending()]
}

// RepeatOrQuestion is Repeat under rules 3, where a call that names no record only asks about the id, and fits any job.
func (m Memo) RepeatOrQuestion(job Memo) Answer {
	switch {
	case m == Unclear && job == Unclear:
		return Spent
	case m == Unclear:
		return Reused
	case job == noRecords.Done():
		return m.Repeat(m)
	}
	return m.Repeat(job)
}
