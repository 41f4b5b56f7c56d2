package main

import (
	"math"

	"github.com/lockledger/lockledger/internal/base/trace"
	"github.com/lockledger/lockledger/internal/core"
)

// times lists the Values that are times, for each kind of event.
var times = map[trace.Kind][]int{
	trace.Wrote: {1}, trace.SlowDisk: {1}, trace.Paused: {0}, trace.Phase: {1}, trace.Transfer: {0, 1, 2}, trace.Collected: {0},
}

// align sets each process's clock by the leader's. It takes the quickest message each way to be equally quick.
func (r *run) align() {
	type vote struct{ batch, witness int64 }
	cut, certified, read := map[int64]int64{}, map[int64]int64{}, map[vote]int64{}
	for _, p := range r.processes {
		for _, e := range p.events {
			switch batch, stage := e.Values[0], core.Stage(e.Values[1]); {
			case e.Kind == trace.Reached && stage == core.Sent:
				cut[batch] = e.At - e.Values[2]
			case e.Kind == trace.Reached && stage == core.Certified:
				certified[batch] = e.At
			case e.Kind == trace.Came && trace.Message(e.Values[1]) == trace.Countersignature:
				read[vote{batch, e.Values[2]}] = e.At
			}
		}
	}
	for _, p := range r.processes {
		there, back := int64(math.MaxInt64), int64(math.MaxInt64)
		least := func(of *int64, from, to int64) {
			if from != 0 && to != 0 {
				*of = min(*of, to-from)
			}
		}
		for _, e := range p.events {
			switch batch, m := e.Values[0], trace.Message(e.Values[1]); {
			case e.Kind == trace.Came && m == trace.Proposal:
				least(&there, cut[batch], e.At)
			case e.Kind == trace.Came && m == trace.Delivery:
				least(&there, certified[batch], e.At)
			case e.Kind == trace.Left && m == trace.Countersignature:
				least(&back, e.At, read[vote{batch, e.Values[2]}])
			case e.Kind == trace.Transfer:
				least(&back, e.Values[1], cut[e.Values[3]])
			}
		}
		if max(there, back) < math.MaxInt64 {
			p.shift((back - there) / 2)
		}
	}
}

func (process *process) shift(by int64) {
	for i := range process.events {
		e := &process.events[i]
		e.At += by
		for _, n := range times[e.Kind] {
			e.Values[n] += by
		}
	}
}
