package ledger_test

import (
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var secretA, secretB, gatewaysSecret = wire.Token{1}, wire.Token{2}, wire.Token{3}

// carried is a worker that has named a gateway under rules 3. Its requests 1 and 2 hold "a" and "b" with latches, and 3 holds "c" without one.
type carried struct {
	*lt.Log
	c, named, stranger *lt.Client
}

func newCarried(t *testing.T) carried {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, 3)
	named, stranger := l.Open(101, l.Client(cluster.Gateway, 0)), l.Open(102, l.Client(cluster.Gateway, 1))
	l.Stamp(named.Frame(), stranger.Frame())
	c := l.Worker(1)
	c.Via = &named.ID
	l.Stamp(named.Bundle(c.Frame()))
	c.Tokens = []wire.Token{secretA.Latch(), secretB.Latch()}
	l.Stamp(named.Bundle(c.Unsigned(lt.Acquire(1, lock.Exclusive, "a"), lt.Acquire(2, lock.Exclusive, "b")), c.Frame(lt.Acquire(3, lock.Exclusive, "c"))))
	return carried{l, c, named, stranger}
}

func (w carried) held() (names string) {
	for _, name := range []string{"a", "b", "c"} {
		if r, _ := w.Ledger.Record([]byte(name)); !r.After.Free(lock.Exclusive) {
			names += name
		}
	}
	return names
}

func (w carried) takes(by *lt.Client, frames ...wire.Frame) bool {
	w.Stamp(by.Bundle(frames...))
	return w.Ledger.Stamp(w.c.ID).Frame == frames[len(frames)-1].Number
}

func TestNoUnsignedFrameRunsOnceTheRulesHaveRisen(t *testing.T) {
	for _, ops := range [][]wire.Op{nil, {lt.Release(1)}, {lt.Acquire(4, lock.Exclusive, "d")}} {
		w := newCarried(t)
		w.Rules, w.c.Tokens = wire.Rules, []wire.Token{secretA}
		f := w.c.Unsigned(ops...)
		if w.takes(w.named, f) || w.held() != "abc" {
			t.Errorf("%v has run without a signature", ops)
		}
		if f.Sign(w.c.Signer); !w.takes(w.named, f) {
			t.Errorf("%v has not run with one", ops)
		}
	}
}

func TestAnUnsignedReleaseNeedsItsOwnSecret(t *testing.T) {
	for name, c := range map[string]struct {
		tokens []wire.Token
		ops    []wire.Op
		held   string
	}{
		"its own":             {[]wire.Token{secretB}, []wire.Op{lt.Release(2)}, "ac"},
		"none":                {nil, []wire.Op{lt.Release(1), lt.Release(2), lt.Release(3)}, "abc"},
		"another request's":   {[]wire.Token{secretA, secretA, secretA}, []wire.Op{lt.Release(1), lt.Release(2), lt.Release(3)}, "bc"},
		"the latch":           {[]wire.Token{secretA.Latch()}, []wire.Op{lt.Release(1)}, "abc"},
		"that of a new latch": {[]wire.Token{gatewaysSecret.Latch(), gatewaysSecret}, []wire.Op{lt.Acquire(3, lock.Exclusive, "c"), lt.Release(3)}, "abc"},
	} {
		w := newCarried(t)
		w.c.Tokens = c.tokens
		if !w.takes(w.named, w.c.Unsigned(c.ops...)) || w.held() != c.held {
			t.Errorf("with %s, it holds %q", name, w.held())
		}
	}
}

func TestAnUnsignedFrameCannotWrite(t *testing.T) {
	for _, op := range []wire.Op{
		lt.Commit(1, "forged"), lt.Add(4, 1, "d"), {Verb: wire.Abandon, Number: 1}, {Verb: wire.Forget, Number: 1},
		{Verb: wire.Evict, Number: 4}, lt.Acquire(4, lock.Exclusive, wire.OncePrefix+"job"),
	} {
		if w := newCarried(t); w.takes(w.named, w.c.Unsigned(lt.Release(9), op)) {
			t.Errorf("verb %d has run", op.Verb)
		}
	}
}

