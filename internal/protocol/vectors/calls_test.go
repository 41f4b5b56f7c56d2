package vectors

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// callVector is a call through an agent, the proof that came back, and what that shows. See docs/checks.md.
type callVector struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"`
	// Then and Now name the sets that the worker trusts in every shard.
	Then uint32 `json:"then"`
	Now  uint32 `json:"now"`

	Call    string        `json:"call"`
	Nonce   hexed         `json:"nonce"`
	Claims  []claimVector `json:"claims"`
	Job     hexed         `json:"job,omitempty"`
	Turn    hexed         `json:"turn,omitempty"`
	Proof   hexed         `json:"proof"`
	Before  *callVector   `json:"before,omitempty"` // the job ahead of it in its line
	Commit  *commitVector `json:"commit,omitempty"`
	Failure string        `json:"failure,omitempty"`
	Shows   *shownVector  `json:"shows,omitempty"`

	op wire.Op
}

type claimVector struct {
	Mode    lock.Mode `json:"mode"`
	Name    hexed     `json:"name"`
	Issued  int64     `json:"issued,string,omitempty"`
	Add     *int64    `json:"add,string,omitempty"`
	AtLeast *int64    `json:"atLeast,string,omitempty"`
}

type commitVector struct {
	Nonce  hexed         `json:"nonce"`
	Writes []writeVector `json:"writes"`
	Proof  hexed         `json:"proof"`

	writes []wire.Write
}

type writeVector struct {
	Claim uint16 `json:"claim"`
	Value *hexed `json:"value"`
}

type shownVector struct {
	Answer  wire.Answer    `json:"answer"`
	Verdict job.Verdict    `json:"verdict,omitempty"`
	Granted []recordVector `json:"granted,omitempty"`
}

type recordVector struct {
	Value   *hexed `json:"value"`
	Version uint64 `json:"version,string"`
	Token   uint64 `json:"token,string"`
}

func optional(value []byte, has bool) *hexed {
	if !has {
		return nil
	}
	return new(hexed(value))
}

// nameIn returns the first name with a prefix that a shard keeps.
func nameIn(shard uint16, prefix string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); x.File.ShardOf([]byte(name)) == shard {
			return name
		}
	}
}

// In the order of their names. The payee is in the second shard.
var jobID, otherID, payer, second, payee = nameIn(0, "\x00pay-"), nameIn(0, "\x00rent-"), nameIn(0, "a/"), nameIn(0, "b/"), nameIn(1, "c/")

const request = 2

var commitNonce = wire.Nonce(new(label("commit"))[:])

func committing(writes ...wire.Write) wire.Op {
	return wire.Op{Verb: wire.Commit, Nonce: commitNonce, Writes: writes}
}

func locking(verb wire.Verb, mode lock.Mode, names ...string) wire.Op {
	op := wire.Op{Verb: verb, Nonce: wire.Nonce(new(label("nonce"))[:])}
	for _, name := range names {
		if op.Claims = append(op.Claims, wire.Claim{Mode: mode, Name: []byte(name)}); wire.IsOnce(name) {
			op.Terms = append(op.Terms, dated)
		}
	}
	if len(op.Terms) > 0 {
		op.Job = wire.NewMemo(op.Claims, wire.UnknownChanges(op.Claims)).Done()
	}
	return op
}

// paying takes an amount from each record, and leaves none below zero.
func paying(amount uint64, names ...string) wire.Op {
	op := locking(wire.Apply, lock.Exclusive, names...)
	op.Plan = new(wire.Plan)
	for _, name := range names {
		change := wire.Change{Action: wire.Subtract, Amount: amount}
		if wire.IsOnce(name) {
			change = wire.Change{Action: wire.Spend}
		}
		op.Plan.Changes = append(op.Plan.Changes, change)
	}
	if len(op.Terms) > 0 {
		op.Plan.Memo = wire.NewMemo(op.Claims, wire.EncodeChanges(op.Plan.Changes...)).Done()
		op.Job = op.Plan.Memo.OfApply()
	}
	return op
}

func callingOff(memo wire.Memo) wire.Op {
	return with(paying(0, jobID), func(op *wire.Op) { op.Plan.Memo, op.Job = memo, wire.CallOff })
}

func lookOf(op wire.Op, id string) wire.Op {
	return with(locking(wire.Look, lock.Exclusive, id), func(look *wire.Op) { look.Job = op.Job })
}

