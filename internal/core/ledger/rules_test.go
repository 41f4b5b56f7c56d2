package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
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

func newLog(tb testing.TB) *lt.Log { return lt.New(tb, cluster.Generate(1, 5, 1, 1)) }

// partOf is Batch.Part by the whole id.
func partOf(t *testing.T, b *lt.Batch, id wire.SessionID) *wire.Part {
	t.Helper()
	for i, p := range b.Result.Parts {
		if p.Session == id {
			parts, err := verify.Delivery(b.Result.Deliver(i, p.Seq-1, &b.Header, wire.Certificate{}))
			if err != nil {
				t.Fatal(err)
			}
			return parts[0]
		}
	}
	return new(wire.Part)
}

// expect checks what a batch has for a session, such as "taken, written".
func expect(t *testing.T, b *lt.Batch, c *lt.Client, want string) []wire.Item {
	t.Helper()
	items := partOf(t, b, c.ID).Items()
	var got []string
	for _, it := range items {
		got = append(got, describe(it))
	}
	if strings.Join(got, ", ") != want {
		t.Fatalf("batch %d gives session %v %q, want %q", b.Header.Index, c.ID, got, want)
	}
	return items
}

func TestExpiryNeedsAQuorumOfCurrentNotices(t *testing.T) {
	l := newLog(t)
	holder, waiter := l.Worker(1), l.Worker(2)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "a")), waiter.Frame(lt.Acquire(1, lock.Shared, "a")))
	notices := func(renewed uint64, witnesses ...int) (list []wire.Notice) {
		for _, n := range witnesses {
			list = append(list, l.Notice(n, wire.Silent{Session: holder.ID, Renewed: renewed}))
		}
		return list
	}
	for _, body := range []wire.Body{
		{Notices: notices(1, 0, 1)},
		{Notices: notices(1, 2)}, // notices do not add up across batches
		{Notices: notices(1, 0, 1, 1, 0)},
		{Notices: notices(2, 0, 1, 2)},
		{Notices: notices(1, 0, 1, 2), Frames: []wire.Frame{holder.Frame()}},
		{Notices: append(notices(1, 0, 1, 2), notices(2, 3, 4)...)},
	} {
		expect(t, l.Append(body), holder, "")
	}
	b := l.Append(wire.Body{Notices: notices(2, 4, 0, 2)})
	expect(t, b, holder, "expired")
	expect(t, b, waiter, "granted")
	expect(t, l.Stamp(holder.Frame(lt.Commit(1, "late"), lt.Acquire(2, lock.Shared, "a"))), holder, "not open, taken")
	expect(t, l.Append(wire.Body{Notices: notices(2, 0, 1, 2)}), holder, "")
}

func TestFramesOfAForgottenSessionCannotReturn(t *testing.T) {
	l := newLog(t)
	idle, holder := l.Worker(1), l.Worker(2)
	frames := []wire.Frame{idle.Frame(lt.Acquire(1, lock.Exclusive, "a")), idle.Frame(lt.Commit(1, "paid"))}
	l.Stamp(frames[0], frames[1], holder.Frame(lt.Acquire(1, lock.Exclusive, "b")))
	for _, want := range []ledger.Fit{ledger.Stamped, ledger.Never} {
		for i := range frames {
			if fit := l.Ledger.Fit(&frames[i]); fit != want {
				t.Errorf("frame %d fits as %v, want %v", i+1, fit, want)
			}
			if len(l.Append(wire.Body{Frames: frames[i:]}).Result.Parts) > 0 {
				t.Fatalf("a replay from frame %d has run", i+1)
			}
		}
		l.Age(wire.ForgetAfter + 2*time.Minute)
	}
	expect(t, l.Stamp(holder.Frame(lt.Commit(1))), holder, "released")
	fresh := l.Worker(3)
	expect(t, l.Stamp(fresh.Frame(lt.Acquire(1, lock.Shared, "a"))), fresh, "taken")
}

