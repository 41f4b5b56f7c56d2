//go:build !race

package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// smallNode is the allowance of a witness with 400 MiB and two shards.
const smallNode = 63 << 20

// crowd is a shard of such witnesses, and clients that each have a key of their own.
type crowd struct {
	*lt.Log
	keys int
}

func newCrowd(t *testing.T, shard uint16) *crowd {
	c := &crowd{Log: lt.NewShard(t, cluster.Generate(1, 3, 1, 3), shard)}
	c.Allow(0, 1<<40)
	c.Allow(1, smallNode)
	return c
}

func (c *crowd) client() *lt.Client {
	c.keys++
	return c.Open(wire.ShortID(c.keys), c.Client(cluster.Worker, c.keys))
}

// answer is the last that a frame gets, or zero if that is an entry.
func (c *crowd) answer(client *lt.Client, ops ...wire.Op) wire.Answer {
	part := c.Stamp(client.Frame(ops...)).Part(client.Short)
	client.Acked = part.Seq
	if items := part.Items(); len(items) > 0 {
		return items[len(items)-1].Answer
	}
	return 0
}

// write gives records values of one length, which differ.
func (c *crowd) write(names []string, bytes int) {
	client := c.client()
	for i, name := range names {
		c.Append(wire.Body{Settles: c.Settle(c.Ledger.Tip()), Frames: []wire.Frame{
			client.Frame(lt.Acquire(uint64(i+1), lock.Exclusive, name), lt.Commit(uint64(i+1), name+strings.Repeat("x", bytes-len(name)))),
		}})
		client.Acked++
	}
}

func (c *crowd) everyKey(keys int, ops func(key int) []wire.Op) {
	var frames []wire.Frame
	for key := range keys {
		frames = append(frames, c.client().Frame(ops(key)...))
	}
	c.Stamp(frames...)
}

func holds(names []string) (ops []wire.Op) {
	for some := range slices.Chunk(names, wire.EarlierMaxRecords) {
		ops = append(ops, lt.Acquire(uint64(len(ops)+1), lock.Shared, some...))
	}
	return ops
}

func TestAnyNumberOfKeysStaysWithinTheAllowance(t *testing.T) {
	lengthy.Test(t)
	for name, load := range map[string]func(c *crowd, table []string){
		"large reads": func(c *crowd, table []string) {
			c.everyKey(200, func(int) []wire.Op { return []wire.Op{lt.Get(1, table...)} })
		},
		"reads of records that nobody else names": func(c *crowd, table []string) {
			for range 200 {
				c.everyKey(4, func(key int) []wire.Op { return []wire.Op{lt.Get(1, table[key*250:][:250]...)} })
			}
		},
		"reads that wait": func(c *crowd, table []string) {
			holder := c.client()
			c.answer(holder, lt.Acquire(1, lock.Exclusive, table[:wire.EarlierMaxRecords]...))
			c.everyKey(400, func(int) []wire.Op { return holds(table[:wire.EarlierMaxRecords]) })
			c.answer(holder, lt.Release(1))
		},
		"values that grow while reads wait": func(c *crowd, _ []string) {
			holder, names := c.client(), namesIn(c.Log, "grows", 100)
			c.answer(holder, lt.Acquire(1, lock.Exclusive, names...))
			c.everyKey(500, func(int) []wire.Op { return holds(names) })
			c.answer(holder, lt.Commit(1, slices.Repeat([]string{strings.Repeat("x", 4000)}, len(names))...))
		},
		"locks": func(c *crowd, _ []string) {
			for key := range 40 {
				client := c.client()
				c.answer(client, holds(namesIn(c.Log, fmt.Sprint(key, strings.Repeat("n", 200)), 6000))...)
				c.answer(client)
			}
		},
		"names that were only locked": func(c *crowd, _ []string) {
			client := c.client()
			for op := range uint64(1000) {
				c.answer(client, lt.Acquire(op+1, lock.Shared, namesIn(c.Log, fmt.Sprint(op, strings.Repeat("n", 240)), wire.EarlierMaxRecords)...), lt.Release(op+1))
			}
			c.everyKey(20, func(int) []wire.Op { return []wire.Op{lt.Get(1, namesIn(c.Log, "", 1000)...)} })
		},
		"the widest locks": func(c *crowd, _ []string) {
			for key := range 20 {
				client := c.client()
				c.answer(client, lt.Acquire(1, lock.Shared, namesIn(c.Log, fmt.Sprint(key, strings.Repeat("n", 56)), wire.MaxRecords)...))
				c.answer(client)
			}
		},
		"the widest reads that wait": func(c *crowd, _ []string) {
			holder, names := c.client(), namesIn(c.Log, "wide", wire.MaxRecords)
			c.answer(holder, lt.Acquire(1, lock.Exclusive, names...))
			c.everyKey(20, func(int) []wire.Op { return []wire.Op{lt.Acquire(1, lock.Shared, names...)} })
			c.answer(holder, lt.Release(1))
		},
		"commits for a shard that is down": func(c *crowd, table []string) {
			for key := range 150 {
				c.answer(c.client(), lt.Acquire(1, lock.Exclusive, table[key]), decision(1, 1, wire.MaxRequest))
			}
		},
		"sessions": func(c *crowd, _ []string) {
			for range 8 {
				frames := slices.Repeat([]wire.Frame{c.client().Frame()}, 20_000)
				for i := range frames {
					frames[i].Session = madeUp(c.keys<<20 + i) // the ledger checks no signature
				}
				c.Stamp(frames...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 0)
			table := namesIn(c.Log, "", 1000)
			c.write(table, 4000)
			c.Batches = nil
			before := heap()
			load(c, table)
			c.Batches = nil
			// Only what no refusal could foresee may pass the allowance.
			most := int64(smallNode)
			if strings.Contains(name, "grow") {
				most *= 2
			}
			if kept := heap() - before; kept > most {
				t.Errorf("the node keeps %d MiB", kept>>20)
			}
			runtime.KeepAlive(c)
		})
	}
}

