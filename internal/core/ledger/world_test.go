package ledger_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// world feeds the same random batches to a ledger and to the reference, and
// compares all that they give.
type world struct {
	*lt.Log
	t    testing.TB
	rand *rand.Rand
	// history[i] is the reference after batch i.
	history  []*reference
	names    []string // of this shard
	foreign  string
	members  []*cluster.Member
	lastID   wire.ShortID
	maxOps   int  // in a frame
	upgrades bool // it moves on to rules 2
	allows   bool // its witnesses state low allowances
	prompt   bool // each certificate is for the tip
	limited  bool // the limits are low, so the ledger is not compared with the reference
	// seen counts the kinds of entry and answer, to show that a test reached them.
	seen map[string]int
}

// A jump of the clock ages records by a second at most, so they lapse after one jump or two.
// These include the minute that the rules add.
var retentions = []time.Duration{900 * time.Millisecond, 1500 * time.Millisecond}

// A hasty world has the present rules, and forgets sessions. The others never run long enough to do both.
func newWorld(t testing.TB, seed uint64, retention time.Duration, hasty bool) *world {
	x := cluster.Generate(1, 3+2*int(seed%2), 1, 2)
	x.File.Retention, x.File.Hasty = retention-wire.OnceWindow, hasty
	// Some of the others begin under rules 1, and half of those move on.
	rules := uint16(1 + seed/2%2)
	if hasty {
		rules = wire.Rules
	}
	w := &world{Log: lt.NewUnder(t, x, 0, rules), upgrades: seed%8 >= 4, t: t, rand: rand.New(rand.NewPCG(seed, 0)), seen: map[string]int{}, maxOps: 4}
	for range len(w.Batches) + 1 {
		w.history = append(w.history, newReference(x.File, w.Rules, w.Now))
	}
	for i, n := 0, []int{3, 8, 40}[seed%3]; len(w.names) < n || w.foreign == ""; i++ {
		name := fmt.Sprint([]string{"acct/", "acct/1", "acct/1/", wire.OncePrefix}[i%4], i)
		if x.File.ShardOf([]byte(name)) == 0 {
			w.names = append(w.names, name)
		} else {
			w.foreign = name
		}
	}
	for n := range 4 {
		w.members = append(w.members, x.Client(cluster.Worker, n), x.Client(cluster.Worker, n+4), x.Client(cluster.Role(1+2*(n%2)), n))
	}
	return w
}

func (w *world) reference() *reference { return w.history[len(w.history)-1] }

func (w *world) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func pick[T any](w *world, list []T) T { return list[w.rand.IntN(len(list))] }

// mixOfSteps is a Ledger.General that has all, none, half or a quarter of the operations take general steps.
func mixOfSteps(n uint64) uint64 {
	random := rand.NewPCG(n, 0)
	half := random.Uint64()
	return []uint64{math.MaxUint64, half, half & random.Uint64(), 0, 0, 0}[random.Uint64()%6]
}

// followers are new ledgers that take every express step that they can, or none, or have one hash for all names.
func followers(file *cluster.File, shard uint16) []*ledger.Ledger {
	general := ledger.New(file, shard)
	general.General = math.MaxUint64
	return []*ledger.Ledger{ledger.New(file, shard), general, ledger.New(file, shard).Colliding()}
}

// step appends one random batch.
func (w *world) step() {
	w.t.Helper()
	var body wire.Body
	w.Ledger.General = mixOfSteps(w.Ledger.Tip().Index + uint64(w.seen["undone"]))
	if w.upgrades && w.oneIn(50) {
		w.Rules = wire.Rules
	}
	if w.Now += int64(time.Millisecond); w.oneIn(3) {
		if w.oneIn(5) {
			w.Now += w.rand.Int64N(int64(wire.ForgetAfter))
		}
		settled := w.Ledger.Settled().Index
		p, _ := w.Ledger.At(settled + w.rand.Uint64N(w.Ledger.Tip().Index-settled+1))
		if w.prompt {
			p = w.Ledger.Tip()
		}
		body.Settles = w.Settle(p)
	}
	if w.oneIn(3) {
		body.Notices = w.notices()
	}
	if w.allows && w.oneIn(20) {
		body.Room = []wire.RoomNotice{{Witness: uint8(w.rand.IntN(2)), Allowance: 32 << 10 << w.rand.IntN(6), Batch: w.Ledger.Tip().Index}}
	}
	w.play(body, w.scripts())
}

