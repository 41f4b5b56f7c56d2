package ledger

import (
	"cmp"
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
	order, moves := l.merge(rules, frames, bundles), l.moves(frames)
	all := make([]wire.Frame, len(order))
	for i := range order {
		all[i] = *order[i].frame
	}
	frames, sessions = l.admit(rules, all, func(i int, s *session) bool { return l.countsUnsigned(&all[i], s, order[i].bundle, moves) })
	l.work.merged = emptied(order)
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
		l.barOverreach(b)
	}
	if u.skipped {
		l.reportSkipped(u.bundles)
	}
}

// noteCarried notes that a session's last frame has come through the gateway that it has named.
func (l *Ledger) noteCarried(f, bundle *wire.Frame) {
	if s := l.hinted(&f.Session); s != nil && s.part != nil && s.astray && *s.via == bundle.Session && s.stamp.Digest == f.Digest() {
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

// merged is a frame, with the bundle that it is in. With its send time and place at hand, sorting seldom has to look at it.
type merged struct {
	sent          int64
	place         int
	frame, bundle *wire.Frame
}

// merge sorts frames together with those in the bundles. Among equals the former come first, and then each bundle's in turn.
// It leaves out an unsigned frame whose operations need a signature.
func (l *Ledger) merge(rules uint16, frames []wire.Frame, bundles []*wire.Frame) []merged {
	order := l.work.merged
	for i := range frames {
		order = append(order, merged{frames[i].Sent, len(order), &frames[i], nil})
	}
	for _, b := range bundles {
		for i := range b.Bundled {
			if f := &b.Bundled[i]; !f.Unsigned() || l.harmless(rules, f.Ops) {
				order = append(order, merged{f.Sent, len(order), f, b})
			}
		}
	}
	slices.SortFunc(order, func(a, b merged) int {
		if a.sent != b.sent {
			return cmp.Compare(a.sent, b.sent)
		}
		return cmp.Or(a.frame.Compare(b.frame), a.place-b.place)
	})
	return order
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

// wayThrough gives a gateway's sessions one copy of its id, which so stays in the cache.
func (l *Ledger) wayThrough(gateway wire.SessionID) way {
	const mostVias = 1024 // any frame can name anything
	if gateway == (wire.SessionID{}) {
		return way{}
	}
	if l.vias == nil || len(l.vias) >= mostVias {
		l.vias = map[wire.SessionID]*wire.SessionID{}
	}
	if l.vias[gateway] == nil {
		l.vias[gateway] = new(gateway)
	}
	return way{via: l.vias[gateway]}
}

func (it *item) codeVia(c *codec.Coder) {
	s := it.session
	if c.Require(s != nil, "gateway without a session"); s == nil {
		return
	}
	if !c.Reading() {
		s.via.Code(c)
		return
	}
	var gateway wire.SessionID
	gateway.Code(c)
	s.way = it.l.wayThrough(gateway)
}
