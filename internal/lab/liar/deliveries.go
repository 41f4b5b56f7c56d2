package liar

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file leave the log honest, and lie only to workers.

// fate is what a cheat has done with its copy of a certified delivery.
type fate int

const (
	untouched fate = iota
	altered        // to be signed again
	disowned       // altered, under a signature that no longer fits
	dropped
)

func (l *liar) tampered(honest *wire.Delivery, tamper func(*liar, *wire.Delivery) fate) wire.Message {
	if len(honest.Certificate.Signers) == 0 {
		return honest
	}
	d := *honest
	d.Parts, d.Certificate.Signers = slices.Clone(d.Parts), slices.Clone(d.Certificate.Signers)
	result := tamper(l, &d)
	if result == untouched {
		return honest
	}
	l.lie()
	switch result {
	case altered:
		wire.SignDeliveries(l.file.ID, l.honest.Member.Key, []*wire.Delivery{&d})
	case dropped:
		return nil
	}
	return &d
}

// tamperedBulk gives each delivery a bulk of its own, since those in one must have the same certificate.
func (l *liar) tamperedBulk(honest *wire.Bulk, tamper func(*liar, *wire.Delivery) fate) (bulks []wire.Message) {
	for _, d := range honest.Deliveries {
		d.Fill()
		wire.SignDeliveries(l.file.ID, l.honest.Member.Key, []*wire.Delivery{d})
		if d, kept := l.tampered(d, tamper).(*wire.Delivery); kept {
			bulks = append(bulks, &wire.Bulk{Deliveries: []*wire.Delivery{d}})
		}
	}
	return bulks
}

// inPart lets edit rewrite the delivery's last part.
func inPart(edit func(*liar, *part) bool) func(*liar, *wire.Delivery) fate {
	return func(l *liar, d *wire.Delivery) fate {
		last := &d.Parts[len(d.Parts)-1]
		if p := parse(*last); edit(l, p) {
			if b, _ := p.encode(); !bytes.Equal(b, *last) {
				*last = b
				return altered
			}
		}
		return untouched
	}
}

// recall lets use swap in something of an earlier grant of the same record.
func (l *liar) recall(p *part, session wire.SessionID, use func(it *item, old item) bool) bool {
	const maxRecalled = 1 << 16
	if l.notes.grants == nil || len(l.notes.grants) > maxRecalled {
		l.notes.grants = map[grantee]item{}
	}
	for i := range p.items {
		if it := &p.items[i]; it.Kind.Grants() {
			key := grantee{session, string(it.Name)}
			if old, ok := l.notes.grants[key]; ok && use(it, old) {
				return true
			}
			l.notes.grants[key] = *it
		}
	}
	return false
}

func staleValue(l *liar, p *part) bool {
	return l.recall(p, wire.SessionID{}, func(it *item, old item) bool {
		stale := old.After.Version < it.After.Version
		if stale {
			it.Content = old.Content
		}
		return stale
	})
}

// spoilLarge lies only in replies whose proof is costly to hand on.
var spoilLarge = &Cheat{Name: "spoil-large-replies", delivery: inPart(func(_ *liar, p *part) bool {
	i := slices.IndexFunc(p.items, func(it item) bool { return len(it.Value) == wire.MaxValue })
	if i >= 0 {
		p.items[i].Value = make([]byte, wire.MaxValue)
	}
	return i >= 0
})}

func replayGrant(l *liar, p *part) bool {
	return l.recall(p, p.Session, func(it *item, old item) bool {
		earlier := old.Op != it.Op
		if earlier {
			*it = old
		}
		return earlier
	})
}

func hideExpiry(_ *liar, p *part) bool {
	n := len(p.items)
	p.items = slices.DeleteFunc(p.items, func(it item) bool { return it.Kind == lock.Expired })
	if len(p.items) < n {
		p.Generation--
	}
	return len(p.items) < n
}

func unsignedLie(l *liar, d *wire.Delivery) fate {
	if !l.lied && inPart(staleValue)(l, d) == altered {
		return disowned
	}
	return untouched
}

func keepBack(l *liar, d *wire.Delivery) fate {
	if p := must(wire.ParsePart(d.Parts[0])); !l.lied && slices.ContainsFunc(p.Items(), func(it wire.Item) bool { return it.Kind == lock.Queued }) {
		return dropped
	}
	return untouched
}

func certificate(forge func(*liar, *wire.Delivery, *wire.Certificate)) func(*liar, *wire.Delivery) fate {
	return func(l *liar, d *wire.Delivery) fate {
		forge(l, d, &d.Certificate)
		return altered
	}
}

// signAs replaces every countersignature by one that is right in all but its key and cluster.
func signAs(d *wire.Delivery, id sig.Hash, key func(witness int) *sig.PrivateKey) {
	for i := range d.Certificate.Signers {
		s := &d.Certificate.Signers[i]
		s.Signature = key(int(s.Witness)).Sign(s.Digest(id, d.Certificate.Epoch, d.Header.Digest(id)))
	}
}

func falseSigners(l *liar, d *wire.Delivery, _ *wire.Certificate) {
	signAs(d, l.file.ID, func(int) *sig.PrivateKey { return l.honest.Member.Key })
}

func falseVersion(l *liar, d *wire.Delivery, c *wire.Certificate) {
	d.Header.FileVersion--
	d.Header.Signature = l.honest.Member.Key.Sign(d.Header.Digest(l.file.ID))
	falseSigners(l, d, c)
}

func otherCluster(l *liar, d *wire.Delivery, _ *wire.Certificate) {
	other := cluster.Generate(^uint64(0), l.witnesses(), 1, 1)
	signAs(d, other.File.ID, func(n int) *sig.PrivateKey { return other.Witness(n).Key })
}

func fewSigners(_ *liar, _ *wire.Delivery, c *wire.Certificate)     { c.Signers = c.Signers[1:] }
func repeatedSigner(_ *liar, _ *wire.Delivery, c *wire.Certificate) { c.Signers[1] = c.Signers[0] }

// otherEpoch names an epoch in which the signers did not sign. A certificate
// has one field for all their epochs, so that is how a mixture looks.
func otherEpoch(_ *liar, _ *wire.Delivery, c *wire.Certificate) { c.Epoch++ }

func otherShard(l *liar, d *wire.Delivery) fate {
	_, abroad := l.plan.loot.get()
	if abroad.certificate == nil {
		return untouched
	}
	d.Certificate = *abroad.certificate
	return altered
}
