package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/started"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has the calls that end a grant: Commit, MarkDone, MarkFailed and Release. No limit ever refuses one.

// They wait this long for their outcome, if the caller does.
const outcomeTimeout = 30 * time.Second

func (c *call) beginEnding() {
	g, err := c.named()
	if err == nil {
		err = c.checkEnding(g)
	}
	if err != nil {
		c.answer(nil, err)
		return
	}
	g.endHold(false)
	if c.Kind != stream.Release {
		c.trail = g.trail
	}
	if c.HasNonce() {
		c.trail.CommitNonce = c.Nonce
	}
	if c.ends, c.grant, g.endedBy = g, g.grant, c; c.deadline == 0 || c.deadline > c.asked+outcomeTimeout {
		c.deadline = c.asked + outcomeTimeout
	}
	for _, w := range c.Changes {
		if w.Value == nil {
			c.grant.Delete(w.Name)
		} else {
			c.grant.Set(w.Name, w.Value)
		}
	}
	if guest := c.table.guest; c.Kind != stream.Release && guest != nil && guest.mustConfirm(g) {
		unwaited.Withhold(c.grant, func() (bool, error) { return guest.confirm(g) })
	}
	switch c.Changes = nil; {
	case c.Kind == stream.Release:
		c.await(unwaited.Release((*briefContext)(c), c.grant), nil)
	case c.Kind == stream.Commit && !c.Has(stream.ProofFile):
		c.await(unwaited.Commit((*briefContext)(c), c.grant))
	default:
		c.await(started.Call{}, nil)
	}
	if c.state == sent && unwaited.Ready(c.grant) { // the session had ended the grant, and says no more
		g.Notify()
	}
}

// drop ends a grant whose caller wants no answer.
func (c *call) drop() {
	c.endHold(false)
	unwaited.Listen(c.grant, nil)
	c.leave()
}

// checkEnding refuses a call that leaves its grant as it is.
func (c *call) checkEnding(g *call) error {
	switch {
	case c.Kind == stream.Release:
		return nil
	case c.HasNonce() && !g.HasNonce():
		return fmt.Errorf("%w: only a grant that has a nonce can end with one", lockledger.ErrInvalid)
	case c.Has(stream.ProofFile) && g.HasNonce():
		return fmt.Errorf("%w: a grant with a nonce gets its own kind of proof, and no file", lockledger.ErrInvalid)
	case c.Kind != stream.Commit && len(g.IDs) == 0:
		return fmt.Errorf("%w: the grant has no once id to mark; commit or release it", lockledger.ErrInvalid)
	case c.Kind == stream.Commit && len(g.Locks) == 0:
		return fmt.Errorf("%w: the grant holds an id and no record; end it with MarkDone or MarkFailed, or release it and call CallOff", lockledger.ErrInvalid)
	}
	return checkWrites(c.Changes, g.Locks, lockledger.MaxCommit-len(g.IDs)*len(wire.Memo{}))
}

// checkWrites comes before the first is Set, since none can be taken back and the caller may mend its commit and try again.
func checkWrites(writes []stream.Change, locks []stream.Lock, most int) error {
	total, written := 0, map[string]bool{} // by the names that are held exclusively
	for _, l := range locks {
		if l.Mode == lock.Exclusive {
			written[l.Name] = false
		}
	}
	for _, w := range writes {
		twice, held := written[w.Name]
		switch total, written[w.Name] = total+len(w.Value), true; {
		case !held:
			return fmt.Errorf("%w: the grant does not hold %.300q exclusively", lockledger.ErrInvalid, w.Name)
		case twice:
			return fmt.Errorf("%w: %q is written twice, and one write would hide the other", lockledger.ErrInvalid, w.Name)
		case len(w.Value) > lockledger.MaxValue || total > most:
			return fmt.Errorf("%w: %d bytes for %q; the limit is %d for a value and %d for this commit",
				lockledger.ErrTooLarge, len(w.Value), w.Name, lockledger.MaxValue, most)
		}
	}
	return nil
}

func (c *call) runEnding(ctx context.Context) error {
	switch {
	case c.finish != nil:
		return c.finish(ctx)
	case c.Kind == stream.MarkDone:
		return c.grant.MarkDone(ctx)
	case c.Kind == stream.MarkFailed:
		return c.grant.MarkFailed(ctx)
	}
	err := c.grant.Commit(ctx)
	if err == nil && c.Has(stream.ProofFile) {
		c.proof = c.grant.Proof()
	}
	return err
}

func (c *call) concludeEnding(err error) {
	c.answer(&stream.Answer{Proof: c.proof}, err)
	c.ends.leave() // a commit that the client refuses leaves the locks held
}
