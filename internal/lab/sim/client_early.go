package sim

import (
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Update is a call that runs a function on its records and commits what that returns, early if it is offered a receipt.
type Update struct {
	*Call
	// Function gives the writes for some values. Takes is how long it runs on an offer.
	Function func([]session.Record) []wire.Write
	Takes    time.Duration
	// Offered and Stale say what the worker has heard, and Guessed that it has committed on the offer.
	Offered, Guessed, Stale bool
}

// Update asks for records of one shard, given in the order of their names.
func (c *Client) Update(f func([]session.Record) []wire.Write, claims ...wire.Claim) *Update {
	call := c.submit(c.w.File.ShardOf(claims[0].Name), session.Request{Op: session.Op{Verb: wire.Acquire, Claims: claims, Early: true}, IDs: c.idsAmong(claims)})
	u := &Update{Call: call, Function: f}
	call.Request.Watcher = &earlyWatcher{watcher: watcher{call}, update: u}
	return u
}

// run calls the function, and adds the Once ids to its writes, if it has any.
func (u *Update) run(records []session.Record) (writes []wire.Write) {
	own := u.Function(records)
	for i := 0; len(own) > 0 && i < wire.IDs(u.Request.Op.Claims); i++ {
		writes = append(writes, wire.Write{Claim: uint16(i), Value: u.Request.IDs.Job[:]})
	}
	return append(writes, own...)
}

// GiveUp is a caller that stops waiting.
func (u *Update) GiveUp(cause error) {
	u.client.Do(u.shard, func() { u.client.Session(u.shard).GiveUp(&u.Request, cause) })
}

type earlyWatcher struct {
	watcher
	early  session.Early
	update *Update
}

func (w *earlyWatcher) Early() *session.Early { return &w.early }

func (w *earlyWatcher) Offered(records []session.Record) {
	u, c := w.update, w.call.client
	if u.Offered || u.Granted || u.Ended {
		c.w.Failf("%s was offered a receipt twice or too late for operation %d", c, u.Request.Op.Number)
	}
	u.Offered = true
	c.w.After(u.Takes, func() {
		c.Do(u.shard, func() {
			if !u.Ended {
				u.Guessed = true
				c.Session(u.shard).CommitEarly(&u.Request, u.run(records))
			}
		})
	})
}

func (w *earlyWatcher) Granted() {
	w.watcher.Granted()
	w.commitIfDue()
}

func (w *earlyWatcher) Stale() {
	u := w.update
	if !u.Guessed || u.Stale || u.Ended {
		u.client.w.Failf("%s heard Stale out of turn for operation %d", u.client, u.Request.Op.Number)
	}
	u.Stale = true
	w.commitIfDue()
}

// commitIfDue runs the function on the certified grant, unless a run on an offer may yet count.
func (w *earlyWatcher) commitIfDue() {
	if u := w.update; u.Granted && u.Offered == u.Stale {
		u.commit(u.run(u.Request.Records))
	}
}
