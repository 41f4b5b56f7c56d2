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
func (l *Ledger) unbundle(rules uint16, frames []wire.Frame, sessions []*session) ([]wire.Frame, []*session, unbundled) {
	var bundles []*wire.Frame
	for i := range frames {
		if f := &frames[i]; f.IsBundle() && wire.Gateways.In(rules) && l.mayCarry(f.Session, frames[:i]) {
			bundles = append(bundles, f)
		}
	}
	if len(bundles) == 0 {
		return frames, sessions, unbundled{}
	}
	offered := wire.CountWithBundled(frames)
	frames, sessions = l.admit(rules, l.merge(rules, frames, bundles))
	return frames, sessions, unbundled{bundles, len(frames) < offered}
}

// unbundled is the bundles of a batch, and whether any frame has been skipped.
type unbundled struct {
	bundles []*wire.Frame
	skipped bool
}

// finishBundles follows the acceptance of a batch's frames.
func (l *Ledger) finishBundles(u unbundled) {
	for _, b := range u.bundles {
		for i := range b.Bundled {
			if f := &b.Bundled[i]; !f.Unsigned() {
				l.noteCarried(f, b)
			}
		}
	}
	if u.skipped {
		l.reportSkipped(u.bundles)
	}
}

// noteCarried notes that a session's last frame has come through the gateway that it has named.
func (l *Ledger) noteCarried(f, bundle *wire.Frame) {
	if s := l.sessions[f.Session]; s != nil && s.part != nil && s.astray && *s.via == bundle.Session && s.stamp.Digest == f.Digest() {
		s.astray = false
	}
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
	// astray is set if its last frame has come by another way than that gateway. It is in no snapshot either.
	astray bool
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