func TestFramesThatDoNotContinueTheirSessionAreSkipped(t *testing.T) {
	l := newLog(t)
	c, seer := l.Worker(1), l.Worker(2)
	l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a")))
	fork := *c
	second, third := c.Frame(), c.Frame(lt.Release(1))
	forked := []wire.Frame{fork.Frame(lt.Release(9)), fork.Frame(lt.Release(1))}
	under := func(key *sig.PrivateKey, f wire.Frame) wire.Frame {
		f.Sign(key)
		return f
	}
	stranger := l.Client(cluster.Worker, 1).Key
	seer.Cited = l.Ledger.Tip().Index + 1
	for name, tc := range map[string]struct {
		frames []wire.Frame
		used   int // the number of the frame that runs, if any
	}{
		"a gap":                       {[]wire.Frame{third}, 0},
		"reversed":                    {[]wire.Frame{third, second}, 2},
		"twice":                       {[]wire.Frame{second, second}, 2},
		"the first again":             {[]wire.Frame{c.First}, 0},
		"after another second frame":  {[]wire.Frame{second, forked[1]}, 2},
		"another key":                 {[]wire.Frame{under(stranger, second)}, 0},
		"another key after the first": {[]wire.Frame{second, under(stranger, third)}, 2},
		"a copy of the profile":       {[]wire.Frame{under(c.Member.Key, second), third}, 0},
		"citing its own batch":        {[]wire.Frame{seer.Frame()}, 0},
		"no first frame":              {[]wire.Frame{seer.Frame()}, 0},
	} {
		b := l.Append(wire.Body{Frames: tc.frames})
		if got := b.Part(1).Frame; got != uint64(tc.used) || len(b.Result.Frames) != tc.used/2 || len(b.Result.Parts) != tc.used/2 {
			t.Errorf("%s: %d frames ran, up to number %d", name, len(b.Result.Frames), got)
		}
		l.Undo()
	}
	if stamp := l.Stamp(second).Part(1).Stamp; stamp.Digest != second.Digest() || l.Ledger.Fit(&forked[1]) != ledger.Never || l.Ledger.Fit(&third) != ledger.Next {
		t.Errorf("the stamp %+v does not tie the session to its second frame", stamp)
	}
}

func TestBatchesThatCannotFollowAreRefused(t *testing.T) {
	l := newLog(t)
	l.Stamp()
	tip := l.Ledger.Tip()
	for _, p := range []wire.Position{{Epoch: 1, Index: tip.Index}, l.Batches[0].Position(), {Epoch: 1, Index: tip.Index + 1}} {
		if _, err := l.Try(wire.Body{Settles: l.Settle(p)}); !errors.Is(err, ledger.ErrSettlement) {
			t.Errorf("settling %+v: %v", p, err)
		}
	}
	for _, h := range []wire.Header{
		{Epoch: 1, Index: tip.Index + 1}, {Epoch: 1, Index: tip.Index + 2, Prev: tip.Hash},
		{Epoch: 0, Index: tip.Index + 1, Prev: tip.Hash}, {Epoch: 2, Index: tip.Index + 1, Prev: tip.Hash},
	} {
		if _, err := l.Ledger.Replay(&h, &wire.Body{}); !errors.Is(err, ledger.ErrParent) {
			t.Errorf("header %+v: %v", h, err)
		}
	}
	later := wire.Header{Rules: wire.Rules + 1, Epoch: 1, Index: tip.Index + 1, Prev: tip.Hash}
	if _, err := l.Ledger.Replay(&later, &wire.Body{}); !errors.Is(err, ledger.ErrRules) {
		t.Errorf("under later rules: %v", err)
	}
	for l.Ledger.Tip().Index-l.Ledger.Settled().Index < wire.MaxUnsettled {
		l.Append(wire.Body{})
	}
	if _, err := l.Try(wire.Body{}); !errors.Is(err, ledger.ErrSettlement) {
		t.Errorf("too far ahead of its certificates: %v", err)
	}
	l.Stamp()
}

