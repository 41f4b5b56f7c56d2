// Package job says what an Apply writes, given its records as they were granted. It is
// the only statement of that: nodes run it to write, and callers to check what was written.
package job

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// State is a record before the job.
type State struct {
	Version  uint64
	HasValue bool
	Value    []byte
	// Unwritten is the version that callers are shown while Version is zero.
	Unwritten uint64
	// Bare is set in log from before wire.NumbersEndLines, where a value with a line end is no number.
	Bare bool
}

// unwrittenFlag is above every version that a write can make, and fits a signed integer.
const unwrittenFlag = 1 << 62

// Unwritten is the version that callers are shown of a name with no known write, given its chain's floor. If the
// name is written, deleted and forgotten, its next chain has a higher floor. So a condition on this version then fails.
func Unwritten(floor uint64) uint64 { return unwrittenFlag | floor }

// Written returns a version that a caller was shown as the log has it: zero in place of an Unwritten one.
func Written(shown uint64) uint64 {
	if shown >= unwrittenFlag {
		return 0
	}
	return shown
}

// Shown is the version that callers see. From wire.UnwrittenVersions on, it is never zero.
func (s State) Shown() uint64 { return cmp.Or(s.Version, s.Unwritten) }

// Verdict is how a job ends.
type Verdict uint8

// The verdicts. The first claim that gives another than Done decides, and Once ids sort first.
const (
	Done  Verdict = iota + 1
	Spent         // a Once id has a value
	Missing
	OtherVersion
	BelowFloor
	NotANumber
	Overflow
	Elsewhere // a post's condition has failed in another shard
	Stopped   // a post cannot be done there for another reason
)

// Refused reports whether a condition has failed. The job's Once ids remember that.
func (v Verdict) Refused() bool { return v >= Missing && v <= BelowFloor || v == Elsewhere }

// Result is what a job gives.
type Result struct {
	Verdict Verdict
	Claim   int // the index of the record that stopped the job, unless it is Done
	Writes  []wire.Write
	digits  []byte
	memo    wire.Memo
}

// Run works out what a plan writes, reusing r's memory. It asks for each record's state once at most.
func (r *Result) Run(p *wire.Plan, state func(claim int) State) {
	changes := p.Changes
	if p.Post != nil && p.Post.Stop != 0 {
		changes = changes[:p.Post.Stop-1]
	}
	r.memo, r.Verdict = p.Memo, Done
	r.Writes, r.digits = slices.Grow(r.Writes[:0], len(changes)), r.digits[:0]
	for r.Claim = range changes {
		r.Verdict = r.change(&changes[r.Claim], state(r.Claim))
		if r.Verdict != Done {
			r.Writes = r.Writes[:0]
			break
		}
	}
	if p.Post != nil && p.Post.Stop != 0 && r.Verdict == Done {
		if r.Verdict, r.Writes = Stopped, r.Writes[:0]; p.Post.Refused {
			r.Verdict = Elsewhere
		}
	}
	for i := 0; r.Verdict.Refused() && i < len(changes) && changes[i].Action == wire.Spend; i++ {
		r.memo = p.Memo.Refused()
		r.Writes = append(r.Writes, wire.Write{Claim: uint16(i), Value: r.memo[:]})
	}
}

// Bytes is the length of all the values that the job writes.
func (r *Result) Bytes() (n int) {
	for i := range r.Writes {
		n += len(r.Writes[i].Value)
	}
	return n
}

func (r *Result) change(k *wire.Change, s State) Verdict {
	w := wire.Write{Claim: uint16(r.Claim), Value: k.Value, Delete: k.Action == wire.Delete}
	switch {
	case k.Action == wire.Spend && s.Version > 0:
		return Spent
	case k.Action == wire.Spend:
		w.Value = r.memo[:]
	case k.IfExists && !s.HasValue:
		return Missing
	case k.IfVersion && k.Version != s.Version && k.Version != s.Shown():
		return OtherVersion
	case w.Delete && !s.HasValue:
		return Done // a write would make every node keep the name for the retention
	case k.Action == wire.Add || k.Action == wire.Subtract:
		n, verdict := sum(k, s)
		if verdict != Done {
			return verdict
		}
		const usual = 32 // bytes for a transfer's numbers
		start := len(r.digits)
		r.digits = strconv.AppendInt(slices.Grow(r.digits, max(usual-start, 0)), n, 10)
		w.Value = slices.Clip(r.digits[start:])
	}
	r.Writes = append(r.Writes, w)
	return Done
}

// MaxNumber leaves room for leading zeros. A job of a few bytes must not make every node read a long value.
const MaxNumber = 64

// Number reads a value as Add does. A record without one is zero, and one final LF or CRLF is left out.
func (s State) Number() (n int64, ok bool) {
	if !s.HasValue {
		return 0, true
	} else if len(s.Value) > MaxNumber {
		return 0, false
	}
	digits := s.Value
	if n, ok := shortNumber(digits); ok {
		return n, true
	}
	if line, ended := bytes.CutSuffix(digits, []byte("\n")); ended && !s.Bare {
		digits = bytes.TrimSuffix(line, []byte("\r"))
	}
	n, err := strconv.ParseInt(string(digits), 10, 64)
	return n, err == nil
}

// shortNumber reads up to 18 digits and nothing else. ParseInt would allocate a copy of them, and take four times as long.
func shortNumber(digits []byte) (n int64, ok bool) {
	for _, d := range digits {
		if d < '0' || d > '9' {
			return 0, false
		}
		n = 10*n + int64(d-'0')
	}
	return n, len(digits) > 0 && len(digits) <= 18
}

func sum(k *wire.Change, s State) (int64, Verdict) {
	n, ok := s.Number()
	if !ok {
		return 0, NotANumber
	}
	// Counted from the least integer, a number is unsigned, and overflows just when it carries.
	const least = 1 << 63
	result, carry := bits.Add64(uint64(n)^least, k.Amount, 0)
	if k.Action == wire.Subtract {
		result, carry = bits.Sub64(uint64(n)^least, k.Amount, 0)
	}
	n = int64(result ^ least)
	switch {
	case carry != 0 && (k.Action == wire.Add || k.Floor == math.MinInt64):
		return 0, Overflow
	case carry != 0 || n < k.Floor:
		return 0, BelowFloor
	}
	return n, Done
}
