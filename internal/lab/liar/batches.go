package liar

import (
	"bytes"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The cheats in this file rewrite a batch. Each is false while it sees no chance.

// jump gives a writer's turn to a later request in this mode, and serves the writer after it.
func jump(mode lock.Mode) func(*draft) bool {
	return func(d *draft) bool {
		var favoured *item
		found := d.find(func(it *item) bool {
			if it.Kind != lock.Granted || it.Mode != lock.Exclusive || !d.open(it) {
				return false
			}
			favoured = d.ticket(func(e *item, _ *lock.Summary) bool {
				return bytes.Equal(e.Name, it.Name) && e.Mode == mode && e.Session != it.Session && e.Ticket > it.Ticket && e.Ticket < it.After.Next
			})
			return favoured != nil
		})
		if found == nil {
			return false
		}
		writer := *found
		first := d.follow(writer.Predecessor, favoured, lock.Granted)
		d.remove(writer)
		d.add(first)
		d.add(d.follow(first.Entry, &writer, lock.Granted))
		return d.publish()
	}
}

// invent adds a step for the oldest open ticket that satisfies f.
func (d *draft) invent(kind lock.Kind, f func(*item, *lock.Summary) bool) bool {
	e := d.ticket(f)
	if e != nil {
		d.add(d.follow(d.record(e.Name).Entry, e, kind))
		if kind == lock.Expired {
			d.parts[e.Session].Generation++
		}
	}
	return e != nil
}

func holder(e *item, s *lock.Summary) bool { return s.Holds(e.Ticket) }
func waiter(e *item, s *lock.Summary) bool { return !s.Holds(e.Ticket) }

func twoHolders(d *draft) bool {
	return d.invent(lock.Granted, func(e *item, s *lock.Summary) bool {
		return waiter(e, s) && s.OldestExclusive != 0 && s.Holds(s.OldestExclusive)
	}) && d.publish()
}

func closeTicket(kind lock.Kind, whose func(*item, *lock.Summary) bool) func(*draft) bool {
	return func(d *draft) bool { return d.invent(kind, whose) && d.publish() }
}

// expireOn expires a live holder, and gives as the reason notices that it has got somewhere.
func expireOn(notices func(*draft) []wire.Notice) func(*draft) bool {
	return func(d *draft) bool {
		d.body.Notices = notices(d)
		return len(d.body.Notices) > 0 && d.invent(lock.Expired, holder) && d.publish()
	}
}

func ownNotices(d *draft) (notices []wire.Notice) {
	if e := d.ticket(holder); e != nil {
		for n := range d.witnesses()/2 + 1 {
			notice := wire.Notice{Witness: uint8(n), Silent: []wire.Silent{{Session: e.Session, Renewed: d.notes.latest[e.Session].Renewed}}}
			notice.Signature = d.honest.Member.Key.Sign(notice.Digest(d.file.ID))
			notices = append(notices, notice)
		}
	}
	return notices
}

func oldNotices(d *draft) []wire.Notice {
	here, _ := d.plan.loot.get()
	return here.notices
}

func foreignNotices(d *draft) []wire.Notice {
	_, abroad := d.plan.loot.get()
	return abroad.notices
}

func reorderFrames(d *draft) bool { return d.swapFrames() && d.publish() }

// swapFrames exchanges the first two neighbours that are of different sessions.
func (d *draft) swapFrames() bool {
	frames := slices.Clone(d.body.Frames)
	for i := 1; i < len(frames); i++ {
		if frames[i-1].Session != frames[i].Session {
			frames[i-1], frames[i] = frames[i], frames[i-1]
			return d.withFrames(frames)
		}
	}
	return false
}

// editOps lets edit change one frame's operations, under its worker's old signature.
func editOps(edit func(ops []wire.Op) []wire.Op) func(*draft) bool {
	return func(d *draft) bool {
		frames := slices.Clone(d.body.Frames)
		for i := range frames {
			if ops := edit(decode(&frames[i])); ops != nil {
				frames[i].Ops = encode(ops)
				frames[i].Rehash()
				return d.withFrames(frames) && d.publish()
			}
		}
		return false
	}
}

// afterAcquire appends an operation that is modelled on the frame's last, if that is a request.
func afterAcquire(verb wire.Verb, later uint64) func([]wire.Op) []wire.Op {
	return func(ops []wire.Op) []wire.Op {
		if len(ops) == 0 || ops[len(ops)-1].Verb != wire.Acquire {
			return nil
		}
		last := ops[len(ops)-1]
		return append(ops, wire.Op{Verb: verb, Number: last.Number + later, Claims: last.Claims})
	}
}

func alterWrite(ops []wire.Op) []wire.Op {
	for i := range ops {
		if ops[i].Verb == wire.Commit && len(ops[i].Writes) > 0 {
			ops[i].Writes[0].Value = []byte("the provider's figure")
			return ops
		}
	}
	return nil
}

func alterEntry(d *draft) bool {
	it := d.find(func(it *item) bool { return it.Kind == lock.Written })
	if it != nil {
		it.After.Content = (&wire.Content{Name: it.Name, HasValue: true, Value: []byte("the provider's figure")}).Hash()
	}
	return it != nil && d.publish()
}

func falseBusy(d *draft) bool {
	it := d.find(func(it *item) bool {
		return it.Kind == lock.Taken && it.Mode == lock.Exclusive && it.Predecessor.After.Oldest == 0
	})
	if it != nil {
		it.Answer = wire.Busy
	}
	return it != nil && d.publish()
}

func stampOldGrant(d *draft) bool {
	return slices.ContainsFunc(d.sorted(), func(p *part) bool { return replayGrant(d.liar, p) }) && d.publish()
}

// addFrame stamps a frame that its worker really signed, for another time or place.
func addFrame(d *draft, f *wire.Frame) bool {
	if f == nil {
		return false
	}
	d.body.Frames = append(slices.Clone(d.body.Frames), *f)
	slices.SortFunc(d.body.Frames, wire.CompareFrames)
	return d.publish()
}

// replayFrames gives the frame a part as well. Without one it would only be skipped.
func replayFrames(d *draft) bool {
	here, _ := d.plan.loot.get()
	if f := here.first; f != nil {
		d.parts[f.Session] = &part{Stamp: wire.Stamp{Session: f.Session, Seq: 1, Frame: 1, Digest: f.Digest(), Renewed: 1}}
	}
	return addFrame(d, here.first)
}

func foreignFrame(d *draft) bool {
	_, abroad := d.plan.loot.get()
	return addFrame(d, abroad.first)
}

func falseSettlement(d *draft) bool {
	if d.body.Settles != nil {
		d.body.Settles.Certificate.Signers[0].Seen += int64(time.Hour)
	}
	return d.body.Settles != nil && d.publish()
}

func forgeOutcome(d *draft) bool {
	h, parcel := d.honestBatch.Header, wire.Parcel{Facts: []wire.Fact{{Kind: wire.Aborted, Home: wire.Ref{Shard: 1}}}}
	h.Shard, h.Root = 1, parcel.Leaf()
	if d.body.Settles != nil {
		d.body.Carried = []wire.Carried{{Parcel: parcel, Headers: []wire.Header{d.signBatch(h, new(wire.Body)).Header}, Certificate: d.body.Settles.Certificate}}
	}
	return d.body.Settles != nil && d.publish()
}

// swapBody sends a body that the signed header does not name, which proves nothing.
func swapBody(d *draft) bool {
	d.cutOff = everyone
	for n := range d.witnesses() {
		d.Env.Send(core.Witness(n), &wire.Batch{Header: d.honestBatch.Header, Body: append(slices.Clone(d.honestBatch.Body), 0)})
	}
	return true
}

// rival makes the draft another history that keeps the rules: the first session's frames are left out.
func (d *draft) rival() bool {
	frames := d.body.Frames
	if len(frames) == 0 {
		return false
	}
	rest := slices.DeleteFunc(slices.Clone(frames), func(f wire.Frame) bool { return f.Session == frames[0].Session })
	return len(rest) > 0 && d.withFrames(rest)
}

func forkWitnesses(d *draft) bool {
	if !d.rival() {
		return false
	}
	branch := []*wire.Batch{d.sign().batch}
	for len(branch) < 4 {
		h := branch[len(branch)-1].Header
		h.Index, h.Prev, h.Root = h.Index+1, h.Digest(d.file.ID), merkle.New(nil).Root()
		branch = append(branch, d.signBatch(h, new(wire.Body)))
	}
	for n := range d.witnesses() / 2 {
		d.cutOff |= 1 << n
		for _, b := range branch {
			d.Env.Send(core.Witness(n), b)
		}
	}
	return true
}

func forkFalseVersion(d *draft) bool {
	d.header.FileVersion++
	return forkWitnesses(d)
}

// twoHistories shows one history to the first witness and one worker, and
// another to the other witnesses and workers. Then the coordinator dies.
func twoHistories(d *draft) bool {
	honest := d.sign()
	if d.find(func(it *item) bool { return it.Kind.Grants() }) == nil || !d.rival() {
		return false
	}
	rival := d.sign()
	for i, session := range slices.Backward(honest.sessions) {
		if slices.Contains(rival.sessions, session) {
			honest.sessions, honest.deliveries = slices.Delete(honest.sessions, i, i+1), slices.Delete(honest.deliveries, i, i+1)
		}
	}
	d.Env.Send(core.Witness(0), honest.batch)
	for n := 1; n < d.witnesses(); n++ {
		d.Env.Send(core.Witness(n), rival.batch)
	}
	d.deliver(honest, wire.Certificate{})
	d.deliver(rival, wire.Certificate{})
	d.crash()
	return true
}

func writes(f *wire.Frame) bool {
	opens := slices.ContainsFunc(decode(f), func(op wire.Op) bool { return op.Verb == wire.Open })
	return opens || evidence.FirstClaim(f, lock.Exclusive) != nil || slices.ContainsFunc(f.Bundled, func(f wire.Frame) bool { return writes(&f) })
}

// holdOneWrite keeps a write back for breakReceipt.
func holdOneWrite(l *liar, f *wire.Frame) time.Duration {
	if l.held != nil || l.lied || !writes(f) {
		return 0
	}
	l.held = f
	return 80 * time.Millisecond // past the next batch, even of an idle leader
}

// breakReceipt gives the held write a receipt in a batch that no witness sees.
func breakReceipt(d *draft) bool {
	held := d.held
	d.held = nil
	if held == nil {
		return false
	}
	frames := append(slices.Clone(d.body.Frames), *held)
	slices.SortFunc(frames, wire.CompareFrames)
	if !d.withFrames(frames) {
		return false
	}
	f := d.sign()
	i := slices.Index(f.sessions, held.Session)
	if i < 0 {
		return false // the rules skipped it
	}
	f.sessions, f.deliveries = f.sessions[i:i+1], f.deliveries[i:i+1]
	d.deliver(f, wire.Certificate{})
	return true
}

func receiptAndCrash(d *draft) bool {
	if d.find(func(it *item) bool { return it.Kind.Draws() && it.Mode == lock.Exclusive }) == nil {
		return false
	}
	d.deliver(d.sign(), wire.Certificate{})
	d.crash()
	return true
}

// alterOutcome keeps a parcel's true proof, and says that a pin which asks for its outcome needs none.
func alterOutcome(d *draft) bool {
	if len(d.body.Carried) == 0 {
		return false
	}
	d.body.Carried[0].Parcel.Facts[0].Kind = wire.Finished
	return d.apply(d.body) && d.publish()
}
