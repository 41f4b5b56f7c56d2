package ledger_test

import (
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Whoever is told too old may look in its own books and issue the job anew, so no delivery may still be running.
func TestNoJobIsTooOldWhileItsIDHasATicket(t *testing.T) {
	const id = wire.OncePrefix + "slow"
	for name, c := range map[string]struct {
		undatedHolder bool
		repeatIsTold  string
	}{
		"the holder has the same date": {false, "queued"},
		"the holder has no date":       {true, "overloaded"},
	} {
		t.Run(name, func(t *testing.T) {
			l := onceLog(t)
			issued := l.Now
			request := func(verb wire.Verb) wire.Op {
				op := lt.Add(1, wire.NoWindow, id)
				op.Verb, op.Terms = verb, []wire.Terms{dated(issued)}
				return op
			}
			pay(t, l, "other", dated(issued), "applied")
			holder, first := l.Worker(1), request(wire.Acquire)
			if c.undatedHolder {
				first.Terms = []wire.Terms{{}}
			}
			expect(t, l.Stamp(holder.Frame(first)), holder, "taken")
			outlive(l)
			l.Ledger = reload(t, l)
			pay(t, l, "unseen", dated(issued), "too old")

			if got := ask(l, request(wire.Look)); got != "done" {
				t.Errorf("a look is told %q", got)
			}
			if got := ask(l, request(wire.Try)); got != "busy" {
				t.Errorf("a try is told %q", got)
			}
			repeat := l.Worker(2)
			expect(t, l.Stamp(repeat.Frame(request(wire.Acquire))), repeat, c.repeatIsTold)

			l.Stamp(holder.Frame(lt.Release(1)))
			l.Stamp(repeat.Frame(lt.Release(1)))
			pay(t, l, "slow", dated(issued), "too old")
		})
	}
}
