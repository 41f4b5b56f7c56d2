package vectors

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type shownEntry struct {
	Record   hexed          `json:"record"`
	Kind     lock.Kind      `json:"kind"`
	Mode     lock.Mode      `json:"mode"`
	Ticket   uint64         `json:"ticket,string"`
	Version  uint64         `json:"version,string"`
	Value    *hexed         `json:"value"`
	Replaced **hexed        `json:"replaced,omitempty"`
	Session  wire.SessionID `json:"session"`
	Op       uint64         `json:"op,string"`
	Key      sig.PublicKey  `json:"key"`
	Time     int64          `json:"time,string"`
	Shard    uint16         `json:"shard"`
	Epoch    wire.Epoch     `json:"epoch,string"`
	Batch    uint64         `json:"batch,string"`
}

func listed(entries []wire.Shown) (all []shownEntry) {
	for _, s := range entries {
		var value *hexed
		var replaced **hexed
		if s.Kind == lock.Applied {
			var old *hexed
			if s.HasValue {
				old = new(hexed(s.Value))
			}
			s.Content, replaced = s.Wrote, &old
		}
		if s.HasValue {
			value = new(hexed(s.Value))
		}
		all = append(all, shownEntry{
			s.Name, s.Kind, s.Mode, s.Ticket, s.After.Version, value, replaced, s.Stamp.Session, s.Op, s.Opener.Key, s.Certificate.Time(),
			s.Header.Shard, s.Header.Epoch, s.Header.Index,
		})
	}
	return all
}

// show shows the first item of the first part, under the last part's batch.
func show(parts ...part) wire.Shown { return showAt(0, parts...) }

func showAt(i int, parts ...part) wire.Shown {
	d := deliver(parts...)
	s := wire.Shown{
		Item: parts[0].items[i], Path: merkle.NewWide(parts[0].leaves()).Path(i),
		Place: wire.Place{Opener: firstFrames[parts[0].stamp.Session].Opener(), Stamp: parts[0].stamp, PartPath: d.Path, Header: d.Header, Certificate: d.Certificate},
	}
	if s.Kind == lock.Applied {
		s.Wrote = wire.Content{Name: s.Name, HasValue: true, Value: []byte("75")}
	}
	for _, p := range parts[1:] {
		s.Later = append(s.Later, wire.Hop{Stamp: p.stamp, Root: p.root()})
	}
	return s
}

var firstFrames = map[wire.SessionID]*wire.Frame{session: &opener, stranger.Session: &stranger}

func proof(entries ...wire.Shown) []byte { return encode(&wire.Proof{Cluster: id, Entries: entries}) }

// under moves an entry to an edited header, which is signed and certified.
func under(s wire.Shown, edit func(*wire.Header)) wire.Shown {
	s.Header = signedBy(leader, with(s.Header, edit))
	s.Certificate = certified(s.Header)
	return s
}

// deep lengthens the path to the header's root.
func deep(s wire.Shown, siblings int) wire.Shown {
	more := make(merkle.Path, siblings-len(s.PartPath))
	s.PartPath = slices.Concat(s.PartPath, more)
	return under(s, func(h *wire.Header) { h.Root = more.Root(h.Root) })
}

