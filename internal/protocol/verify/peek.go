package verify

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Peek checks the bytes of a peek's proof offline.
func Peek(f *cluster.File, b []byte) (*wire.PeekProof, error) {
	p := new(wire.PeekProof)
	if err := codec.Decode(b, p); err != nil {
		return nil, err
	} else if p.Cluster != f.ID {
		return nil, ErrCluster
	} else if _, err := FileAt(f, p.Header.Epoch); err != nil {
		return nil, err // before its hashes, which other rules may make in another way
	} else if err := placed(&p.Place, p.Path.Root(p.Hash())); err != nil {
		return nil, err
	}
	return p, Certificate(f, p.Header.Shard, p.Header.Position(f.ID), &p.Certificate)
}

// checkPeek is Check for a Peek. The sight with the highest version counts, unless its pin's home may have decided before the call began.
// The agent chooses the order of the sights, and the batches that they are shown in, so neither says which is the later.
func (c *Call) checkPeek(t *Trust, proof []byte) (wire.Answer, error) {
	sights, err := c.leaves(t, proof)
	if err != nil {
		return Unproved, err
	}
	shard, tag := t.Now[0].ShardOf(c.Name), c.Tag()
	for _, s := range sights {
		if s.Answer != wire.Sighted || s.Place.Header.Shard != shard || s.Sight().Tag != tag {
			return Unproved, ErrNotThisCall
		}
	}
	if len(sights) > 0 {
		slices.SortStableFunc(sights, func(a, b Seen) int {
			return cmp.Compare(a.Sight().Version%job.Unwritten(0), b.Sight().Version%job.Unwritten(0))
		})
		if newest := sights[len(sights)-1]; c.stands(newest, sights) {
			c.Sight, c.Sighted = newest.Sight(), newest
			return wire.Done, nil
		}
	}
	for _, e := range c.echoes {
		if e.tag == tag && e.request.Shard == shard && slices.Contains(refusals, e.answer) {
			return e.answer, nil
		}
	}
	return Unproved, nil
}

// stands reports whether the newest sight is no older than the call. Of two sights with different pins, the later one is not.
func (c *Call) stands(s Seen, all []Seen) bool {
	sight := s.Sight()
	if sight.Home == nil {
		return true
	}
	e := c.echoOf(sight.Home.Shard, &wire.Op{Verb: wire.IsOpen, Nonce: c.Nonce, Across: &wire.Across{Home: *sight.Home}})
	return e != nil && e.answer == wire.Busy || slices.ContainsFunc(all, func(other Seen) bool { return sight.Outlasts(new(other.Sight())) })
}
