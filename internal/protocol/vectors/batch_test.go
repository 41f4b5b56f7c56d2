package vectors

import (
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func acquire(names ...string) wire.Op {
	op := wire.Op{Verb: wire.Acquire, Number: 1}
	for _, name := range names {
		op.Claims = append(op.Claims, wire.Claim{Mode: lock.Shared, Name: []byte(name)})
	}
	return op
}

// everyVerb has the verbs without claims first, so that the frame's record lies behind them all.
func everyVerb() []wire.Op {
	writes, ref := []wire.Write{{Claim: 0, Value: []byte("75")}, {Claim: 2}}, wire.Ref{Shard: 1, Session: session, Op: 4}
	return []wire.Op{
		{Verb: wire.Release, Number: 1}, {Verb: wire.Commit, Number: 2, Writes: writes}, {Verb: wire.Evict, Number: 3, Session: stranger.Session},
		{Verb: wire.RevokeUnchecked, Number: 4, Revocation: new(x.File.Revoke(x.Owner, outsider.Public()))},
		{Verb: wire.Decide, Number: 5, Writes: writes, Across: &wire.Across{Legs: wire.Legs{{Pin: ref, Writes: writes}}}},
		{Verb: wire.Abandon, Number: 6}, {Verb: wire.Forget, Number: 7}, {Verb: wire.Cite, Number: 8, Shard: 1, Hash: sig.Hash{1}},
		{Verb: wire.Reserve, Number: 8, Across: &wire.Across{Pin: ref, Bytes: wire.MaxRequest}},
		{Verb: wire.Pin, Number: 9, Across: &wire.Across{Home: ref}, Claims: acquire("pinned", "pinned too").Claims},
		{Verb: wire.TryPin, Number: 10, Across: &wire.Across{Home: ref}, Claims: acquire("b").Claims},
		{Verb: wire.Try, Number: 11, Claims: acquire("c").Claims}, acquire("d"), {Verb: wire.Look, Number: 12, Claims: acquire("\x00id").Claims},
	}
}

func frame(number uint64, sent int64, ops ...wire.Op) wire.Frame {
	if number == 1 {
		return with(firstFrame(worker, session.Short(), ops...), func(f *wire.Frame) { f.Sent = sent }, signFrame)
	}
	return with(wire.Frame{Session: session, Prev: opener.Digest(), Number: number, Sent: sent, Acked: number - 1, Timing: []byte{0xe8, 7, 1, 0, 0}, Ops: lt.Encode(ops...)}, signFrame)
}

func signFrame(f *wire.Frame) {
	if f.Number == 1 {
		f.Sign(worker.Key)
	} else {
		f.Sign(signer)
	}
}

// viewChange lets header() open its epoch, unless the edits spoil it.
func viewChange(n int, edits ...func(*wire.ViewChange)) wire.ViewChange {
	s := with(wire.ViewChange{
		Epoch: epoch, Witness: uint8(n), Leader: wire.Leader{Key: leader.Public(), Boot: 11}, Good: true,
		Tip: wire.Position{Epoch: epoch - 1, Index: 8, Hash: label("prev")}, Roll: []wire.Run{1, 2, 3, 4, 5},
	}, edits...)
	s.Signature = x.Witness(n).Key.Sign(s.Digest(id))
	return s
}

func notice(n int, edits ...func(*wire.Notice)) wire.Notice {
	m := with(wire.Notice{Witness: uint8(n), Silent: []wire.Silent{{Session: session, Renewed: 2}}}, edits...)
	m.Signature = x.Witness(n).Key.Sign(m.Digest(id))
	return m
}

func allowance(bytes uint64) func(*wire.RoomNotice) {
	return func(m *wire.RoomNotice) { m.Full, m.Allowance = false, bytes }
}

func roomNotice(n int, edits ...func(*wire.RoomNotice)) wire.RoomNotice {
	m := with(wire.RoomNotice{Witness: uint8(n), Full: true, Batch: 8}, edits...)
	m.Signature = x.Witness(n).Key.Sign(m.Digest(id))
	return m
}

// carried is a parcel with a chain of one header for each of the shards.
func carried(to uint16, shards ...uint16) wire.Carried {
	home, pin := wire.Ref{Session: session, Op: 1}, wire.Ref{Shard: 1, Session: stranger.Session, Op: 1}
	m := wire.Carried{Path: merkle.Path{{Left: true, Hash: label("left")}}, Parcel: wire.Parcel{To: to, Facts: []wire.Fact{
		{Kind: wire.IsOrphan, Home: home, Pin: pin, Key: worker.Credential.Key}, {Kind: wire.Committed, Home: pin, Pin: home, Writes: wire.PackWrites([]wire.Write{{Value: []byte("75")}})},
	}}}
	h := header(func(h *wire.Header) { h.Root = m.Path.Root(m.Parcel.Leaf()) })
	for _, shard := range shards {
		h.Shard = shard
		m.Headers, m.Certificate = append(m.Headers, signedBy(leader, h)), certified(h)
		h.Prev, h.Index, h.Root = h.Digest(id), h.Index+1, label("root")
	}
	return m
}

func batch(body wire.Body) wire.Batch {
	for i := range body.Frames {
		body.Frames[i].Rehash()
	}
	return wire.Batch{Header: header(func(h *wire.Header) { h.Body = body.Hash() }), Body: encode(&body)}
}

// garbled is a batch with other bytes as its body.
func garbled(b wire.Batch, body ...[]byte) wire.Batch {
	return wire.Batch{Header: b.Header, Body: slices.Concat(body...)}
}

func badBatch(name string, b wire.Batch, charge evidence.Charge, record string) piece {
	return proves(name, &evidence.BadBatch{Batch: b}, b.Header, charge, record)
}

func voidBatch(name string, b wire.Batch, failure string) piece {
	return fails(name, &evidence.BadBatch{Batch: b}, failure)
}

func batches() []piece {
	return slices.Concat(bodies(), frames(), bundles(), newViews(), carriedOutcomes())
}

func bodies() []piece {
	parent, empty := header(func(h *wire.Header) { h.Index-- }), batch(wire.Body{})
	settles := func(t wire.Certificate) *wire.Settlement {
		return &wire.Settlement{Position: parent.Position(id), Certificate: t}
	}
	rooms := func(m wire.RoomNotice) wire.Batch { return batch(wire.Body{Room: []wire.RoomNotice{roomNotice(0), m}}) }
	notices := func(m wire.Notice) wire.Batch { return batch(wire.Body{Notices: []wire.Notice{notice(0), m}}) }
	honest := wire.Body{
		ViewChanges: []wire.ViewChange{viewChange(0), viewChange(1), viewChange(3)}, Settles: settles(certified(parent)), Frames: []wire.Frame{frame(1, now, acquire(record))},
		Notices: []wire.Notice{notice(2)}, Grants: []wire.Contested{contested(waited)}, Carried: []wire.Carried{carried(0, 1)},
	}
	// Each fault is added to those that are checked after it.
	faulty := wire.Body{Frames: []wire.Frame{with(frame(2, now), func(f *wire.Frame) { f.Acked++ })}}
	also := func(edit func(*wire.Body)) wire.Batch { edit(&faulty); return batch(faulty) }
	return []piece{
		voidBatch("an empty body", empty, "no-cheat"),
		voidBatch("an honest body with every field", batch(honest), "no-cheat"),
		voidBatch("a false grant, which only form 4 shows", batch(wire.Body{Grants: []wire.Contested{contested(jumper)}}), "no-cheat"),
		voidBatch("an honest header over another body", with(empty, func(b *wire.Batch) { b.Body = []byte("x") }), "unsigned"),
		voidBatch("an altered header", with(empty, func(b *wire.Batch) { b.Header.Index++ }), "unsigned"),
		voidBatch("an honest settlement, checked with a newer file", batch(wire.Body{Settles: honest.Settles}), "no-cheat").in("newer"),
		voidBatch("an honest notice, checked with a newer file", notices(notice(4)), "no-cheat").in("newer"),
		voidBatch("honest seals, checked with a newer file", batch(wire.Body{ViewChanges: []wire.ViewChange{viewChange(0), viewChange(1), viewChange(4)}}), "no-cheat").in("newer"),
		voidBatch("an honest parcel, checked with a newer file", batch(wire.Body{Carried: honest.Carried}), "no-cheat").in("newer"),
		voidBatch("a trailing byte in the body", garbled(batch(honest), encode(&honest), []byte{0}), "unsigned"),
		voidBatch("an empty section", garbled(empty, []byte{1, 0, 0, 0, 0}), "unsigned"),
		voidBatch("an unknown section", garbled(empty, []byte{255}), "unsigned"),
		voidBatch("sections out of order", garbled(batch(wire.Body{Frames: honest.Frames, ViewChanges: honest.ViewChanges}), encode(&wire.Body{ViewChanges: honest.ViewChanges}), encode(&wire.Body{Frames: honest.Frames})), "unsigned"),
		badBatch("a notice for another shard", notices(notice(1, func(m *wire.Notice) { m.Shard = 1 })), evidence.ForgedNotice, ""),
		badBatch("a notice in another's name", notices(notice(1, func(m *wire.Notice) { m.Witness = 2 })), evidence.ForgedNotice, ""),
		voidBatch("an honest room notice", rooms(roomNotice(1)), "no-cheat"),
		voidBatch("an honest allowance", rooms(roomNotice(1, allowance(1<<30))), "no-cheat"),
		voidBatch("an allowance beyond the limit", rooms(roomNotice(1, allowance(wire.MaxAllowance+1))), "unsigned"),
		badBatch("an allowance that its witness did not state", rooms(with(roomNotice(1, allowance(1<<30)), allowance(1<<31))), evidence.ForgedNotice, ""),
		badBatch("a room notice for another shard", rooms(roomNotice(1, func(m *wire.RoomNotice) { m.Shard = 1 })), evidence.ForgedNotice, ""),
		badBatch("a room notice in another's name", rooms(roomNotice(1, func(m *wire.RoomNotice) { m.Witness = 2 })), evidence.ForgedNotice, ""),
		badBatch("a notice of an unknown witness", notices(notice(5)), evidence.ForgedNotice, ""),
		badBatch("a false settlement comes before a forged frame", also(func(b *wire.Body) { b.Settles = settles(certify(parent, epoch, 0, 2)) }), evidence.FalseCertificate, ""),
		badBatch("a forged parcel comes before a false settlement", also(func(b *wire.Body) { b.Carried = []wire.Carried{carried(1, 1)} }), evidence.ForgedOutcome, ""),
		badBatch("a forged notice comes before a forged parcel", also(func(b *wire.Body) { b.Notices = []wire.Notice{notice(5)} }), evidence.ForgedNotice, ""),
		badBatch("a false opening comes before a forged notice", also(func(b *wire.Body) { b.ViewChanges = []wire.ViewChange{viewChange(0)} }), evidence.FalseOpening, ""),
		badBatch("reordering comes before a false opening", also(func(b *wire.Body) { b.Frames = append(b.Frames, frame(3, now-1)) }), evidence.Reordered, ""),
		badBatch("a settlement without signers", batch(wire.Body{Settles: settles(wire.Certificate{Epoch: epoch})}), evidence.FalseCertificate, ""),
	}
}

func frames() []piece {
	of := func(frames ...wire.Frame) wire.Batch { return batch(wire.Body{Frames: frames}) }
	newView := func(edit func(*wire.Frame)) wire.Batch {
		return of(with(frame(1, now, acquire(record)), edit, signFrame))
	}
	forged := func(ops ...wire.Op) wire.Batch {
		return of(frame(2, now, acquire("honest")), with(frame(3, now, ops...), func(f *wire.Frame) { f.Acked++ }))
	}
	low := with(frame(3, now, acquire(record)), func(f *wire.Frame) { f.Session[0] = 1 }, signFrame)
	return []piece{
		voidBatch("frames in order, with a negative time and a repeat", of(frame(2, -1), low, frame(2, now), frame(2, now)), "no-cheat"),
		voidBatch("a frame of nonsense", newView(func(f *wire.Frame) { f.Ops = []byte("nonsense") }), "no-cheat"),
		voidBatch("a frame's signature that only ZIP-215 accepts", of(with(frame(2, now), func(f *wire.Frame) { f.Signature = signOddly(signer, f.Digest()) })), "no-cheat"),
		badBatch("frames out of order by time", of(frame(2, now+1, acquire("ahead")), frame(3, now, acquire(record, "b"))), evidence.Reordered, record),
		badBatch("frames out of order by session", of(frame(2, now), low), evidence.Reordered, record),
		badBatch("frames out of order by number", of(frame(3, now), frame(2, now)), evidence.Reordered, ""),
		badBatch("an altered frame", forged(acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with every verb", forged(everyVerb()...), evidence.ForgedFrame, "pinned"),
		badBatch("an altered frame with a commit's deadline before its claims", forged(wire.Op{Verb: wire.Commit, Number: 1, Deadline: now}, acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with nonsense before its claims", forged(wire.Op{Verb: 255}, acquire(record)), evidence.ForgedFrame, ""),
		badBatch("an altered frame with nonsense after its claims", forged(acquire(record), wire.Op{Verb: 255}), evidence.ForgedFrame, record),
		badBatch("an altered frame that reserves too much", forged(wire.Op{Verb: wire.Reserve, Across: &wire.Across{Bytes: wire.MaxRequest + 1}}, acquire(record)), evidence.ForgedFrame, ""),
		badBatch("an altered frame with names out of order", forged(acquire("b", "a")), evidence.ForgedFrame, ""),
		badBatch("a frame's S not reduced", of(with(frame(2, now), func(f *wire.Frame) { f.Signature = unreduced(f.Signature) })), evidence.ForgedFrame, ""),
		badBatch("a frame for another shard", newView(func(f *wire.Frame) { f.Shard = 1 }), evidence.ForgedFrame, record),
		badBatch("a role that the owner did not give", newView(func(f *wire.Frame) { f.Start.Role = cluster.Operator }), evidence.ForgedFrame, record),
		voidBatch("a server's role in a frame", newView(func(f *wire.Frame) { f.Start.Role = cluster.Witness }), "unsigned"),
		voidBatch("a lease below a second", newView(func(f *wire.Frame) { f.Start.Lease = time.Second - 1 }), "unsigned"),
		voidBatch("frame 0", of(frame(0, now)), "unsigned"),
		badBatch("a first frame for another cluster", newView(func(f *wire.Frame) { f.Start.Cluster = twin.ID }), evidence.ForgedFrame, record),
		voidBatch("a later frame under any key, which the rules skip", of(with(frame(2, now), func(f *wire.Frame) { f.Sign(outsider) })), "no-cheat"),
		badBatch("an altered look", forged(wire.Op{Verb: wire.Look, Claims: acquire("\x00id").Claims}), evidence.ForgedFrame, "\x00id"),
		badBatch("an altered apply with a dated and an undated id", forged(withTerms(lt.Add(1, wire.NoWindow, "\x00a", "\x00b", record), dated, undated)), evidence.ForgedFrame, "\x00a"),
		badBatch("an altered acquire with too few terms", forged(withTerms(acquire("\x00a", "\x00b"), dated)), evidence.ForgedFrame, ""),
		badBatch("an altered acquire with terms and no id", forged(withTerms(acquire(record), dated)), evidence.ForgedFrame, ""),
		badBatch("an altered get with terms", forged(withTerms(lt.Get(1, "\x00a"), dated)), evidence.ForgedFrame, ""),
		badBatch("an altered release with terms", forged(withTerms(lt.Release(1), dated), acquire(record)), evidence.ForgedFrame, ""),
		badBatch("an altered acquire with a date before 1970", forged(withTerms(acquire("\x00a"), wire.Terms{Issued: -1})), evidence.ForgedFrame, ""),
		voidBatch("a cosigned first frame", of(cosigned()), "no-cheat"),
		badBatch("a first frame that names another's signer", of(with(cosigned(), func(f *wire.Frame) { f.Start.Signer = outsider.Public() }, signFrame)), evidence.ForgedFrame, record),
		badBatch("a cosignature of other operations", of(with(cosigned(), func(f *wire.Frame) { f.Ops = lt.Encode(acquire("b")) }, signFrame)), evidence.ForgedFrame, "b"),
		voidBatch("a first frame with prefixes and an expiry", of(limited(cluster.Worker, []string{"", "é"}, "account/")), "no-cheat"),
		badBatch("rights taken off", of(with(limited(cluster.Worker, nil, "b"), func(f *wire.Frame) { f.Start.Rights = cluster.Rights{} }, signFirst)), evidence.ForgedFrame, record),
		voidBatch("a reader with a prefix to write", of(limited(cluster.Reader, nil, "account/")), "unsigned"),
		voidBatch("an operator with a prefix", of(limited(cluster.Operator, []string{"account/"})), "unsigned"),
		badBatch("an altered frame with a renewal", forged(renewal(cluster.Worker), acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with a renewal that does not suit its role", forged(renewal(cluster.Gateway), acquire(record)), evidence.ForgedFrame, ""),
		voidBatch("first frames with badges", of(badged("", cluster.MaxLabel, now-1), badged("settlement", 0, now)), "no-cheat"),
		badBatch("an altered label", of(with(badged("", 1, now), func(f *wire.Frame) { f.Badge.Label = "y" })), evidence.ForgedFrame, ""),
		voidBatch("a label that is a byte too long", of(with(badged("", 1, now), func(f *wire.Frame) { f.Badge = badged("", cluster.MaxLabel+1, now).Badge })), "unsigned"),
		badBatch("a cosignature taken off", of(with(cosigned(), func(f *wire.Frame) { f.Cosignature = nil })), evidence.ForgedFrame, record),
		voidBatch("a later frame in the layout of a cosigned one", of(with(frame(2, now), func(f *wire.Frame) { f.Cosignature = new(sig.Signature) }, signFrame)), "unsigned"),
		badBatch("an altered frame with an eviction and a revocation", forged(eviction, revocation, acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with a listed revocation", forged(listedRevocation, acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with nonces", forged(wire.Op{Verb: wire.Commit, Nonce: wire.Nonce{1}}, with(acquire(record), func(op *wire.Op) { op.Nonce[15] = 1 })), evidence.ForgedFrame, record),
		badBatch("an altered frame with a narrowing", forged(wire.Op{Verb: wire.Narrow, Credential: &worker.Credential}, acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with a renewal that has only a serial", forged(with(renewal(cluster.Worker), func(op *wire.Op) {
			op.Renewal.Rights = cluster.Rights{}.WithSerial(cluster.Serial{Issued: 1, Chosen: 1})
		}), acquire(record)), evidence.ForgedFrame, record),
		badBatch("a serial added", of(with(limited(cluster.Worker, nil, "b"), func(f *wire.Frame) { f.Start.Rights = f.Start.Rights.WithSerial(cluster.Serial{Issued: 1, Chosen: 1}) }, signFirst)), evidence.ForgedFrame, record),
		badBatch("an altered frame with a commit of 257 records", forged(with(wire.Op{Verb: wire.Commit}, func(op *wire.Op) {
			for claim := range uint16(wire.EarlierMaxRecords + 1) {
				op.Writes = append(op.Writes, wire.Write{Claim: claim, Delete: true})
			}
		}), acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with an apply in turn", forged(inTurn(1)), evidence.ForgedFrame, wire.OncePrefix+"id"),
		badBatch("an altered frame with an apply in turn that has two ids", forged(inTurn(2)), evidence.ForgedFrame, ""),
		badBatch("an altered frame with a peek before its request", forged(wire.Op{Verb: wire.Peek, Nonce: wire.Nonce{1}, Name: []byte("other")},
			wire.Op{Verb: wire.IsOpen, Nonce: wire.Nonce{1}, Across: new(wire.Across)}, acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with an open before its request", forged(wire.Op{Verb: wire.Open, Number: 1}, acquire(record)), evidence.ForgedFrame, record),
		badBatch("an altered frame with a post", forged(post(2)), evidence.ForgedFrame, wire.OncePrefix+"id"),
		badBatch("an altered frame with a post that stops before its id", forged(post(1)), evidence.ForgedFrame, ""),
		badBatch("an altered frame with too many successors", forged(with(revocation, func(op *wire.Op) { op.Successors = make([]sig.PublicKey, 256) }), acquire(record)), evidence.ForgedFrame, ""),
	}
}

func inTurn(ids int) wire.Op {
	op := wire.Op{Verb: wire.Apply, Number: 1, Plan: &wire.Plan{Turn: wire.Turn{Line: 7, Place: 1}}}
	for _, id := range []string{"id", "other"}[:ids] {
		op.Claims = append(op.Claims, wire.Claim{Mode: lock.Exclusive, Name: []byte(wire.OncePrefix + id)})
		op.Plan.Changes = append(op.Plan.Changes, wire.Change{Action: wire.Spend})
	}
	return op
}

func post(stop uint16) wire.Op {
	op := inTurn(1)
	op.Plan = &wire.Plan{Changes: op.Plan.Changes, Post: &wire.Post{Stop: stop, Legs: wire.Legs{{Writes: []wire.Write{{Value: []byte("5")}}}}}}
	return op
}

func cosigned() wire.Frame {
	return with(frame(1, now, acquire(record)), func(f *wire.Frame) { f.SignFirst(worker.Key, signer) })
}

var (
	eviction         = wire.Op{Verb: wire.EvictClient, Number: 1, Client: &wire.Identity{Key: worker.Credential.Key, Signer: signer.Public()}}
	listedRevocation = wire.RevokeOp(2, x.File, x.File.Revoke(x.Owner, leader.Public()))
	revocation       = with(listedRevocation, func(op *wire.Op) { op.Verb = wire.Revoke })
)

var dated, undated = wire.Terms{Issued: now}, wire.Terms{Since: lt.SinceCall(7, time.Second)}

func withTerms(op wire.Op, terms ...wire.Terms) wire.Op {
	op.Terms = terms
	return op
}

func newViews() []piece {
	of := func(viewChanges ...wire.ViewChange) wire.Batch { return batch(wire.Body{ViewChanges: viewChanges}) }
	third := func(edit func(*wire.ViewChange)) wire.Batch {
		return of(viewChange(0), viewChange(1), viewChange(2, edit))
	}
	refuted := func(name string, b wire.Batch) piece { return badBatch(name, b, evidence.FalseOpening, "") }
	recovering := func(s *wire.ViewChange) { s.Good = false }
	emptied := func(s *wire.ViewChange) { s.Good, s.Emptied = false, true }
	everyone := func(last func(*wire.ViewChange)) wire.Batch {
		return of(viewChange(0, emptied), viewChange(1, emptied), viewChange(2), viewChange(3), viewChange(4, last))
	}
	shorter := func(s *wire.ViewChange) { s.Tip.Index-- }
	return []piece{
		voidBatch("a longer tip from an older epoch", third(func(s *wire.ViewChange) { s.Tip = wire.Position{Epoch: 1, Index: 99} }), "no-cheat"),
		voidBatch("the first of equal tips", third(func(s *wire.ViewChange) { s.Tip.Hash = sig.Hash{} }), "no-cheat"),
		voidBatch("every witness's seal, with two disks emptied", everyone(recovering), "no-cheat"),
		refuted("too few seals", of(viewChange(0), viewChange(1))),
		refuted("a repeated seal", of(viewChange(0), viewChange(1), viewChange(1))),
		refuted("a quorum of good seals, and one more that is not", of(viewChange(0), viewChange(1), viewChange(2), viewChange(3, recovering))),
		refuted("three disks emptied", everyone(emptied)),
		refuted("rolls that differ", everyone(func(s *wire.ViewChange) { s.Roll[0]++ })),
		refuted("a short roll", third(func(s *wire.ViewChange) { s.Roll = s.Roll[:4] })),
		refuted("a seal for another epoch", third(func(s *wire.ViewChange) { s.Epoch++ })),
		refuted("a seal for another shard", third(func(s *wire.ViewChange) { s.Shard = 1 })),
		refuted("a seal for another process", third(func(s *wire.ViewChange) { s.Leader.Boot++ })),
		refuted("a seal in another's name", third(func(s *wire.ViewChange) { s.Witness = 3 })),
		refuted("seals for the other coordinator", with(third(shorter), func(b *wire.Batch) { b.Header = ledBy(standby, b.Header) })),
		refuted("a higher tip passed over", third(func(s *wire.ViewChange) { s.Tip.Index++ })),
		refuted("another parent", of(viewChange(0, shorter), viewChange(1, shorter), viewChange(2, func(s *wire.ViewChange) { s.Tip.Hash[0] ^= 1 }))),
		refuted("a tip of the same epoch", third(func(s *wire.ViewChange) { s.Tip.Epoch = epoch })),
	}
}

func carriedOutcomes() []piece {
	of := func(m wire.Carried, edits ...func(*wire.Carried)) wire.Batch {
		return batch(wire.Body{Carried: []wire.Carried{with(m, edits...)}})
	}
	forged := func(name string, b wire.Batch) piece { return badBatch(name, b, evidence.ForgedOutcome, "") }
	return []piece{
		voidBatch("a parcel certified a batch later", of(carried(0, 1, 1)), "no-cheat"),
		voidBatch("a parcel under a header without a signature", of(carried(0, 1), func(m *wire.Carried) { m.Headers[0].Signature = sig.Signature{} }), "no-cheat"),
		forged("a parcel for another shard", of(carried(1, 1))),
		forged("a parcel from the same shard", of(carried(0, 0))),
		forged("a parcel from a shard that does not exist", of(carried(0, 2))),
		forged("a chain that ends in another shard", of(carried(0, 1, 0))),
		forged("an altered fact", of(carried(0, 1), func(m *wire.Carried) { m.Parcel.Facts[0].Kind = wire.Finished })),
		forged("a broken chain", of(carried(0, 1, 1), func(m *wire.Carried) { m.Headers[0].Index-- })),
		forged("a parcel with too few signers", of(carried(0, 1), func(m *wire.Carried) { m.Certificate.Signers = m.Certificate.Signers[1:] })),
		voidBatch("a parcel without a header", of(carried(0)), "unsigned"),
		voidBatch("an unknown kind of fact", of(carried(0, 1), func(m *wire.Carried) { m.Parcel.Facts[0].Kind = 6 }), "unsigned"),
		forged("an altered fact about a signer's orphan", of(carried(0, 1), func(m *wire.Carried) { m.Parcel.Facts[0].Kind = wire.IsSignersOrphan })),
	}
}

// badged is a first frame with a name, and a label of some length.
func badged(name string, label int, sent int64) wire.Frame {
	return with(frame(1, sent), func(f *wire.Frame) {
		f.Badge = &cluster.Badge{Name: name, Label: strings.Repeat("x", label)}
		f.SignFirst(worker.Key, signer)
	})
}

func signFirst(f *wire.Frame) { f.SignFirst(worker.Key, signer) }

// limited is a first frame whose credential has prefixes, and expires now.
func limited(role cluster.Role, read []string, write ...string) wire.Frame {
	rights, _ := cluster.NewRights(read, write, now)
	return with(cosigned(), func(f *wire.Frame) {
		f.Start.Role, f.Start.Rights, f.Start.Enrolment = role, rights, x.File.EnrolWithin(x.Owner, f.Key, role, rights).Signature
	}, signFirst)
}

func renewal(role cluster.Role) wire.Op {
	return wire.Op{Verb: wire.Renew, Renewal: &wire.Renewal{Role: role, Rights: limited(role, nil, "account/").Start.Rights, Badge: cluster.Badge{Name: "bank"}}}
}
