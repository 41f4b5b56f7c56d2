package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file charges the calls in log under rules 3 as 0.4.0 did, so that an arbiter gets that release's claims from its archives.
// Its processes signed only their long pauses. So all of a wait is charged but those, and a carried call is timed at its gateway.

// So many of a session's pauses are remembered one by one.
const keptPauses = 256

// pauses ascend.
type pauses []wire.Pause

func (p *pauses) add(more []wire.Pause) {
	if len(more) == 0 {
		return
	}
	*p = append(*p, more...)
	slices.SortFunc(*p, func(a, b wire.Pause) int { return cmp.Compare(a.To, b.To) }) // a gateway's bundles are read before its other frames
	for ; len(*p) > keptPauses; *p = (*p)[1:] {
		(*p)[1].From = (*p)[0].From
	}
}

// ran returns for how long the session's process was running between two times.
func (p pauses) ran(from, to time.Duration) time.Duration {
	ran := to - from
	for i := len(p) - 1; i >= 0 && p[i].To > from; i-- {
		ran -= max(min(p[i].To, to)-max(p[i].From, from), 0)
	}
	return ran
}

// chargeAllButPauses is meter.charge for such log.
func chargeAllButPauses(r reply, a wire.Arrival) {
	r.byPauses = true
	var waited time.Duration
	if b := r.bundle; b != nil {
		waited = min(b.gateway.pauses.ran(b.made, r.session.passedAt(r, a)), a.At-r.called)
	} else if !r.moved() {
		waited = r.session.pauses.ran(r.called, a.At)
	}
	if r.grant {
		waited -= r.lockWait.most
	}
	r.charged = max(r.charged, waited)
}

// due returns the time that is charged for a request. In such log, a direct call across shards is charged as its worker timed it.
func (r *request) due() time.Duration {
	switch held := max(0, r.charged-r.first); {
	case !r.byPauses:
	case r.role == wire.Following:
		return held
	case r.call != nil && r.bundle == nil && !r.moved():
		return r.call.Took + held
	}
	return r.charged
}
