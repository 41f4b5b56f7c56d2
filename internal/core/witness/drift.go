package witness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file compares the rate of the witness's clock with its peers', for a warning. A certificate has its signers'
// times for a batch, and the witness has its own, so that needs no message.

const (
	// MaxDrift is how far two clocks' rates may differ without a warning.
	MaxDrift = 0.01
	// A peer's rate is measured over this many spans, each of driftSpan or more.
	driftSpans = 8
)

// drift follows one batch at a time, from when the witness saw it until the log has its certificate.
type drift struct {
	batch wire.Position
	seen  int64
	peers map[uint8]*peerClock
}

type peerClock struct {
	ours, theirs int64         // the two times for the last batch that was compared
	at           time.Duration // when that was
	gains        []float64     // the share by which it gained on ours in each span
}

// compareClocks is given every batch that enters the log.
func (w *Witness) compareClocks(b *pending) {
	d, s := &w.drift, b.Parsed.Settles
	if s == nil || s.Position.Index < d.batch.Index {
		return
	}
	for _, signer := range s.Certificate.Signers {
		if s.Position == d.batch && d.seen != 0 && signer.Seen != 0 && int(signer.Witness) != w.me {
			d.compare(signer, w.now)
		}
	}
	d.batch, d.seen = b.Position, b.Seen
	if b.came == 0 || w.lag.worst[0] > spareWithin/2 { // a witness that falls ever further behind would take its own clock for fast
		d.seen = 0
	}
}

func (d *drift) compare(signer wire.Countersignature, now time.Duration) {
	if d.peers == nil {
		d.peers = map[uint8]*peerClock{}
	}
	p := d.peers[signer.Witness]
	switch {
	case p == nil || now-p.at > driftKept:
		p = new(peerClock)
		d.peers[signer.Witness] = p
	case now-p.at < driftSpan:
		return
	case d.seen > p.ours:
		p.gains = append(p.gains[max(0, len(p.gains)+1-driftSpans):], float64(signer.Seen-p.theirs)/float64(d.seen-p.ours)-1)
	}
	p.ours, p.theirs, p.at = d.seen, signer.Seen, now
}

// steady is the gain that every span shows. A step of either clock, or a late batch, changes only one or two.
func (p *peerClock) steady() float64 {
	if slices.Min(p.gains) < 0 && slices.Max(p.gains) > 0 {
		return 0
	}
	return slices.MinFunc(p.gains, func(a, b float64) int { return cmp.Compare(math.Abs(a), math.Abs(b)) })
}

// clockGains gives the share by which each peer's clock gains on this one, for those that have lately signed certificates.
func (w *Witness) clockGains() map[string]float64 {
	gains := map[string]float64{}
	for n, p := range w.drift.peers {
		if len(p.gains) == driftSpans && w.now-p.at <= driftKept {
			gains[w.shard.Witnesses[n].Name] = p.steady()
		}
	}
	return gains
}

// Drift is the largest of the ClockGains, either way.
func (s *Status) Drift() (most float64) {
	for _, gain := range s.ClockGains {
		most = max(most, math.Abs(gain))
	}
	return most
}
