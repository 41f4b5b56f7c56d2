package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/trace"
	"github.com/lockledger/lockledger/internal/core"
)

// This file joins the processes' events by batch. It knows one shard with one leader.

type process struct {
	role   string // load, leader, witness or other
	name   string
	events []trace.Event
}

// The steps of a batch at a witness. Zero is the time of one that it has not taken.
const (
	proposed = iota
	checked
	echoed // f others' echoes have come
	headed
	began
	replayed
	writing
	synced
	signed
	voted // the countersignature is about to be written
	steps
)

type batch struct {
	frames               []int64 // from each one's sending to the cut
	cut, sent, certified int64
	left                 [trace.Delivery + 1][]int64 // when the leader has sent each
	votes, deliveries    []int64                     // when the leader has read each, and a client
	witnesses            [][steps]int64
	echoes               []int
}

type phase struct{ from, to, rate int64 }

type run struct {
	processes []*process
	witnesses []*process
	batches   map[int64]*batch
	phases    []phase
}

func load(dir string) (*run, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+trace.Suffix))
	r := &run{batches: map[int64]*batch{}}
	for _, path := range paths {
		events, err := trace.Read(path)
		if err != nil {
			return nil, err
		}
		r.add(events)
	}
	if *apart {
		r.align()
	}
	if r.joinAll(); len(r.phases) == 0 || len(r.witnesses) == 0 {
		return nil, errors.New("the directory lacks the trace of a benchmark or of a witness")
	}
	return r, nil
}

func (r *run) joinAll() {
	for _, p := range r.processes {
		for i := range p.events {
			r.join(slices.Index(r.witnesses, p), &p.events[i])
		}
	}
}

func (r *run) add(events []trace.Event) {
	p := &process{role: "other", events: events}
	for _, e := range events {
		switch stage := core.Stage(e.Values[1]); {
		case e.Kind == trace.Transfer:
			p.role = "load"
		case e.Kind == trace.Reached && stage == core.Certified:
			p.role = "leader"
		case e.Kind == trace.Reached && stage == core.Signed:
			p.role = "witness"
		}
	}
	if p.name = p.role; p.role == "witness" {
		r.witnesses = append(r.witnesses, p)
		p.name = fmt.Sprint("witness ", len(r.witnesses))
	}
	r.processes = append(r.processes, p)
}

func (r *run) batch(index int64) *batch {
	if r.batches[index] == nil {
		r.batches[index] = &batch{witnesses: make([][steps]int64, len(r.witnesses)), echoes: make([]int, len(r.witnesses))}
	}
	return r.batches[index]
}

var witnessStages = map[core.Stage]int{core.Checked: checked, core.Echoed: began, core.Replayed: replayed, core.Signed: signed}

// join files an event of the nth witness, or with -1 of another process. Only the first of its kind counts.
func (r *run) join(n int, e *trace.Event) {
	if e.Kind == trace.Phase && int(e.Values[0]) == len(r.phases) {
		r.phases = append(r.phases, phase{e.At, e.Values[1], e.Values[2]})
	}
	if e.Kind > trace.Wrote {
		return
	}
	b, stage, m := r.batch(e.Values[0]), core.Stage(e.Values[1]), trace.Message(e.Values[1])
	first := func(step int) {
		if n >= 0 && b.witnesses[n][step] == 0 {
			b.witnesses[n][step] = e.At
		}
	}
	switch came := e.Kind == trace.Came; {
	case e.Kind == trace.Wrote:
		for i := e.Values[0]; n >= 0 && r.batches[i] != nil && r.batches[i].witnesses[n][synced] == 0; i-- {
			r.batches[i].witnesses[n][writing], r.batches[i].witnesses[n][synced] = e.Values[1], e.At
		}
	case e.Kind == trace.Reached && stage == core.Cut:
		b.frames = append(b.frames, e.Values[2])
	case e.Kind == trace.Reached && stage == core.Sent:
		b.cut, b.sent = e.At-e.Values[2], e.At
	case e.Kind == trace.Reached && stage == core.Certified:
		b.certified = e.At
	case e.Kind == trace.Reached:
		first(witnessStages[stage])
	case came && m == trace.Proposal:
		first(proposed)
	case came && m == trace.Header:
		first(headed)
	case came && m == trace.Echo && n >= 0:
		if b.echoes[n]++; b.echoes[n] == len(r.witnesses)/2 {
			first(echoed)
		}
	case came && m == trace.Countersignature:
		b.votes = append(b.votes, e.At)
	case came && m == trace.Delivery:
		b.deliveries = append(b.deliveries, e.At)
	case m == trace.Countersignature:
		first(voted)
	case !came && n < 0:
		b.left[m] = append(b.left[m], e.At)
	}
}

// decider returns the steps of the witness whose countersignature completed the certificate, or nil.
func (b *batch) decider() *[steps]int64 {
	var voters []*[steps]int64
	if b == nil || b.cut == 0 || b.certified == 0 {
		return nil
	}
	for i := range b.witnesses {
		if w := &b.witnesses[i]; w[voted] != 0 {
			voters = append(voters, w)
		}
	}
	if len(voters) <= len(b.witnesses)/2 {
		return nil
	}
	slices.SortFunc(voters, func(a, b *[steps]int64) int { return int(a[voted] - b[voted]) })
	return voters[len(b.witnesses)/2]
}
