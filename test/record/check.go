package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

type event struct {
	T                     int64
	What, Who, Text, Mode string
	Shards                int
	Retention             int64 // the shortest of the run
}

// Outcomes of a call's writes.
const (
	no = iota
	maybe
	done
)

type use struct {
	*Op
	k *Key
}

type state struct {
	val    string
	by     *Op   // who showed it
	writer *Op   // if known
	known  int64 // the earliest time at which some call had returned it
	pre    int32
	node   int32
}

type record struct {
	uses     []use
	states   map[uint64]*state
	versions []uint64
	final    uint64
	swept    bool
}

type span struct{ from, to int64 }

type checker struct {
	ops       []*Op // without the feed's commits, once they are renumbered
	events    []event
	shards    int
	mode      string
	retention int64
	commits   []*Op // of the feed
	records   map[string]*record
	byID      map[string]*Op
	closed    map[string]int64
	paused    map[string][]span
	found     map[string][]string
	notes     map[string][]string
	counts    map[string]int
	gapLines  []string
	floating  map[*Op]bool // Applies that have or may have run, at versions that no answer gave
}

func (c *checker) bad(rule, format string, a ...any) {
	c.found[rule] = append(c.found[rule], fmt.Sprintf(format, a...))
}
func (c *checker) note(rule, format string, a ...any) {
	c.notes[rule] = append(c.notes[rule], fmt.Sprintf(format, a...))
}

func (o *Op) String() string {
	return fmt.Sprintf("%s(%s %s/%s %.3f-%.3f)", o.ID, o.Kind, o.Err, o.EndErr, float64(o.Call)/1e9, float64(max(o.Got, o.Ended))/1e9)
}
func (o *Op) process() string { p, _, _ := strings.Cut(o.ID, "-"); return p }
func (o *Op) holds() bool     { return (o.Kind == "acquire" || o.Kind == "try") && o.Err == "ok" }
func (o *Op) commits() bool   { return (o.holds() || o.Kind == "run") && o.How == "commit" }
func (o *Op) applied() bool   { return o.Kind == "apply" && o.Err == "ok" }

// answered reports whether the cluster has given the call a certified answer.
func (o *Op) answered() bool {
	return oneOf(o.Err, "ok saved busy already condition reused calledoff failed tooold")
}

// writes is for a commit's key: deleting nothing is no write.
func (k *Key) writes() bool { return k.Act != "" && (k.Act != "del" || k.Val != none) }

// acked is when the caller was told that its writes were saved.
func (c *checker) acked(o *Op) int64 {
	switch {
	case o.applied() || o.Err == "saved":
		return o.Got
	case o.holds() && o.How == "commit" && o.EndErr == "ok":
		return o.Ended
	case o.Kind == "run" && o.out == done && c.byID[o.Parent].Err == "ok":
		return c.byID[o.Parent].Got
	}
	return inf
}

func (c *checker) wasPaused(o *Op, from, to int64) bool {
	return slices.ContainsFunc(c.paused[o.process()], func(s span) bool { return s.from <= to && from <= s.to+100*ms })
}

// behindAgents reports whether a call's client uses agents.
func (c *checker) behindAgents(o *Op) bool {
	open := c.byID[o.Client]
	return open != nil && open.How == "agents"
}

func (c *checker) cheats() bool { return c.staged("cheat") }

// staged reports whether the run's flags have this word.
func (c *checker) staged(word string) bool { return strings.Contains(c.events[0].Text, word) }

// spans gives the times from each event of one kind to the next of another.
func (c *checker) spans(from, to string) (all []span) {
	for _, e := range c.events {
		if n := len(all) - 1; e.What == from {
			all = append(all, span{e.T, inf})
		} else if e.What == to && n >= 0 && all[n].to == inf {
			all[n].to = e.T
		}
	}
	return all
}

// hidden reports whether the run has only faults that no call should notice.
func (c *checker) hidden() bool {
	return oneOf(c.mode, "calm gentle links clients gateways members")
}

func number(v string) (int64, bool) {
	if v == none {
		return 0, true
	}
	n, err := strconv.ParseInt(v, 10, 64)
	return n, err == nil
}

func readEvents(dir string) (all []event) {
	b := must(os.ReadFile(dir + "/faults.jsonl"))
	for line := range strings.Lines(string(b)) {
		var e event
		insist(json.Unmarshal([]byte(line), &e))
		all = append(all, e)
	}
	return all
}

