package changes

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file joins a transfer's commit at home with the later writes of its pins. Only a pin's shard knows their names and old values.
//
// At any cursor, a pin's writes have been given if the pin has ended, or if it is held and its home remembers the
// commit. That is also what a cut holds. A commit waits only for pins that are really held, so a worker
// that makes one up cannot stall the feed. What a worker writes under a pin without its home is a commit of its own.
// Where a worker makes that rule wrong for a pin, the cursor names the pin.
//
// A transfer is whole if each pin that its home names is held at the decision, and is seen to end. Any other piece is marked as partial.

type transfers struct {
	pins    map[feed.Digest]*pin
	decided map[feed.Digest]decision    // for each remembered leg
	ends    map[feed.Digest]*feed.Step  // of pins, in batches that have yet to be delivered
	odd     map[feed.Digest]*pin        // those that a cursor after this batch must name
	named   map[feed.Digest]feed.Digest // by the reader's first cursor, with their writes
}

type decision struct {
	home   *shard
	writes feed.Digest
}

// unwritten stands for the writes of a pin that was not waited for. Any that it makes later are a commit of their own.
var unwritten = feed.Digest{1}

type pin struct {
	id      feed.Digest
	shard   *shard
	matters bool // it holds a record under the prefix
	awaited bool // it holds such a record, or a Once id
	given   bool
	writes  feed.Digest // that were given
	// earlier is set if it was given before this reader began. An export then has what the home decided, whatever the pin goes on to write.
	earlier bool
	end     *feed.Step // once it is known
	home    *shard     // once that has decided
	endsBy  uint64     // see forgotten
}

func newTransfers(given []feed.Leg) transfers {
	t := transfers{
		pins: map[feed.Digest]*pin{}, decided: map[feed.Digest]decision{}, ends: map[feed.Digest]*feed.Step{},
		odd: map[feed.Digest]*pin{}, named: map[feed.Digest]feed.Digest{},
	}
	for _, leg := range given {
		t.named[leg.ID] = leg.Writes
	}
	return t
}

// open takes the transfers that are under way in a shard at the reader's first cursor.
func (t *transfers) open(s *shard, b *feed.Batch) {
	for i := range b.Steps {
		t.follow(s, &b.Steps[i])
	}
}

// noteGiven follows the last shard's open.
func (t *transfers) noteGiven() {
	for _, p := range t.pins {
		p.earlier = p.given
	}
}

// check follows any change to what a pin has been given or its home remembers.
func (t *transfers) check(p *pin) {
	if p.given && p.matters && t.pins[p.id] == p && t.decided[p.id].writes != p.writes {
		t.odd[p.id] = p
	} else {
		delete(t.odd, p.id)
	}
}

