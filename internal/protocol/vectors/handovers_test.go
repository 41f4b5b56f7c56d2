package vectors

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// stopFor is the main cluster's hand-over to a file. Nobody signs its view changes, since only its certificate is checked.
func stopFor(shard uint16, next *cluster.File, edits ...func(*wire.HandOver)) wire.HandOver {
	h := wire.HandOver{File: must(next.Marshal())}
	for n := range uint8(3) {
		h.ViewChanges = append(h.ViewChanges, wire.ViewChange{Shard: shard, Epoch: epoch, Witness: n, Order: &wire.Naming{File: next.Digest()}})
	}
	h = with(h, edits...)
	h.Header = header(func(header *wire.Header) { header.Shard, header.Body = shard, h.Body().Hash() })
	h.Certificate = certified(h.Header)
	return h
}

func TestHandOvers(t *testing.T) {
	type vector struct {
		Name    string    `json:"name"`
		Cluster string    `json:"cluster"`
		Shard   uint16    `json:"shard"`
		Bytes   hexed     `json:"bytes"`
		Digest  *sig.Hash `json:"digest,omitempty"`
		Failure string    `json:"failure,omitempty"`
	}
	var cases []vector
	try := func(name string, shard uint16, h wire.HandOver, want *cluster.File) {
		v := vector{name, "main", shard, encode(&h), nil, "hand-over"}
		next, err := verify.HandOver(x.File, shard, &h)
		if want != nil {
			v.Digest, v.Failure = new(want.Digest()), ""
		}
		if want == nil && !errors.Is(err, verify.ErrHandOver) || want != nil && (err != nil || next.Digest() != want.Digest()) {
			t.Errorf("%s: %v", name, err)
		}
		cases = append(cases, v)
	}
	good := stopFor(0, replaced.File)
	try("the next file", 0, good, replaced.File)
	try("a later shard goes past a file", 1, stopFor(1, changed.File), changed.File)
	try("the first shard goes past a file", 0, stopFor(0, changed.File), nil)
	try("another shard's", 1, good, nil)
	try("another order of the owner's", 0, with(good, func(h *wire.HandOver) { h.File = must(raised.File.Marshal()) }), nil)
	try("the file that is trusted", 0, stopFor(0, x.File), nil)
	try("a file that does not parse", 0, with(good, func(h *wire.HandOver) { h.File = h.File[1:] }), nil)
	try("other view changes than the batch has", 0, with(good, func(h *wire.HandOver) { h.ViewChanges = h.ViewChanges[:2] }), nil)
	try("no view change", 0, stopFor(0, replaced.File, func(h *wire.HandOver) { h.ViewChanges = nil }), nil)
	try("a view change that names no order", 0, stopFor(0, replaced.File, func(h *wire.HandOver) { h.ViewChanges[1].Order = nil }), nil)
	try("view changes that name two orders", 0, stopFor(0, replaced.File, func(h *wire.HandOver) { h.ViewChanges[0].Order.File = raised.File.Digest() }), nil)
	byNewSet := clipped{Place: wire.Place{Header: good.Header}}.in(cluster.FirstEpoch(replaced.File.Set()) + 1)
	try("certified by the witnesses that it brings", 0, with(good, func(h *wire.HandOver) { h.Header, h.Certificate = byNewSet.Header, byNewSet.Certificate }), nil)
	for _, f := range falseCertificates {
		try(f.name, 0, with(good, func(h *wire.HandOver) { h.Certificate = f.of(h.Header) }), nil)
	}
	publish(t, "handovers.json", cases)
}