func newChecker(ops []*Op, events []event) *checker {
	c := &checker{ops: ops, events: events, shards: 1, records: map[string]*record{}, byID: map[string]*Op{}, closed: map[string]int64{}, paused: map[string][]span{},
		found: map[string][]string{}, notes: map[string][]string{}, counts: map[string]int{}, floating: map[*Op]bool{}}
	for _, e := range events {
		switch e.What {
		case "config":
			c.shards, c.mode, c.retention = e.Shards, e.Mode, e.Retention
		case "pause":
			c.paused[e.Who] = append(c.paused[e.Who], span{e.T, inf})
		case "resume":
			c.paused[e.Who][len(c.paused[e.Who])-1].to = e.T
		case "problem":
			c.bad(e.Who, "%s", e.Text)
		case "fault":
			c.counts["fault "+e.Text]++
			c.counts["faults"]++
		case "changed":
			c.counts["changes of members"]++
			c.counts["change: "+e.Text]++
		case "report":
			if c.counts["reports of agents"]++; !c.staged("lies") {
				c.bad("an honest agent is reported", "%s", e.Who)
			}
		case "nobackup":
			if c.note("a backup fails", "%s", e.Text); strings.Contains(e.Text, "breaks the rules") && !c.cheats() {
				c.bad("an honest coordinator is convicted", "%s", e.Text)
			}
		case "agentlies":
			c.counts["lies of agents"], _ = strconv.Atoi(e.Text)
		case "told":
			c.counts["cheats told"]++
		case "proofs":
			c.counts["proofs verified"], _ = strconv.Atoi(e.Text)
		case "evidence":
			c.counts["evidence: "+e.Who]++
			if c.cheats() {
				continue
			}
			if e.Who == "proof" || e.Who == "finding" {
				c.bad("an honest coordinator is convicted", "%s", e.Text)
			} else if strings.Contains(e.Who, "delay") && (c.mode == "witnesscuts" || c.mode == "calm") {
				c.bad("a delay record against an honest leader", "%s", e.Text)
			}
		}
	}
	for _, o := range ops {
		c.byID[o.ID] = o
		if o.Kind == "close" {
			c.closed[o.Client] = o.Call
		}
	}
	return c
}

func check(ops []*Op, events []event) *checker {
	c := newChecker(ops, events)
	c.outcomes()
	c.renumber()
	c.ops = nil
	for _, o := range ops {
		if o.Kind == "commit" {
			c.commits = append(c.commits, o)
		} else {
			c.ops = append(c.ops, o)
		}
		for i := range o.Keys {
			k := &o.Keys[i]
			r := c.records[k.Name]
			if r == nil {
				r = &record{states: map[uint64]*state{}}
				c.records[k.Name] = r
			}
			if o.Kind == "commit" {
				continue
			}
			if r.uses = append(r.uses, use{o, k}); o.Client == "sweep" {
				r.final, r.swept = k.Ver, true
			}
		}
	}
	c.errors()
	c.values()
	c.resolve()
	c.once()
	for name, r := range c.records {
		r.versions = slices.Sorted(maps.Keys(r.states))
		c.ledger(name, r)
		c.order(name, r)
		c.exclusion(name, r)
		c.batchOrder(name, r)
	}
	c.earlyRuns()
	c.feed()
	c.watches()
	c.members()
	c.freezes()
	c.gets()
	c.lists()
	c.serial()
	c.places()
	c.quorum()
	c.gaps()
	return c
}

func (c *checker) shardsOf(o *Op) []int {
	if o.shards != nil {
		return o.shards
	}
	var list []int
	for _, k := range o.Keys {
		list = append(list, shardOf(k.Name, c.shards))
	}
	if o.Once != "" {
		list = append(list, shardOf(o.Once, c.shards))
	}
	slices.Sort(list)
	o.shards = slices.Clip(slices.Compact(list))
	return o.shards
}
func (c *checker) across(o *Op) bool { return len(c.shardsOf(o)) > 1 }

// report checks the record in a folder, and returns the exit status.
func report(dir string) int {
	events := readEvents(dir)
	c := check(readOps(dir), events)
	fmt.Println(events[0].Text)
	for _, k := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Printf("%s: %d; ", k, c.counts[k])
	}
	fmt.Println()
	for _, line := range c.gapLines {
		fmt.Println("gap:", line)
	}
	for i, m := range []map[string][]string{c.notes, c.found} {
		for _, rule := range slices.Sorted(maps.Keys(m)) {
			fmt.Printf("%s %s: %d\n", []string{"NOTE", "WRONG"}[i], rule, len(m[rule]))
			for _, line := range m[rule][:min(len(m[rule]), 1+3*i)] {
				fmt.Printf("    %.900s\n", line)
			}
		}
	}
	if len(c.found) > 0 {
		fmt.Println("verdict: WRONG")
		return 1
	}
	fmt.Println("verdict: every rule held")
	return 0
}