func TestSessionThatDoesNotReadIsRefusedUntilItDoes(t *testing.T) {
	l := newLog(t)
	slow, other := l.Worker(1), l.Worker(2)
	l.Stamp(other.Frame(lt.Acquire(1, lock.Exclusive, "a", "b"), lt.Commit(1, strings.Repeat("a", wire.MaxValue), strings.Repeat("b", wire.MaxValue))))
	op, unread := uint64(1), 0
	for ; ; op++ {
		b := l.Stamp(slow.Frame(lt.Acquire(op, lock.Shared, "a", "b")))
		if b.Part(slow.Short).Items()[0].Answer == wire.Overloaded {
			break
		}
		if unread += 2 * wire.MaxValue; unread > wire.MaxMessage/2 {
			t.Fatalf("%d bytes unread, and no refusal", unread)
		}
	}
	b := l.Stamp(slow.Frame(lt.Release(1), lt.Acquire(op+1, lock.Shared, "c")), other.Frame(lt.Acquire(2, lock.Shared, "a")))
	expect(t, b, slow, "overloaded")
	expect(t, b, other, "taken")
	slow.Acked = b.Part(slow.Short).Seq
	expect(t, l.Stamp(slow.Frame(lt.Acquire(op+2, lock.Shared, "c"))), slow, "taken")
}

func TestRecordsSurviveHeavyInsertionAndRemoval(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 1)
	x.File.Retention = time.Second - wire.OnceWindow
	l, r := lt.New(t, x), rand.New(rand.NewPCG(1, 0))
	c, op := l.Worker(1), uint64(0)
	const rounds, perRound = 40, 1000
	kept := map[string]string{}
	for round := range rounds {
		var ops []wire.Op
		for range perRound {
			name, value := fmt.Sprint(wire.OncePrefix, op, strings.Repeat("n", r.IntN(40))), fmt.Sprint(op, strings.Repeat("v", r.IntN(200)))
			if r.IntN(10) == 0 {
				name = fmt.Sprint("kept/", r.IntN(2000))
				kept[name] = value
			}
			op++
			ops = append(ops, lapsing(l, lt.Acquire(op, lock.Exclusive, name)), lt.Commit(op, value))
		}
		c.Acked = uint64(round)
		l.Stamp(c.Frame(ops...))
		l.Wait(600 * time.Millisecond)
		for name, want := range kept {
			if got, _ := l.Ledger.Record([]byte(name)); string(got.Value) != want {
				t.Fatalf("round %d: %q is %q, want %q", round, name, got.Value, want)
			}
		}
		for i := 0; i < len(ops); i += 2 {
			if name := ops[i].Claims[0].Name; name[0] == wire.OncePrefix[0] {
				if got, spent := l.Ledger.Memo(name); !spent || got != wire.ReadMemo(ops[i+1].Writes[0].Value) {
					t.Fatalf("round %d: %q has %q (spent: %v)", round, name, got, spent)
				}
			}
		}
	}
	if records, _ := l.Ledger.Size(); records+l.Ledger.IDs() > rounds*perRound/4 {
		t.Errorf("%d of %d records are still in memory, though most have lapsed", records+l.Ledger.IDs(), rounds*perRound)
	}
}

func TestNoticesAboutAnEarlierSessionDoNothingToOneWithItsShortID(t *testing.T) {
	l := newLog(t)
	silence := func(c *lt.Client) wire.Body {
		l.Stamp(c.Frame(lt.Acquire(1, lock.Exclusive, "a")))
		silent := wire.Silent{Session: c.ID, Renewed: 1}
		return wire.Body{Notices: []wire.Notice{l.Notice(0, silent), l.Notice(1, silent), l.Notice(2, silent)}}
	}
	earlier := l.Worker(1)
	old := silence(earlier)
	expect(t, l.Append(old), earlier, "expired")
	if l.Age(2 * wire.ForgetAfter); known(l, earlier) {
		t.Fatal("the earlier session is not forgotten")
	}
	later := l.Worker(1)
	current := silence(later)
	expect(t, l.Append(old), later, "")
	expect(t, l.Append(current), later, "expired")
}

