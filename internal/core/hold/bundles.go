package hold

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A gateway's bundle holds batches whatever is in it. It is offered by its name, and whole only if the leader asks, puts later frames
// ahead of it, or has just sat on another. Blame counts from the whole offer, and only once the frames in it are known to be signed. A gateway could otherwise frame the leader.

// ofGateway is true of bundles, and of the empty frames with which a gateway asks the witnesses for a certificate. Writes wait for those.
func (o *relay) ofGateway() bool { return o.session.client.Role == cluster.Gateway }

// stampable reports whether a leader could take a frame whose own signature is true.
func (o *relay) stampable() bool { return !o.IsBundle() || o.sound }

// noteSound takes a stored batch's word for the bundles in it, until it is undone.
func (r *Rule) noteSound(frames []wire.Frame) {
	for i := range frames {
		if f := &frames[i]; f.IsBundle() {
			for _, s := range r.sessions[f.Session] {
				if o := s.at(f.Number); o != nil && o.Digest() == f.Digest() {
					o.sound = true
				}
			}
		}
	}
}

// inspect checks the frames in the oldest bundle that the leader is slow to take, beside the witness. Nearly all are stamped before that.
// It spares those that a batch has brought, or a witness that is behind would fall further behind.
func (r *Rule) inspect(now time.Duration) {
	if r.inspecting || len(r.open) == 0 || now-r.open[0].first < resendAfter {
		return
	}
	i := slices.IndexFunc(r.open, func(o *relay) bool {
		return o.open && !o.stampable() && o.Number > o.session.brought && now-o.first >= resendAfter
	})
	if i < 0 {
		return
	}
	o, sound, altered := r.open[i], false, false
	file, shard, bundled := r.file, r.shard, o.Bundled
	r.inspecting = true
	r.witness.Go(func() {
		sound = verify.Bundled(file, shard, bundled) == nil
		altered = !sound && slices.ContainsFunc(bundled, falselySigned)
	}, func() {
		if altered && o.ofGateway() {
			r.witness.Record(evidence.FalseBundle, evidence.Particulars{Session: o.Session, Number: o.Number},
				&evidence.Offer{Opener: o.session.opener, Frame: o.Excerpt(), At: r.witness.Wall()})
		}
		if r.inspecting, o.sound = false, sound; !sound {
			r.forged(o.session)
			r.sweep()
		}
	})
}

// falselySigned ignores a frame's enrolment, which an honest gateway may have checked under another cluster file.
func falselySigned(f wire.Frame) bool {
	s := f.Statement()
	return !f.Unsigned() && !sig.Verify(s.Key, s.Digest, s.Signature)
}

// noteSlowBundle is given each offer that has held batches, as the log accepts its frame.
func (r *Rule) noteSlowBundle(o *relay) {
	if now := r.witness.Now(); o.IsBundle() && !o.named && o.passed.last != nil && now-o.since > resendAfter {
		r.records.waryUntil = now + Patience
	}
}

// wary reports whether the leader has lately gone on without a bundle that it was sent whole. Bundles are then offered whole and at once,
// while that takes few bytes. The log can show that the leader had an offer only by a countersignature that followed it within the tolerance.
func (r *Rule) wary() bool {
	return r.records.waryUntil != 0 && r.bytes < core.LongFrame && r.witness.Now() < r.records.waryUntil
}
