package members

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tells whoever cites an earlier set how that ended (rule 8). The peer then cites the next, and so on.

// Beyond so many peers that wait for old hand-overs, the others must ask again.
const maxPupils = 1024

// pupil waits for the hand-over at a position in the chain.
type pupil struct {
	core.Peer
	at int
}

// tell sends the hand-over that ends or skips a set, and reports whether there is one.
func (c *Core) tell(to core.Peer, set uint32) bool {
	chain := c.record.handOvers
	switch p := (pupil{to, chain.past(set)}); {
	case p.at < 0 || set >= c.file.Set():
		return false
	case p.at == len(chain)-1:
		c.env.Send(to, chain.last())
	case len(c.pupils) < maxPupils && !slices.Contains(c.pupils, p) && !c.crossing.leaving:
		if c.pupils = append(c.pupils, p); len(c.pupils) == 1 {
			c.tellPupils()
		}
	}
	return true
}

// tellPupils writes out one old file at a time, beside the core, so that nobody can hold up a round by asking.
func (c *Core) tellPupils() {
	chain, newest, at := c.record.handOvers, c.file, c.pupils[0].at
	var h *wire.HandOver
	var err error
	c.env.Go(func() { h, err = chain.whole(at, newest) }, func() {
		if err != nil {
			c.env.Fail(err)
			return
		}
		c.pupils = slices.DeleteFunc(c.pupils, func(p pupil) bool {
			if p.at == at {
				c.env.Send(p.Peer, h)
			}
			return p.at == at || c.crossing.leaving
		})
		if len(c.pupils) > 0 {
			c.tellPupils()
		}
	})
}
