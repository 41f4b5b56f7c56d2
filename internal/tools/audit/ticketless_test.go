package audit_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// asks sends a request as a client would, and has its answer 3 ms later.
func (w *worker) asks(op wire.Op) {
	w.next.LastOp, w.next.Waits = op.Number, []wire.Wait{{Ops: 1, Opens: true}}
	w.scene.after(1, w.frame(op))
	w.hears(2)
}

func asking(verb wire.Verb, number uint64, names ...string) wire.Op {
	op := lt.Acquire(number, lock.Exclusive, names...)
	op.Verb = verb
	return op
}

func told(found *audit.Found) (all []string) {
	for _, t := range found.Ticketless {
		reply := "unconfirmed"
		if t.ReplyMS != nil {
			reply = fmt.Sprint(*t.ReplyMS, " ms")
		}
		all = append(all, fmt.Sprintf("%d %s, look %v, %s", t.Batch, t.Answer, t.Look, reply))
	}
	return all
}

func TestAJobsSearchListsWhatWasAnsweredWithoutATicket(t *testing.T) {
	s := newScene(t)
	c := s.client
	c.asks(asking(wire.Look, 1, jobName))
	c.asks(lt.Add(2, 2, jobName, "acct"))
	s.after(1, s.worker(2).frame(lt.Acquire(1, lock.Exclusive, "acct")))
	c.asks(lt.Add(3, 2, jobName, "acct"))
	c.asks(asking(wire.Try, 4, jobName, "acct"))
	c.asks(asking(wire.Try, 5, jobName+"0", "acct"))
	s.after(1, s.Open(3, s.Client(cluster.Reader, 0)).Frame(lt.Acquire(1, lock.Shared, jobName)))
	s.after(1, s.worker(4).frame(asking(wire.Try, 1, "acct"), asking(wire.Try, 1, jobName)))
	c.asks(asking(wire.Look, 6, jobName))
	kept := newShelf(t, s.Log)
	kept.add(followtest.Stretch(s.Log, 1, len(s.Batches)))
	found, job := kept.job(nil)
	want := []string{"6 already committed, look false, 3 ms", "7 busy, look false, 3 ms", "11 already committed, look true, unconfirmed"}
	if got := told(found); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	knownbug.Shows(t, "exhibit-omits-held-repeat", len(job.Attempts) == 1, "the saved exhibit proves 1 of 3 attempts")
}

func TestAJobThatNeverDrewATicketIsFound(t *testing.T) {
	s := newScene(t)
	s.after(1, s.worker(2).frame(lt.Acquire(1, lock.Exclusive, "acct")))
	s.client.asks(asking(wire.Try, 1, jobName, "acct"))
	kept := newShelf(t, s.Log)
	kept.add(followtest.Stretch(s.Log, 1, len(s.Batches)))
	found := must(audit.Job(t.Context(), s.File, nil, kept.archive, "pay-7"))
	if len(found.Ticketless) != 1 || found.Save(filepath.Join(t.TempDir(), "exhibit")) == nil {
		t.Errorf("it has %q, or saves an exhibit that proves nothing", told(found))
	}
}

// The repeat waits in a lower shard, so only its look comes to this one, and in a later file of the archive.
func TestAnArchiveFindsARepeatThatOnlyLooked(t *testing.T) {
	s := newScene(t)
	s.client.asks(lt.Add(1, 2, jobName, "acct"))
	s.after(1, s.client.frame())
	kept, paid := newShelf(t, s.Log), len(s.Batches)
	kept.add(followtest.Stretch(s.Log, 1, paid))
	s.client.asks(asking(wire.Look, 2, jobName))
	kept.add(followtest.Stretch(s.Log, paid+1, len(s.Batches)))
	if found, _ := kept.job(nil); len(found.Ticketless) != 1 {
		t.Errorf("it has %q", told(found))
	}
}