func echoOf(op wire.Op, a wire.Answer) wire.Item { return echoItem(request, a, op.Tag()) }

func ofRequest(number uint64, it wire.Item) wire.Item {
	it.Op = number
	return it
}

// granting is a grant of a record that has "100", or of an id that is unused.
func granting(claim uint16, name string, kind lock.Kind, mode lock.Mode) wire.Item {
	it := grant(queue(5, 0, 0, 4, 0), kind, mode, 5)
	if it.Claim = claim; wire.IsOnce(name) {
		it.Predecessor.After.Version = 0
		return holding(wire.Content{Name: []byte(name)}, it)
	}
	return named(name, it)
}

func taking(claim uint16, name string) wire.Item {
	return granting(claim, name, lock.Taken, lock.Exclusive)
}

func spent(memo wire.Memo, it wire.Item) wire.Item {
	it.Predecessor.After.Version = 1
	return holding(wire.Content{Name: it.Name, HasValue: true, Value: memo[:]}, it)
}

func passing(claim uint16, name string, value []byte) wire.Item {
	it := granting(claim, name, lock.Applied, lock.Exclusive)
	it.After.Content = content(name, string(value))
	return it
}

// closing ends a grant's ticket with a value, or with no write for nil.
func closing(grant wire.Item, value []byte) wire.Item {
	it := wire.Item{Entry: grant.Entry}
	it.Kind, it.Prev = lock.Released, grant.Entry.Hash()
	if it.After.Oldest, it.After.OldestExclusive, it.After.Holders = 0, 0, 0; value != nil {
		it.Kind = lock.Written
		it.After.Write(content(string(grant.Name), string(value)))
	}
	return it
}

// clipped is the proof of some items, among others' in one part. It is encoded from the specification.
type clipped struct {
	wire.Place
	part  part
	shown []int
}

func clip(shard uint16, items ...wire.Item) clipped {
	return clipFrom(shard, partOf(slices.Concat(slices.Repeat([]wire.Item{busy}, 7), items, []wire.Item{busy})...))
}

func clipFrom(shard uint16, parts ...part) clipped {
	s := under(showAt(0, parts...), func(h *wire.Header) { h.Rules, h.Shard = 5, shard })
	c := clipped{Place: s.Place, part: parts[0]}
	for i, it := range c.part.items {
		if it.Answer != wire.Busy {
			c.shown = append(c.shown, i)
		}
	}
	return c
}

// in moves a clipping to an epoch of the changed file.
func (c clipped) in(e wire.Epoch) clipped {
	c.Header = signedBy(leader, with(c.Header, func(h *wire.Header) { h.Epoch = e }))
	c.Certificate = wire.Certificate{Epoch: e}
	for n := range replaced.File.Shards[0].Quorum() {
		s := wire.Countersignature{Witness: uint8(n), Seen: now}
		s.Signature = x.Witness([]int{7, 8, 0}[n]).Key.Sign(s.Digest(id, e, c.Header.Digest(id)))
		c.Certificate.Add(s)
	}
	return c
}

func strangers(shard uint16, items ...wire.Item) clipped {
	return clipFrom(shard, with(partOf(items...), func(p *part) { p.stamp.Session = stranger.Session }))
}

func proofOf(all ...clipped) (b []byte) {
	for _, c := range all {
		b = append(append(b, encode(&c.Place)...), 0, byte(len(c.shown)))
		for _, i := range c.shown {
			b = append(b, encode(&wire.Leaf{Item: c.part.items[i], Path: wire.Coded(merkle.NewWide(c.part.leaves()).Path(i))})...)
		}
	}
	return b
}

// calls builds the cases.
type calls []*callVector

func (all *calls) add(name string, op wire.Op, proof ...clipped) *callVector {
	v := &callVector{Name: name, Cluster: "main", Nonce: op.Nonce[:], Proof: proofOf(proof...), op: op}
	v.Call = map[wire.Verb]string{wire.Acquire: "acquire", wire.Try: "try", wire.Get: "get", wire.Peek: "peek", wire.Apply: "apply"}[op.Verb]
	if len(op.Terms) > 0 {
		v.Job = op.Job[:]
	}
	if op.InTurn() {
		v.Turn = encode(&op.Plan.Turn)
	}
	if op.Job == wire.CallOff {
		v.Call = "calloff"
	}
	for i, claim := range op.Claims {
		k := claimVector{Mode: claim.Mode, Name: claim.Name}
		if i < len(op.Terms) {
			k.Issued = op.Terms[i].Issued
		} else if op.Plan != nil {
			k.Add, k.AtLeast = new(-int64(op.Plan.Changes[i].Amount&math.MaxInt64)), new(int64(0))
		}
		v.Claims = append(v.Claims, k)
	}
	*all = append(*all, v)
	return v
}