func TestProofs(t *testing.T) {
	type vector struct {
		Name    string       `json:"name"`
		Cluster string       `json:"cluster"`
		Bytes   hexed        `json:"bytes"`
		Entries []shownEntry `json:"entries,omitempty"`
		Failure string       `json:"failure,omitempty"`
	}
	var cases []vector
	valid := func(name string, entries ...wire.Shown) {
		cases = append(cases, vector{name, "main", proof(entries...), listed(entries), ""})
	}
	invalid := func(name, failure string, b []byte) { cases = append(cases, vector{name, "main", b, nil, failure}) }
	one := func(it wire.Item) wire.Shown { return show(partOf(it)) }
	edited := func(edit func(*wire.Shown)) wire.Shown { return with(one(taken), edit) }
	start := partOf(taken, busy)
	next := start.then(named("account/8", reader), busy)

	valid("a free lock", one(taken))
	valid("a record's first grant", one(first))
	valid("a grant after waiting", one(waited))
	valid("a read beside a reader, ahead of a later write", one(reader))
	valid("a request that raises the send time", one(with(taken, func(it *wire.Item) { it.After.LatestSend++ })))
	valid("an empty value that was written", one(holding(wire.Content{Name: taken.Name, HasValue: true}, taken)))
	valid("two keys' sessions with one short id", one(taken), show(with(partOf(reader), func(p *part) { p.stamp.Session = stranger.Session })))
	many := partOf(append(slices.Repeat([]wire.Item{busy}, 61), taken, busy, busy, reader)...)
	valid("a wide path, and one of a leaf without a group", showAt(61, many), showAt(64, many))
	valid("a name that is not text", one(named("\x00\xff\n", taken)))
	valid("a commit, with a second shard", one(taken), under(one(named("account/8", waited)), func(h *wire.Header) { h.Shard = 1 }), one(written))
	valid("a Get beside readers", one(read))
	valid("an Apply", one(applied))
	valid("an Apply that was refused", one(with(applied, func(it *wire.Item) { it.Kind = lock.Read }, rechain)))
	gone := wire.Content{Name: taken.Name}
	valid("an Apply that deletes", with(one(with(applied, func(it *wire.Item) { it.After.Content = gone.Hash() })), func(s *wire.Shown) { s.Wrote = gone }))
	valid("a deleted record", one(holding(gone, taken)))
	floored := with(first, func(it *wire.Item) { it.Predecessor.After.Floor = 41 }, rechain)
	valid("a first grant with a floor", one(floored))
	valid("a first write above a floor", one(with(floored, func(it *wire.Item) { it.Kind = lock.Applied }, rechain)))
	restored := with(taken, func(it *wire.Item) { it.Predecessor.After.Floor = base >> 48 << 45 }, rechain)
	valid("a grant of a restored record", one(restored))
	valid("the first write after a restore", one(with(restored, func(it *wire.Item) { it.Kind = lock.Applied }, rechain)))
	valid("one hop", show(start, next))
	valid("two hops", show(start, next, next.then()))
	valid("a path of 32", deep(one(taken), 32))
	valid("a certificate from a later epoch, with every witness", edited(func(s *wire.Shown) { s.Certificate = certify(s.Header, epoch+1, 0, 1, 2, 3, 4) }))
	valid("signatures that only ZIP-215 accepts", edited(func(s *wire.Shown) {
		name, signer := s.Header.Digest(id), &s.Certificate.Signers[0]
		s.Header.Signature, signer.Signature = signOddly(leader, name), signOddly(x.Witness(0).Key, signer.Digest(id, epoch, name))
	}))
	blank := func(s *wire.Shown) { s.Header.Signature = sig.Signature{} }
	valid("a blank signature on the header", edited(blank))
	valid("a batch that the witnesses have made", with(under(one(taken), func(h *wire.Header) { h.Leader = sig.PublicKey{} }), blank))

	good, head := proof(one(taken)), len(wire.ProofMagic)
	invalid("no bytes", "malformed", nil)
	invalid("another format version", "malformed", patched(good, len("lockledger/"), '9'))
	invalid("a trailing byte", "malformed", append(slices.Clone(good), 0))
	invalid("cut short", "malformed", good[:len(good)-1])
	invalid("a count of four billion", "malformed", patched(good, head+32, 0xff))
	invalid("a flag of 2", "malformed", patched(good, bytes.Index(good, []byte(record))+len(record), 2))
	invalid("a group of nine", "malformed", proof(edited(func(s *wire.Shown) { s.Path = merkle.WidePath{Siblings: make([]sig.Hash, 8)} })))
	invalid("a place beyond its group", "malformed", proof(edited(func(s *wire.Shown) { s.Path = merkle.WidePath{Before: 1} })))
	invalid("a ticket below 1", "malformed", proof(one(with(written, func(it *wire.Item) { it.After.Next = 1 }))))
	invalid("a floor of 0", "malformed", proof(one(with(written, func(it *wire.Item) { it.After.Version = 1 << 63 }))))
	invalid("a restored version of 0", "malformed", proof(one(with(written, func(it *wire.Item) { it.After.Version = 1 << 62 }))))
	invalid("a value beside a floor", "value", proof(one(holding(taken.Content, floored))))
	invalid("an entry without a kind", "malformed", proof(one(with(written, func(it *wire.Item) { it.Kind = 0 }))))
	invalid("a send time that falls", "malformed", proof(one(with(taken, func(it *wire.Item) { it.After.LatestSend = -1 }))))
	invalid("another key", "root", proof(edited(func(s *wire.Shown) { s.Opener.Key = stranger.Key })))
	invalid("another key's session with the same short id", "root", proof(edited(func(s *wire.Shown) { s.Opener = stranger.Opener() })))
	invalid("another predecessor", "root", proof(edited(func(s *wire.Shown) { s.Predecessor.Op++ })))
	invalid("an altered value of a write", "value", proof(with(one(written), func(s *wire.Shown) { s.Value = []byte("76") })))
	invalid("an altered value of an Apply", "value", proof(with(one(applied), func(s *wire.Shown) { s.Wrote.Value = []byte("76") })))
	invalid("an altered name", "value", proof(edited(func(s *wire.Shown) { s.Name = []byte("account/8") })))
	invalid("a path of 33", "malformed", proof(deep(one(taken), 33)))
	invalid("an unknown kind", "malformed", proof(one(with(written, func(it *wire.Item) { it.Kind = 9 }))))
	invalid("an empty name", "malformed", proof(one(named("", taken))))
	invalid("a name of 257 bytes", "malformed", proof(one(named(string(make([]byte, 257)), taken))))
	invalid("no entry", "empty", proof())
	cases = append(cases,
		vector{"another cluster's file", "twin", good, nil, "cluster"},
		vector{"relabelled for a cluster with the same keys", "twin", slices.Concat(good[:head], twin.ID[:], good[head+32:]), nil, "header"})
	invalid("an altered entry", "root", proof(edited(func(s *wire.Shown) { s.Op++ })))
	invalid("a sibling on the wrong side", "root", proof(edited(func(s *wire.Shown) { s.PartPath[0].Left = false })))
	invalid("the items' root as the batch's", "root", proof(under(edited(func(s *wire.Shown) { s.PartPath = nil }), func(h *wire.Header) { h.Root = partOf(taken).root() })))
	invalid("a hop left out", "chain", proof(show(start, next.then())))
	invalid("a hop of another session", "chain", proof(show(start, with(next, func(p *part) { p.stamp.Session = stranger.Session }))))
	invalid("an altered hop", "root", proof(with(show(start, next), func(s *wire.Shown) { s.Later[0].Stamp.Frame++ })))
	invalid("a header moved to another shard", "header", proof(edited(func(s *wire.Shown) { s.Header.Shard = 1 })))
	invalid("a shard that does not exist", "header", proof(under(one(taken), func(h *wire.Header) { h.Shard = 2 })))
	invalid("a header that another coordinator signed", "header", proof(edited(func(s *wire.Shown) { s.Header = signedBy(standby, s.Header) })))
	invalid("a header's S not reduced", "header", proof(edited(func(s *wire.Shown) { s.Header.Signature = unreduced(s.Header.Signature) })))
	invalid("a witness as the leader", "header", proof(edited(func(s *wire.Shown) {
		s.Header = ledBy(x.Witness(0).Key, s.Header)
		s.Certificate = certified(s.Header)
	})))
	invalid("a blank signature of no coordinator", "header", proof(with(under(one(taken), func(h *wire.Header) { h.Leader = outsider.Public() }), blank)))
	invalid("a blank signature on an altered header", "certificate", proof(with(one(taken), blank, func(s *wire.Shown) { s.Header.Index++ })))
	invalid("a blank signature in a shard that does not exist", "certificate", proof(with(under(one(taken), func(h *wire.Header) { h.Shard = 2 }), blank)))
	invalid("a receipt", "certificate", proof(edited(func(s *wire.Shown) { s.Certificate.Signers = nil })))
	for _, c := range falseCertificates {
		invalid("a certificate with "+c.name, "certificate", proof(edited(func(s *wire.Shown) { s.Certificate = c.of(s.Header) })))
	}
	for _, g := range falseGrants {
		invalid(g.name, g.failure, proof(one(g.Item)))
	}
	invalid("a false second entry", "value", proof(one(taken), one(stale)))
	invalid("an uncertified write", "certificate", proof(one(taken), with(one(written), func(s *wire.Shown) { s.Certificate.Signers = nil })))
	unknown := under(one(taken), func(h *wire.Header) { h.Rules, h.Epoch = unknownRules, raisedEpoch })
	cases = append(cases,
		vector{"from before the rules were raised", "raised", proof(one(taken)), listed([]wire.Shown{one(taken)}), ""},
		vector{"under unknown rules", "raised", proof(unknown), nil, "later"},
		vector{"another tree under unknown rules", "raised", proof(with(unknown, func(s *wire.Shown) { s.Op++ })), nil, "later"},
	)

	for _, c := range cases {
		var got []shownEntry
		p, err := verify.Proof(files[c.Cluster], c.Bytes)
		if err == nil {
			got = listed(p.Entries)
		}
		expect(t, c.Name, err, c.Failure, got, c.Entries)
	}
	publish(t, "proofs.json", cases)
}