func TestAPlainReleaseIsInTheChainAndInNoPart(t *testing.T) {
	l := newLog(t)
	holder, waiter := l.Worker(1), l.Worker(2)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "a")), waiter.Frame(lt.Acquire(1, lock.Shared, "a")))
	release := holder.Frame(lt.Release(1))
	b := l.Stamp(release)
	expect(t, b, holder, "")
	grant, steps := expect(t, b, waiter, "granted")[0], l.Ledger.Steps([]byte("a"))
	if len(steps) != 2 || steps[0].Kind != lock.Released || steps[0].Session != holder.ID || grant.Predecessor != steps[0].Entry {
		t.Errorf("the steps are %+v, and the grant follows %+v", steps, grant.Predecessor)
	}
	if b.Part(1).Digest != release.Digest() {
		t.Error("the stamp does not acknowledge the release")
	}
}

func TestATicketTooFarFromTheOldestIsRefused(t *testing.T) {
	l := newLog(t)
	holder, c := l.Worker(1), l.Worker(2)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Shared, "a")))

	// The snapshot stands in for four billion reads beside the holder.
	r, _ := l.Ledger.Record([]byte("a"))
	var was, now wire.Packed
	r.Pack(&was)
	r.After.Next = r.After.Oldest + math.MaxUint32 - 1
	r.Pack(&now)
	var err error
	if l.Ledger, err = load(l.File, 0, [][]byte{bytes.Replace(slices.Concat(save(t, l.Ledger)...), was[:], now[:], 1)}); err != nil {
		t.Fatal(err)
	}

	last := expect(t, l.Stamp(c.Frame(lt.Acquire(1, lock.Shared, "a"), lt.Acquire(2, lock.Shared, "a"))), c, "taken, overloaded")[0]
	if last.After.Oldest != 1 || last.Ticket != math.MaxUint32 {
		t.Errorf("the last ticket that fits is %+v", last)
	}
	l.Stamp(holder.Frame(lt.Release(1)))
	if next := expect(t, l.Stamp(c.Frame(lt.Acquire(3, lock.Shared, "a"))), c, "taken")[0]; next.Ticket != 1<<32 {
		t.Errorf("after the oldest has gone: %+v", next)
	}
}

func TestOnlyAnOperatorHandsInOrdersAndOnlyOneFalseOne(t *testing.T) {
	l := newLog(t)
	key := l.Client(cluster.Worker, 7).Credential.Key
	order, forged := l.File.Revoke(l.Owner, key), l.File.Revoke(l.Client(cluster.Operator, 0).Key, key)
	revoke := func(o *cluster.Revocation) wire.Op { return wire.RevokeOp(1, l.File, *o) }
	for _, role := range []cluster.Role{cluster.Reader, cluster.Worker} {
		c := l.Open(1, l.Client(role, 0))
		expect(t, l.Stamp(c.Frame(revoke(&order))), c, "denied")
	}
	c := l.Open(2, l.Client(cluster.Operator, 0))
	if expect(t, l.Stamp(c.Frame(revoke(&forged), revoke(&order))), c, "denied, denied"); l.Ledger.Revoked(key) {
		t.Fatal("an order that was denied took effect")
	}
	c = l.Open(3, l.Client(cluster.Operator, 0))
	if expect(t, l.Stamp(c.Frame(revoke(&order))), c, "done"); !l.Ledger.Revoked(key) {
		t.Error("an operator's order had no effect")
	}
}
