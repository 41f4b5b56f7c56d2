package liar

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// draft is a batch that the honest core has cut, taken apart to be rewritten.
// The ledger stays honest, and stands after the honest batch.
type draft struct {
	*liar
	honestBatch *wire.Batch
	header      wire.Header
	body        wire.Body
	parts       map[wire.SessionID]*part
	parcels     []wire.Parcel
}

// part is a session's part, with the unacknowledged ones before it.
type part struct {
	wire.Stamp
	items   []item
	earlier [][]byte
}

// item is one of a session's. In a draft, every entry has its content.
type item struct {
	wire.Item
	Session wire.SessionID
	verb    wire.Verb // of its request, if that is in the same draft
}

func parse(b []byte) *part {
	parsed := must(wire.ParsePart(b))
	p := &part{Stamp: parsed.Stamp}
	for _, it := range parsed.All {
		p.items = append(p.items, item{Item: *it, Session: p.Session})
	}
	return p
}

// notes is what the batches drafted so far have shown.
type notes struct {
	latest  map[wire.SessionID]*part
	tickets []item // that drew the tickets which may still be open
	// grants has the last grant of each record, to each session and to anybody (the zero session).
	grants  map[grantee]item
	settles *wire.Settlement // the last
}

type grantee struct {
	session wire.SessionID
	name    string
}

// must is for steps that fail only if the honest core is broken.
func must[T any](v T, err error) T {
	if err != nil {
		panic("liar: " + err.Error())
	}
	return v
}

func (l *liar) draft(b *wire.Batch) *draft {
	d := &draft{liar: l, honestBatch: b, header: b.Header}
	d.apply(*must(verify.Body(b)))
	if l.notes.latest == nil {
		l.notes.latest = map[wire.SessionID]*part{}
	}
	for _, p := range d.sorted() {
		honest := *p
		honest.items = slices.Clone(p.items)
		l.notes.latest[p.Session] = &honest
		for _, it := range p.items {
			if it.Kind.Draws() {
				l.notes.tickets = append(l.notes.tickets, it)
			}
		}
	}
	l.notes.tickets = slices.DeleteFunc(l.notes.tickets, func(e item) bool { return !d.open(&e) })
	return d
}

// apply makes the draft what the rules give for another body in the honest
// batch's place. It is false if the ledger refuses that body.
func (d *draft) apply(body wire.Body) bool {
	book := d.honest.Ledger
	book.Undo()
	defer func() { must(book.Replay(&d.honestBatch.Header, must(verify.Body(d.honestBatch)))) }()
	result, err := book.Extend(&body, func(*ledger.Result) (wire.Position, error) { return wire.Position{}, nil })
	if err != nil {
		return false
	}
	defer book.Undo()
	body.Grants = slices.Clone(result.Grants)
	d.body, d.parts, d.parcels = body, map[wire.SessionID]*part{}, result.Parcels
	names := map[wire.Entry][]byte{}
	for _, s := range book.Steps(nil) {
		names[s.Entry] = bytes.Clone(s.Name)
	}
	verbs := map[wire.Ref]wire.Verb{}
	for _, f := range wire.WithSigned(body.Frames) {
		for _, op := range slices.Backward(decode(f)) { // a release has its request's number
			verbs[wire.Ref{Session: f.Session, Op: op.Number}] = op.Verb
		}
	}
	for _, honest := range result.Parts {
		unacked := wire.Delivery{Ropes: honest.Unacked}
		unacked.Fill()
		last := len(unacked.Parts) - 1
		p := parse(unacked.Parts[last])
		for i := range p.items {
			it := &p.items[i]
			it.Name, it.verb = names[it.Entry], verbs[wire.Ref{Session: p.Session, Op: it.Op}]
		}
		p.earlier, d.parts[p.Session] = slices.Clip(unacked.Parts[:last]), p
	}
	return true
}

// withFrames is apply for the honest body with other frames.
func (d *draft) withFrames(frames []wire.Frame) bool {
	body := d.body
	body.Frames = frames
	return d.apply(body)
}

func (d *draft) sorted() []*part {
	parts := make([]*part, 0, len(d.parts))
	for _, id := range slices.SortedFunc(maps.Keys(d.parts), wire.SessionID.Compare) {
		parts = append(parts, d.parts[id])
	}
	return parts
}

// find returns the first item that satisfies f, or nil.
func (d *draft) find(f func(*item) bool) *item {
	for _, p := range d.sorted() {
		for i := range p.items {
			if f(&p.items[i]) {
				return &p.items[i]
			}
		}
	}
	return nil
}

func (d *draft) record(name []byte) *ledger.Record {
	r, _ := d.honest.Ledger.Record(name)
	return &r
}

func (d *draft) open(drawn *item) bool {
	if r := d.record(drawn.Name); r.After.Oldest != 0 {
		for t := range r.Tickets {
			if t.Number == drawn.Ticket {
				return true
			}
		}
	}
	return false
}

// ticket returns the entry that drew the oldest open ticket to satisfy f, or nil.
func (d *draft) ticket(f func(drawn *item, now *lock.Summary) bool) *item {
	for i := range d.notes.tickets {
		if e := &d.notes.tickets[i]; f(e, &d.record(e.Name).After) {
			return e
		}
	}
	return nil
}

