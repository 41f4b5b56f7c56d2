package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/history"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// forgery is an archive in its keeper's hands: batches 1 to 4, a state, and batches 5 and 6, of which the last has a job.
type forgery struct {
	*Writer
	t      *testing.T
	log    *lt.Log
	worker *lt.Client
}

func (f forgery) ok(err error) {
	if f.t.Helper(); err != nil {
		f.t.Fatal(err)
	}
}

func newForgery(t *testing.T) forgery {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	f := forgery{t: t, log: l, worker: l.Worker(1)}
	keeper, err := Keep(t.TempDir(), l.File)
	f.ok(err)
	t.Cleanup(keeper.Close)
	f.Writer, err = keeper.writer(0)
	f.ok(err)
	f.ok(f.Begin(ledger.New(l.File, 0)))
	for first, op := 1, uint64(1); op <= 4; op++ {
		l.Now += int64(time.Second)
		l.Stamp(f.worker.Frame(lt.Acquire(op, lock.Exclusive, []string{"x", "idle", "x", wire.OncePrefix + "job"}[op-1]), lt.Commit(op, "the value")))
		f.ok(f.add(followtest.Stretch(l, first, len(l.Batches))))
		if first = len(l.Batches) + 1; op == 2 {
			f.ok(f.Flush())
			size, err := f.write(stateName(4), kindState, l.Ledger.Save)
			f.ok(err)
			f.beginSpan(4, size)
		}
	}
	f.ok(f.Flush())
	return f
}

func (f forgery) replaceInState(old, with []byte) {
	_, err := f.write(stateName(4), kindState, func(add func([]byte) error) error {
		_, err := pack.Read(f.a.path(0, stateName(4)), kindState, func(chunk []byte) error { return add(bytes.ReplaceAll(chunk, old, with)) })
		return err
	})
	f.ok(err)
}

// tagged returns a field of the state with the byte before it.
func (f forgery) tagged(field []byte) []byte {
	state, err := os.ReadFile(f.a.path(0, stateName(4)))
	f.ok(err)
	return state[bytes.Index(state, field)-1:][:1+len(field)]
}

func (f forgery) verify() error {
	f.ok(f.saveIndex())
	checked, each, err := f.a.Checked()
	if err == nil {
		_, err = follow.Scope{File: f.log.File, Archive: checked}.Steps(f.t.Context(), 0, each)
	}
	return err
}

func TestNothingThatAReaderReliesOnCanBeAltered(t *testing.T) {
	if err := newForgery(t).verify(); err != nil {
		t.Fatal(err)
	}
	for name, alter := range map[string]func(f forgery){
		"a session's key": func(f forgery) {
			f.replaceInState(f.worker.Member.Credential.Key[:], f.log.Client(cluster.Operator, 0).Credential.Key[:])
		},
		"a value":         func(f forgery) { f.replaceInState([]byte("the value"), []byte("any value")) },
		"a record's name": func(f forgery) { f.replaceInState([]byte("idle"), []byte("busy")) },
		"a state's batch": func(f forgery) {
			f.span().Base = 5
			f.ok(os.Rename(f.a.path(0, stateName(4)), f.a.path(0, stateName(5))))
		},
		"a run twice": func(f forgery) { f.runs = slices.Repeat(f.runs, 2) },
		"a run that ends before its file": func(f forgery) {
			f.runs = []run{{Last: 3, Format: pack.Version, Spans: f.run().Spans[:1]}, {Base: 4, Last: 6, Format: pack.Version, Spans: f.run().Spans[1:]}}
		},
		"an empty table": func(f forgery) { f.ok(os.WriteFile(f.a.path(0, fileName(filesJobs, 5)), make([]byte, 16), 0o600)) },
		"no table":       func(f forgery) { f.ok(os.Remove(f.a.path(0, fileName(filesJobs, 5)))) },
		"a stray file":   func(f forgery) { f.ok(os.WriteFile(f.a.path(0, logName(6)), nil, 0o600)) },
	} {
		f := newForgery(t)
		if alter(f); f.verify() == nil {
			t.Errorf("it verifies with %s", name)
		}
	}
}

func TestTheIndexCannotHideLogFromAPeriod(t *testing.T) {
	f := newForgery(t)
	from := time.Unix(0, f.log.Now).Add(-3 * time.Second)
	f.span().Time = from.Add(-time.Hour)
	f.ok(f.saveIndex())
	for since, first := range map[time.Time]uint64{from: 1, from.Add(time.Minute): 5} {
		h, err := history.Read(t.Context(), history.Query{Name: "x", File: f.log.File, Archive: f.a.Since(since)})
		if err != nil || h.Spans[0].From != first {
			t.Errorf("%+v (%v)", h, err)
		}
	}
}

// No log leads to the state at the start of a rotated archive.
func TestAKeyInTheFirstStateIsProvedOrSaidNotToBe(t *testing.T) {
	read := func(alter func(forgery)) (*history.History, error) {
		f := newForgery(t)
		f.ok(f.rotate(Limits{Size: 1}))
		if logs, _ := filepath.Glob(f.a.path(0, "log-*")); len(logs) != 1 {
			t.Fatal(logs)
		}
		alter(f)
		return history.Read(t.Context(), history.Query{Name: "x", File: f.log.File, Archive: f.a})
	}
	frame := func(f forgery) {
		f.replaceInState(f.worker.Member.Credential.Key[:], f.log.Client(cluster.Operator, 0).Credential.Key[:])
	}
	if h, err := read(func(forgery) {}); err != nil || h.Entries[0].Unproved || h.Spans[0].UnprovedKeys != 0 {
		t.Errorf("%+v (%v)", h, err)
	}
	if h, err := read(frame); err == nil || !strings.Contains(err.Error(), "key") {
		t.Errorf("with another key: %+v (%v)", h, err)
	}
	h, err := read(func(f forgery) {
		frame(f)
		opener := f.log.Batches[2].Body.Frames[0].Digest()
		f.replaceInState(f.tagged(opener[:]), nil) // as states of rules 1 are
	})
	if err != nil || !h.Entries[0].Unproved || h.Spans[0].UnprovedKeys != 1 {
		t.Errorf("without the proof: %+v (%v)", h, err)
	}
}

// No later batch has a step on the record.
func TestAnIdleRecordInTheFirstStateCannotBeAltered(t *testing.T) {
	f := newForgery(t)
	f.ok(f.rotate(Limits{Size: 1}))
	f.replaceInState([]byte("idle"), []byte("busy"))
	knownbug.Shows(t, "unproved-old-states", f.verify() == nil, "an archive verifies with a record that its keeper has renamed")
}
