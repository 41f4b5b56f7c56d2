package hold_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The simulator tests the rule among real nodes. Here it meets one case at a time.

const late = cluster.DefaultTolerance + 1

// witness runs the rule over a log, on a clock that stands still until it is moved.
type witness struct {
	*lt.Log
	rule    *hold.Rule
	now     time.Duration
	offered []wire.Frame
	records int // against the leader
	reports int // about gateways
	hungUp  bool
	// unlinked is what relays say.
	unlinked bool
}

func newWitness(t *testing.T) *witness {
	w := &witness{Log: lt.New(t, cluster.Generate(1, 5, 1, 1)), now: time.Hour}
	w.rule = hold.New(w.File, 0, 4, w) // which is in no certificate
	return w
}

func (w *witness) Now() time.Duration             { return w.now }
func (w *witness) Wall() int64                    { return w.Log.Now }
func (w *witness) Offer(m *wire.Offers)           { w.offered = append(w.offered, m.Frames...) }
func (*witness) Horizon(int) (int64, bool)        { return 0, true }
func (*witness) Inquire(int, *wire.Inquiry)       {}
func (*witness) CutOff() bool                     { return false }
func (*witness) Confirm(core.Peer, *wire.Stamped) {}
func (*witness) Backlogged() bool                 { return false }
func (*witness) Detour(*wire.Offers)              {}
func (w *witness) Go(work, done func())           { work(); done() }
func (w *witness) Hangup(core.Peer)               { w.hungUp = true }

func (w *witness) Record(charge evidence.Charge, _ evidence.Particulars, _ *evidence.Offer) {
	if charge == evidence.FalseBundle {
		w.reports++
	} else {
		w.records++
	}
}

func (w *witness) take(c *lt.Client, frames ...wire.Frame) {
	from := core.Peer{Role: c.Member.Credential.Role, N: int(c.Short), Key: c.Member.Credential.Key}
	w.rule.Relay(from, &wire.Relay{Hello: wire.Hello{Session: c.ID}, Opener: c.First.Opener(), Frames: frames, Unlinked: w.unlinked})
}

func (w *witness) step() {
	w.rule.Look(w.Ledger)
	w.rule.Offer()
}

func (w *witness) relay(c *lt.Client, frames ...wire.Frame) {
	w.take(c, frames...)
	w.step()
}

// holds stores a batch that comes after a wait, and reports whether it is held.
func (w *witness) holds(wait time.Duration, frames ...wire.Frame) bool {
	w.now += wait
	b := w.Stamp(frames...)
	w.rule.Stored(&replica.Batch{Logged: wire.Logged{Seen: w.Log.Now, Batch: wire.Batch{Header: b.Header}}, Position: b.Position(), Parsed: &b.Body}, w.now, b.Result)
	w.step()
	return w.rule.Holds(w.now, false)
}

func write(n uint64) wire.Op { return lt.Acquire(n, lock.Exclusive, "a") }

func TestAWriteHoldsBatchesFromTheToleranceUntilItIsStamped(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	read, f := c.Frame(lt.Acquire(1, lock.Shared, "a")), c.Frame(write(2))
	w.relay(c, read, f)
	if w.relay(c, read, f); len(w.offered) != 2 {
		t.Fatalf("two frames and their copies make %d offers", len(w.offered))
	}
	got := []bool{w.holds(late - 1), w.holds(1), w.holds(1, f), w.holds(1, read), w.holds(1, f)}
	if want := []bool{false, true, true, true, false}; !slices.Equal(got, want) {
		t.Errorf("in time, late, with it skipped, with the read, and with it: %v", got)
	}
}

func TestAnUndoReopensAnOfferWithItsFirstTime(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	kept, undone := c.Frame(write(1)), c.Frame(write(2))
	w.relay(c, kept, undone)
	if w.holds(0, kept) || w.holds(late, undone) {
		t.Fatal("a stamped write holds a batch")
	}
	w.Undo()
	w.rule.Undone()
	w.step()
	w.offered = nil
	if w.rule.Opened(); len(w.offered) != 1 || w.offered[0].Number != undone.Number {
		t.Errorf("the new leader is offered %d frames", len(w.offered))
	}
	if !w.holds(0) || w.holds(0, undone) {
		t.Error("the undone write does not hold the new leader's first batch, or holds the one that has it")
	}
}