func (v *callVector) commits(writes []wire.Write, proof ...clipped) *callVector {
	v.Commit = &commitVector{Nonce: commitNonce[:], Writes: []writeVector{}, Proof: proofOf(proof...), writes: writes}
	for _, w := range writes {
		v.Commit.Writes = append(v.Commit.Writes, writeVector{w.Claim, optional(w.Value, !w.Delete)})
	}
	return v
}

func (v *callVector) fails(failure string)  { v.Failure = failure }
func (v *callVector) answers(a wire.Answer) { v.Shows = &shownVector{Answer: a} }

func (v *callVector) grants(grants ...wire.Item) *shownVector {
	v.answers(wire.Done)
	for _, it := range grants {
		version := it.Predecessor.After.Version
		if version == 0 {
			version = 1 << 62
		}
		v.Shows.Granted = append(v.Shows.Granted, recordVector{optional(it.Value, it.HasValue), version, it.Ticket})
	}
	return v.Shows
}

func (all *calls) ofLocks() {
	one, two, across := locking(wire.Acquire, lock.Exclusive, payer), locking(wire.Acquire, lock.Exclusive, payer, second), locking(wire.Acquire, lock.Exclusive, payer, payee)
	a, b, c, far := taking(0, payer), taking(1, second), taking(0, payee), locking(wire.Pin, lock.Exclusive, payee)
	earlier := with(one, func(op *wire.Op) { op.Nonce[0]++ })
	late := with(named(payer, waited), func(it *wire.Item) { it.Claim = 0 })
	all.add("a grant", one, clip(0, a, echoOf(one, 0))).grants(a)
	all.add("two records", two, clip(0, a, b, echoOf(two, 0))).grants(a, b)
	all.add("a grant after waiting", one, clip(0, echoOf(one, 0)), clip(0, late)).grants(late)
	start := partOf(a, echoOf(one, 0))
	all.add("a grant that came with a later part", one, clipFrom(0, start, start.then(busy))).grants(a)
	all.add("two shards", across, clip(1, c, echoOf(far, 0)), clip(0, a, echoOf(one, 0))).grants(a, c)
	all.add("no proof", one).answers(verify.Unproved)
	all.add("an echo alone", one, clip(0, echoOf(one, 0))).answers(verify.Unproved)
	all.add("one of two records", two, clip(0, a, echoOf(two, 0))).answers(verify.Unproved)
	all.add("one of two shards", across, clip(0, a, echoOf(one, 0))).answers(verify.Unproved)

	all.add("an old proof", one, clip(0, a, echoOf(earlier, 0))).fails("call")
	all.add("a grant with no echo", one, clip(0, a)).fails("call")
	all.add("a new echo with an old grant", one, clip(0, echoOf(one, 0)), clip(0, ofRequest(1, a))).fails("call")
	all.add("a new echo with another session's grant", one, clip(0, echoOf(one, 0)), strangers(0, a)).fails("call")
	all.add("one ticket for two workers", one, clip(0, a, echoOf(earlier, 0), ofRequest(3, echoOf(one, 0)))).fails("call")
	all.add("another record", one, clip(0, taking(0, second), echoOf(one, 0))).fails("call")
	all.add("the nonce with another record", one, clip(0, taking(0, second), echoOf(locking(wire.Acquire, lock.Exclusive, second), 0))).fails("call")
	all.add("another mode", one, clip(0, granting(0, payer, lock.Taken, lock.Shared), echoOf(one, 0))).fails("call")
	all.add("another shard", one, clip(1, a, echoOf(one, 0))).fails("call")
	all.add("a claim too many", one, clip(0, a, b, echoOf(one, 0))).fails("call")
	all.add("a grant twice", one, clip(0, a, a, echoOf(one, 0))).fails("call")
	reading := locking(wire.Acquire, lock.Shared, payer)
	all.add("a read for a lock", reading, clip(0, granting(0, payer, lock.Read, lock.Shared), echoOf(reading, 0))).fails("call")
	all.add("an old grant in the second shard", across, clip(0, a, echoOf(one, 0)), clip(1, c, echoOf(with(far, func(op *wire.Op) { op.Nonce[0]++ }), 0))).fails("call")
	all.add("another value", one, clip(0, with(a, func(it *wire.Item) { it.Value = []byte("90") }), echoOf(one, 0))).fails("value")
	beside := with(named(payer, grant(queue(8, 4, 5, 4, 1), lock.Granted, lock.Exclusive, 5)), func(it *wire.Item) { it.Claim = 0 })
	all.add("a grant beside a holder", one, clip(0, beside, echoOf(one, 0))).fails("conflict")

	honest := clip(0, a, echoOf(one, 0))
	all.add("a receipt", one, with(honest, func(c *clipped) { c.Certificate = wire.Certificate{} })).fails("certificate")
	for _, f := range falseCertificates {
		all.add(f.name, one, with(honest, func(c *clipped) { c.Certificate = f.of(c.Header) })).fails("certificate")
	}
	all.add("items that are not in the part", one, with(clip(0, a, echoOf(earlier, 0)), func(c *clipped) { c.part = honest.part })).fails("root")
	slipped := all.add("an echo slipped in beside a true grant", one, clip(0, a, echoOf(earlier, 0)))
	slipped.Proof = bytes.Replace(slipped.Proof, new(earlier.Tag())[:], new(one.Tag())[:], 1)
	slipped.fails("root")
	all.add("a hop that does not follow", one, clipFrom(0, start, with(start.then(busy), func(p *part) { p.stamp.Seq++ }))).fails("chain")
	all.add("a shard that does not exist", one, clip(2, a, echoOf(one, 0))).fails("shard")
	all.add("a clipping with no item", one, with(honest, func(c *clipped) { c.shown = nil })).fails("malformed")
	cut := all.add("a proof cut short", one, honest)
	cut.Proof, cut.Failure = cut.Proof[:len(cut.Proof)-1], "malformed"

	inSets := func(name string, then, now uint32, proof ...clipped) *callVector {
		v := all.add(name, one, proof...)
		v.Cluster, v.Then, v.Now = "changed", then, now
		return v
	}
	next := changed.File.Set()
	later := cluster.FirstEpoch(next) + 1
	inSets("a hand-over during the call", 0, next, clip(0, echoOf(one, 0)), clip(0, late).in(later)).grants(late)
	inSets("a set that had ended before the call", next, next, honest).fails("old-set")
	inSets("a set with no hand-over", 0, 0, honest.in(later)).fails("file")

	try := locking(wire.Try, lock.Exclusive, payer)
	all.add("a busy try", try, clip(0, echoOf(try, wire.Busy))).answers(wire.Busy)
	all.add("busy for a call that waits", one, clip(0, echoOf(try, wire.Busy))).answers(verify.Unproved)
	all.add("busy for another record", try, clip(0, echoOf(locking(wire.Try, lock.Exclusive, second), wire.Busy))).answers(verify.Unproved)
	all.add("a frozen second shard", across, clip(0, a, echoOf(one, 0)), clip(1, echoOf(far, wire.Frozen))).answers(wire.Frozen)

	paid, more := []byte("75"), []byte("125")
	write := []wire.Write{{Value: paid}}
	commit := committing(write...)
	all.add("a commit", one, honest).commits(write, clip(0, closing(a, paid))).grants(a)
	all.add("a commit that writes one of two", two, clip(0, a, b, echoOf(two, 0))).commits(write, clip(0, closing(a, paid), closing(b, nil), echoOf(commit, 0))).grants(a, b)
	all.add("the same, with no echo", two, clip(0, a, b, echoOf(two, 0))).commits(write, clip(0, closing(a, paid), closing(b, nil))).answers(verify.Unproved)
	all.add("a commit that writes nothing", one, honest).commits(nil, clip(0, closing(a, nil), echoOf(committing(), 0))).grants(a)
	gone := with(closing(a, paid), func(it *wire.Item) { it.After.Content = (&wire.Content{Name: a.Name}).Hash() })
	all.add("a commit that deletes", one, honest).commits([]wire.Write{{Delete: true}}, clip(0, gone)).grants(a)
	all.add("a commit with no proof", one, honest).commits(write).answers(verify.Unproved)
	all.add("a commit of another value", one, honest).commits(write, clip(0, closing(a, more))).answers(verify.Unproved)
	all.add("a release for a commit", one, honest).commits(write, clip(0, closing(a, nil))).answers(verify.Unproved)
	all.add("a write that was not asked for", one, honest).commits(nil, clip(0, closing(a, paid))).answers(verify.Unproved)
	all.add("a commit at another version", one, honest).commits(write, clip(0, with(closing(a, paid), func(it *wire.Item) { it.After.Version++ }))).answers(verify.Unproved)
	all.add("the grant for its commit", one, honest).commits(write, honest).fails("call")
	all.add("another request's commit", one, honest).commits(write, clip(0, ofRequest(3, closing(a, paid)))).fails("call")
	all.add("another session's commit", one, honest).commits(write, strangers(0, closing(a, paid))).fails("call")
	all.add("another ticket's commit", one, honest).commits(write, clip(0, with(closing(a, paid), func(it *wire.Item) { it.Ticket-- }))).fails("call")
	all.add("a commit in a full shard", one, honest).commits(write, clip(0, echoOf(commit, wire.Full))).answers(wire.Full)
	all.add("the refusal of other writes", one, honest).commits(nil, clip(0, echoOf(commit, wire.Full))).answers(verify.Unproved)
	all.add("a refusal under another number", one, honest).commits(write, clip(0, ofRequest(3, echoOf(commit, wire.Full)))).answers(verify.Unproved)
	all.add("the refusal of a second commit", one, honest).commits(write, clip(0, echoOf(commit, wire.NotOpen))).answers(verify.Unproved)
	both, transfer := []clipped{honest, clip(1, c, echoOf(far, 0))}, []wire.Write{{Value: paid}, {Claim: 1, Value: more}}
	all.add("a commit in two shards", across, both...).commits(transfer, clip(0, closing(a, paid)), clip(1, closing(c, more))).grants(a, c)
	early := with(committing(), func(op *wire.Op) { op.Nonce = one.Nonce })
	saved := clip(0, closing(a, paid), echoOf(commit, 0))
	all.add("a commit that only reads the second shard", across, both...).commits(write, saved, clip(1, closing(c, nil), echoOf(committing(), 0))).grants(a, c)
	all.add("that shard let go before the commit", across, both...).commits(write, saved, clip(1, closing(c, nil), echoOf(early, 0))).answers(verify.Unproved)
	all.add("the same, with a second commit there", across, both...).commits(write, saved, clip(1, closing(c, nil), echoOf(committing(), wire.NotOpen))).answers(verify.Unproved)
	all.add("the same, with another request's commit", across, both...).commits(write, saved, clip(1, closing(c, nil), ofRequest(3, echoOf(committing(), 0)))).answers(verify.Unproved)
	all.add("the first shard let go before the commit", across, both...).commits(transfer[1:], clip(0, closing(a, nil)), clip(1, closing(c, more))).answers(verify.Unproved)
	all.add("a commit only at home", across, both...).commits(transfer, clip(0, closing(a, paid))).answers(verify.Unproved)
	all.add("a commit in two shards that its home refuses", across, both...).commits(transfer, clip(0, echoOf(commit, wire.Denied))).answers(wire.Denied)
}

