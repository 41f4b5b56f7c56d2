package verify_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests hand deliveries to the client's real core, to show that it uses every check.

// asker is a session that has asked for one record, and its whole environment.
type asker struct {
	core.Env // for what sessions do not use
	*session.Session
	request session.Request
	frame   *wire.Frame
	wall    int64
	granted bool
}

const askerID = 5

func ask(l *lt.Log, m *cluster.Member) *asker {
	a := &asker{wall: l.Now}
	a.Session = session.New(a, session.Config{Member: m, ID: askerID, Lease: 5 * time.Second})
	a.request = session.Request{Op: session.OpOf(lt.Acquire(0, lock.Exclusive, "account")), Watcher: a}
	a.Submit(&a.request)
	a.Step()
	for n := range m.File.Shards[0].Quorum() {
		a.Receive(core.Witness(n), &wire.Lead{Epoch: 1, Known: true, Index: 2})
	}
	a.Step()
	return a
}

func (a *asker) accepts(d wire.Message) bool {
	a.Receive(core.Coordinator(0), d)
	a.Step()
	return a.granted
}

func (a *asker) Send(_ core.Peer, m wire.Message) {
	if f, ok := m.(*wire.Frame); ok && a.frame == nil {
		a.frame = f
	}
}

func (a *asker) Now() time.Duration               { return time.Hour }
func (a *asker) Wall() int64                      { return a.wall }
func (a *asker) Rand() uint64                     { return 77 }
func (a *asker) Arriving(core.Peer) time.Duration { return 0 }
func (a *asker) Hangup(core.Peer)                 {}

func (a *asker) Go(work, done func()) { work(); done() }
func (a *asker) Fail(err error)       { panic(err) }
func (a *asker) Log() *slog.Logger    { return slog.New(slog.DiscardHandler) }
func (a *asker) Granted()             { a.granted = true }
func (a *asker) Lost()                {}
func (a *asker) Ended(error)          {}

func TestChangingAnyByteOfADeliveryMakesTheClientRefuseIt(t *testing.T) {
	l := newLog(t)
	member := l.Client(cluster.Worker, 0)
	b := l.Stamp(l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, "account"), lt.Commit(1, "100")), *ask(l, member).frame, l.Worker(9).Frame())
	d := b.Deliver(askerID, 0)
	if a := ask(l, member); !a.accepts(d) || string(a.request.Records[0].Value) != "100" {
		t.Fatal("the honest delivery is refused")
	}
	// The coordinator's own signatures serve only as evidence against it.
	unsigned := func(d wire.Delivery) []byte {
		d.Header.Signature, d.Signature, d.SignedPath = sig.Signature{}, sig.Signature{}, nil
		return wire.Append(nil, &d)
	}
	for i, changed := range changes(wire.Append(nil, d)) {
		m, err := wire.Decode(changed)
		if got, ok := m.(*wire.Delivery); err != nil || ok && slices.Equal(unsigned(*got), unsigned(*d)) {
			continue
		}
		if ask(l, member).accepts(m) {
			t.Errorf("byte %d can be changed to %#x", i, changed[i])
		}
	}
}

// Witnesses have certified each of these, so only the client's own checks stand in the way.
func TestClientRefusesACertifiedGrantThatIsNotTheOneItAskedFor(t *testing.T) {
	asked := lt.Acquire(1, lock.Exclusive, "account")
	// instead stamps operations in the place of the session's own, as if those had been in its first frame.
	instead := func(ops ...wire.Op) func(*lt.Log, wire.Frame) *wire.Delivery {
		return func(l *lt.Log, own wire.Frame) *wire.Delivery {
			own.Ops = lt.Encode(ops...)
			return l.Stamp(own).Deliver(askerID, 0)
		}
	}
	under := func(key int) func(*lt.Log, wire.Frame) *wire.Delivery {
		return func(l *lt.Log, _ wire.Frame) *wire.Delivery {
			return l.Stamp(l.Open(askerID, l.Client(cluster.Worker, key)).Frame(asked)).Deliver(askerID, 0)
		}
	}
	for name, deliver := range map[string]func(*lt.Log, wire.Frame) *wire.Delivery{
		"the right one":                  instead(asked),
		"another request's":              instead(lt.Acquire(2, lock.Exclusive, "account")),
		"another record's":               instead(lt.Acquire(1, lock.Exclusive, "account/1")),
		"in another mode":                instead(lt.Acquire(1, lock.Shared, "account")),
		"another key's, by its short id": under(1),
		"a copy of the profile's":        under(0),
		"after a hidden part": func(l *lt.Log, own wire.Frame) *wire.Delivery {
			holder := l.Worker(1)
			l.Stamp(holder.Frame(asked))
			l.Stamp(own)
			return l.Stamp(holder.Frame(lt.Release(1))).Deliver(askerID, 1)
		},
	} {
		l := newLog(t)
		a := ask(l, l.Client(cluster.Worker, 0))
		if got := a.accepts(deliver(l, *a.frame)); got != (name == "the right one") {
			t.Errorf("%s: accepted %v", name, got)
		}
	}
}
