package vectors

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// delay is signed by witness 3 after the edits.
func delay(charge evidence.Charge, edits ...func(*evidence.Delay)) *evidence.Delay {
	e := evidence.Delay{Accusation: accusationOf(charge), Witness: 3, Particulars: particulars()}
	if charge <= evidence.WithheldFrame {
		e.Offer = offer(frame(4, now))
	}
	e = with(e, edits...)
	b := encode(&e)
	e.Signature = x.Witness(3).Key.Sign(digest("delay", id, b[:len(b)-64]))
	return &e
}

func offer(f wire.Frame) *evidence.Offer {
	return &evidence.Offer{Opener: opener.Opener(), Frame: f.Excerpt(), At: now, FirstPassed: 2, Lead: 40 * time.Millisecond}
}

func delays() []piece {
	recorded := func(name string, e *evidence.Delay, magnitude byte) piece {
		var key sig.PublicKey
		if e.Offer != nil {
			key = worker.Credential.Key
		}
		v := accuse(e.Accusation.Charge.Kind(), e.Accusation, e.Header, string(e.Record), append(key[:], 3, magnitude)...)
		v.Signers = []string{cluster.NodeName(cluster.Witness, 3)}
		return piece{name, "main", evidence.Encode(x.File, e), v, ""}
	}
	const charge = evidence.HeldWrite
	lasting := func(d time.Duration) *evidence.Delay { return delay(charge, func(e *evidence.Delay) { e.Delay = d }) }
	all := []piece{
		recorded("of a first frame", delay(charge, func(e *evidence.Delay) { e.Offer, e.Number = offer(opener), 1 }), 7),
		recorded("just under 1 ms", lasting(time.Millisecond-1), 0),
		recorded("just under 64 ms", lasting(64*time.Millisecond-1), 6),
		recorded("64 ms", lasting(64*time.Millisecond), 7),
		recorded("without a header", delay(evidence.WithheldExpiry, func(e *evidence.Delay) { e.Header = nil }), 7),
		fails("a delay below zero", lasting(-1), "malformed"),
		fails("charge 47", delay(47), "malformed"),
		fails("charge 53", delay(53), "malformed"),
		fails("charge 55", delay(55), "malformed"),
		recorded("unknown-set", delay(evidence.UnknownSet), 7),
		fails("a write without its offer", delay(charge, func(e *evidence.Delay) { e.Offer = nil }), "malformed"),
		fails("an expiry with an offer", delay(evidence.WithheldExpiry, func(e *evidence.Delay) { e.Offer = offer(opener) }), "malformed"),
		fails("in another witness's name", delay(charge, func(e *evidence.Delay) { e.Witness = 2 }), "unsigned"),
		fails("an unknown witness", delay(charge, func(e *evidence.Delay) { e.Witness = 5 }), "unsigned"),
		fails("an altered time", new(with(*delay(charge), func(e *evidence.Delay) { e.Offer.At++ })), "unsigned"),
		fails("another key", delay(charge, func(e *evidence.Delay) { e.Offer.Opener.Key = stranger.Key }), "unsigned"),
		fails("another session's frame", delay(charge, func(e *evidence.Delay) { e.Offer, e.Number = offer(stranger), 1 }), "unsigned"),
		fails("another number", delay(charge, func(e *evidence.Delay) { e.Number++ }), "unsigned"),
		fails("another shard's frame", delay(charge, func(e *evidence.Delay) { e.Offer.Frame.Head.Shard++ }), "unsigned"),
		fails("an accused who is no coordinator", delay(charge, func(e *evidence.Delay) { e.Header, e.Accusation.Accused = nil, outsider.Public() }), "stranger"),
		fails("a shard that does not exist", delay(evidence.WithheldExpiry, func(e *evidence.Delay) { e.Header, e.Accusation.Shard = nil, 2 }), "unsigned"),
	}
	bundle := func(accused sig.PublicKey) *evidence.Delay {
		return delay(evidence.FalseBundle, func(e *evidence.Delay) { e.Header, e.Accusation.Accused = nil, accused })
	}
	all = append(all, recorded("a false bundle", bundle(worker.Credential.Key), 7), fails("another key's bundle", bundle(outsider.Public()), "unsigned"))
	for charge := evidence.HeldWrite; charge <= evidence.WithheldRoom; charge++ {
		all = append(all, recorded(charge.String(), delay(charge), 7))
	}
	for _, u := range unfitParticulars {
		all = append(all, fails(u.name, delay(charge, func(e *evidence.Delay) { e.Header = &u.header }), "unsigned"))
	}
	return all
}