func (all *calls) ofJobs() {
	get := locking(wire.Get, lock.Shared, payer)
	read, held := granting(0, payer, lock.Read, lock.Shared), granting(0, payer, lock.Taken, lock.Shared)
	all.add("a Get", get, clip(0, read, echoOf(get, 0))).grants(read)
	all.add("a Get that waited", get, clip(0, held, echoOf(get, 0)), clip(0, closing(held, nil))).grants(held)
	all.add("a stale value", get, clip(0, ofRequest(1, read), echoOf(get, 0))).fails("call")

	paid := []byte("75")
	pay, tooMuch := paying(25, payer), paying(101, payer)
	done, a, unchanged := passing(0, payer, paid), taking(0, payer), granting(0, payer, lock.Read, lock.Exclusive)
	all.add("an Apply", pay, clip(0, done, echoOf(pay, 0))).grants(done).Verdict = job.Done
	all.add("an Apply that waited", pay, clip(0, a, echoOf(pay, 0)), clip(0, closing(a, paid))).grants(a).Verdict = job.Done
	all.add("an Apply that ran as an acquire and a commit", pay, clip(0, a, echoOf(locking(wire.Acquire, lock.Exclusive, payer), 0)), clip(0, closing(a, paid))).grants(a).Verdict = job.Done
	all.add("an Apply below its floor", tooMuch, clip(0, unchanged, echoOf(tooMuch, 0))).grants(unchanged).Verdict = job.BelowFloor
	all.add("an Apply that has yet to run", pay, clip(0, a, echoOf(pay, 0))).answers(verify.Unproved)
	all.add("an Apply that wrote another sum", pay, clip(0, passing(0, payer, []byte("70")), echoOf(pay, 0))).answers(verify.Unproved)
	all.add("an Apply of another amount", pay, clip(0, unchanged, echoOf(tooMuch, 0))).fails("call")
	all.add("an Apply in a full shard", pay, clip(0, echoOf(pay, wire.Full))).answers(wire.Full)
	all.add("an Apply that is late", pay, clip(0, echoOf(pay, wire.Late))).answers(verify.Unproved)

	once := paying(25, jobID, payer)
	id, record := passing(0, jobID, once.Plan.Memo[:]), passing(1, payer, paid)
	all.add("an Apply with an id", once, clip(0, id, record, echoOf(once, 0))).grants(id, record).Verdict = job.Done
	refused := paying(101, jobID, payer)
	id, record = passing(0, jobID, new(refused.Plan.Memo.Refused())[:]), granting(1, payer, lock.Read, lock.Exclusive)
	all.add("a refusal that its id remembers", refused, clip(0, id, record, echoOf(refused, 0))).grants(id, record).Verdict = job.BelowFloor
	for _, c := range []struct {
		name   string
		memo   wire.Memo
		answer wire.Answer
	}{
		{"done", once.Plan.Memo, wire.Spent},
		{"refused", once.Plan.Memo.Refused(), wire.Refused},
		{"failed", once.Plan.Memo.Failed(), wire.Failed},
		{"called off", wire.CallOff, wire.CalledOff},
		{"unclear", wire.Unclear, wire.TooOld},
		{"another job's", refused.Plan.Memo, wire.Reused},
		{"that of held locks up to 0.5.0", wire.NewMemo(once.Claims, nil), wire.Reused},
	} {
		all.add("the granted id is "+c.name, once, clip(0, spent(c.memo, taking(0, jobID)), echoOf(once, 0))).answers(c.answer)
	}
	for _, a := range []wire.Answer{wire.Spent, wire.Refused, wire.Reused, wire.CalledOff, wire.Failed, wire.TooOld, wire.Ahead, wire.NeedsDate} {
		all.add(fmt.Sprint("an Apply that is answered ", a), once, clip(0, echoOf(once, a))).answers(a)
	}
	all.add("already paid, under another id", once, clip(0, echoOf(paying(25, otherID, payer), wire.Spent))).answers(verify.Unproved)
	all.add("too old, under another date", once, clip(0, echoOf(with(once, func(op *wire.Op) { op.Terms = []wire.Terms{{Issued: 1}} }), wire.TooOld))).answers(verify.Unproved)

	job1 := locking(wire.Acquire, lock.Exclusive, jobID, payer)
	free, b := taking(0, jobID), taking(1, payer)
	granted := clip(0, free, b, echoOf(job1, 0))
	all.add("locks with an id", job1, granted).grants(free, b)
	all.add("their commit", job1, granted).commits([]wire.Write{{Value: job1.Job[:]}, {Claim: 1, Value: paid}}, clip(0, closing(free, job1.Job[:]), closing(b, paid))).grants(free, b)
	all.add("their commit without the id", job1, granted).commits([]wire.Write{{Value: job1.Job[:]}, {Claim: 1, Value: paid}}, clip(0, closing(free, nil), closing(b, paid))).answers(verify.Unproved)
	all.add("locks whose id has lost its date", job1, clip(0, free, b, echoOf(with(job1, func(op *wire.Op) { op.Terms = []wire.Terms{{}} }), 0))).fails("call")
	all.add("locks whose granted id is done", job1, clip(0, spent(job1.Job, free), b, echoOf(job1, 0))).answers(wire.Spent)
	all.add("a look that finds the id done", job1, clip(0, echoOf(job1, 0), ofRequest(1, echoOf(lookOf(job1, jobID), wire.Spent)))).answers(wire.Spent)
	all.add("a look at another id", job1, clip(0, echoOf(lookOf(job1, otherID), wire.Spent))).answers(verify.Unproved)
	all.add("a look for another job", job1, clip(0, echoOf(lookOf(once, jobID), wire.Reused))).answers(verify.Unproved)
	all.add("a look's echo for the request's", job1, clip(0, free, b, echoOf(lookOf(job1, jobID), wire.Done))).fails("call")

	across := paying(25, jobID, payer, payee)
	c, memo := taking(0, payee), across.Plan.Memo[:]
	locks := []clipped{granted, clip(1, c, echoOf(locking(wire.Pin, lock.Exclusive, payee), 0)), clip(0, closing(free, memo), closing(b, paid))}
	all.add("an Apply in two shards", across, append(locks, clip(1, closing(c, paid)))...).grants(free, b, c).Verdict = job.Done
	all.add("an Apply in two shards, saved only at home", across, locks...).answers(verify.Unproved)
	all.add("its repeat", across, clip(0, echoOf(lookOf(across, jobID), wire.Spent))).answers(wire.Spent)

	off, unclear := callingOff(wire.CallOff), callingOff(wire.Unclear)
	id = passing(0, jobID, wire.CallOff[:])
	all.add("a call-off", off, clip(0, id, echoOf(off, 0))).grants(id).Verdict = job.Done
	all.add("a call-off of a job that is done", off, clip(0, spent(once.Plan.Memo, granting(0, jobID, lock.Read, lock.Exclusive)), echoOf(off, 0))).answers(wire.Spent)
	all.add("a call-off of an id that may be forgotten", off, clip(0, passing(0, jobID, wire.Unclear[:]), echoOf(unclear, 0))).answers(wire.TooOld)
	all.add("a call-off that ran as an acquire and a commit", off, clip(0, free, echoOf(locking(wire.Acquire, lock.Exclusive, jobID), 0)), clip(0, closing(free, wire.CallOff[:]))).fails("call")
	all.add("its first step alone", off, clip(0, echoOf(off, wire.Forgotten))).answers(verify.Unproved)
}