// play appends a body with these frames.
func (w *world) play(body wire.Body, scripts []script) {
	w.t.Helper()
	if w.limited {
		scripts = slices.DeleteFunc(scripts, w.refused())
	}
	for _, s := range scripts {
		body.Frames = append(body.Frames, s.Frame)
	}
	before := w.reference()
	after := before.clone()
	after.adopt(w.Rules)
	after.batch(&body, scripts)
	w.history = append(w.history, after)
	b := w.Append(body)
	w.seen["skipped"] += len(body.Frames) - len(b.Result.Frames)
	for pass, n := range after.taken {
		w.seen[fmt.Sprint("pass ", pass+1)] += n
	}
	w.compareParts(b)
	w.compareState(w.Ledger)
	if after.floor > before.floor {
		w.seen["forgotten"]++
	}
	for name := range before.spent {
		if _, kept := after.spent[name]; !kept {
			w.seen["lapsed"]++
		}
	}
}

// hasDate is true of most ids in a hasty world, so that they lapse under the present rules too.
func hasDate(file *cluster.File, id string) bool { return file.Hasty && id[len(id)-1] != '7' }

// dateIDs gives those a date that rises with each batch, and is neither too old nor ahead.
func (w *world) dateIDs(ops []wire.Op) {
	for i := range ops {
		if op := &ops[i]; w.File.Hasty && slices.Contains([]wire.Verb{wire.Acquire, wire.Try, wire.Apply}, op.Verb) {
			op.Terms = nil
			for _, id := range op.Claims[:wire.IDs(op.Claims)] {
				var terms wire.Terms
				if hasDate(w.File, string(id.Name)) {
					terms.Issued = int64(wire.MaxAhead) + min(int64(w.Ledger.Tip().Index)*int64(time.Second), w.Ledger.Time())
				}
				op.Terms = append(op.Terms, terms)
			}
		}
	}
}

// refused returns a test for the frames of sessions that the ledger does not take.
func (w *world) refused() func(script) bool {
	fits := map[wire.SessionID]ledger.Fit{}
	return func(s script) bool {
		if _, known := fits[s.Session]; !known {
			fits[s.Session] = w.Ledger.Fit(&s.Frame)
		}
		if fits[s.Session] == ledger.Crowded {
			w.seen["crowded"]++
		}
		return fits[s.Session] != ledger.Next
	}
}

// undo takes back up to n batches.
func (w *world) undo(n int) {
	w.t.Helper()
	for ; n > 0 && w.Ledger.Tip().Index > max(w.Ledger.Fixed(), 2); n-- {
		w.Undo()
		w.history = w.history[:len(w.history)-1]
		w.compareState(w.Ledger)
		w.seen["undone"]++
	}
}

func (w *world) sessionIDs() []wire.SessionID {
	return slices.SortedFunc(maps.Keys(w.reference().sessions), wire.SessionID.Compare)
}

