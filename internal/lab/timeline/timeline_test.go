package main

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/trace"
	"github.com/lockledger/lockledger/internal/core"
)

func event(at int64, kind trace.Kind, values ...int64) trace.Event {
	e := trace.Event{At: at, Kind: kind}
	copy(e.Values[:], values)
	return e
}

// Three witnesses differ only in their syncs, so the second decides each batch.
func TestATransfersTimeIsChargedAlongTheDecidingWitness(t *testing.T) {
	r := &run{batches: map[int64]*batch{}}
	var leader []trace.Event
	witnesses := make([][]trace.Event, 3)
	load := []trace.Event{event(1, trace.Phase, 0, 1000, 1), event(300, trace.Transfer, 90, 93, 195, 1, 2, 1)}
	for index, cut := range map[int64]int64{1: 100, 2: 200} {
		leader = append(leader, event(cut+5, trace.Reached, index, int64(core.Sent), 5), event(cut+70, trace.Reached, index, int64(core.Certified)))
		load = append(load, event(cut+80, trace.Came, index, int64(trace.Delivery)))
		for n, sync := range []int64{60, 10, 30} {
			witnesses[n] = append(witnesses[n],
				event(cut+4, trace.Came, index, int64(trace.Proposal)), event(cut+6, trace.Reached, index, int64(core.Checked)),
				event(cut+7, trace.Came, index, int64(trace.Header)), event(cut+9, trace.Came, index, int64(trace.Echo)),
				event(cut+10, trace.Reached, index, int64(core.Echoed)), event(cut+25, trace.Reached, index, int64(core.Replayed)),
				event(cut+20+sync, trace.Wrote, index, cut+20), event(cut+21+sync, trace.Reached, index, int64(core.Signed)),
				event(cut+22+sync, trace.Left, index, int64(trace.Countersignature)))
		}
	}
	for _, events := range slices.Concat(witnesses, [][]trace.Event{leader, load}) {
		slices.SortFunc(events, func(a, b trace.Event) int { return int(a.At - b.At) })
		r.add(events)
	}
	r.joinAll()
	want := transfer{due: 90, took: 210, queued: true, waits: [waits]int64{
		forWorker: 3, forLock: 7, forBatch: 5, forProposal: 8, forEchoes: 10, forReplay: 2, forDisk: 20, forSync: 60,
		forCertificate: 40, forDelivery: 20, forCaller: 35,
	}}
	if got := r.transfers(r.phases[0]); !slices.Equal(got, []transfer{want}) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestClocksAreSetByTheQuickestMessages(t *testing.T) {
	const ahead = 5000
	r, vote := new(run), int64(trace.Countersignature)
	r.add([]trace.Event{event(105, trace.Reached, 1, int64(core.Sent), 5), event(160, trace.Came, 1, vote, 2), event(300, trace.Came, 1, vote, 0)})
	r.add([]trace.Event{event(ahead+110, trace.Came, 1, int64(trace.Proposal)), event(ahead+140, trace.Wrote, 1, ahead+120), event(ahead+150, trace.Left, 1, vote, 2)})
	r.align()
	if got, want := r.processes[1].events[1], event(140, trace.Wrote, 1, 120); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
