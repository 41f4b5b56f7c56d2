package main

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
)

// places: a waiter keeps its place. It has had a certified receipt once its own client has been answered for a
// write that it made later in that shard, so whoever calls after that answer must get a higher token.
func (c *checker) places() {
	type queue struct {
		c     string
		shard int
	}
	answered := map[queue][]*Op{}
	for _, o := range c.ops {
		if (o.holds() || o.applied()) && !c.across(o) && slices.ContainsFunc(o.Keys, func(k Key) bool { return k.Exclusive }) {
			q := queue{o.Client, c.shardsOf(o)[0]}
			answered[q] = append(answered[q], o)
		}
	}
	for name, r := range c.records {
		for _, u := range r.uses {
			if !u.k.HasToken || u.inBatch() || u.Got-u.Call < 300*ms || c.shardsOf(u.Op)[0] != shardOf(name, c.shards) || u.Kind == "apply" && c.across(u.Op) || c.wasPaused(u.Op, u.Call, u.Call+200*ms) {
				continue
			}
			if c.behindAgents(u.Op) && (!c.hidden() || c.staged("lies")) { // it may have moved, and joined the queue again
				continue
			}
			later, queued := answered[queue{u.Client, shardOf(name, c.shards)}], inf
			for i := sort.Search(len(later), func(i int) bool { return later[i].Call > u.Call+200*ms }); i < len(later) && later[i].Call < min(queued, u.Got); i++ {
				queued = min(queued, later[i].Got)
			}
			// While rounds are slow, a client holds back a call whose deadline is within a few of them.
			if queued > u.Got || u.Deadline != 0 || !slices.ContainsFunc(u.Keys, func(k Key) bool { return k.Exclusive && shardOf(k.Name, c.shards) == shardOf(name, c.shards) }) {
				continue
			}
			c.counts["waiters' places checked"]++
			for i := sort.Search(len(r.uses), func(i int) bool { return r.uses[i].Call > queued }); i < len(r.uses) && r.uses[i].Call < u.Got; i++ {
				if v := r.uses[i]; v.k.HasToken && v.k.Token < u.k.Token {
					c.bad("a waiter lost its place", "%s: %v, queued by %.3f, was passed by %v", name, u.Op, float64(queued)/1e9, v.Op)
					break
				}
			}
		}
	}
}

// quorum: nothing that is asked while f+1 witnesses are gone is answered before one returns.
func (c *checker) quorum() {
	from := int64(math.MaxInt64)
	for _, e := range c.events {
		switch e.What {
		case "noquorum":
			from = e.T
		case "quorum":
			c.counts["times without a quorum"]++
			for _, o := range c.ops {
				if o.Call > from && o.Call < e.T && !oneOf(o.Kind, "open close stream upto broke refusal question watch") && o.How != "past" {
					c.counts["calls without a quorum"]++
					if o.Err == "ctx" && o.Deadline-o.Call > 2500*ms && o.Got < e.T && o.Kind != "update" && !c.wasPaused(o, o.Call, o.Got) {
						c.bad("an ended context in an outage is not ErrUnavailable", "%v %s", o, o.Msg)
					}
					if o.Deadline == 0 && o.Got != 0 && min(o.Got, e.T)-o.Call > 34*sec && !c.wasPaused(o, o.Call, o.Got) {
						c.bad("a call without a deadline does not give up", "%v", o)
					}
					if o.Got != 0 && o.Got < e.T && o.answered() {
						c.bad("answered without a quorum", "%v", o)
					}
				}
				if o.End > from && o.EndErr == "ok" && o.Ended < e.T {
					c.bad("answered without a quorum", "%v", o)
				}
			}
		}
	}
}

// victim reports whether the call's own client was the target of a fault at the time.
func (c *checker) victim(o *Op) bool {
	hit := false
	for _, e := range c.events {
		if mine := e.Who != "" && strings.HasPrefix(o.ID, e.Who+"."); mine && e.What == "fault" && e.T < max(o.Got, o.Ended) {
			hit = true
		} else if mine && e.What == "over" && e.T+3*sec < o.Call {
			hit = false
		}
	}
	return hit
}

// gaps: in a fault that should be hidden, the longest time for which a process had a call out in a shard, and no answer from it.
func (c *checker) gaps() {
	if !c.hidden() {
		return
	}
	type flow struct {
		process string
		shard   int
	}
	answers := map[flow][]int64{}
	for _, o := range c.ops {
		if len(o.Keys) > 0 && o.Keys[0].Name[0] != 'p' && o.Client != "sweep" && !oneOf(o.Kind, "run watch") && o.answered() && !c.across(o) {
			f := flow{o.process(), c.shardsOf(o)[0]}
			answers[f] = append(answers[f], o.Got)
		}
	}
	for _, list := range answers {
		slices.Sort(list)
	}
	var from int64
	var what string
	for _, e := range c.events {
		switch e.What {
		case "fault":
			from, what = e.T, e.Text+" "+e.Who
		case "cut":
			what += e.Text
		case "epochs":
			c.gapLines[len(c.gapLines)-1] += ", " + e.Text + " epochs"
		case "over":
			var worst int64
			var where flow
			for f, list := range answers {
				for i := 1; i < len(list); i++ {
					if gap := list[i] - list[i-1]; list[i] > from && list[i-1] < e.T && gap > worst && (e.Who == "" || !strings.HasPrefix(f.process, e.Who+".")) {
						worst, where = gap, f
					}
				}
			}
			line := fmt.Sprintf("%d ms for %v in %s at %.1f", worst/ms, where, what, float64(from)/1e9)
			if c.gapLines = append(c.gapLines, line); worst > 3*sec && c.mode != "clients" {
				c.bad("a long gap", "%s", line)
			}
		}
	}
}
