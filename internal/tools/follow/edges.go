package follow

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds the writes on each side of a cut, so that whoever restores can see what was chosen.

// Edge is where a cut ends in one shard.
type Edge struct {
	Batch uint64
	When  // of that batch, or zero if it is the backup's last
	// Kept is the last write before the cut, or nil if there is none since the backup.
	Kept *Write
	// Dropped is the first write after the cut, or nil if the archive has none or Unread is set.
	Dropped *Write
	// Unread is why the log after the cut could not be replayed.
	Unread error
	// End may be set if the cut is the archive's last, and is if that was asked for.
	End *End
}

// Write is one record's, or the spending of a Once id.
type Write struct {
	Name    string
	Version uint64
	Author
	// Batch is zero for the rest of a transfer that another shard had decided by the cut.
	Batch uint64
	When
}

// writes returns those of the batch that was applied last, in order.
func writes(l *ledger.Ledger) []ledger.Step {
	return slices.DeleteFunc(l.Steps(nil), func(e ledger.Step) bool { return !e.Kind.Writes() })
}

func newWrite(l *ledger.Ledger, e *ledger.Step, step *Step) *Write {
	return &Write{string(e.Name), e.After.Version, AuthorOf(l, e.Session), step.Header.Index, step.When}
}

// keep notes a batch as the last of the cut so far.
func (k *track) keep(step *Step, withWrite bool) {
	k.pass(step)
	k.edge.When = step.When
	if !withWrite {
		return
	}
	if all := writes(k.Ledger); len(all) > 0 {
		k.edge.Kept = newWrite(k.Ledger, &all[len(all)-1], step)
	}
}

// complete finishes the transfers that are under way. Their writes are the last that a shard keeps.
func (t *tracks) complete(ledgers []*ledger.Ledger) {
	held := make([][]Write, len(ledgers))
	for shard, l := range ledgers {
		for r := range l.Locked {
			for ticket := range r.Tickets {
				held[shard] = append(held[shard], Write{Name: string(r.Name), Version: r.After.Version, Author: AuthorOf(l, ticket.Session)})
				break // only the oldest can write
			}
		}
		slices.SortFunc(held[shard], func(a, b Write) int { return strings.Compare(a.Name, b.Name) })
	}
	ledger.Complete(ledgers)
	for shard, l := range ledgers {
		for _, w := range held[shard] {
			if r, _ := l.Record([]byte(w.Name)); r.After.Version > w.Version {
				w.Version = r.After.Version
				t.all[shard].edge.Kept = &w
			}
		}
	}
}

// findDropped replays on from the cut, up to the first write that is neither the rest of a transfer in the cut nor an id that is kept, and takes that back.
// A settled batch cannot be taken back, so if the write lies further on, it continues with a copy of the shard.
func (t *tracks) findDropped(k *track) error {
	decided := map[wire.Ref]bool{}
	for pin, home := range k.Ledger.Pins {
		decided[pin] = t.all[home.Shard].Ledger.Decided(home)
	}
	kept, cut := k.Ledger, k.Ledger.Tip().Index
	defer func() {
		for k.Ledger = kept; kept.Tip().Index > cut; {
			kept.Undo()
		}
	}()
	for {
		if k.Ledger == kept && k.settling() > cut {
			later, err := t.copyOf(k)
			if err != nil {
				return err
			}
			k.Ledger = later
		}
		step, err := k.Step()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		k.pass(step)
		for _, e := range writes(k.Ledger) {
			keptID := wire.IsOnce(e.Name) && t.target.KeepsID != nil && t.target.KeepsID(e.Name, step.Header.Index)
			if !keptID && !decided[wire.Ref{Shard: k.shard, Session: e.Session, Op: e.Op}] {
				k.edge.Dropped, k.loss.acknowledged = newWrite(k.Ledger, &e, step), step.acknowledged()
				return nil
			}
		}
	}
}

func (t *tracks) copyOf(k *track) (*ledger.Ledger, error) {
	loader := ledger.NewLoader(t.file, k.shard)
	if err := k.Ledger.Save(loader.Add); err != nil {
		return nil, err
	}
	return loader.Ledger()
}