func TestTheWidestLocksOnNewNamesStayWithinTheAllowance(t *testing.T) {
	lengthy.Test(t)
	c := newCrowd(t, 0)
	client, before := c.client(), heap()
	for op := range uint64(20) {
		c.answer(client, lt.Acquire(op+1, lock.Shared, namesIn(c.Log, fmt.Sprint(op, strings.Repeat("n", 56)), wire.MaxRecords)...), lt.Release(op+1))
	}
	c.Batches = nil
	kept := heap() - before
	if kept > smallNode*3/2 {
		t.Errorf("the node keeps %d MiB", kept>>20)
	}
	knownbug.Shows(t, "wide-locks-pass-the-allowance", kept > smallNode, fmt.Sprintf("the node keeps %d MiB of %d", kept>>20, smallNode>>20))
	runtime.KeepAlive(c)
}

// An undo needs the values that a batch has replaced, and a deletion takes two bytes.
func TestDeletingEverythingAtOnceStaysWithinTheAllowance(t *testing.T) {
	lengthy.Test(t)
	for _, bytes := range []int{wire.LongValue - 1, wire.MaxValue} {
		c := newCrowd(t, 0)
		client, table := c.client(), namesIn(c.Log, "", 2*smallNode/bytes)
		var acquires, deletes []wire.Op
		for names := range slices.Chunk(table, wire.MaxRequest/wire.MaxValue) {
			op := uint64(len(acquires) + 1)
			c.answer(client, lt.Acquire(op, lock.Exclusive, names...), lt.Commit(op, slices.Repeat([]string{strings.Repeat("x", bytes)}, len(names))...))
			acquires, c.Batches = append(acquires, lt.Acquire(op+1<<20, lock.Exclusive, names...)), nil
		}
		for _, acquire := range acquires {
			commit := wire.Op{Verb: wire.Commit, Number: acquire.Number}
			for i := range acquire.Claims {
				commit.Writes = append(commit.Writes, wire.Write{Claim: uint16(i), Delete: true})
			}
			if c.answer(client, acquire) == 0 {
				deletes = append(deletes, commit)
			}
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.answer(client, deletes...)
		runtime.ReadMemStats(&after)
		// A list that grows by quarters allocates five times its size.
		if made := after.TotalAlloc - before.TotalAlloc; made > 3*smallNode || len(deletes) == 0 {
			t.Errorf("%d deletions of values of %d bytes have allocated %d MiB", len(deletes), bytes, made>>20)
		}
		if c.Undo(); len(slices.Collect(c.Ledger.Written)) != len(table) {
			t.Error("the undo has lost records")
		}
	}
}

func TestAKeyThatFillsTheAllowanceStopsNoOther(t *testing.T) {
	c := newCrowd(t, 0)
	table := namesIn(c.Log, "", 512)
	c.write(table, wire.MaxValue)
	hog, other := c.client(), c.client()
	if c.answer(hog, lt.Get(1, table...)) != 0 {
		t.Fatal("the largest read is refused on an idle shard")
	}
	if twin := c.Open(100, hog.Member); c.answer(twin, lt.Get(1, table[0])) != wire.Overloaded {
		t.Error("its key may take more")
	}
	if c.answer(other, lt.Get(1, table[0])) != 0 {
		t.Error("another key's small read is refused")
	}
	if c.answer(other, lt.Get(2, table...)) != wire.Overloaded {
		t.Error("another key's large read does not wait")
	}
	if c.Age(5 * time.Second); c.answer(other, lt.Get(3, table...)) != 0 {
		t.Error("a dead client keeps the room")
	}
}

func TestASmallNodeHasRoomFor5000Waiters(t *testing.T) {
	c := newCrowd(t, 0)
	hot := namesIn(c.Log, "", 1)
	c.write(hot, 1000)
	frames := slices.Repeat([]wire.Frame{c.client().Frame(lt.Acquire(1, lock.Exclusive, hot...))}, 5001)
	for i := range frames {
		frames[i].Session = madeUp(i + 1)
	}
	c.Stamp(frames...)
	if r, _ := c.Ledger.Record([]byte(hot[0])); len(slices.Collect(r.Tickets)) != len(frames) {
		t.Errorf("%d tickets are open", len(slices.Collect(r.Tickets)))
	}
}

func TestReservationsOfAllKeysAreBounded(t *testing.T) {
	c, reserved := newCrowd(t, 1), 0
	var first *lt.Client
	reserve := func(client *lt.Client, op uint64) wire.Answer {
		return c.answer(client, wire.Op{Verb: wire.Reserve, Number: op, Across: &wire.Across{Pin: wire.Ref{Shard: 1, Session: client.ID, Op: 1}, Bytes: wire.MaxRequest}})
	}
	var next, last *lt.Client
	for _, name := range namesIn(c.Log, "", 50) {
		pin := lt.Acquire(1, lock.Exclusive, name)
		pin.Verb, pin.Across, last = wire.Pin, new(wire.Across), c.client()
		if c.answer(last, pin); reserve(last, 2) == wire.Done {
			reserved, first = reserved+wire.MaxRequest, last
		} else if next == nil {
			next = last
		}
	}
	if reserved == 0 || reserved > smallNode/16+wire.MaxRequest {
		t.Fatalf("%d MiB are reserved", reserved>>20)
	}
	if c.answer(first, lt.Release(1)); reserve(last, 3) != wire.Overloaded || reserve(next, 3) != wire.Done {
		t.Error("a pin's end has not made room for the first that was refused")
	}
}

func TestCommitsForAFailedShardHoldUpOnlyItsTransfers(t *testing.T) {
	for _, allowance := range []uint64{smallNode, 1 << 40} {
		c := newCrowd(t, 0)
		c.Allow(1, allowance)
		client, names, op := c.client(), namesIn(c.Log, "", 3), uint64(1)
		for ; c.answer(client, lt.Acquire(op, lock.Exclusive, names[0]), decision(op, 1, wire.MaxRequest)) == 0; op++ {
			if c.Batches = nil; op > 256 {
				t.Fatal("there is no limit")
			}
		}
		if c.answer(client, decision(op, 1, 1)) != wire.Overloaded || op < min(allowance>>20/32, 100) {
			t.Fatalf("commit %d was refused, and not told to wait", op)
		}
		if c.answer(client, lt.Get(op+1, names[1])) != 0 || c.answer(client, lt.Acquire(op+2, lock.Exclusive, names[2]), decision(op+2, 2, wire.MaxRequest)) != 0 {
			t.Error("what does not need that shard is refused")
		}
		if c.answer(client, wire.Op{Verb: wire.Forget, Number: 1}, decision(op, 1, wire.MaxRequest)) != 0 {
			t.Error("the commit cannot go on once there is room")
		}
	}
}

func TestCommitsThatCrowdTheirPoolAreRestatedWithoutWaitingForALongLease(t *testing.T) {
	c := newCrowd(t, 0)
	for _, name := range namesIn(c.Log, "", 3) {
		closed := c.client()
		closed.Lease = wire.MaxLease
		c.answer(closed, lt.Acquire(1, lock.Exclusive, name), decision(1, 1, wire.MaxRequest))
	}
	for range 20 {
		if c.Wait(100 * time.Millisecond); len(c.Batches[len(c.Batches)-1].Result.Parcels) > 0 {
			return
		}
	}
	t.Error("they still wait")
}

func TestOnlyAWitnesssLatestAllowanceCounts(t *testing.T) {
	l := newLog(t)
	low := l.Allow(0, 1000).Body.Room
	l.Stamp()
	if l.Allow(0, 2000); l.Ledger.Heeds(low) {
		t.Error("an old notice is heeded again")
	}
	if l.Append(wire.Body{Room: low}); l.Ledger.Allowance(0) != 2000 || l.Ledger.Full() {
		t.Errorf("the allowance is %d", l.Ledger.Allowance(0))
	}
	l.Append(wire.Body{Room: l.RoomNotices(true)})
	var stated []wire.RoomNotice
	for n := range uint8(len(l.File.Shards[0].Witnesses)) {
		stated = append(stated, wire.RoomNotice{Witness: n, Allowance: 3000, Batch: l.Ledger.Tip().Index})
	}
	if l.Append(wire.Body{Room: stated}); !l.Ledger.Full() {
		t.Error("allowances have reopened a full shard")
	}
}

func TestWaitingApplysAreRefusedBeforeTheirSessionOverflows(t *testing.T) {
	c := &crowd{Log: newLog(t)}
	names := namesIn(c.Log, "", 2)
	c.write(names, wire.MaxValue)
	holder, client := c.client(), c.client()
	c.answer(holder, lt.Acquire(1, lock.Exclusive, names...))
	var ops []wire.Op
	for op := range uint64(600) {
		ops = append(ops, lt.Add(op+1, c.Ledger.Tip().Index, names...))
	}
	c.answer(client, ops...)
	if c.Stamp(holder.Frame(lt.Release(1))); c.Ledger.Fit(new(client.Frame())) != ledger.Next {
		t.Error("the session is dropped")
	}
}

// Only an operator can evict or revoke those who have filled it.
func TestAnOperatorGetsInWhenTheSessionsShareIsFull(t *testing.T) {
	c := newCrowd(t, 0)
	c.Allow(1, 64<<10)
	for c.Ledger.Fit(new(c.client().Frame())) == ledger.Next {
		c.answer(c.client())
	}
	opened := 0
	for ; opened < 1000; opened++ {
		operator := c.Open(wire.ShortID(1000+opened), c.Client(cluster.Operator, 1000))
		if len(c.Stamp(operator.Frame()).Result.Frames) == 0 {
			break
		}
	}
	if opened != 256 {
		t.Errorf("an operator has opened %d sessions", opened)
	}
}

// The record of a spent id has lapsed. A running node may still have it, and one that has loaded a snapshot does not.
func TestALapsedRecordCountsForNothingAtTheLimit(t *testing.T) {
	c := newCrowd(t, 0)
	c.Allow(1, 1<<20)
	names, id := namesIn(c.Log, "", 17), namesIn(c.Log, wire.OncePrefix, 1)[0]
	c.write(names[:16], wire.MaxValue)
	spender, asker := c.client(), c.client()
	c.answer(spender, lt.Acquire(1, lock.Exclusive, id), lt.Commit(1, string(new(wire.Memo)[:])))
	c.answer(c.client(), lt.Acquire(1, lock.Shared, slices.Sorted(slices.Values(names[:16]))...))
	c.answer(spender, lt.Acquire(2, lock.Exclusive, id), lt.Release(2))
	// A job that names no record is told of the limit. Any other is told of its id there.
	for _, memo := range []wire.Memo{wire.NewMemo(nil, nil), {}} {
		answers := map[wire.Answer]bool{}
		for size := 7000; size < 7400; size += 4 {
			loaded, op, attempt := reload(t, c.Log), lt.Add(1, c.Ledger.Tip().Index, id, names[16]), *asker
			op.Plan.Changes, op.Plan.Memo = []wire.Change{{Action: wire.Spend}, {Action: wire.Put, Value: make([]byte, size)}}, memo
			b := c.Append(wire.Body{Frames: []wire.Frame{attempt.Frame(op)}})
			answers[b.Part(asker.Short).Items()[0].Answer] = true
			if _, err := loaded.Replay(&b.Header, &b.Body); err != nil {
				t.Fatalf("with a value of %d bytes: %v", size, err)
			}
			c.Undo()
		}
		if atLimit := map[bool]wire.Answer{true: wire.Overloaded, false: wire.Spent}[memo.Alone()]; !answers[atLimit] || len(answers) < 2 {
			t.Fatalf("no size was at the limit: %v", answers)
		}
	}
}

// The higher a shard is, the more homes share its reservations.
func TestSmallReservationsDoNotTakeTurnsInAnyShard(t *testing.T) {
	for _, shards := range []int{8, 64} {
		shard := uint16(shards - 1)
		c := &crowd{Log: lt.NewShard(t, cluster.Generate(1, 3, 1, shards), shard)}
		c.Allow(0, smallNode)
		names := namesIn(c.Log, "", 80)
		for key := range 2 {
			client := c.client()
			for op := uint64(1); op <= 20; op++ {
				pin := lt.Acquire(op, lock.Exclusive, names[20*key+int(op)])
				pin.Verb, pin.Across = wire.Pin, new(wire.Across)
				c.answer(client, pin)
				asked := &wire.Across{Pin: wire.Ref{Shard: shard, Session: client.ID, Op: op}, Bytes: 1000}
				if got := c.answer(client, wire.Op{Verb: wire.Reserve, Number: 1 << 40, Across: asked}); got != wire.Done {
					t.Fatalf("in shard %d, reservation %d of key %d is answered %d", shard, op, key, got)
				}
			}
		}
	}
}

// Pins whose home is down keep their reservations until it returns.
func TestReservationsForAFailedHomeHoldUpOnlyItsTransfers(t *testing.T) {
	for allowance, most := range map[uint64]int{smallNode: 5, 1 << 40: 65} {
		c := newCrowd(t, 2)
		c.Allow(1, allowance)
		client, names, op := c.client(), namesIn(c.Log, "", 80), uint64(0)
		reserve := func(home uint16) bool {
			op++
			pin := lt.Acquire(op, lock.Exclusive, names[op])
			pin.Verb, pin.Across = wire.Pin, &wire.Across{Home: wire.Ref{Shard: home}}
			c.answer(client, pin)
			asked := &wire.Across{Pin: wire.Ref{Shard: 2, Session: client.ID, Op: op}, Bytes: wire.MaxRequest}
			return c.answer(client, wire.Op{Verb: wire.Reserve, Number: 1 << 40, Across: asked}) == wire.Done
		}
		var reserved [2]int
		for home := range uint16(2) {
			for reserve(home) {
				reserved[home]++
			}
		}
		if reserved[1] == 0 || reserved[0]+reserved[1] > most {
			t.Fatalf("by home, %v MiB are reserved", reserved)
		}
		loaded, err := load(c.File, 2, save(t, c.Ledger))
		if err != nil {
			t.Fatal(err)
		}
		if c.Ledger = loaded; reserve(0) {
			t.Error("a checkpoint has lost the reservations")
		}
		before := *client
		c.answer(client, lt.Release(1))
		c.Undo()
		if *client = before; reserve(0) {
			t.Error("a release that was undone has made room")
		}
		c.Age(6 * time.Second) // the refused pins do not ask again, and so give up their places
		if c.answer(client, lt.Release(1)); reserve(1) || !reserve(0) {
			t.Error("a pin's end has not made room for its own home alone")
		}
	}
}

func TestAKeyWhoseWaitersFillItsShareIsStillGivenFreeRecords(t *testing.T) {
	c := newCrowd(t, 0)
	next := func() *lt.Client {
		c.keys++
		return c.Worker(wire.ShortID(c.keys))
	}
	table, holder := namesIn(c.Log, "table", wire.MaxGet), next()
	c.answer(holder, lt.Acquire(1, lock.Exclusive, table[0]))
	for c.answer(next(), lt.Get(1, table...)) == 0 {
		c.Age(2 * time.Millisecond)
	}
	if answer := c.answer(holder, lt.Get(2, table[1])); answer != wire.Overloaded {
		t.Fatalf("a read of a record that has tickets gets %d", answer)
	}
	op := uint64(2)
	for ; ; op++ {
		if c.answer(holder, lt.Acquire(op+1, lock.Exclusive, namesIn(c.Log, fmt.Sprint("free", op), 16)...)) != 0 {
			break
		}
	}
	if op < 50 {
		t.Errorf("the holder for which they wait is refused request %d", op)
	}
	if answer := c.answer(c.client(), holds(namesIn(c.Log, "other", 256))...); answer != 0 {
		t.Errorf("another key is left no room: %d", answer)
	}
}

// In 16 shards, one large transfer is more than a shard's part of either pool.
func TestOneWorkersLargeTransfersStopNobodyElses(t *testing.T) {
	for pool, shard := range map[string]uint16{"commits": 0, "reservations": 15} {
		c := &crowd{Log: lt.NewShard(t, cluster.Generate(1, 3, 1, 16), shard)}
		c.Allow(0, smallNode)
		names, op := namesIn(c.Log, "", 400), uint64(0)
		transfer := func(client *lt.Client, other uint16, bytes int) bool {
			op++
			held := lt.Acquire(op, lock.Exclusive, names[op])
			if shard == 0 {
				return c.answer(client, held, decision(op, other+1, bytes)) == 0
			}
			held.Verb, held.Across = wire.Pin, &wire.Across{Home: wire.Ref{Shard: other}}
			c.answer(client, held)
			asked := &wire.Across{Pin: wire.Ref{Shard: shard, Session: client.ID, Op: op}, Bytes: uint32(bytes)}
			return c.answer(client, wire.Op{Verb: wire.Reserve, Number: 1 << 40, Across: asked}) == wire.Done
		}
		bulk := c.Worker(1000)
		for transfer(bulk, 0, wire.MaxRequest) {
		}
		if !transfer(c.client(), 0, wire.MaxRequest) || !transfer(c.Worker(1001), 0, wire.MaxRequest) {
			t.Errorf("%s: a large transfer of another worker is refused", pool)
		}
		for other := uint16(1); other < 15; other++ {
			for transfer(bulk, other, wire.MaxRequest) {
			}
		}
		for _, small := range []*lt.Client{c.client(), c.Worker(1002)} {
			for n := range 10 {
				if !transfer(small, 1, 1000) {
					t.Fatalf("%s: small transfer %d of another worker is refused", pool, n)
				}
			}
		}
	}
}

// Nothing ends these opens, as when their pins wait for a dead shard.
func TestOpensLeaveRoomForPostsAndOtherRequests(t *testing.T) {
	for name, limit := range map[string]func(*crowd){
		"of a session": func(c *crowd) { c.Allow(1, 1<<40) },
		"of a key": func(c *crowd) {
			c.File.Limits = func(uint16, uint64) cluster.Limits {
				return cluster.Limits{Sessions: 100, Tickets: 4000, Bytes: 1 << 30, Unread: 1 << 30, Silence: time.Hour}
			}
		},
		"of the allowance": func(*crowd) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 2)
			limit(c)
			client, number, opens := c.client(), uint64(0), make([]wire.Op, 500)
			for answer := wire.Done; answer == wire.Done; answer = c.answer(client, opens...) {
				for i := range opens {
					number++
					opens[i] = wire.Op{Verb: wire.Open, Number: number}
				}
			}
			names := namesIn(c.Log, "", 20)
			post := lt.Add(number+2, wire.NoWindow, names[1])
			post.Plan.Post = &wire.Post{Home: wire.Ref{Shard: 2, Session: client.ID, Op: 1}, Legs: wire.Legs{{Pin: wire.Ref{Session: client.ID, Op: 1}}}}
			if read, posted := c.answer(client, lt.Get(number+1, names...)), c.answer(client, post); read != 0 || posted == wire.Overloaded {
				t.Errorf("after %d opens a read is answered %d, and a post %d", number, read, posted)
			}
			if again := c.answer(client, wire.Op{Verb: wire.Open, Number: number + 3}); again != wire.Done {
				t.Errorf("an open in the place of the one that has ended is answered %d", again)
			}
		})
	}
}
