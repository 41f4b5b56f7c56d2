package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func recordsOf(l *ledger.Ledger) string {
	all := map[string]string{}
	for r := range l.Records {
		all[string(r.Name)] = fmt.Sprint(r.Entry, r.ValueHash(), slices.Collect(r.Tickets))
	}
	var spent []string // Once ids, which are no records
	for k := range l.Written {
		if wire.IsOnce(k.Name) {
			spent = append(spent, fmt.Sprintf("%x %d", k.Compact(), k.Idle))
		}
	}
	return fmt.Sprint(all, spent)
}

// Keys of every role send operations that no honest client would, under low limits. The leader replays old
// parcels, makes log time jump, and has batches undone. Every node must still reach the same state and honest parts.
func TestHostileOperationsReplayAlike(t *testing.T) {
	lengthy.Test(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { hostileRun(t, rand.New(rand.NewPCG(seed, 3)), false) })
		t.Run(fmt.Sprint(seed, " with jobs"), func(t *testing.T) { hostileRun(t, rand.New(rand.NewPCG(seed, 4)), true) })
	}
}

func hostileRun(t *testing.T, rng *rand.Rand, jobs bool) {
	s := newShards(t)
	file := s.logs[0].File
	file.Retention, file.Hasty = 3*time.Second-wire.OnceWindow, true
	file.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 3, Tickets: 12, Bytes: 12 << 10, Unread: 24 << 10, Silence: time.Second}
	}
	names := make([][]string, 3)
	for n := range 18 {
		name := fmt.Sprint([]string{"", wire.OncePrefix}[n%2], n)
		names[file.ShardOf([]byte(name))] = append(names[file.ShardOf([]byte(name))], name)
	}
	type client struct {
		*lt.Client
		op uint64
	}
	clients, ids := make([]map[wire.ShortID]*client, 3), wire.ShortID(4)
	for shard := range clients {
		clients[shard] = map[wire.ShortID]*client{}
	}
	recent := func(c *client) uint64 { return c.op - min(c.op, rng.Uint64N(3)) }
	ref := func(shard int) wire.Ref {
		r := wire.Ref{Shard: uint16(shard)}
		if c := clients[shard%3][1+wire.ShortID(rng.Uint64N(uint64(ids)))]; c != nil {
			r.Session, r.Op = c.ID, recent(c)
		}
		return r
	}
	writes := func() (w []wire.Write) {
		for claim := range uint16(rng.IntN(3)) {
			w = append(w, wire.Write{Claim: claim, Delete: jobs && rng.IntN(6) == 0, Value: []byte(strings.Repeat(fmt.Sprint(rng.IntN(9)), []int{0, 5, 300, 5000}[rng.IntN(4)]))})
		}
		return w
	}
	pinOf := map[wire.Ref]wire.Ref{}
	operation := func(shard int, c *client) wire.Op {
		op := wire.Op{Verb: []wire.Verb{1, 1, 2, 3, 4, 4, 7, 7, 7, 8, 9, 9, 9, 10, 10, 11, 12, 13, 17}[rng.IntN(19)], Number: recent(c), Writes: writes(), Shard: uint16(rng.IntN(4))}
		if jobs && rng.IntN(3) == 0 {
			op.Verb = []wire.Verb{wire.Get, wire.Apply, wire.Apply, wire.Hold}[rng.IntN(4)]
		}
		op.Across = &wire.Across{Home: ref(rng.IntN(max(shard, 1))), Legs: wire.Legs{{Pin: ref(shard + 1 + rng.IntN(2)), Writes: writes()}}}
		if slices.Contains([]wire.Verb{wire.Acquire, wire.Try, wire.Pin, wire.TryPin, wire.Look, wire.Get, wire.Apply, wire.Hold}, op.Verb) {
			c.op++
			op.Number = c.op
			wanted := map[string]bool{names[shard][rng.IntN(len(names[shard]))]: true, names[shard][rng.IntN(len(names[shard]))]: true}
			for _, name := range slices.Sorted(maps.Keys(wanted)) {
				op.Claims = append(op.Claims, wire.Claim{Mode: lock.Mode(1 + min(rng.IntN(4), 1)), Name: []byte(name)})
			}
		}
		op.Across.Pin, op.Across.Bytes = wire.Ref{Session: c.ID, Op: op.Number}, uint32(rng.IntN(10_000))
		if op.Verb >= wire.Get && op.Verb <= wire.Hold {
			op.Plan = hostilePlan(rng, &op, s.logs[shard].Ledger.Tip().Index)
		}
		self := wire.Ref{Shard: uint16(shard), Session: c.ID, Op: op.Number}
		if op.Verb == wire.Pin {
			pinOf[op.Across.Home] = self
		} else if pin, ok := pinOf[self]; ok && op.Claims == nil && rng.IntN(4) > 0 {
			op.Verb, op.Across.Legs[0].Pin = wire.Decide, pin
		}
		if rng.IntN(200) == 0 {
			op.Verb, op.Session = wire.Evict, ref(shard).Session
		}
		return op
	}
	for range 400 {
		shard := rng.IntN(3)
		l, body := s.logs[shard], wire.Body{}
		l.Now += int64([]time.Duration{0, tick, tick, time.Second, time.Second}[rng.IntN(5)])
		if rng.IntN(40) == 0 {
			l.Now += int64(2 * wire.ForgetAfter)
		}
		for id := wire.ShortID(1); id <= ids; id++ {
			c := clients[shard][id]
			if rng.IntN(2) == 0 {
				continue
			}
			if c == nil {
				c = &client{Client: l.Open(id, l.Client(cluster.Role(min(id, 3)), 0))}
			}
			c.Acked = []uint64{c.Acked % (1 << 62), 1 << 62}[rng.IntN(2)]
			raw := lt.Encode(operation(shard, c), operation(shard, c))
			f := c.Raw(l.Now, raw[:len(raw)-rng.IntN(20)/19])
			if clients[shard][id] = c; l.Ledger.Fit(&f) == ledger.Next {
				body.Frames = append(body.Frames, f)
			} else {
				delete(clients[shard], id)
			}
		}
		bySession := func(a, b wire.Silent) int { return a.Session.Compare(b.Session) }
		for _, silent := range slices.SortedFunc(maps.Keys(maps.Collect(l.Ledger.Leases)), bySession) {
			if silent.Session == ref(shard).Session && rng.IntN(3) == 0 {
				body.Notices = append(body.Notices, l.Notice(0, silent), l.Notice(1, silent))
			}
		}
		for range min(len(s.ever), 4) {
			if m := s.ever[len(s.ever)-1-rng.IntN(min(len(s.ever), 1<<rng.IntN(10)))]; int(m.Parcel.To) == shard {
				body.Carried = append(body.Carried, *m)
			}
		}
		records := recordsOf(l.Ledger)
		trial := body
		trial.Settles = l.Settle(l.Ledger.Tip())
		l.Append(trial)
		l.Append(wire.Body{Carried: body.Carried, Notices: body.Notices})
		l.Undo()
		if l.Undo(); recordsOf(l.Ledger) != records {
			t.Fatal("an undo leaves the records changed")
		}
		b := s.appendAlike(l, body)
		for i, p := range b.Result.Parts {
			if _, err := verify.Delivery(b.Result.Deliver(i, 0, &b.Header, wire.Certificate{})); err != nil && !p.Dropped {
				t.Fatal("an honest leader would be convicted: ", err)
			}
		}
		for _, m := range b.Carried() {
			if err := codec.Decode(codec.Append(nil, m), new(wire.Carried)); err != nil {
				t.Fatal("a parcel cannot travel: ", err)
			}
		}
	}
}

