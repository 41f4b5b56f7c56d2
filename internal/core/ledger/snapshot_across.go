package ledger

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file codes a snapshot's state of transfers across shards.

func (x *crossing) code(c *codec.Coder) {
	x.home.Code(c)
	c.Bool(&x.hasHome)
	c.Bool(&x.orphan)
	c.Bool(&x.aborted)
	codec.U32(c, &x.reserved)
}

func (it *item) codeCrossing(c *codec.Coder, req *request) {
	codec.Optional(c, &req.cross, (*crossing).code)
	c.Require(!req.hasHome() || it.l.mayBeHome(req.cross.home.Shard), "a home in a shard that cannot be one")
	if c.Require(req.hasHome() || !req.isOrphan(), "an orphan without a home"); c.Reading() && req.isOrphan() {
		req.session.orphans++
	}
	if c.Require(req.reserved() == 0 || req.hasHome() && req.cross.home.Shard < it.l.shard, "a reservation without a lower home"); c.Reading() && c.Err() == nil && req.reserved() > 0 {
		req.session.reserved += req.reserved()
		it.l.reserveForHome(req, req.reserved())
	}
}

func (it *item) codeCites(c *codec.Coder, cites *[]wire.Citation) {
	codec.List(c, cites, (*wire.Citation).Code)
	c.Require(len(*cites) == 0 || len(*cites) == len(it.l.file.Shards), "cites for another number of shards")
}

// codeRemembered has an item to itself, since a session may have many large ones.
func (it *item) codeRemembered(c *codec.Coder) {
	if c.Require(it.session != nil || !c.Reading(), "commit without a session"); c.Err() != nil {
		return
	}
	codec.U64(c, &it.op)
	m := it.commit
	codec.U64(c, &m.at)
	if c.Bytes(&m.legs); !c.Reading() {
		return
	}
	var legs wire.Legs
	if c.Require(codec.Decode(m.legs, &legs) == nil && it.l.mayBeLegs(legs), "bad legs"); c.Err() == nil {
		it.session.keep(it.op, it.session.remembered[it.op], newRemembered(m.at, legs))
	}
}
