package vectors

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sent is d as the leader signs it after the edits, together with another delivery.
func sent(d wire.Delivery, edits ...func(*wire.Delivery)) wire.Delivery {
	return sentBy(leader, with(d, edits...))
}

// sentBy signs as the releases up to 0.5.0 did.
func sentBy(key *sig.PrivateKey, d wire.Delivery) wire.Delivery {
	d = sentNowBy(key, d)
	d.Signature = key.Sign(d.EarlierDigest(id))
	return d
}

func sentNowBy(key *sig.PrivateKey, d wire.Delivery) wire.Delivery {
	wire.SignDeliveries(id, key, []*wire.Delivery{{}, &d})
	return d
}

// answering is a receipt with one answer, in a batch under some rules.
func answering(answer wire.Answer, rules uint16) wire.Delivery {
	return sent(deliver(partOf(with(busy, func(it *wire.Item) { it.Answer = answer }))), func(d *wire.Delivery) {
		d.Header.Rules, d.Certificate = rules, wire.Certificate{}
		d.Header = signedBy(leader, d.Header)
	})
}

func deliveries() []piece {
	lie := func(name string, d wire.Delivery, charge evidence.Charge, record string) piece {
		return proves(name, &evidence.BadDelivery{Delivery: d}, d.Header, charge, record)
	}
	void := func(name string, d wire.Delivery, failure string) piece {
		return fails(name, &evidence.BadDelivery{Delivery: d}, failure)
	}
	of := func(items ...wire.Item) wire.Delivery { return deliver(partOf(items...)) }
	receipt := func(d *wire.Delivery) { d.Certificate = wire.Certificate{} }
	fewer := func(d *wire.Delivery) { d.Certificate = certify(d.Header, epoch, 0) }
	truncated := func(d *wire.Delivery) { d.Parts[0] = d.Parts[0][:len(d.Parts[0])-1] }
	start, other := partOf(taken), named("account/8", reader)
	astray := func(edit func(*wire.Stamp)) wire.Delivery {
		return sent(deliver(start, with(start.then(other), func(p *part) { edit(&p.stamp) })))
	}
	all := []piece{
		void("an honest delivery", sent(of(taken)), "no-cheat"),
		void("honest jobs that find one value", sent(of(read, applied, read)), "no-cheat"),
		void("an honest receipt", sent(of(with(written, func(it *wire.Item) { it.Kind = lock.Queued })), receipt), "no-cheat"),
		void("honest parts, with values left out", sent(deliver(start, start.then(taken, busy, written, other, named("new", first), reader))), "no-cheat"),
		void("honest, with a garbled signature on the header", sent(of(taken), func(d *wire.Delivery) { d.Header.Signature[40] ^= 1 }), "no-cheat"),
		void("honest, with a countersignature that only ZIP-215 accepts", sent(of(taken), func(d *wire.Delivery) {
			s := &d.Certificate.Signers[0]
			s.Signature = signOddly(x.Witness(0).Key, s.Digest(id, epoch, d.Header.Digest(id)))
		}), "no-cheat"),
		void("honest, checked with a newer file", sent(of(taken)), "no-cheat").in("newer"),
		void("a value altered after signing", with(sent(of(taken)), func(d *wire.Delivery) { d.Parts = of(stale).Parts }), "unsigned"),
		void("signers dropped after signing", with(sent(of(taken)), fewer), "unsigned"),
		void("another honest delivery's header", with(sent(of(taken)), func(d *wire.Delivery) { d.Header = of(reader).Header }), "unsigned"),
		void("a witness's, which has no signature", with(of(taken), fewer), "unsigned"),
		void("signed by the other coordinator", sentBy(standby, of(stale)), "unsigned"),
		void("no coordinator's", sentBy(outsider, with(of(stale), func(d *wire.Delivery) { d.Header = ledBy(outsider, d.Header) })), "unsigned"),
		void("a shard that does not exist", sent(of(stale), func(d *wire.Delivery) { d.Header.Shard = 2 }), "stranger"),

		lie("no part", sent(of(taken), func(d *wire.Delivery) { d.Parts = nil }), evidence.FalseDelivery, ""),
		lie("a part cut short", sent(of(taken, written), truncated), evidence.FalseDelivery, ""),
		lie("a part cut short, before a whole one", sent(deliver(start, start.then(busy, other)), truncated), evidence.FalseDelivery, "account/8"),
		lie("an unknown answer", sent(of(with(busy, func(it *wire.Item) { it.Answer = 255 }))), evidence.FalseDelivery, ""),
		lie("an answer of rules 3, under rules 2", answering(wire.CalledOff, 2), evidence.FalseDelivery, ""),
		void("an answer of rules 3", answering(wire.Forgotten, 3), "no-cheat"),
		lie("an answer beyond those of rules 3", answering(99, 3), evidence.FalseDelivery, ""),
		lie("a part that skips a number", astray(func(s *wire.Stamp) { s.Seq++ }), evidence.FalseDelivery, record),
		lie("a part with another before it", astray(func(s *wire.Stamp) { s.Prev[0] ^= 1 }), evidence.FalseDelivery, record),
		lie("a part of another session", astray(func(s *wire.Stamp) { s.Session = stranger.Session }), evidence.FalseDelivery, record),
		lie("a part under another root, which comes before its false grant", sent(of(taken), func(d *wire.Delivery) { d.Parts = of(jumper).Parts }), evidence.FalseDelivery, record),
		lie("a send time that falls", sent(of(with(taken, func(it *wire.Item) { it.After.LatestSend = -1 }))), evidence.FalseDelivery, ""),
		lie("a send time that rises without a request", sent(of(with(waited, func(it *wire.Item) { it.After.LatestSend++ }))), evidence.FalseDelivery, ""),
		lie("a value shared with a record never written", sent(of(taken, holding(taken.Content, first))), evidence.StaleValue, record),
		void("honest, with nine groups of leaves", sent(of(slices.Repeat([]wire.Item{busy}, 65)...)), "no-cheat"),
		lie("a false grant in a receipt", sent(of(jumper), receipt), evidence.JumpedQueue, record),
		lie("a false grant in an earlier part", sent(deliver(partOf(jumper), partOf(jumper).then())), evidence.JumpedQueue, record),
		lie("the first fault counts", sent(of(taken, named("\xff", jumper), stale), fewer), evidence.JumpedQueue, "\xff"),
		lie("a stale value, checked with a newer file", sent(of(stale)), evidence.StaleValue, record).in("newer"),
		lie("a false certificate, checked with a newer file", sent(of(taken), fewer), evidence.FalseCertificate, record).in("newer"),
		lie("a false certificate over no grant", sent(of(busy, written), fewer), evidence.FalseCertificate, ""),
	}
	for _, g := range falseGrants {
		all = append(all, lie(g.name, sent(of(g.Item), receipt), grantCharge[g.failure], record))
	}
	for _, c := range falseCertificates {
		d := sent(of(written, taken), func(d *wire.Delivery) { d.Certificate = c.of(d.Header) })
		all = append(all, lie("a certificate with "+c.name, d, evidence.FalseCertificate, record))
	}
	return all
}
