package sim

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// watchEvidence checks every piece on its way to a witness: it must verify, and
// no proof may name a coordinator that only crashed or stalled (P7).
func (r *run) watchEvidence() {
	seen := map[string]bool{}
	r.Tap(func(p *Packet) {
		r.noteSignatures(p)
		if Is[*wire.Offers](p) {
			r.counts["offers"]++
		}
		m, ok := p.Message.(*wire.Evidence)
		if !ok || seen[string(m.Piece)] {
			return
		}
		seen[string(m.Piece)] = true
		v, err := evidence.Check(r.FileOf(0), m.Piece)
		switch {
		case err != nil:
			r.Failf("%s sent evidence that does not verify: %w", p.From, err)
		case v.Kind == evidence.KindProof && (r.faults.cheat == nil || v.Coordinator != r.faults.cheat.Name):
			r.Failf("P7: %s is honest, but %s holds a proof: %s", v.Coordinator, p.From, v.Summary)
		default:
			r.counts["evidence: "+string(v.Kind)]++
		}
	})
}

// forged is what a run knows of false signatures on frames.
type forged struct {
	last    *wire.Batch
	batches []wire.Header // that the cheat has sent with one
}

func (r *run) noteSignatures(p *Packet) {
	b, ok := p.Message.(*wire.Batch)
	if !ok || p.From.Load == nil || b == r.forged.last || b.Header.Shard != p.Shard {
		return
	}
	r.forged.last = b
	if body, err := verify.Body(b); err == nil && verify.AllFrames(r.File, b.Header.Shard, body.Frames) != nil {
		r.forged.batches = append(r.forged.batches, b.Header)
	}
}

// checkForged demands that every witness has a proof if a false signature was certified, whatever befell them afterwards.
func (r *run) checkForged() {
	for _, h := range r.forged.batches {
		if !r.IsCertified(h.Shard, h.Position(r.File.ID)) {
			continue
		}
		r.counts["false signatures certified"]++
		for _, n := range r.Witnesses {
			if n.Up() && !slices.ContainsFunc(n.Witness(h.Shard).Evidence(), func(v *evidence.Verdict) bool { return v.Charge == evidence.ForgedFrame }) {
				r.Failf("P4: batch %d is certified with a false signature, and %s has no proof", h.Index, n)
			}
		}
	}
}
