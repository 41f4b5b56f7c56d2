package main

import (
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/trace"
)

var stepNames = [steps]string{
	"a witness has read the proposal", "it has checked it", "it has read enough echoes", "it has read the header", "it begins to replay",
	"it has replayed", "it begins to write", "it has synced", "it has signed", "it sends that",
}

// stepsOf says when the machines have taken each step of a batch. The first three columns are medians over the batches.
func (r *run) stepsOf(p phase) table {
	t := table{{"ms after the cut", "half", "90%", "the last", "half, in the slowest 1% of batches"}}
	row := func(name string, times func(*batch) []int64) {
		var half, most, last []int64
		for _, b := range r.batches {
			if !p.has(b.cut) {
				continue
			}
			if at := slices.DeleteFunc(times(b), func(t int64) bool { return t == 0 }); len(at) > 0 {
				after := func(q float64) int64 { return int64(quantile(at, q)) - b.cut }
				half, most, last = append(half, after(.5)), append(most, after(.9-1e-9)), append(last, after(1))
			}
		}
		t = append(t, []string{name, ms(quantile(half, .5)), ms(quantile(most, .5)), ms(quantile(last, .5)), ms(quantile(half, .99))})
	}
	row("the frames were sent", func(b *batch) (sent []int64) {
		for _, ago := range b.frames {
			sent = append(sent, b.cut-ago)
		}
		return sent
	})
	row("the leader has replayed", func(b *batch) []int64 { return []int64{b.sent} })
	for step, name := range stepNames {
		row(name, func(b *batch) (at []int64) {
			for _, w := range b.witnesses {
				at = append(at, w[step])
			}
			return at
		})
	}
	row("the leader has read it", func(b *batch) []int64 { return slices.Clone(b.votes) })
	row("it has a certificate", func(b *batch) []int64 { return []int64{b.certified} })
	row("a client has read its delivery", func(b *batch) []int64 { return slices.Clone(b.deliveries) })
	return t
}

// What a transfer waits for.
const (
	forWorker = iota
	forLock
	forBatch
	forProposal
	forEchoes
	forReplay
	forHeader
	forDisk
	forSync
	forCertificate
	forDelivery
	forCaller
	waits
)

var waitNames = [waits]string{
	"a worker to start it", "a lock, and the batch that grants it", "its frame and its batch", "the proposal's way to a witness",
	"checks and echoes", "replays", "the header", "the write before", "the sync", "the countersignatures' way back",
	"the delivery's way", "the client's checks, and its caller to wake",
}

// charge splits one round, along the witness that decided it. Of steps that run side by side, it charges each only what it adds.
func (b *batch) charge(to *[waits]int64, from, until int64, first int) {
	w := b.decider()
	for _, step := range [][2]int64{
		{int64(first), b.cut}, {forProposal, w[proposed]}, {forEchoes, max(w[checked], w[echoed])}, {forReplay, w[began]},
		{forHeader, w[headed]}, {forDisk, w[writing]}, {forSync, w[synced]}, {forReplay, w[replayed]},
		{forCertificate, b.certified}, {forDelivery, int64(quantile(b.deliveries, .5))}, {forCaller, until},
	} {
		end := min(max(step[1], from), until)
		to[step[0]], from = to[step[0]]+end-from, end
	}
}

type transfer struct {
	due, took int64
	queued    bool
	waits     [waits]int64
}

func (r *run) transfers(p phase) (all []transfer) {
	for _, process := range r.processes {
		for _, e := range process.events {
			due, called, granted := e.Values[0], e.Values[1], e.Values[2]
			if e.Kind != trace.Transfer || !p.has(due) {
				continue
			}
			t, first := transfer{due: due, took: e.At - due, queued: e.Values[5] != 0}, forBatch
			if t.queued {
				first = forLock
			}
			if grant, commit := r.batches[e.Values[3]], r.batches[e.Values[4]]; grant.decider() != nil && commit.decider() != nil {
				t.waits[forWorker] = called - due
				grant.charge(&t.waits, called, granted, first)
				commit.charge(&t.waits, granted, e.At, forBatch)
			}
			all = append(all, t)
		}
	}
	slices.SortFunc(all, func(a, b transfer) int { return int(a.took - b.took) })
	return all
}

// met returns the share of transfers that were under way in the last 10 ms of a collection in some process of a role.
func (r *run) met(role string, transfers []transfer) string {
	var ends []int64
	for _, process := range r.processes {
		for _, e := range process.events {
			if e.Kind == trace.Collected && process.role == role {
				ends = append(ends, e.Values[0])
			}
		}
	}
	n := 0
	for _, t := range transfers {
		if slices.ContainsFunc(ends, func(end int64) bool { return t.due < end && t.due+t.took > end-1e7 }) {
			n++
		}
	}
	return fmt.Sprintf("%d%%", 100*n/len(transfers))
}

// transfersOf says what transfers have waited for, in both of their rounds together.
func (r *run) transfersOf(p phase) table {
	all, t := r.transfers(p), table{{"a transfer's ms"}, {"at least"}, {"share that queued for a lock"}, {"that met the leader's collector"}, {"that met the load's"}}
	for _, name := range waitNames {
		t = append(t, []string{name})
	}
	for _, band := range []struct {
		name     string
		from, to float64
	}{{"typical", .5, .51}, {"99 to 99.9%", .99, .999}, {"slowest 0.1%", .999, 1}} {
		some := all[int(band.from*float64(len(all))):int(band.to*float64(len(all)))]
		if len(some) == 0 {
			continue
		}
		var queued float64
		var sums [waits]float64
		for _, one := range some {
			if one.queued {
				queued += 100 / float64(len(some))
			}
			for i, wait := range one.waits {
				sums[i] += float64(wait) / float64(len(some))
			}
		}
		column := []string{band.name, fmt.Sprintf("%.1f", float64(some[0].took)/1e6), fmt.Sprintf("%.0f%%", queued), r.met("leader", some), r.met("load", some)}
		for _, sum := range sums {
			column = append(column, ms(sum))
		}
		for i := range t {
			t[i] = append(t[i], column[i])
		}
	}
	return t
}