func (w *world) scripts() (scripts []script) {
	m := w.reference()
	ids := slices.DeleteFunc(w.sessionIDs(), func(wire.SessionID) bool { return w.rand.IntN(len(m.sessions)+3) > 2 })
	if w.oneIn(4) {
		ids = append(ids, wire.SessionID{})
	}
	for _, id := range ids {
		s, known := m.sessions[id]
		w.lastID++
		member, short := pick(w, w.members), w.lastID*0x9e3779b97f4a7c15
		if known {
			member, short = w.members[slices.IndexFunc(w.members, func(m *cluster.Member) bool { return m.Credential.Key == s.key })], id.Short()
		}
		c := w.Open(short, member)
		c.Last, c.Acked = s.last, s.stamp.Seq-min(s.stamp.Seq, w.rand.Uint64N(3))
		s.requests = maps.Collect(maps.All(s.requests))
		sent := w.Now - w.rand.Int64N(100)
		if w.oneIn(20) {
			sent += int64(time.Hour)
		}
		for range 1 + w.rand.IntN(2) {
			var f script
			for range w.rand.IntN(w.maxOps + 1) {
				f.ops = append(f.ops, w.op(&s))
			}
			w.dateIDs(f.ops)
			raw := lt.Encode(f.ops...)
			if w.oneIn(25) {
				f.broken = w.malformed()
				raw = append(raw, lt.Encode(*f.broken, lt.Release(s.lastOp))...)
			}
			sent += w.rand.Int64N(50)
			f.Frame = c.Raw(sent, raw)
			if f.Start == nil && !w.limited && w.oneIn(20) {
				scripts = append(scripts, w.spoil(c, f)...)
			} else {
				scripts = append(scripts, f)
			}
		}
	}
	slices.SortFunc(scripts, func(a, b script) int { return wire.CompareFrames(a.Frame, b.Frame) })
	return scripts
}

// spoil returns what stands in the place of a frame, so that the rules have something to skip.
func (w *world) spoil(c *lt.Client, f script) []script {
	key := c.Signer
	switch w.rand.IntN(4) {
	case 0:
		return []script{f, f}
	case 1:
		f.Number++
	case 2:
		f.Prev[0]++
	default:
		key = c.Member.Key
	}
	f.Sign(key)
	return []script{f}
}

// madeUp is an id that no frame gave.
func madeUp(n int) (id wire.SessionID) {
	binary.BigEndian.PutUint64(id[:], uint64(n))
	return id
}

// op draws an operation, and notes in s what the client would now believe.
func (w *world) op(s *refSession) wire.Op {
	switch {
	case w.oneIn(8 * w.maxOps):
		id := pick(w, append(w.sessionIDs(), madeUp(1)))
		if wire.ClientEvictions.In(w.Rules) && w.oneIn(2) {
			return wire.Op{Verb: wire.EvictClient, Number: 7, Client: new(w.Ledger.Client(id))}
		}
		return wire.Op{Verb: wire.Evict, Number: 7, Session: id}
	case w.oneIn(40 * w.maxOps):
		order := w.File.Revoke(w.Owner, pick(w, w.members).Credential.Key)
		order.Signature[0] ^= byte(w.rand.IntN(3))
		if wire.Successors.In(w.Rules) && !w.oneIn(5) {
			return wire.RevokeOp(8, w.File, order)
		}
		return wire.Op{Verb: wire.RevokeUnchecked, Number: 8, Revocation: &order}
	case w.oneIn(12):
		look := lt.Acquire(9, lock.Shared, pick(w, append(w.names, w.foreign)))
		look.Verb, look.Job = wire.Look, wire.Memo{1: byte(w.rand.IntN(3))}
		return look
	case w.oneIn(25):
		return pick(w, []wire.Op{
			lt.Release(w.rand.Uint64N(s.lastOp + 2)), lt.Commit(w.rand.Uint64N(s.lastOp+2), "a", "b", "c"),
			lt.Acquire(s.lastOp, lock.Shared, w.names[0]),
		})
	case len(s.requests) > 0 && w.rand.IntN(len(s.requests)+2) > 0:
		return w.closing(s)
	}
	names := []string{pick(w, w.names)}
	for w.oneIn(3) {
		names = append(names, pick(w, w.names))
	}
	if w.oneIn(40) {
		names = append(names, w.foreign)
	}
	slices.Sort(names)
	s.lastOp += 1 + w.rand.Uint64N(2)
	op := lt.Acquire(s.lastOp, lock.Shared, slices.Compact(names)...)
	for i := range op.Claims {
		op.Claims[i].Mode = pick(w, []lock.Mode{lock.Shared, lock.Exclusive})
	}
	if w.oneIn(w.maxOps + 1) {
		op.Verb = wire.Try
	}
	if w.oneIn(3) {
		w.job(&op)
		return op // the next frame finds it in the reference, if it waits
	}
	s.requests[op.Number] = op.Claims
	return op
}

