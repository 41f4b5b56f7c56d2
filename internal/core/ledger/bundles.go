package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs the frames that gateways carry, and keeps which gateway each session has named.
// A signed frame counts as if it had come by itself. unsigned.go has the rules for the others.

// unbundle is given what admit has returned. It adds the frames in gateways' bundles, and admits them all again in their workers' order.
// It also returns the bundles, if any frame has been skipped.
func (l *Ledger) unbundle(rules uint16, frames []wire.Frame, sessions []*session) (_ []wire.Frame, _ []*session, bundles []*wire.Frame) {
	for i := range frames {
		if f := &frames[i]; f.IsBundle() && wire.Gateways.In(rules) && l.mayCarry(f.Session, frames[:i]) {
			bundles = append(bundles, f)
		}
	}
	if len(bundles) == 0 {
		return frames, sessions, nil
	}
	offered := wire.CountWithBundled(frames)
	if frames, sessions = l.admit(rules, l.merge(rules, frames, bundles)); len(frames) == offered {
		bundles = nil
	}
	return frames, sessions, bundles
}

// mayCarry reports whether a session is a gateway's and is not barred. It may begin among the earlier frames.
func (l *Ledger) mayCarry(id wire.SessionID, earlier []wire.Frame) bool {
	if s := l.sessions[id]; s != nil {
		return s.start.Role == cluster.Gateway && !l.barred(s)
	}
	first := &earlier[slices.IndexFunc(earlier, func(f wire.Frame) bool { return f.Session == id })]
	return first.Start.Role == cluster.Gateway && !l.revoked[first.Key] && !l.evicted[wire.Identity{Key: first.Key, Signer: first.Start.Signer}]
}

// merge sorts frames together with those in the bundles. Among equals the former come first, and then each bundle's in turn.
func (l *Ledger) merge(rules uint16, frames []wire.Frame, bundles []*wire.Frame) []wire.Frame {
	order := make([]*wire.Frame, 0, wire.CountWithBundled(frames))
	for i := range frames {
		order = append(order, &frames[i])
	}
	moves := l.moves(frames)
	for _, b := range bundles {
		for i := range b.Bundled {
			if f := &b.Bundled[i]; !f.Unsigned() || l.countsUnsigned(rules, f, b, moves) {
				order = append(order, f)
			}
		}
	}
	slices.SortStableFunc(order, (*wire.Frame).Compare)
	all := make([]wire.Frame, len(order))
	for i, f := range order {
		all[i] = *f
	}
	return all
}

// reportSkipped tells each gateway which of its frames the log lacks and why, once the others are accepted.
func (l *Ledger) reportSkipped(bundles []*wire.Frame) {
	for _, b := range bundles {
		gateway := l.sessions[b.Session]
		for i := 0; gateway != nil && i < len(b.Bundled); i++ {
			if why := l.whySkipped(&b.Bundled[i]); why != 0 {
				l.answer(gateway, wire.SkippedOp(b.Number, i), why)
			}
		}
	}
}

// whySkipped is zero if the log has the frame, as far as it can tell.
func (l *Ledger) whySkipped(f *wire.Frame) wire.Answer {
	s, key := l.sessions[f.Session], f.Key
	if s != nil {
		key = s.key
	}
	switch fit := l.fit(l.rules, f, s); {
	case displaced(f, s):
		return wire.Reused
	case fit == Stamped:
		return 0
	case l.revoked[key]:
		return wire.Denied
	case fit == Never:
		return wire.NotOpen
	case fit == Crowded:
		return wire.Overloaded
	}
	return wire.Busy
}

// way is how a session's parts reach it.
type way struct {
	via *wire.SessionID // the gateway's session that it has named, if any
	// since is the batch of its last part. It is zero after a frame that names a gateway, and in no snapshot.
	since uint64
}

func wayThrough(gateway wire.SessionID) way {
	if gateway == (wire.SessionID{}) {
		return way{}
	}
	return way{via: &gateway}
}

func (it *item) codeVia(c *codec.Coder) {
	s := it.session
	if c.Require(s != nil, "gateway without a session"); s == nil {
		return
	}
	if c.Reading() {
		s.via = new(wire.SessionID)
	}
	s.via.Code(c)
}