func TestWhatNoLeaderOwesHoldsNoBatch(t *testing.T) {
	for name, relay := range map[string]func(*witness, *lt.Client){
		"a read": func(w *witness, c *lt.Client) { w.relay(c, c.Frame(lt.Acquire(1, lock.Shared, "a"))) },
		"a reader's write": func(w *witness, _ *lt.Client) {
			c := w.Open(2, w.Client(cluster.Reader, 0))
			w.relay(c, c.Frame(write(1)))
		},
		"a false signature": func(w *witness, c *lt.Client) {
			f := c.Frame(write(1))
			f.Signature[0]++
			w.relay(c, f)
		},
		"a gap": func(w *witness, c *lt.Client) {
			first, _, third := c.Frame(), c.Frame(), c.Frame(write(1))
			w.relay(c, first, third)
		},
		"a send time that falls": func(w *witness, c *lt.Client) { w.relay(c, c.Frame(), c.Raw(1, lt.Encode(write(1)))) },
		"a false batch to cite": func(w *witness, c *lt.Client) {
			c.Cited = 1 << 40
			w.relay(c, c.Frame(write(1)))
		},
		"another key's session": func(w *witness, c *lt.Client) {
			f, thief := c.Frame(write(1)), *c
			thief.Member = w.Client(cluster.Worker, 1)
			w.relay(&thief, f)
		},
		"a twin of a stamped frame": func(w *witness, c *lt.Client) {
			first, twin := c.Frame(), *c
			w.relay(c, first, c.Frame(), c.Frame(write(1)))
			w.holds(0, first, twin.Frame(write(2)))
		},
		"a reader's frame too large for the share": func(w *witness, _ *lt.Client) { w.flood(0, 2, wire.OfferBytes/5) },
		"a revoked key": func(w *witness, c *lt.Client) {
			w.relay(c, c.Frame(write(1)))
			order := w.File.Revoke(w.Owner, c.Member.Credential.Key)
			w.holds(0, w.Open(2, w.Client(cluster.Operator, 0)).Frame(wire.RevokeOp(0, w.File, order)))
		},
	} {
		w := newWitness(t)
		if relay(w, w.Worker(1)); w.holds(late) {
			t.Errorf("%s holds a batch", name)
		}
		if w.hungUp != (name == "a false signature") {
			t.Errorf("after %s, the witness has hung up: %v", name, w.hungUp)
		}
	}
}

func TestKeysTakeTurnsInAShareOfOneBatch(t *testing.T) {
	w := newWitness(t)
	for short := range wire.ShortID(1000) {
		c := w.Worker(short + 2)
		w.take(c, c.Frame(write(1)))
	}
	other := w.Open(1, w.Client(cluster.Worker, 1))
	w.relay(other, other.Frame(write(1)))
	if n := len(w.offered); n < 90 || n > wire.OfferBytes/5>>10 || w.offered[1].Session != other.ID {
		t.Errorf("%d offers, of which the second is of session %v", n, w.offered[1].Session)
	}
}

func TestOnlyASecondWithoutAnOfferEndsAnEpoch(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	w.relay(c, c.Frame(write(1)))
	w.holds(hold.Patience)
	backlog := w.now
	w.now += time.Minute
	if w.rule.Judge(backlog); w.rule.Complaint() != "" {
		t.Error("the witness's own backlog counts against the leader")
	}
	if w.rule.Judge(backlog + time.Millisecond); w.rule.Complaint() == "" {
		t.Error("it does not give up")
	}
}

func TestReopenedOffersGoToTheLeaderAtOnce(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	undone, next := c.Frame(write(1)), c.Frame(write(2))
	w.relay(c, undone, next)
	w.holds(0, undone)
	// A witness learns of the new-view batch before it undoes anything for it.
	w.rule.Opened()
	w.offered = nil
	w.Undo()
	w.rule.Undone()
	if w.step(); len(w.offered) != 2 {
		t.Errorf("the new leader is offered %d frames, and can use the second only with the first", len(w.offered))
	}
}