func (w *world) closing(s *refSession) wire.Op {
	op := lt.Release(pick(w, slices.Sorted(maps.Keys(s.requests))))
	if w.oneIn(2) {
		if op.Verb = wire.Commit; wire.EarlyCommits.In(w.Rules) && w.oneIn(2) {
			op.Verb, op.Hash = wire.CommitIf, pick(w, w.history[max(len(w.history)-2, 0):]).basis(s.requests[op.Number])
		}
		for i, c := range s.requests[op.Number] {
			if c.Mode == lock.Exclusive && !w.oneIn(4) {
				write := wire.Write{Claim: uint16(i), Delete: w.oneIn(6)}
				if wire.IsOnce(c.Name) && !write.Delete && !w.oneIn(4) {
					write.Value = new(wire.Memo{byte(w.rand.IntN(2)), byte(w.rand.IntN(3))})[:]
				} else if !write.Delete {
					write.Value = w.value()
				}
				op.Writes = append(op.Writes, write)
			}
		}
	}
	delete(s.requests, op.Number)
	return op
}

func (w *world) value() []byte {
	if w.oneIn(2) {
		return []byte(pick(w, []string{"0", "5", "-3", "+007", "9223372036854775807", "-9223372036854775808", "9223372036854775808"}))
	}
	return bytes.Repeat([]byte{byte(w.rand.IntN(3))}, pick(w, []int{0, 1, 8, 8, 30, 700, 5000}))
}

func (w *world) malformed() *wire.Op {
	const n = 1 << 40
	return pick(w, []*wire.Op{
		{Verb: 0xee, Number: n},
		{Verb: wire.Acquire, Number: n},
		new(lt.Acquire(n, 3, "a")),
		new(lt.Acquire(n, lock.Shared, "")),
		new(lt.Acquire(n, lock.Shared, w.names[0], w.names[0])),
		new(lt.Acquire(n, lock.Shared, string(make([]byte, wire.MaxName+1)))),
		{Verb: wire.Get, Number: n, Claims: lt.Acquire(n, lock.Exclusive, "a").Claims},
		{Verb: wire.Apply, Number: n, Claims: lt.Get(n, "a").Claims, Plan: lt.Add(n, 1, "a").Plan},
		{Verb: wire.Apply, Number: n, Claims: lt.Add(n, 1, "a", "b").Claims, Plan: lt.Add(n, 1, "a").Plan},
		{Verb: wire.Apply, Number: n, Claims: lt.Add(n, 1, "\x00id").Claims, Plan: lt.Add(n, 1, "a").Plan},
		{Verb: wire.Commit, Number: n, Writes: []wire.Write{{Claim: 1}, {Claim: 1}}},
	})
}

// notices are from any witnesses, repeats included, and some are out of date.
func (w *world) notices() (notices []wire.Notice) {
	silent := []wire.Silent{{Session: madeUp(1)}}
	for _, id := range w.sessionIDs() {
		if w.oneIn(3) {
			silent = append(silent, wire.Silent{Session: id, Renewed: w.reference().sessions[id].stamp.Renewed})
		}
	}
	for range w.rand.IntN(8) {
		said := slices.Clone(silent)
		pick(w, []*wire.Silent{&said[0], &said[len(said)-1]}).Renewed--
		notices = append(notices, w.Notice(w.rand.IntN(len(w.File.Shards[0].Witnesses)), said...))
	}
	return notices
}

func sameItem(a, b wire.Item) bool {
	return a.Entry == b.Entry && a.Answer == b.Answer && a.Predecessor == b.Predecessor && sameContent(a.Content, b.Content)
}

