package history_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/history"
)

// queue is a log in which session 3 holds x, 2 waits to write it, and 1 to read it.
type queue struct {
	*lt.Log
	holder, writer, reader *lt.Client
}

func newQueue(t *testing.T) queue { return newQueueUnder(t, wire.Rules) }

func newQueueUnder(t *testing.T, rules uint16) queue {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
	q := queue{l, l.Worker(3), l.Worker(2), l.Worker(1)}
	l.Stamp(q.holder.Frame(lt.Acquire(1, lock.Exclusive, "x", "y")))
	l.Stamp(q.writer.Frame(lt.Acquire(1, lock.Exclusive, "x")))
	l.Stamp(q.reader.Frame(lt.Acquire(1, lock.Shared, "x")))
	return q
}

func (q queue) read(t *testing.T, query history.Query) *history.History {
	t.Helper()
	query.File, query.Archive = q.File, followtest.Whole{Log: q.Log}
	h, err := history.Read(t.Context(), query)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// proof is what a session holds after its grant in b, having passed every check of its own.
func (q queue) proof(t *testing.T, b *lt.Batch, c *lt.Client) *wire.Proof {
	t.Helper()
	d := b.Deliver(c.Short, ^uint64(0))
	parts, err := verify.Delivery(d)
	if err != nil {
		t.Fatal(err)
	}
	p, err := verify.Proof(q.File, codec.Append(nil, &wire.Proof{Cluster: q.File.ID, Entries: []wire.Shown{wire.Show(d, parts, 0, c.First.Opener())}}))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func steps(h *history.History) string {
	var all []string
	for _, e := range h.Entries {
		all = append(all, fmt.Sprintf("%s %s v%d", strings.TrimLeft(e.Session, "0"), e.Kind, e.Version))
	}
	return strings.Join(all, ", ")
}

func TestEntriesFollowTheChainAcrossSessions(t *testing.T) {
	q := newQueue(t)
	granted := q.Stamp(q.holder.Frame(lt.Commit(1, "new")))
	q.Stamp(q.writer.Frame(lt.Release(1)))
	h := q.read(t, history.Query{Name: "x", Proof: q.proof(t, granted, q.writer)})
	const want = "3 taken v0, 2 queued v0, 1 queued v0, 3 written v1, 2 granted v1, 2 released v1, 1 granted v1"
	if got := steps(h); got != want || h.Fault != nil || *h.Entries[3].Value != "new" {
		t.Fatalf("got %s, %v", got, h.Fault)
	}
	if h = q.read(t, history.Query{Name: "x", Last: 2}); steps(h) != "2 released v1, 1 granted v1" || h.Total != 7 {
		t.Fatalf("the last two of %d are %s", h.Total, steps(h))
	}
}

// The coordinator invents the waiting writer's cancel, so the reader's grant and
// its checkpoint agree with each other. Its witnesses countersign without replaying.
func TestHistoryFalsifiedBeforeTheCheckpoint(t *testing.T) {
	q := newQueue(t)
	q.Stamp(q.writer.Frame(lt.Release(1)), q.holder.Frame(lt.Release(1)))
	lie := followtest.Falsify(q.Log, func(b *wire.Body) {
		b.Frames = slices.DeleteFunc(b.Frames, func(f wire.Frame) bool { return f.Session == q.writer.ID })
	})
	proof := q.proof(t, lie, q.reader)
	for want, query := range map[string]history.Query{
		`on "x", the rules grant exclusive ticket 2 here`:                                                                      {Name: "y"},
		`on "x", the worker was shown shared ticket 3 as granted in batch 6, but by the true history it had to wait: ticket 2`: {Name: "x", Proof: proof},
	} {
		f := q.read(t, query).Fault
		if f == nil || !strings.Contains(f.Error(), want) || !slices.Equal(f.Records, []string{"x"}) || f.Coordinator != "coordinator-0" || f.Batch != 6 {
			t.Errorf("got %v, want %s", f, want)
		}
	}
}

func TestHistoryReportsAFalseSignatureAndGoesOn(t *testing.T) {
	q := newQueue(t)
	f := q.holder.Frame(lt.Release(1))
	f.Signature[0] ^= 1
	q.Stamp(f)
	later := q.Stamp(q.Worker(9).Frame(lt.Acquire(1, lock.Shared, "x"))).Header.Index
	h := q.read(t, history.Query{Name: "x"})
	if h.Fault != nil || h.Forged == nil || !strings.Contains(h.Forged.Error(), "no enrolled worker signed") || h.Entries[len(h.Entries)-1].Batch != later {
		t.Errorf("got %+v", h)
	}
}

func TestOtherLies(t *testing.T) {
	for want, lie := range map[string]func(queue){
		`on "x", shared ticket 3 was granted against the rules: it was granted while a conflicting holder`: func(q queue) {
			x, _ := q.Ledger.Record([]byte("x"))
			jump := wire.Contested{Prev: x.Entry.Hash(), Step: lock.Step{Kind: lock.Granted, Mode: lock.Shared, Ticket: 3}}
			q.Stamp()
			followtest.Falsify(q.Log, func(b *wire.Body) { b.Grants = append(b.Grants, jump) })
		},
		`on "x", exclusive ticket 2 was granted after an entry that is not in the record's true history`: func(q queue) {
			q.Stamp(q.holder.Frame(lt.Release(1)))
			followtest.Falsify(q.Log, func(b *wire.Body) { b.Frames = nil })
		},
		`it touches 2 records, among them "x" "y"`: func(q queue) {
			before := q.holder.Last
			q.Stamp(q.holder.Frame(lt.Commit(1, "", "forged")))
			q.holder.Last = before
			followtest.Falsify(q.Log, func(b *wire.Body) { b.Frames[0] = q.holder.Frame(lt.Commit(1, "", "true")) })
		},
	} {
		q := newQueue(t)
		lie(q)
		if f := q.read(t, history.Query{Name: "x"}).Fault; f == nil || !strings.Contains(f.Error(), want) {
			t.Errorf("got %v, want %s", f, want)
		}
	}
}

func TestGrantsToDroppedSessionsAreInTheHistory(t *testing.T) {
	q := newQueueUnder(t, uint16(wire.SwampedWaitersStall)-1)
	q.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 10, Tickets: 10, Bytes: 1 << 20, Unread: 2000, Silence: time.Hour}
	}
	if b := q.Stamp(q.holder.Frame(lt.Commit(1, strings.Repeat("x", 3000)))); !b.Result.Parts[0].Dropped {
		t.Fatal("the writer keeps its session")
	}
	if got, want := steps(q.read(t, history.Query{Name: "x"})), "3 taken v0, 2 queued v0, 1 queued v0, 3 written v1, 2 granted v1"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestGrantsToSessionsThatWereDroppedEarlierAreInTheHistory(t *testing.T) {
	q := newQueue(t)
	q.File.Limits = func(uint16, uint64) cluster.Limits {
		return cluster.Limits{Sessions: 10, Tickets: 100, Bytes: 1 << 20, Unread: 2000, Silence: time.Hour}
	}
	many := strings.Split("ABCDEFGHIJKLMNOPQRSTUVWXYZ", "") // whose entries alone pass the limit
	if b := q.Stamp(q.writer.Frame(lt.Acquire(2, lock.Shared, many...))); !b.Result.Parts[0].Dropped {
		t.Fatal("the writer keeps its session")
	}
	q.Stamp(q.holder.Frame(lt.Commit(1, strings.Repeat("x", 3000))))
	if got, want := steps(q.read(t, history.Query{Name: "x"})), "3 taken v0, 2 queued v0, 1 queued v0, 3 written v1, 2 granted v1"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