func TestAReopenedOfferWaitsBehindALargeFrame(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	large, next := c.Raw(w.Log.Now, make([]byte, wire.OfferBytes/5)), c.Frame(write(1))
	w.relay(c, large, next)
	w.holds(0, large)
	w.offered = nil
	w.Undo()
	w.rule.Undone()
	if w.step(); len(w.offered) != 1 {
		t.Errorf("the new leader is offered %d frames, and cannot take the second at once", len(w.offered))
	}
	if w.holds(0, large); len(w.offered) != 2 {
		t.Error("the second is not offered after the first")
	}
}

// Two first frames with so many bytes of operations leave a witness's share too little for a third, however short.
const nearlyATenth = wire.OfferBytes/10 - 1164

// flood has a reader relay first frames of so many sessions.
func (w *witness) flood(key, sessions, size int) (frames []wire.Frame) {
	reader := w.Client(cluster.Reader, key)
	for n := range sessions {
		c := w.Open(wire.ShortID(1000*(key+1)+n), reader)
		frames = append(frames, c.Raw(w.Log.Now, make([]byte, size)))
		w.relay(c, frames[n])
	}
	return frames
}

func TestJunkThatKeepsAWriteFromBeingOfferedHoldsBatches(t *testing.T) {
	w := newWitness(t)
	junk := w.flood(0, 2, nearlyATenth)
	if w.holds(late) {
		t.Fatal("junk that is in nobody's way holds a batch")
	}
	c := w.Worker(1)
	f := c.Frame(write(1))
	if w.relay(c, f); len(w.offered) != len(junk) {
		t.Fatalf("the share is not full: %d offers", len(w.offered))
	}
	got := []bool{w.holds(late), w.holds(1, junk[0]), w.holds(late), w.holds(1, f)}
	if want := []bool{true, false, true, false}; !slices.Equal(got, want) {
		t.Errorf("while it waits, as it gets room, late, and with it: %v", got)
	}
}

func TestAnUndoForgetsNoRelayThatWaitsForItsTurn(t *testing.T) {
	w := newWitness(t)
	junk, c := w.flood(0, 2, nearlyATenth), w.Worker(1)
	w.relay(c, c.Frame(write(1)))
	w.holds(0)
	w.Undo()
	w.rule.Undone()
	w.step()
	w.holds(0, junk[0])
	if w.step(); w.offered[len(w.offered)-1].Session != c.ID {
		t.Error("it is not offered")
	}
}

func TestKeysThatFillAWitnessKeepNoOtherKeysRelayOut(t *testing.T) {
	w, padding := newWitness(t), make([]byte, 1<<20)
	for key := range 5 {
		c := w.Open(wire.ShortID(key+2), w.Client(cluster.Reader, key))
		// They follow a gap, so they stay. The smaller ones fill the last of the room.
		gap := c.Frame()
		f := gap.Next()
		for size := len(padding); size > 0; size /= 4 {
			for range 70 {
				f.Number, f.Ops = f.Number+1, padding[:size]
				w.take(c, f)
			}
		}
	}
	c := w.Worker(1)
	if w.relay(c, c.Frame(write(1))); !w.holds(late) {
		t.Error("the write is not protected")
	}
}

func TestSessionsThatComeAndGoTakeBoundedMemoryWhileNothingIsStamped(t *testing.T) {
	w := newWitness(t)
	first, from := w.flood(0, 3, nearlyATenth)[0], core.Peer{Role: cluster.Reader, Key: w.Client(cluster.Reader, 0).Credential.Key}
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	first.Ops = nil
	var grown [2]int
	for i := range grown {
		before := heap()
		for range 100_000 {
			first.Sent++
			first.Rehash()
			w.rule.Relay(from, &wire.Relay{Hello: wire.Hello{Session: first.Session}, Opener: first.Opener(), Frames: []wire.Frame{first}})
			w.step()
		}
		grown[i] = heap() - before
	}
	if grown[0] > 64<<20 || grown[1] > 1<<20 {
		t.Errorf("two floods take %v bytes", grown)
	}
	runtime.KeepAlive(w)
}

