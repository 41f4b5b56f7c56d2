package ledger

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reads a batch's entries back from its journal. Parts would not do: they lack releases and names.

// Step is an entry with all that the replay knows of it. It is valid until the ledger changes.
type Step struct {
	wire.Entry
	wire.Content // after the step
	Session      wire.SessionID
	Pin          bool // its request names a home in another shard
}

// Steps returns the entries of the batch that was applied last, those of one record or, without a name, all.
// Each record's are in order.
func (l *Ledger) Steps(name []byte) []Step {
	steps, _ := l.trace(func(at slot) bool { return name == nil || bytes.Equal(l.table.name(l.table.at(at)), name) })
	return steps
}

// WaitersSteps is Steps for fewer records, among which are all that have a step of a ticket that has queued. It reads no other record.
func (l *Ledger) WaitersSteps() []Step {
	contested := map[slot]bool{}
	if n := len(l.journals); n > 0 {
		for u := range l.journals[n-1].backward {
			if u.claim != 0 {
				contested[u.slot] = true
			}
		}
	}
	steps, _ := l.trace(func(at slot) bool { return contested[at] })
	return steps
}

// trace also returns each record's last entry before the batch.
func (l *Ledger) trace(wanted func(slot) bool) (steps []Step, before map[*record]Step) {
	l.assertIdle()
	if len(l.journals) == 0 {
		return nil, nil
	}
	before = map[*record]Step{}
	j := l.journals[len(l.journals)-1]
	for u, replaced := range j.backward {
		if !wanted(u.slot) {
			continue
		}
		r := l.table.at(u.slot)
		step, known := before[r]
		if !known {
			step = Step{Entry: r.last.Unpack(), Content: l.content(r)}
		}
		step.Session, step.Pin = j.sessionOf(u).stamp.Session, u.claim != 0 && j.claimOf(u).Owner.request.hasHome()
		steps = append(steps, step)
		if step.Entry = u.last.Unpack(); u.replaced {
			step.HasValue, step.Value = len(replaced) > 0 || hasEmptyValue(step.Name, &u.last), replaced
		}
		before[r] = step
	}
	slices.Reverse(steps)
	return steps, before
}

// Predecessors yields every entry that a contested grant of the batch which was
// applied last could follow, by the rules or up to another node's first breach of them.
func (l *Ledger) Predecessors(yield func(Step) bool) {
	steps, before := l.trace(func(slot) bool { return true })
	for r := range l.Locked {
		steps = append(steps, Step{Entry: r.Entry, Content: r.Content})
	}
	for _, s := range slices.AppendSeq(steps, maps.Values(before)) {
		if !yield(s) {
			return
		}
	}
}

// forbidding returns an entry that one of another's grants names as the one before
// it, and that rules the grant out.
func (l *Ledger) forbidding(grants []wire.Contested) *evidence.Named {
	after := map[[32]byte][]int{}
	for i, g := range grants {
		after[g.Prev] = append(after[g.Prev], i)
	}
	var found Step
	first := len(grants)
	for s := range l.Predecessors {
		for _, i := range after[s.Entry.Hash()] {
			if i < first && evidence.Forbids(&s.Entry, grants[i].Step) != nil {
				first, found = i, s
			}
		}
	}
	if first == len(grants) {
		return nil
	}
	return &evidence.Named{Entry: found.Entry, Name: slices.Clone(found.Name), Value: found.ValueHash()}
}
