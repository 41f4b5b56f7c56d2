package main

import (
	"fmt"
	"slices"
	"strings"

	ll "github.com/lockledger/lockledger"
)

// batch runs some jobs in order, and repeats them all after an error. Each job is written down as an Apply.
//
// Each also writes the batch's own record. That value has its place, and the place of the last job before it that cannot be refused.
func (w *worker) batch() {
	c, native := w.c.caller.(goCaller)
	if !native {
		return
	}
	id, tag, sure, date := w.id(), w.tag(w.r), 0, now()
	jobs := make([]*Op, 2+w.r.IntN(1+w.r.IntN(40)))
	for i := range jobs {
		o := &Op{Once: fmt.Sprintf("%s.%d{t%d}", id, i, tag), Date: date, Variant: "A", Marker: fmt.Sprintf("j/%s.%d/{t%d}", id, i, tag)}
		names := []string{fmt.Sprintf("a/%d/{t%d}", w.r.IntN(w.keys), tag)}
		if w.r.IntN(10) == 0 {
			names, _ = w.pick(w.r, "aaar", 2)
		}
		value := fmt.Sprintf("v:%s,%d,%d", id, i+1, sure)
		if w.changes(o, w.r, names, value[2:], false); !slices.ContainsFunc(o.Keys, func(k Key) bool { return k.IfExists || k.Floor != nil }) {
			sure = i + 1
		}
		for _, name := range []string{o.Marker, fmt.Sprintf("q/%s/{t%d}", id, tag)} {
			o.Keys = append(o.Keys, Key{Name: name, Exclusive: true, Act: "put", raw: []byte(value), Sent: value})
		}
		jobs[i] = o
	}
	for tries := 0; tries < 4 && !w.stop.Load(); tries++ {
		if w.deliver(c, id, jobs) == nil && w.r.IntN(8) > 0 {
			return
		}
	}
}

func (w *worker) deliver(c goCaller, id string, jobs []*Op) error {
	ctx, cancel, deadline := w.ctx()
	defer cancel()
	ops, steps := make([]*Op, len(jobs)), make([][]ll.Step, len(jobs))
	for i, job := range jobs {
		o := w.op("apply")
		o.Parent, o.Once, o.Date, o.Variant, o.Marker, o.Keys = id, job.Once, job.Date, job.Variant, job.Marker, slices.Clone(job.Keys)
		o.Call, o.Deadline = now(), deadline
		ops[i], steps[i] = o, o.steps()
		emit(o)
	}
	outcomes, err := c.Batch(ctx, steps)
	for i, outcome := range outcomes {
		w.applied(ops[i], goResult{outcome.Result}, outcome.Err)
	}
	return err
}

// inBatch reports whether a call is a job of a batch, which is sent some time after its Call.
func (o *Op) inBatch() bool { return o.Kind == "apply" && o.Parent != "" }

// batchOrder: a batch's jobs run in order, and none passes one that has no ending.
func (c *checker) batchOrder(name string, r *record) {
	if name[0] != 'q' {
		return
	}
	last := 0
	for i, v := range r.versions[1:] {
		var place, sure int
		_, places, _ := strings.Cut(r.states[v].val, ",")
		if _, err := fmt.Sscanf(places, "%d,%d", &place, &sure); err != nil || place <= last || v == r.versions[i]+1 && last < sure {
			c.bad("a batch runs out of order", "%s v%d is %q, after job %d", name, v, r.states[v].val, last)
		}
		c.counts["places in batches checked"]++
		last = place
	}
}