// oddLegs is the Given of a cursor between two batches.
func (t *transfers) oddLegs() (legs []feed.Leg) {
	for _, p := range t.odd {
		legs = append(legs, feed.Leg{ID: p.id, Writes: p.writes})
	}
	slices.SortFunc(legs, func(a, b feed.Leg) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return legs
}

// lookAhead notes the ends of pins in a batch that has arrived.
func (t *transfers) lookAhead(b *feed.Batch) {
	for i := range b.Steps {
		if step := &b.Steps[i]; step.Kind == feed.Unpinned {
			t.ends[step.Legs[0].ID] = step
		}
	}
}

// event is a commit that may still lack its pins' writes.
type event struct {
	number uint32     // of its step
	own    *feed.Step // nil if it has only those
	pins   []*pin
	// partial is set for a decision that lacks one of its pins, and for a pin that comes without its decision.
	partial bool
}

// follow takes a shard's next step, and returns what is to be given in its place.
func (t *transfers) follow(s *shard, step *feed.Step) (e event) {
	if e.number, e.partial = step.Number, step.Kind != feed.Commit; step.Kind == feed.Commit {
		e.own = step
	}
	for _, leg := range step.Legs {
		switch step.Kind {
		case feed.Commit:
			t.decided[leg.ID] = decision{s, leg.Writes}
			if p := t.pins[leg.ID]; p == nil || p.given {
				e.partial = true
			}
		case feed.Pinned:
			writes, given := t.named[leg.ID]
			t.pins[leg.ID] = &pin{
				id: leg.ID, shard: s, matters: step.Writes.HasRecord(), awaited: len(step.Writes) > 0,
				given: given, writes: writes, earlier: given,
			}
		case feed.Forgotten:
			delete(t.decided, leg.ID)
		case feed.Unpinned:
			p := cmp.Or(t.pins[leg.ID], new(pin))
			if p.end = step; !p.given || p.earlier && p.writes != leg.Writes {
				e.own = step
			}
			delete(t.pins, leg.ID)
			delete(t.ends, leg.ID)
			delete(t.odd, leg.ID)
		}
		if p := t.pins[leg.ID]; p != nil {
			if d, decided := t.decided[leg.ID]; decided && !p.given {
				if p.given, p.home, p.writes = true, d.home, d.writes; p.awaited {
					e.pins = append(e.pins, p)
				}
			}
			t.check(p)
		}
	}
	return e
}

// matters reports whether the event may write under the prefix.
func (e event) matters() bool {
	return e.own != nil && e.own.Writes.HasRecord() || slices.ContainsFunc(e.pins, func(p *pin) bool { return p.matters })
}

// complete waits for the event's pins to end. It returns nil if nothing under the prefix was written after all.
func (m *merge) complete(e event) (*Commit, error) {
	c := &Commit{Writes: make([]feed.Write, 0, 2), Partial: e.partial}
	for _, p := range e.pins {
		if err := m.awaitEnd(p); err != nil {
			return nil, err
		} else if p.end != nil {
			c.add(p.end)
		} else {
			p.writes, p.earlier, c.Partial = unwritten, true, true
			m.check(p)
		}
	}
	if e.own != nil {
		c.add(e.own)
	}
	if len(c.Writes) == 0 {
		return nil, nil
	}
	slices.Sort(c.IDs)
	slices.SortFunc(c.Writes, func(a, b feed.Write) int { return bytes.Compare(a.Name, b.Name) })
	return c, nil
}

func (t *transfers) ended(p *pin) bool {
	p.end = cmp.Or(p.end, t.ends[p.id])
	return p.end != nil
}

// fetched is the last batch that has arrived.
func (s *shard) fetched() uint64 {
	if !s.ready() {
		return s.at.Batch
	}
	return s.queue[len(s.queue)-1].Batch.Batch
}

// farAhead reports whether the shard's queue has as many pages as a reader keeps. A live worker's pin ends long before that.
func (s *shard) farAhead() bool {
	const keptPages = 64
	return s.ready() && s.queue[len(s.queue)-1].page-s.queue[0].page >= keptPages
}

// scout reads on beyond a shard's queue until done, which may take as long as the home is down.
// It keeps only the ends of the pins that were held at its start. The rest is fetched again in its turn.
func (m *merge) scout(s *shard, done func(read uint64) bool) error {
	if err := m.idle(); err != nil {
		return err
	}
	var held feed.Open
	var failure error
	since, read := time.Now(), s.fetched()
	err := m.Source.Read(m.ctx, s.number, s.queue[len(s.queue)-1].Mark, []byte(m.Prefix), func(batches []*feed.Batch) bool {
		if held == nil {
			held = feed.Open{}
			held.FollowBatch(batches[0])
		}
		for _, b := range batches {
			since, read = time.Now(), b.Batch
			for _, step := range b.Steps {
				if step.Kind == feed.Unpinned && held[step.Legs[0].ID].Kind == feed.Pinned {
					step.Writes = slices.Clone(step.Writes) // or it would keep its page
					m.ends[step.Legs[0].ID] = &step
				}
			}
		}
		failure = m.stalled(s, since)
		return failure == nil && !done(read)
	})
	return cmp.Or(err, failure)
}

// settle follows complete. It returns the event's pins that have written something else than their home decided.
func (t *transfers) settle(e event) (other []feed.Leg) {
	for _, p := range e.pins {
		if !p.matters {
			continue
		} else if p.end == nil {
			other = append(other, feed.Leg{ID: p.id, Writes: unwritten})
		} else if written := p.end.Legs[0]; written.Writes != p.writes {
			p.writes, other = written.Writes, append(other, written)
			t.check(p)
		}
	}
	return other
}

func (c *Commit) add(step *feed.Step) {
	for w := range step.Writes.All {
		if c.Key = step.Key; wire.IsOnce(w.Name) {
			c.IDs = append(c.IDs, string(w.Name[len(wire.OncePrefix):]))
		} else {
			c.Writes = append(c.Writes, w)
		}
	}
}