// follow invents the entry in which a ticket takes a step after before.
func (d *draft) follow(before wire.Entry, drawn *item, kind lock.Kind) item {
	it := *drawn
	it.Kind, it.Prev, it.After = kind, before.Hash(), before.After
	if kind.Grants() {
		it.After.Grant(it.Step, 0)
		r := d.record(drawn.Name)
		it.Predecessor, it.HasValue, it.Value = before, r.HasValue, bytes.Clone(r.Value)
	} else if it.After.Holds(it.Ticket) {
		it.After.Holders--
	}
	return it
}

// add appends an entry to its session's part, and lists a grant in the body.
func (d *draft) add(it item) {
	p := d.parts[it.Session]
	if p == nil {
		last := d.notes.latest[it.Session]
		encoded, root := last.encode()
		p = &part{Stamp: last.Stamp, earlier: append(slices.Clone(last.earlier), encoded)}
		p.Seq, p.Prev, d.parts[it.Session] = p.Seq+1, root, p
	}
	p.items = append(p.items, it)
	if it.Kind.Grants() {
		d.body.Grants = append(d.body.Grants, wire.Contested{Prev: it.Prev, Step: it.Step})
	}
}

func (d *draft) remove(grant item) {
	p := d.parts[grant.Session]
	p.items = slices.DeleteFunc(p.items, func(it item) bool { return it.Entry == grant.Entry })
	d.body.Grants = slices.DeleteFunc(d.body.Grants, func(g wire.Contested) bool { return g.Prev == grant.Prev })
}

func (p *part) encode() ([]byte, sig.Hash) {
	var w wire.PartWriter
	w.Begin()
	for i := range p.items {
		var packed wire.Packed
		switch it := &p.items[i]; {
		case it.Answer == wire.Echoed:
			w.Echo(it.Echo())
		case it.Answer == wire.Sighted:
			s := it.Sight()
			w.Sight(&s, s.Content.Hash())
		case it.Answer != 0:
			w.Outcome(it.Op, it.Answer)
		case it.Kind.Grants():
			it.Predecessor.Pack(&packed)
			w.Grant(&it.Entry, new(it.Entry.Hash()), &packed, &it.Content)
		default:
			it.Pack(&packed)
			w.Entry(&packed, new(packed.Hash()))
		}
	}
	rope, hash := w.End(&p.Stamp)
	return rope.Bytes(), hash
}

// forgery is a draft under the coordinator's signature.
type forgery struct {
	batch       *wire.Batch
	deliveries  []*wire.Delivery
	sessions    []wire.SessionID
	certificate wire.Certificate
}

func (d *draft) sign() *forgery {
	f, parts := new(forgery), d.sorted()
	var leaves []sig.Hash
	for _, p := range parts {
		encoded, root := p.encode()
		leaves = append(leaves, root)
		f.sessions, f.deliveries = append(f.sessions, p.Session), append(f.deliveries, &wire.Delivery{Parts: append(slices.Clone(p.earlier), encoded)})
	}
	for i := range d.parcels {
		leaves = append(leaves, d.parcels[i].Leaf())
	}
	tree, header := merkle.New(leaves), d.header
	header.Root = tree.Root()
	f.batch, f.certificate.Epoch = d.signBatch(header, &d.body), header.Epoch
	for i, delivery := range f.deliveries {
		delivery.Header, delivery.Path = f.batch.Header, tree.Path(i)
	}
	return f
}

func (l *liar) signBatch(h wire.Header, body *wire.Body) *wire.Batch {
	b := &wire.Batch{Header: h, Body: codec.Append(nil, body)}
	b.Header.Body = body.Hash()
	b.Header.Signature = l.honest.Member.Key.Sign(b.Header.Digest(l.file.ID))
	return b
}

func (l *liar) witnesses() int { return len(l.file.Shards[l.honest.Shard].Witnesses) }

// publish puts the draft in the honest batch's place. As an honest leader would,
// it delivers with a certificate if one comes soon, and otherwise gives receipts.
func (d *draft) publish() bool {
	const certificateWait = 20 * time.Millisecond
	f := d.sign()
	d.forged, d.cutOff = f, everyone
	for n := range d.witnesses() {
		d.Env.Send(core.Witness(n), f.batch)
	}
	d.at(d.Now()+certificateWait, func() {
		if d.forged == f {
			d.deliver(f, wire.Certificate{})
		}
	})
	return true
}

func (l *liar) countersigned(m *wire.Countersigned) {
	if f := l.forged; f != nil && m.Epoch == f.certificate.Epoch && m.Index == f.batch.Header.Index {
		f.certificate.Add(m.Countersignature)
		if len(f.certificate.Signers) > l.witnesses()/2 {
			l.forged = nil
			l.deliver(f, f.certificate)
		}
	}
}

func (l *liar) deliver(f *forgery, c wire.Certificate) {
	for i, d := range f.deliveries {
		f.deliveries[i] = new(*d) // it may be on its way as a receipt
		f.deliveries[i].Certificate = c
	}
	wire.SignDeliveries(l.file.ID, l.honest.Member.Key, f.deliveries)
	for i, d := range f.deliveries {
		if to, ok := l.clients[f.sessions[i]]; ok {
			l.Env.Send(to, d)
		}
	}
}