func sameContent(a, b wire.Content) bool {
	return bytes.Equal(a.Name, b.Name) && a.HasValue == b.HasValue && bytes.Equal(a.Value, b.Value)
}

func (w *world) compareSteps() {
	w.t.Helper()
	all, name := w.reference().steps, []byte(pick(w, w.names))
	same := func(a, b ledger.Step) bool {
		return a.Entry == b.Entry && a.Session == b.Session && sameContent(a.Content, b.Content)
	}
	byRecord := func(steps []ledger.Step) []ledger.Step {
		return slices.SortedStableFunc(slices.Values(steps), func(a, b ledger.Step) int { return bytes.Compare(a.Name, b.Name) })
	}
	if got := w.Ledger.Steps(nil); !slices.EqualFunc(byRecord(got), byRecord(all), same) {
		w.t.Fatalf("steps:\n got %+v\nwant %+v", got, all)
	}
	for _, s := range all {
		if w.seen[s.Kind.String()]++; s.After.Floor > 0 {
			w.seen["floor"]++
		}
	}
	some := slices.DeleteFunc(slices.Clone(all), func(s ledger.Step) bool { return !bytes.Equal(s.Name, name) })
	if got := w.Ledger.Steps(name); !slices.EqualFunc(got, some, same) {
		w.t.Fatalf("steps of %q:\n got %+v\nwant %+v", name, got, some)
	}
}

func (w *world) compareParts(b *lt.Batch) {
	w.t.Helper()
	if w.limited {
		for _, p := range b.Result.Parts {
			if !p.Dropped && slices.ContainsFunc(b.Part(p.Session.Short()).Items(), func(it wire.Item) bool { return it.Answer == wire.Overloaded }) {
				w.seen["overloaded"]++
			}
		}
		return
	}
	w.compareSteps()
	m := w.reference()
	if len(b.Result.Parts) != len(m.items) {
		w.t.Fatalf("batch %d has %d parts, want %d", b.Header.Index, len(b.Result.Parts), len(m.items))
	}
	for id, want := range m.items {
		got := b.Part(id.Short())
		if got.Prev = [32]byte{}; got.Stamp != m.sessions[id].stamp {
			w.t.Fatalf("batch %d: stamp %+v, want %+v", b.Header.Index, got.Stamp, m.sessions[id].stamp)
		}
		if !slices.EqualFunc(got.Items(), want, sameItem) {
			w.t.Fatalf("batch %d, session %v:\n got %+v\nwant %+v", b.Header.Index, id, got.Items(), want)
		}
		for _, it := range want {
			w.seen[describe(it)]++
		}
	}
	for i, p := range b.Result.Parts {
		if _, err := verify.Delivery(b.Result.Deliver(i, 0, &b.Header, wire.Certificate{})); err != nil {
			w.t.Fatalf("batch %d: the unacknowledged parts of session %v: %v", b.Header.Index, p.Session, err)
		}
	}
}

func describe(it wire.Item) string {
	if it.Answer != 0 {
		return [...]string{"done", "busy", "not open", "denied", "overloaded", "nonsense", "orphaned", "spent", "refused", "reused", "late", "too large", "full", "called off", "failed", "too old", "ahead", "forgotten", "frozen", "stale", "forbidden", "expired", "no room for id", "needs date"}[it.Answer-wire.Done]
	}
	return it.Kind.String()
}

