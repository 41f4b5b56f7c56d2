package wire

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// Memo is what a Once id remembers of its job, and the value of the id's record:
//
//	0 how the job ended, 1 digest of its records' names, 7 digest of its changes
//
// A digest of zeros fits any job. The digests are short since they guard against
// mistakes only: a worker that wants to mislead can commit any memo that it likes.
type Memo [12]byte

const memoNames, memoChanges = 1, 7

// EncodeChanges gives what a memo has a digest of. It does not depend on the job's Once ids.
func EncodeChanges(changes ...Change) []byte {
	c := codec.Writer(make([]byte, 0, 32*len(changes)))
	for i := range changes {
		if changes[i].Action != Spend {
			changes[i].Code(&c)
		}
	}
	return c.Rest()
}

// UnknownChanges stands for the changes of a job that works them out under its locks: it gives the mode of each record.
// It differs from all that EncodeChanges gives, so no Apply passes for such a job. It is nil for a job that names no record.
func UnknownChanges(claims []Claim) []byte {
	records := claims[IDs(claims):]
	if len(records) == 0 {
		return nil
	}
	modes := append(make([]byte, 0, len(heldLabel)+len(records)), heldLabel...)
	for i := range records {
		modes = append(modes, byte(records[i].Mode))
	}
	return modes
}

const heldLabel = "held"

// NewMemo describes a job. With nil for its changes, it fits any job on the same records.
func NewMemo(claims []Claim, changes []byte) (m Memo) {
	var room [128]byte
	c := codec.Writer(room[:0])
	for i := range claims {
		if !IsOnce(claims[i].Name) {
			c.Bytes(&claims[i].Name)
		}
	}
	shortDigest(m[memoNames:memoChanges], c.Rest())
	if changes != nil {
		shortDigest(m[memoChanges:], changes)
	}
	return m
}

func shortDigest(into, of []byte) {
	sum := sha256.Sum256(of)
	sum[0] = cmp.Or(sum[0], 1) // so that it is never zeros
	copy(into, sum[:])
}

// ReadMemo reads the value of a Once id's record. One of another length, as in format 1, is a commit that fits any job.
func ReadMemo(value []byte) (m Memo) {
	if len(value) == len(m) {
		m = Memo(value)
	}
	return m
}

// No job's memo starts with this.
const memoBack = 2

// Back reads the question that a Look of rules 2 could ask in place of its job: whether its ids have lapsed within so long.
// The answer was Late if they may have, unless an Apply could still cite that batch. Zero cites none.
func (m Memo) Back() (within time.Duration, cited uint64, is bool) {
	return time.Duration(be.Uint32(m[len(m)-4:])) * time.Second, be.Uint64(m[:]) << 8 >> 8, m[0] == memoBack
}

var noRecords = NewMemo(nil, nil)

// Alone reports whether a job names no record.
func (m Memo) Alone() bool { return m == noRecords }

// Answer is Repeat as it was before IDEndings: Spent, Refused or Reused.
func (m Memo) Answer(job Memo) Answer {
	switch {
	case job != noRecords && (differ(m[memoNames:memoChanges], job[memoNames:memoChanges]) || differ(m[memoChanges:], job[memoChanges:])):
		return Reused
	case m[0] != 0:
		return Refused
	}
	return Spent
}

// No saved memo starts with this.
const memoOfApply = 255

// OfApply returns the memo with which an Apply asks about its id. That of a call-off stays as it is.
func (m Memo) OfApply() Memo {
	if m[memoChanges] != 0 {
		m[0] = memoOfApply
	}
	return m
}

// RepeatOfKind is Repeat from AppliesToldFromHeldJobs on. Up to 0.5.0, jobs under held locks saved no digest of their
// changes. Such a memo has to fit any of those on its records, but it is never an Apply's.
func (m Memo) RepeatOfKind(job Memo) Answer {
	if job[0] == memoOfApply && m[memoNames] != 0 && m[memoChanges] == 0 && m != Unclear {
		return Reused
	}
	return m.Repeat(job)
}

func differ(a, b []byte) bool { return a[0] != 0 && b[0] != 0 && string(a) != string(b) }
