package members

import (
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// record is what a node keeps on its disk about changes.
type record struct {
	// handOvers lead from the first set to the present one (rules 8 and 16).
	handOvers chain
	// orders ascend by rank. A stop may still name one that a later one has replaced.
	orders []order

	changed, saving bool
	savedAt         time.Duration
}

// order is a cluster file that has yet to take effect, with the message that brought it.
// Outside the first shard it is only a proposal until it is decided: the nodes get ready for it, and no view change names it.
type order struct {
	wire.Order
	file *cluster.File
	id   wire.OrderID
	// withdraws is set if the file changes nothing but the version.
	withdraws bool
	taken     time.Duration // zero if it was read from the disk
	reached   []cluster.Node
}

func newOrder(m wire.Order, f *cluster.File) order {
	id := wire.OrderID{Version: f.Version, Digest: f.Digest()}
	return order{Order: m, file: f, id: id, withdraws: f.Previous.Next(f.Version).Digest() == id.Digest}
}

// decided reports whether there is an order, and it came with the first shard's hand-over.
func (o *order) decided() bool { return o != nil && len(o.Decided) > 0 }

// replaces reports whether o takes the place of another order. A decision voids every proposal, even a higher one.
func (o *order) replaces(other wire.OrderID, decided bool) bool {
	if o == nil || o.decided() != decided {
		return o.decided()
	}
	return o.id.Outranks(other)
}

// text is that of the order's file.
func (o *order) text() []byte {
	if h := chain(o.Decided).last(); h != nil {
		return h.File
	}
	return o.File
}

func (r *record) Code(c *codec.Coder) {
	codec.List(c, (*[]wire.HandOver)(&r.handOvers), (*wire.HandOver).Code)
	codec.List(c, &r.orders, func(o *order, c *codec.Coder) { o.Code(c) })
}

func (r *record) saved() bool { return !r.changed && !r.saving }

// loadRecord checks no certificate, since each was checked before it was saved.
func (c *Core) loadRecord() (err error) {
	r, saved := &c.record, c.cfg.Store.Members()
	if saved == nil {
		return nil
	}
	if err := codec.Decode(saved, r); err != nil {
		return err
	}
	for i, o := range r.orders {
		f, err := cluster.Parse(o.text())
		if err != nil {
			return err
		}
		r.orders[i] = newOrder(o.Order, f)
	}
	if h := c.record.handOvers.last(); h != nil {
		c.file, err = cluster.Parse(h.File)
	}
	if err == nil && c.file.ID != c.cfg.Member.File.ID {
		return fmt.Errorf("they are of another cluster, %v", c.file.ID)
	}
	return err
}

func (c *Core) saveRecord() {
	r := &c.record
	if r.changed = r.saving; r.saving {
		return
	}
	r.saving, r.savedAt = true, c.env.Now()
	encoded := codec.Append(nil, r)
	var err error
	c.env.Go(func() { err = c.cfg.Store.SaveMembers(encoded) }, func() {
		if err != nil {
			c.env.Fail(fmt.Errorf("saving hand-overs: %w", err))
		} else if r.saving = false; r.changed {
			c.saveRecord()
		}
	})
}
