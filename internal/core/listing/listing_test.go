package listing

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var worker = core.Peer{Role: cluster.Worker}

// witness is a Server's view and world. Its jobs wait for run.
type witness struct {
	core.Env
	*Server
	t    *testing.T
	log  *lt.Log
	now  time.Duration
	jobs []func()
	sent []*wire.Response
}

func (w *witness) Today() int64                     { return int64(w.now) }
func (w *witness) Now() time.Duration               { return w.now }
func (w *witness) Ledger() Ledger                   { return w.log.Ledger }
func (w *witness) Go(work, done func())             { w.jobs = append(w.jobs, work, done) }
func (w *witness) Send(_ core.Peer, m wire.Message) { w.sent = append(w.sent, m.(*wire.Response)) }

func start(t *testing.T) *witness {
	w := &witness{t: t, log: lt.New(t, cluster.Generate(1, 3, 2, 1))}
	w.Server = New(w, w)
	return w
}

// run takes turns until there is no more work.
func (w *witness) run() {
	for w.Step(); len(w.jobs) > 0; w.Step() {
		jobs := w.jobs
		w.jobs = nil
		for _, job := range jobs {
			job()
		}
	}
}

// answer takes the oldest response.
func answer[T any](w *witness) (v T) {
	w.t.Helper()
	if w.run(); len(w.sent) == 0 {
		w.t.Fatal("no answer")
	}
	if err := json.Unmarshal(w.sent[0].JSON, &v); err != nil {
		w.t.Fatal(w.sent[0].Problem, err)
	}
	w.sent = w.sent[1:]
	return v
}

func TestAQueueIsStalledUntilItsFirstWaiterChanges(t *testing.T) {
	w := start(t)
	holder := w.log.Worker(1)
	w.log.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "alone"), lt.Acquire(2, lock.Exclusive, "hot")))
	w.log.Stamp(w.log.Worker(2).Frame(lt.Acquire(1, lock.Exclusive, "hot"), lt.Acquire(2, lock.Exclusive, "hot")))
	w.TimeQueues()
	w.now += 2500 * time.Millisecond
	w.ListLocks(worker, "")
	all := answer[Locks](w)
	if hot := all.Records[0]; all.Locked != 2 || string(hot.Name) != "hot" || hot.Holders != 1 || hot.Waiters != 2 || hot.Stalled != 2*time.Second || hot.Waited != 2*time.Second {
		t.Fatalf("%+v", all)
	}
	if l := w.LongestStall(); l == nil || string(l.Name) != "hot" {
		t.Fatalf("the longest stall is %+v", l)
	}
	w.log.Stamp(holder.Frame(lt.Release(2)))
	if w.TimeQueues(); w.LongestStall() != nil {
		t.Fatalf("a queue that has moved is stalled: %+v", w.LongestStall())
	}
}

func TestWaitersThatGiveUpDoNotEndAStall(t *testing.T) {
	w := start(t)
	waiter := w.log.Worker(2)
	w.log.Stamp(w.log.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, "hot")))
	for n := range uint64(4) {
		w.log.Stamp(waiter.Frame(lt.Acquire(n+1, lock.Exclusive, "hot")))
		w.TimeQueues()
		if l := w.LongestStall(); n > 0 && (l == nil || l.Stalled != time.Duration(n)*20*time.Second || l.Waited != 0) {
			t.Fatalf("at call %d the longest stall is %+v", n+1, l)
		}
		w.now += 20 * time.Second
		w.log.Stamp(waiter.Frame(lt.Release(n + 1)))
		if w.TimeQueues(); w.LongestStall() != nil {
			t.Fatal("a record without waiters is stalled")
		}
	}
}

func TestAskersShareOneScanUpToTheirLimit(t *testing.T) {
	w := start(t)
	holder := w.log.Worker(1)
	for n := range uint64(scanStep) {
		w.log.Stamp(holder.Frame(lt.Acquire(n+1, lock.Shared, fmt.Sprint(n))))
	}
	for range maxAskers + 1 {
		w.ListLocks(worker, "")
	}
	if len(w.jobs) != 2 || len(w.sent) != 1 || w.sent[0].Problem != "too many are asking" {
		t.Fatalf("%d scans, and the answers %v", len(w.jobs)/2, w.sent)
	}
	w.sent = nil
	if all := answer[Locks](w); all.Locked != scanStep || len(all.Records) != MaxListed || len(w.sent) != maxAskers-1 {
		t.Fatalf("%d answers, with %d of %d records", len(w.sent)+1, len(all.Records), all.Locked)
	}
}

func TestNamesWaitForTheListersBatch(t *testing.T) {
	w := start(t)
	ask := func(certified wire.Position) {
		w.ListNames(worker, codec.Append(nil, &wire.NamesWanted{Prefix: []byte("a/"), Certified: certified}))
	}
	w.WantNames()
	w.run()
	written := w.log.Stamp(w.log.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, "a/1", "a/2", "b/1"), lt.Commit(1, "x", "y", "z"))).Position()
	w.log.Append(wire.Body{Settles: w.log.Settle(written)})
	ask(written)
	if got := answer[wire.Names](w); !slices.EqualFunc(got.Names, []string{"a/1", "a/2"}, func(a []byte, b string) bool { return string(a) == b }) {
		t.Fatalf("%q", got.Names)
	}

	ask(wire.Position{Epoch: written.Epoch, Index: written.Index + 5})
	if w.run(); len(w.sent) > 0 {
		t.Fatalf("it answers without the batch: %+v", w.sent[0])
	}
	w.now += listPatience
	if w.run(); len(w.sent) != 1 || w.sent[0].Problem != "the witness is behind" {
		t.Fatalf("%v", w.sent)
	}
}

func TestOnlyAnOperatorLooksASessionUp(t *testing.T) {
	w := start(t)
	w.log.Stamp(w.log.Worker(0x2a).Frame(), w.log.Worker(0x2b).Frame())
	w.ListSessions(core.Peer{Role: cluster.Operator}, "2a")
	if found := answer[[]Session](w); len(found) != 1 || found[0].ID != w.log.Ledger.Sessions(0x2a)[0] {
		t.Fatalf("%+v", found)
	}
	if w.ListSessions(worker, "2a"); w.sent[0].Problem == "" {
		t.Fatalf("a worker is told %s", w.sent[0].JSON)
	}
}

func TestAWitnessThatGetsNoCertificateStopsBuilding(t *testing.T) {
	w := start(t)
	certified := w.log.Ledger.Tip()
	w.log.Stamp(w.log.Worker(1).Frame())
	w.log.Stamp(w.log.Worker(2).Frame())
	for range 10 {
		w.ListNames(worker, codec.Append(nil, &wire.NamesWanted{Certified: certified}))
		w.run()
		w.now += listPatience
		w.run()
	}
	if w.sent[0].Problem != "" || w.sent[9].Problem == "" {
		t.Errorf("it first says %+v, and later %s", w.sent[0], w.sent[9].JSON)
	}
}
