package coordinator

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestRenewalsAndReleasesPassABacklogOfRequests(t *testing.T) {
	c := &Coordinator{Replica: &replica.Replica{Config: replica.Config{Budget: core.Ample}}, term: new(term), witnesses: make([]witness, 3)}
	c.intake.drop()
	number := uint64(1)
	send := func(link int, ops ...wire.Op) *wire.Frame {
		number++
		f := &wire.Frame{Number: number}
		for i := range ops {
			f.Ops = codec.Append(f.Ops, &ops[i])
		}
		f.Rehash()
		c.admit(core.Peer{N: link}, f)
		return f
	}
	request := wire.Op{Verb: wire.Acquire, Number: 2, Claims: []wire.Claim{{Name: []byte("a"), Mode: lock.Shared}}}
	release := wire.Op{Verb: wire.Release, Number: 1}
	var backlog []*wire.Frame
	for c.intake.bytes <= batchBytes {
		backlog = append(backlog, send(1, request))
	}
	late := []*wire.Frame{send(1, release), send(2, release, request)}
	first := []*wire.Frame{send(3), send(4, release)}
	if !slices.EqualFunc(c.intake.ready, slices.Concat(first, backlog, late), func(a *arrival, f *wire.Frame) bool { return a.Frame == f }) {
		t.Error("the frames wait in another order")
	}
}