// An honest leader would skip it if it came sooner, and a cheat could keep a witness behind to have it dropped.
func TestAFirstFrameIsOfferedOnceTheLogHasTheBatchThatItCites(t *testing.T) {
	w := newWitness(t)
	c := w.Worker(1)
	c.Cited = w.Ledger.Tip().Index + 2
	w.relay(c, c.Frame(write(1)))
	if w.holds(late) || len(w.offered) > 0 {
		t.Error("it is offered while no leader need take it")
	}
	if w.holds(late) || !w.holds(late) {
		t.Error("it holds the batch that it cites, or none after that")
	}
}

func TestARevokedKeyHasNoSayOnWhetherTheLeaderCanBeReached(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		w := newWitness(t)
		c := w.Worker(1)
		if w.holds(0, c.Frame()); revoked {
			order := w.File.Revoke(w.Owner, c.Member.Credential.Key)
			w.holds(0, w.Open(2, w.Client(cluster.Operator, 0)).Frame(wire.RevokeOp(0, w.File, order)))
		}
		f := c.Frame()
		w.unlinked = true
		w.relay(c, f)
		w.holds(0, f)
		w.holds(hold.Patience)
		if w.rule.JudgeReach(); (w.rule.Complaint() == "") != revoked {
			t.Errorf("revoked: %v, and the complaint is %q", revoked, w.rule.Complaint())
		}
	}
}

// No batch here logs a countersignature, so nothing shows that the leader had the offers.
func TestOvertakingIsRecordedOnceItIsAHabit(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		lead, stall, pause time.Duration
		writes, times      int
		recorded           bool
	}{
		"a blip now and then":      {lead: 40 * ms, pause: 400 * ms, writes: 20, times: 20},
		"two long pauses":          {lead: 900 * ms, writes: 20, times: 2},
		"always a little":          {lead: 10 * ms, pause: 20 * ms, writes: 1, times: 40, recorded: true},
		"early in each long stall": {lead: 30 * ms, stall: 70 * ms, writes: 1, times: 12, recorded: true},
		"for long":                 {lead: 300 * ms, writes: 1, times: 3, recorded: true},
	} {
		w := newWitness(t)
		writer, reader, op := w.Worker(1), w.Worker(2), uint64(0)
		for range c.times {
			var frames []wire.Frame
			for range c.writes {
				op++
				frames = append(frames, writer.Frame(write(op)))
			}
			w.relay(writer, frames...)
			w.Log.Now += int64(c.lead)
			w.holds(c.lead, reader.Frame(lt.Acquire(op, lock.Shared, "a")))
			w.holds(c.stall, frames...)
			w.now += c.pause
		}
		if (w.records > 0) != c.recorded {
			t.Errorf("%s: %d records", name, w.records)
		}
	}
}

func TestAWriteBehindLargeFramesHoldsBatchesUntilItIsStamped(t *testing.T) {
	w := newWitness(t)
	junk, c := w.flood(0, 1, wire.OfferBytes/5)[0], w.Worker(1)
	large, f := c.Raw(w.Log.Now, make([]byte, wire.OfferBytes/5)), c.Frame(write(1))
	w.relay(c, large, f)
	got := []bool{w.holds(late), w.holds(1, junk), w.holds(late), w.rule.Holds(w.now, true), w.holds(1, large), w.holds(late), w.holds(1, f)}
	if want := []bool{true, false, true, false, false, true, false}; !slices.Equal(got, want) {
		t.Errorf("behind a reader's, as that is stamped, behind its own, a new view, as that is stamped, late, and with it: %v", got)
	}
}

// The key has no room until the end of the batch that passes the offer.
func TestAFirstFrameThatHadNoRoomBlamesNobody(t *testing.T) {
	w := newWitness(t)
	most := 1
	w.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: most, Tickets: 100, Bytes: 1 << 20, Unread: 1 << 20, Silence: time.Hour}
	}
	w.Stamp(w.Worker(1).Frame())
	c := w.Worker(2)
	w.relay(c, c.Frame(write(1)))
	if most = 100; w.holds(late) {
		t.Error("it holds a batch that could not take it")
	}
	w.now += hold.Patience
	if w.rule.Judge(w.now); w.rule.Complaint() == "" {
		t.Error("the leader may ignore it for ever")
	}
}
