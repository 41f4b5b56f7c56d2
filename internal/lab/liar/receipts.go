package liar

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file lie in the receipts on which Update runs its function.
var (
	// FalseReceipt gives every receipt false values.
	FalseReceipt = &Cheat{
		Name: "false-receipt", Does: "has Update run on false values, under a header that forks no batch yet",
		Charge: evidence.FalseReceipt, Needs: Updates, says: falseReceipt,
	}
	falseReceiptUnsigned = &Cheat{
		Name: "false-receipt-spoilt-header", Does: "has Update run on false values, and spoils its signature on the true ones",
		Charge: evidence.FalseReceipt, Needs: Updates, says: falseReceipt, delivery: spoilHeader,
	}
)

func falseReceipt(l *liar, to core.Peer, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Receipt:
		l.Env.Send(to, (*wire.Receipt)(l.falsified(wire.Delivery(*m))))
	case *wire.Bulk:
		if len(m.Deliveries[0].Certificate.Signers) > 0 {
			return false
		}
		for _, d := range m.Deliveries {
			l.Env.Send(to, &wire.Bulk{Deliveries: []*wire.Delivery{l.falsified(*d)}})
		}
	default:
		return false
	}
	l.lie()
	return true
}

// falsified returns a receipt that passes all its checks. Each record that it grants has another value, and each Once id is free.
func (l *liar) falsified(d wire.Delivery) *wire.Delivery {
	d.Fill()
	d.Parts = slices.Clone(d.Parts)
	last := &d.Parts[len(d.Parts)-1]
	p := parse(*last)
	for i := range p.items {
		it := &p.items[i]
		if !it.Kind.Grants() || it.Kind.Passes() {
			continue
		}
		before := &it.Predecessor.After
		if wire.IsOnce(it.Name) {
			it.Content, before.Version = wire.Content{Name: it.Name}, 0
		} else {
			it.HasValue, it.Value, before.Version = true, append([]byte("9"), it.Value...), max(before.Version, 1)
		}
		before.Floor, it.After.Floor, before.Content = 0, 0, it.Content.Hash()
		it.Prev, it.After.Content, it.After.Version = it.Predecessor.Hash(), before.Content, before.Version
	}
	*last, d.Header.Root = p.encode()
	d.Path, d.Header.Index = nil, d.Header.Index+1<<32
	d.Header.Signature = l.honest.Member.Key.Sign(d.Header.Digest(l.file.ID))
	wire.SignDeliveries(l.file.ID, l.honest.Member.Key, []*wire.Delivery{&d})
	return &d
}

func spoilHeader(l *liar, d *wire.Delivery) fate {
	if !l.lied {
		return untouched
	}
	d.Header.Signature[0] ^= 1
	return altered
}