// atMoment is the echo of a commit that follows these grants, which has one for each claim.
func atMoment(call wire.Op, grants []clipped, a wire.Answer, writes ...wire.Write) wire.Item {
	nonce := call.Nonce.Moment(len(grants), func(i int) *wire.Certificate { return &grants[i].Certificate })
	return echoOf(wire.Op{Verb: wire.Commit, Nonce: nonce, Writes: writes}, a)
}

func (all *calls) ofMoments() {
	get, farEcho := locking(wire.Get, lock.Shared, payer, payee), echoOf(locking(wire.Get, lock.Shared, payee), 0)
	a, c := granting(0, payer, lock.Taken, lock.Shared), granting(0, payee, lock.Taken, lock.Shared)
	near, far := clip(0, a, echoOf(locking(wire.Get, lock.Shared, payer), 0)), clip(1, c, farEcho)
	moment, early := atMoment(get, []clipped{near, far}, 0), atMoment(get, []clipped{near, near}, 0)
	nearEnd, farEnd := clip(0, closing(a, nil), moment), clip(1, closing(c, nil), moment)
	all.add("a Get in two shards", get, near, far, farEnd, nearEnd).grants(a, c)
	all.add("its grants alone", get, near, far).answers(verify.Unproved)
	all.add("its first shard let go early", get, near, clip(0, closing(a, nil), early), far, farEnd).answers(verify.Unproved)
	all.add("its second shard let go early", get, far, clip(1, closing(c, nil)), near, nearEnd).answers(verify.Unproved)
	all.add("the same, with a commit after the moment", get, far, clip(1, closing(c, nil), atMoment(get, []clipped{near, far}, wire.NotOpen)), near, nearEnd).answers(verify.Unproved)
	passed := clip(1, granting(0, payee, lock.Read, lock.Shared), farEcho)
	all.add("its second shard read in passing", get, near, passed, clip(0, closing(a, nil), atMoment(get, []clipped{near, passed}, 0))).answers(verify.Unproved)

	refused := paying(101, jobID, payer, payee)
	id, b, c, memo := taking(0, jobID), taking(1, payer), taking(0, payee), new(refused.Plan.Memo.Refused())[:]
	near, far = clip(0, id, b, echoOf(locking(wire.Acquire, lock.Exclusive, jobID, payer), 0)), clip(1, c, echoOf(locking(wire.Pin, lock.Exclusive, payee), 0))
	grants := []clipped{near, near, far}
	nearEnd = clip(0, closing(id, memo), closing(b, nil), atMoment(refused, grants, 0, wire.Write{Value: memo}))
	all.add("an Apply in two shards that writes only its id", refused, near, far, nearEnd, clip(1, closing(c, nil), atMoment(refused, grants, 0))).grants(id, b, c).Verdict = job.BelowFloor
	all.add("a refusal needs no moment", refused, near, far, nearEnd, clip(1, closing(c, nil))).grants(id, b, c).Verdict = job.BelowFloor
	all.add("but it needs every end", refused, near, far, nearEnd).answers(verify.Unproved)
	all.add("its home refuses the commit", refused, near, far, clip(0, atMoment(refused, grants, wire.Denied, wire.Write{Value: memo}))).answers(wire.Denied)

	post, paid := paying(30, payee), []byte("70")
	post.Plan.Post = new(wire.Post)
	b, posted := taking(0, payer), passing(0, payee, paid)
	near, far = clip(0, b, echoOf(locking(wire.Pin, lock.Exclusive, payer), 0)), clip(1, posted, echoOf(post, 0))
	all.add("an Apply whose second shard has run a post", paying(30, payer, payee), near, far, clip(0, closing(b, paid))).grants(b, posted).Verdict = job.Done
	all.add("the same, with its pin released", paying(30, payer, payee), near, far, clip(0, closing(b, nil))).answers(verify.Unproved)
}

