package history

import (
	"context"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// A transfer happens when its home shard decides it, and a restore to any later moment has all its
// writes. The other shards write a round or a whole lease later, so this file dates those writes by the decision.

// pin is a request that another shard decides.
type pin struct {
	home wire.Ref
	// granted is before the decision. It is zero if that was before the replay.
	granted time.Time
	batch   uint64 // likewise
}

// earliest is the least time that the decision can have, if the two shards' clocks agree.
func (p *pin) earliest() time.Time { return p.granted.Add(-wire.ClocksAgree) }

// pins has the open ones that matter, by their session and operation.
type pins map[wire.Ref]*pin

func openPins(l *ledger.Ledger) pins {
	p := pins{}
	for ref, home := range l.Pins {
		p[ref] = &pin{home: home}
	}
	return p
}

func refOf(step *follow.Step, e *ledger.Step) wire.Ref {
	return wire.Ref{Shard: step.Header.Shard, Session: e.Session, Op: e.Op}
}

func (p pins) entry(step *follow.Step, e *ledger.Step) Entry {
	entry := newEntry(step, e)
	if e.Kind.Writes() {
		if entry.pin = p[refOf(step, e)]; entry.pin != nil {
			entry.before = follow.BatchID{} // until its decision is found
		}
	}
	return entry
}

// note comes after the entries of a batch's steps have been made.
func (p pins) note(step *follow.Step, steps []ledger.Step) {
	for i := range steps {
		ref := refOf(step, &steps[i])
		if home, open := step.Ledger.Home(ref); open {
			p[ref] = &pin{home, step.Earliest, step.Header.Index}
		} else {
			delete(p, ref)
		}
	}
}

// citedBy returns, for each shard, the latest of its batches that one of some homes cites by a time. A decision cites
// its pins' grants, so one from before that time is for no later pin, however far the shards' clocks are apart.
func citedBy(ctx context.Context, scope follow.Scope, to time.Time, among func(home uint16) bool) []uint64 {
	cited := make([]uint64, len(scope.File.Shards))
	if to.IsZero() {
		return cited
	}
	var op wire.Op
	for home := range uint16(len(cited)) {
		if !among(home) {
			continue
		}
		// A decision that cannot be read dates no write.
		_, _ = scope.Steps(ctx, home, func(step *follow.Step) error {
			for i := range step.Result.Frames {
				_ = op.ReadEach(step.Result.Frames[i].Ops, func() bool {
					if op.Verb == wire.Cite && op.Shard != home && int(op.Shard) < len(cited) {
						cited[op.Shard] = max(cited[op.Shard], op.Number)
					}
					return true
				})
			}
			if step.Past(to.Add(wire.ClocksAgree)) {
				return follow.ErrEnough
			}
			return nil
		})
	}
	return cited
}

// dateByDecisions replays the homes of the entries that have one. If a decision cannot be read, the time is left in doubt.
func dateByDecisions(ctx context.Context, scope follow.Scope, entries []*Entry) error {
	homes := map[uint16]map[wire.Ref][]*Entry{}
	for _, e := range entries {
		if e.pin == nil {
			continue
		}
		if homes[e.pin.home.Shard] == nil {
			homes[e.pin.home.Shard] = map[wire.Ref][]*Entry{}
		}
		homes[e.pin.home.Shard][e.pin.home] = append(homes[e.pin.home.Shard][e.pin.home], e)
	}
	for shard, wanted := range homes {
		// A home that is down or damaged must not hide the history of another shard.
		asked := map[wire.Ref]bool{}
		_, _ = scope.Steps(ctx, shard, func(step *follow.Step) error { return decisions(step, wanted, asked) })
		for _, writes := range wanted {
			for _, e := range writes {
				if granted := e.pin.granted; !granted.IsZero() && granted.Before(e.Time) {
					e.date(follow.When{Earliest: granted, Latest: e.when().Latest})
				} else {
					e.OrEarlier = granted.IsZero()
				}
			}
		}
	}
	return context.Cause(ctx)
}

// decisions dates the writes that a batch decides, and takes them from those wanted.
// Asked keeps the homes that have been told to decide, since a post may wait for its locks.
func decisions(step *follow.Step, wanted map[wire.Ref][]*Entry, asked map[wire.Ref]bool) error {
	var op wire.Op
	for i := range step.Result.Frames {
		frame := &step.Result.Frames[i]
		_ = op.ReadEach(frame.Ops, func() bool { // nonsense was never run
			home := wire.Ref{Shard: step.Header.Shard, Session: frame.Session, Op: op.Number}
			if op.Posts() {
				home.Op = op.Plan.Post.Home.Op
			}
			if (op.Verb == wire.Decide || op.Posts()) && wanted[home] != nil {
				asked[home] = true
			}
			return true
		})
	}
	for home := range asked {
		if !step.Ledger.Decided(home) {
			continue
		}
		for _, e := range wanted[home] {
			if e.cutBefore(step); step.Earliest.Before(e.Time) { // or else this shard's clocks are ahead
				e.date(step.When)
			}
		}
		delete(wanted, home)
		delete(asked, home)
	}
	if len(wanted) == 0 {
		return follow.ErrEnough
	}
	return nil
}
