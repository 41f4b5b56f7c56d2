package vectors

import (
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// signedPart puts a chain of parts under a header with the given index.
func signedPart(index uint64, parts ...part) evidence.SignedPart {
	d := deliver(parts...)
	d.Header.Index = index
	s := evidence.SignedPart{Path: d.Path, Header: signedBy(leader, d.Header)}
	for _, p := range parts {
		s.Hops = append(s.Hops, wire.Hop{Stamp: p.stamp, Root: p.root()})
	}
	return s
}

func falseReceipts() []piece {
	truth, lie := partOf(taken), partOf(reader)
	a, b := signedPart(9, truth), signedPart(500, lie)
	proved := func(name string, a, b evidence.SignedPart) piece {
		e := evidence.NewTwoParts(a, b)
		return proves(name, e, e.First.Header, evidence.FalseReceipt, "")
	}
	void := func(name string, b evidence.SignedPart, failure string) piece {
		return fails(name, evidence.NewTwoParts(a, b), failure)
	}
	resigned := func(edit func(*wire.Header)) evidence.SignedPart {
		return with(b, func(s *evidence.SignedPart) { s.Header = signedBy(leader, with(s.Header, edit)) })
	}
	stamped := func(edit func(*wire.Stamp)) evidence.SignedPart {
		return signedPart(500, with(lie, func(p *part) { edit(&p.stamp) }))
	}
	outside := func(s *evidence.SignedPart) { s.Header = ledBy(outsider, s.Header) }
	pair := evidence.NewTwoParts(a, b)
	return []piece{
		proved("under a later index", a, b),
		proved("under one index", a, signedPart(9, lie)),
		proved("each behind later parts", signedPart(11, truth, truth.then(busy)), signedPart(500, lie, lie.then(), lie.then().then(taken))),
		proved("only the stamps differ", a, signedPart(500, with(truth, func(p *part) { p.stamp.Prev[0] ^= 1 }))),
		proved("checked with a newer file", a, b).in("newer"),
		void("one part under two headers", signedPart(10, truth, truth.then()), "no-cheat"),
		void("two places", stamped(func(s *wire.Stamp) { s.Seq++ }), "no-cheat"),
		void("two sessions", stamped(func(s *wire.Stamp) { s.Session = stranger.Session }), "no-cheat"),
		void("two epochs", resigned(func(h *wire.Header) { h.Epoch++ }), "no-cheat"),
		void("two shards", resigned(func(h *wire.Header) { h.Shard++ }), "no-cheat"),
		void("two leaders", with(b, func(s *evidence.SignedPart) { s.Header = ledBy(standby, s.Header) }), "no-cheat"),
		fails("the wrong order", &evidence.TwoParts{First: pair.Second, Second: pair.First}, "no-cheat"),
		void("an altered header", with(b, func(s *evidence.SignedPart) { s.Header.Index++ }), "unsigned"),
		fails("the other header altered", evidence.NewTwoParts(with(a, func(s *evidence.SignedPart) { s.Header.Index++ }), b), "unsigned"),
		void("a part that is not under the root", with(b, func(s *evidence.SignedPart) { s.Header = a.Header }), "unsigned"),
		void("a later part that continues another", signedPart(10, lie, truth.then()), "unsigned"),
		fails("no coordinator's", evidence.NewTwoParts(with(a, outside), with(b, outside)), "unsigned"),
		fails("no part", &evidence.TwoParts{First: a, Second: evidence.SignedPart{Header: b.Header}}, "malformed"),
		fails("a stale commit's answer", &evidence.BadDelivery{Delivery: answering(wire.Stale, 3)}, "no-cheat"),
		badBatch("a frame's record comes after its commit-if", batch(wire.Body{Frames: []wire.Frame{
			frame(2, now),
			frame(3, now-1, wire.Op{Verb: wire.CommitIf, Number: 1, Hash: label("basis"), Writes: []wire.Write{{Value: []byte("1")}}}, acquire(record)),
		}}), evidence.Reordered, record),
	}
}