// hostilePlan also gives a job's claims their mode, most of the time.
func hostilePlan(rng *rand.Rand, op *wire.Op, tip uint64) *wire.Plan {
	plan := &wire.Plan{Cited: []uint64{tip, tip, tip, tip, tip + 1, 0}[rng.IntN(6)], Memo: wire.Memo{byte(rng.IntN(3))}}
	ends := []int64{0, 1, 5, -1, math.MinInt64, math.MaxInt64}
	for i := range op.Claims {
		if rng.IntN(20) > 0 {
			op.Claims[i].Mode = map[bool]lock.Mode{true: lock.Exclusive, false: lock.Shared}[op.Verb == wire.Apply]
		}
		k := wire.Change{
			Action: wire.Add + wire.Action(rng.IntN(4)), IfExists: rng.IntN(8) == 0, IfVersion: rng.IntN(8) == 0,
			Amount: uint64(ends[rng.IntN(6)]), Floor: ends[rng.IntN(6)], Value: bytes.Repeat([]byte("7"), []int{0, 2, 5000}[rng.IntN(3)]),
		}
		if wire.IsOnce(string(op.Claims[i].Name)) && rng.IntN(20) > 0 {
			k.Action = wire.Spend
		}
		plan.Changes = append(plan.Changes, k)
	}
	return plan
}

// alike compares two states. Their snapshots would not do, since those list records in no fixed order.
func alike(a, b *ledger.Ledger) bool {
	return recordsOf(a) == recordsOf(b) && bytes.Equal(a.SessionBytes(), b.SessionBytes())
}

// appendAlike applies a batch to the log and to a copy from a snapshot. Each may have freed other lapsed records.
func (s *shards) appendAlike(l *lt.Log, body wire.Body) *lt.Batch {
	body.Settles = l.Settle(l.Ledger.Tip())
	loaded, err := load(l.File, l.Shard, save(s.t, l.Ledger))
	b := l.Append(body)
	if err == nil {
		_, err = loaded.Replay(&b.Header, &b.Body)
	}
	if err != nil || !alike(loaded, l.Ledger) {
		s.t.Fatalf("a batch has another result after a snapshot: %v", err)
	}
	s.post(b)
	return b
}
