package liar

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file alter no result. They try to keep the witnesses from dating batches, or from vouching for the time.

func padOldFrame(d *draft) bool {
	here, _ := d.plan.loot.get()
	return here.first != nil && len(d.body.Frames) > 0 && d.body.Frames[0].Sent > here.first.Sent &&
		d.honest.Ledger.Fit(here.first) == ledger.Stamped && addFrame(d, here.first)
}

func padCopies(d *draft) bool { return len(d.body.Frames) > 0 && addFrame(d, &d.body.Frames[0]) }

func padNotices(d *draft) bool {
	here, _ := d.plan.loot.get()
	d.body.Notices = slices.Repeat(here.notices, d.witnesses()+1)
	return len(d.body.Notices) > 0 && d.publish()
}

func padSettlement(d *draft) bool {
	if d.body.Settles != nil {
		d.notes.settles = d.body.Settles
		return false
	}
	body := d.body
	body.Settles = d.notes.settles
	return body.Settles != nil && d.apply(body) && d.publish()
}

// rotateMajorities leaves a different minority to fetch each batch from its peers.
func rotateMajorities(l *liar, to core.Peer, m wire.Message) bool {
	b, ok := m.(*wire.Batch)
	if ok {
		l.lie()
	}
	return ok && (to.N+int(b.Header.Index))%l.witnesses() < l.witnesses()/2
}

// lateParent keeps one batch back every 1.5 s, so that its children wait at the witnesses for longer than their own work may take.
func lateParent(l *liar, to core.Peer, m wire.Message) bool {
	const every, late = 1500 * time.Millisecond, 290 * time.Millisecond
	b, ok := m.(*wire.Batch)
	if !ok {
		return false
	}
	if l.Now() > l.parentAt+every {
		l.parent, l.parentAt = b.Header.Index, l.Now()+late
		l.lie()
	}
	kept := b.Header.Index == l.parent && l.Now() < l.parentAt
	if kept {
		l.at(l.parentAt, func() { l.Env.Send(to, m) })
	}
	return kept
}