func TestUnsignedFramesCountOnlyFromTheNamedGateway(t *testing.T) {
	w := newCarried(t)
	f := w.c.Unsigned()
	if w.takes(w.stranger, f) || !w.takes(w.named, f) {
		t.Error("before a move")
	}
	w.c.Via = &w.stranger.ID
	move, f := w.c.Frame(), w.c.Unsigned()
	if w.takes(w.named, move, f) || w.takes(w.named, f) || !w.takes(w.stranger, move, f) {
		t.Error("after a move")
	}
}

func TestOnlyFramesOfALivingWorkerRenew(t *testing.T) {
	w := newCarried(t)
	w.Age(wire.VouchedFor(w.c.Lease) + time.Second)
	before, f := w.Ledger.Stamp(w.c.ID), w.c.Unsigned()
	if w.takes(w.named, f) {
		t.Error("an unsigned frame has run")
	}
	f.Sign(w.c.Signer)
	part := w.Stamp(w.named.Bundle(f)).Part(w.c.Short)
	if items := part.Items(); part.Frame != f.Number || part.Renewed != before.Renewed || len(items) != 1 || items[0].Answer != wire.Late {
		t.Errorf("a frame that was kept back gives %+v and %v", part.Stamp, items)
	}
	w.c.Acked = part.Seq
	if !w.takes(w.named, w.c.Frame()) || !w.takes(w.named, w.c.Unsigned()) || w.Ledger.Stamp(w.c.ID).Renewed != w.c.Last.Number {
		t.Error("a worker that has heard from the log does not renew")
	}
}

func TestAWorkerWhoseFramesWereForgedIsToldSoByAnotherGateway(t *testing.T) {
	for forgeries := range 5 {
		w := newCarried(t)
		forger := *w.c
		for range forgeries {
			w.takes(w.named, forger.Unsigned(lt.Release(9)))
		}
		own := w.c.Unsigned()
		own.Sign(w.c.Signer)
		w.c.Via = &w.stranger.ID
		items := w.Stamp(w.stranger.Bundle(own, w.c.Frame())).Part(w.stranger.Short).Items()
		if told := slices.ContainsFunc(items, func(it wire.Item) bool { return it.Answer == wire.Reused }); told != (forgeries > 0) {
			t.Errorf("after %d forgeries it is told %v", forgeries, items)
		}
	}
}

// The leader could otherwise have a carried write skipped, at no risk, by keeping certificates back and then logging them all.
func TestALogThatCatchesUpSkipsNoUnsignedFrame(t *testing.T) {
	w := newCarried(t)
	const behind = 20 * time.Second
	w.c.Acked = w.Ledger.Stamp(w.c.ID).Seq
	w.takes(w.named, w.c.Raw(w.Now+int64(behind), nil))
	if w.Age(behind); !w.takes(w.named, w.c.Unsigned()) {
		t.Error("it is skipped")
	}
}

// A gateway chooses its link's number, and so half of that token. The other half is zeros.
func TestALinksTokenIsNoLatch(t *testing.T) {
	w := newCarried(t)
	w.c.Via, w.c.Tokens = &w.named.ID, []wire.Token{gatewaysSecret.Latch()}
	w.takes(w.named, w.c.Frame(lt.Release(3), lt.Acquire(4, lock.Exclusive, "c")))
	w.c.Tokens = []wire.Token{gatewaysSecret}
	if !w.takes(w.named, w.c.Unsigned(lt.Release(4))) || w.held() != "abc" {
		t.Errorf("it holds %q", w.held())
	}
}

func TestASignedFrameVouchesForThoseBehindItInItsBatch(t *testing.T) {
	for _, fresh := range []bool{false, true} {
		w := newCarried(t)
		if w.Age(wire.VouchedFor(w.c.Lease) + time.Second); fresh {
			w.c.Acked = w.Ledger.Stamp(w.c.ID).Seq
		}
		if taken := w.takes(w.named, w.c.Frame(), w.c.Unsigned(), w.c.Unsigned()); taken != fresh {
			t.Errorf("the signed frame is fresh: %v, and the others are taken: %v", fresh, taken)
		}
	}
}