// compareState checks a ledger's views against the reference at its tip.
func (w *world) compareState(l *ledger.Ledger) {
	w.t.Helper()
	if w.limited {
		return
	}
	m, at := w.history[l.Tip().Index], l.Tip().Index
	records, locked, leases := len(m.records), 0, 0
	for name, want := range m.records {
		got, ok := l.Record([]byte(name))
		if !ok || got.Entry != want.last || !bytes.Equal(got.Value, want.value) || got.HasValue != want.exists ||
			!slices.EqualFunc(slices.Collect(got.Tickets), want.open, func(a ledger.Ticket, b refTicket) bool { return a == b.Ticket }) {
			w.t.Fatalf("after batch %d, record %q (found: %v):\n got %+v\nwant %+v", at, name, ok, got, want)
		}
		locked += min(len(want.open), 1)
	}
	for _, name := range w.names {
		want, spent := m.spent[name]
		if memo, ok := l.Memo([]byte(name)); ok != spent || memo != want.memo {
			w.t.Fatalf("after batch %d, id %q has %x (spent: %v), want %x (%v)", at, name, memo, ok, want.memo, spent)
		}
	}
	for id, s := range m.sessions {
		leases += min(len(s.requests), 1)
		if silent, ok := l.Renewable(id, s.key); ok == m.barred(id) || ok && silent.Renewed != s.stamp.Renewed {
			w.t.Fatalf("after batch %d, session %v: renewable %v at %d, want %+v", at, id, ok, silent.Renewed, s)
		}
	}
	_, sessions := l.Size()
	got := []int{len(slices.Collect(l.Records)), len(slices.Collect(l.Locked)), len(maps.Collect(l.Leases)), sessions}
	if want := []int{records, locked, leases, len(m.sessions)}; !slices.Equal(got, want) || l.Time() != m.time {
		w.t.Fatalf("after batch %d: records, locked, leases, sessions %v at %d, want %v at %d", at, got, l.Time(), want, m.time)
	}
	if m.floor > 0 {
		fit := func(cited uint64) ledger.Fit {
			return l.Fit(&wire.Frame{Session: madeUp(1), Number: 1, Start: &wire.Start{Cited: cited}, Cosignature: new(sig.Signature)})
		}
		if fit(m.floor-1) != ledger.Never || fit(m.floor) != ledger.Next {
			w.t.Fatalf("after batch %d: the floor is not %d", at, m.floor)
		}
	}
}

// replay brings another ledger to the tip. Replay refuses any difference in roots.
func (w *world) replay(l *ledger.Ledger) {
	w.t.Helper()
	for _, b := range w.Batches[l.Tip().Index:] {
		if _, err := l.Replay(&b.Header, &b.Body); err != nil {
			w.t.Fatalf("replaying batch %d: %v", b.Header.Index, err)
		}
	}
	w.compareState(l)
}

// eachWorld plays seeded worlds, and fails unless they reached all the named events.
func eachWorld(t *testing.T, seeds uint64, play func(*world), events ...string) {
	for _, hasty := range []bool{true, false} {
		t.Run(fmt.Sprint("hasty ", hasty), func(t *testing.T) { playWorlds(t, seeds, hasty, play, events) })
	}
}

func playWorlds(t *testing.T, seeds uint64, hasty bool, play func(*world), events []string) {
	seen := map[string]int{}
	for i := range seeds * uint64(len(retentions)) {
		seed, retention := i%seeds, retentions[i/seeds]
		ok := t.Run(fmt.Sprint("seed ", seed, " retention ", retention), func(t *testing.T) {
			w := newWorld(t, seed, retention, hasty)
			play(w)
			for event, n := range w.seen {
				seen[event] += n
			}
		})
		if !ok {
			return
		}
	}
	for _, event := range events {
		if possible := !hasty || event != "pass 1" && event != "pass 2"; possible && len(seen) > 0 && seen[event] == 0 { // a hasty world has one pass
			t.Errorf("no seed reached %q: %v", event, seen)
		}
	}
}

func otherKey(l *lt.Log, id wire.ShortID) *lt.Client {
	return l.Open(id, l.Client(cluster.Worker, 1))
}

// fill gives each record a full value of its own.
func fill(l *lt.Log, c *lt.Client, names []string) {
	for i, name := range names {
		op := uint64(i + 1)
		stampRead(l, c, lt.Acquire(op, lock.Exclusive, name), lt.Commit(op, name+strings.Repeat("x", wire.MaxValue-len(name))))
	}
}