func (v *callVector) check() (*shownVector, error) {
	f, call := files[v.Cluster], verify.Call{Op: v.op}
	trust := verify.Trust{Then: slices.Repeat([]*cluster.File{f.OfSet(v.Then)}, 2), Now: slices.Repeat([]*cluster.File{f.OfSet(v.Now)}, 2), Certificates: &certificates}
	answer, err := call.Check(&trust, v.Proof)
	// A glance has the room of all earlier cases, and must find nothing of them.
	same := true
	if glanced, why := verify.Glance(&v.op, &trust, v.Proof, func(c *verify.Call) {
		same = slices.EqualFunc(c.Tickets, call.Tickets, func(a, b verify.Ticket) bool { return reflect.DeepEqual(a, b) })
	}); !same || glanced != answer || fmt.Sprint(why) != fmt.Sprint(err) {
		panic(fmt.Sprint("a glance finds other records, or ", glanced, " and ", why, " for ", answer, " and ", err))
	}
	if v.Before != nil {
		before := verify.Call{Op: v.Before.op}
		if must(before.Check(&trust, v.Before.Proof)); call.Passed(&before) {
			return nil, errTurn
		}
	}
	writes := call.Result.Writes
	if answer == wire.Done && v.Commit != nil {
		writes = v.Commit.writes
		answer, err = call.CheckCommit(&trust, v.Commit.Proof, commitNonce, writes)
	}
	if err != nil {
		return nil, err
	} else if answer != wire.Done {
		return &shownVector{Answer: answer}, nil
	} else if s := call.Sight; call.Verb == wire.Peek {
		return &shownVector{Answer: answer, Granted: []recordVector{{optional(s.Value, s.HasValue), s.Version, 0}}}, nil
	}
	shown := &shownVector{Answer: answer, Verdict: call.Result.Verdict}
	for _, t := range call.Tickets {
		s := t.Grant.State()
		shown.Granted = append(shown.Granted, recordVector{optional(s.Value, s.HasValue), s.Shown(), t.Grant.Ticket})
	}
	_, err = verify.Proof(f, encode(call.Proof(f, writes)))
	return shown, err
}

// All cases share it, so that none can pass on another's certificate.
var certificates verify.Certificates

func TestCalls(t *testing.T) {
	var all calls
	all.ofLocks()
	all.ofJobs()
	all.ofMoments()
	all.ofPeeks()
	all.ofChosenMemos()
	all.ofBusyIDs()
	all.ofTurns()
	for _, v := range all {
		shown, err := v.check()
		expect(t, v.Name, err, v.Failure, shown, v.Shows)
	}
	publish(t, "calls.json", all)
}
