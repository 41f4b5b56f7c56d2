package main

import (
	"slices"
	"sort"
	"strconv"
	"strings"
)

// outcomes takes each call at its word.
func (c *checker) outcomes() {
	said := func(err string) int {
		switch err {
		case "ok", "saved":
			return done
		case "", "unknown":
			return maybe
		}
		return no
	}
	runs := map[string][]*Op{}
	for _, o := range c.ops {
		switch o.out = no; {
		case o.Kind == "apply":
			if o.out = said(o.Err); o.Wrapped && o.Err == "already" { // by its own first try, perhaps
				o.out = maybe
			}
		case o.Kind == "run":
			runs[o.Parent] = append(runs[o.Parent], o)
		case o.commits():
			o.out = said(o.EndErr)
		}
	}
	for id, list := range runs {
		sort.Slice(list, func(i, j int) bool { return list[i].Nth < list[j].Nth })
		p, last := c.byID[id], list[len(list)-1]
		if len(list) > 11 && !p.Wrapped {
			c.bad("more than 11 runs", "%v", p)
		}
		if last.How != "commit" && p.Err != "mine" && p.Err != "" && (last.Nth > 1 || !p.Early || p.Err == "ok") || last.How == "commit" && p.Err == "mine" {
			c.bad("Update's result is not that of its last run", "%v", p)
		}
		// An early first run may be on the leader's word alone. Its values are sure only if Update ends with it, and only from then on.
		if first := list[0]; p.Early && len(list) == 1 && (p.Err == "ok" || p.Err == "mine") {
			first.Got = p.Got
		} else if p.Early {
			first.Got = inf
			for i := range first.Keys {
				first.Keys[i].Seen = false
			}
		}
		if last.How == "commit" {
			if last.out = said(p.Err); p.Err == "already" {
				last.out = maybe
			}
		}
	}
	for _, o := range c.ops {
		if o.Kind == "update" && (o.Err == "ok" || o.Err == "mine") && runs[o.ID] == nil {
			c.bad("Update's result is not that of its last run", "%v", o)
		}
	}
}

func (c *checker) set(name string, v uint64, val string, by *Op, known int64) *state {
	r := c.records[name]
	s := r.states[v]
	if s == nil {
		s = &state{val: val, by: by, known: inf}
		r.states[v] = s
	}
	if s.known = min(s.known, known); s.val != val {
		c.bad("one version, two values", "%s v%d: %q by %v, %q by %v", name, v, s.val, s.by, val, by)
	}
	if v == 0 && val != none {
		c.bad("a value that was never written", "%s v0 %q by %v", name, val, by)
	}
	return s
}

func (c *checker) own(name string, v uint64, val string, o *Op) {
	s := c.set(name, v, val, o, c.acked(o))
	if s.writer != nil && s.writer != o {
		c.bad("two writers of one version", "%s v%d: %v and %v", name, v, s.writer, o)
	}
	s.writer = o
}

// passes reports whether a change's conditions hold for a state.
func passes(k *Key, v uint64, val string) bool {
	n, isNumber := number(val)
	return (!k.IfExists || val != none) && (k.IfVer == nil || *k.IfVer == v) && (k.Act != "add" || isNumber && (k.Floor == nil || n+k.Amount >= *k.Floor))
}

// shown: no answer gives version 0, and an unwritten version is 2^62 until the shard has forgotten a record.
func (c *checker) shown(o *Op, k *Key) {
	switch {
	case k.Shown == nil:
	case *k.Shown == 0:
		c.bad("an answer gives version 0", "%v %s", o, k.Name)
	case *k.Shown > unwritten && c.ops[len(c.ops)-1].Call-c.events[0].T < c.retention-12*sec:
		c.bad("an unwritten version has risen without a cause", "%v %s v%d", o, k.Name, *k.Shown)
	}
	if k.Pin != 0 {
		c.counts["conditions on an unwritten version"]++
	}
}

// values collects what every answer says of each version.
func (c *checker) values() {
	for _, o := range c.ops {
		for i := range o.Keys {
			k := &o.Keys[i]
			if !k.Seen {
				continue
			}
			c.counts["versions seen"]++
			c.shown(o, k)
			c.set(k.Name, k.Ver, k.Val, o, o.Got)
			switch {
			case o.applied():
				if k.Act != "add" && k.Val != k.Sent {
					c.bad("an Apply left another value", "%v %s", o, k.Name)
				}
				if k.Act != "del" {
					c.own(k.Name, k.Ver, k.Val, o)
				}
				if n, _ := number(k.Val); k.Act == "add" && k.Name[0] != 'r' && k.Ver > 1 {
					c.set(k.Name, k.Ver-1, strconv.FormatInt(n-k.Amount, 10), o, o.Got)
				}
			case o.Kind == "apply":
				if c.counts["refusals checked"]++; passes(k, k.Ver, k.Val) && (k.IfVer == nil || k.Pin == 0 || k.Pin == *k.Shown) {
					c.bad("refused although the condition held", "%v %s", o, k.Name)
				}
			case o.commits() && o.out == done && k.writes():
				c.own(k.Name, k.Ver+1, k.Sent, o)
			}
		}
	}
	for _, o := range c.commits {
		for _, k := range o.Keys {
			c.set(k.Name, k.Ver, k.Val, o, o.Got)
			c.set(k.Name, max(k.Ver, 1)-1, k.Old, o, o.Got)
		}
	}
	for name := range c.records {
		c.set(name, 0, none, nil, 0)
	}
	for _, o := range c.ops {
		for i := range o.Keys {
			if k := &o.Keys[i]; o.applied() && k.Act == "del" {
				if k.IfVer != nil && k.Ver != *k.IfVer && k.Ver != *k.IfVer+1 {
					c.bad("a condition was ignored", "%v %s", o, k.Name)
				}
				if k.IfExists || k.IfVer != nil && k.Ver == *k.IfVer+1 {
					c.own(k.Name, k.Ver, none, o)
				}
			} else if o.applied() {
				before := c.records[k.Name].states[k.Ver-1]
				if k.Ver == 0 || k.IfVer != nil && *k.IfVer != k.Ver-1 || before != nil && !passes(k, k.Ver-1, before.val) {
					c.bad("a condition was ignored", "%v %s", o, k.Name)
				} else if before != nil && k.Act == "add" {
					if n, _ := number(before.val); strconv.FormatInt(n+k.Amount, 10) != k.Val {
						c.bad("a wrong sum", "%v %s", o, k.Name)
					}
				}
			}
		}
	}
}

// resolve finds out from the values that were seen which writes happened, whatever their callers were told.
func (c *checker) resolve() {
	at := map[[2]string][]uint64{}
	for name, r := range c.records {
		sent := map[string]bool{}
		for _, u := range r.uses {
			sent[u.k.Sent] = true
		}
		for v, s := range r.states {
			if _, isNumber := number(s.val); !isNumber && !sent[s.val] {
				c.bad("a value that was never written", "%s v%d %q by %v", name, v, s.val, s.by)
			}
			if strings.HasPrefix(s.val, "v:") {
				id := [2]string{name, s.val}
				if at[id] = append(at[id], v); len(at[id]) == 2 {
					c.bad("one write at two versions", "%s %q %v", name, s.val, at[id])
				}
			}
		}
	}
	// All deliveries of a job by Apply write the same, so one of them stands for all.
	standIn := map[string]*Op{}
	for _, o := range c.ops {
		if id := o.Once + o.Variant; o.Kind == "apply" && o.Once != "" && (standIn[id] == nil || o.out > standIn[id].out) {
			standIn[id] = o
		}
	}
	for _, o := range c.ops {
		if o.Kind == "apply" && o.Once != "" && standIn[o.Once+o.Variant] != o || o.Kind != "apply" && !o.commits() && o.Kind != "run" && o.How != "markfailed" {
			continue
		}
		var yes, not []string
		for i := range o.Keys {
			k := &o.Keys[i]
			r := c.records[k.Name]
			switch unique := strings.HasPrefix(k.Sent, "v:"); {
			case k.Act == "" || o.Kind != "apply" && !k.writes():
			case unique && at[[2]string{k.Name, k.Sent}] != nil:
				yes = append(yes, k.Name)
			case k.Name == o.Marker && r.swept:
				not = append(not, k.Name)
			case o.Kind == "apply":
			case r.swept && r.final <= k.Ver:
				not = append(not, k.Name)
			case r.states[k.Ver+1] == nil:
			case r.states[k.Ver+1].val != k.Sent || r.states[k.Ver+1].writer != nil && r.states[k.Ver+1].writer != o:
				not = append(not, k.Name)
			case k.Act == "add":
				yes = append(yes, k.Name)
			}
		}
		switch {
		case yes != nil && not != nil:
			c.bad("half a commit", "%v wrote %v and not %v", o, yes, not)
		case o.out == no && yes != nil:
			c.bad("a failed call wrote", "%v (%v) wrote %v: %s", o, c.byID[o.Parent], yes, o.Msg)
		case o.out == done && not != nil:
			c.bad("an acknowledged write is lost", "%v %v", o, not)
		case o.out == maybe && yes != nil:
			o.out = done
			c.counts["unknown outcomes found saved"]++
		case o.out == maybe && not != nil:
			o.out = no
			c.counts["unknown outcomes found unsaved"]++
		}
		if o.Kind == "apply" && !o.applied() && o.out != no {
			c.floating[o] = true
		}
		for i := range o.Keys {
			k := &o.Keys[i]
			if o.out == done && o.Kind == "run" && !k.Seen && o.Got == inf && !k.vague { // it was saved, so its values were certified
				k.Seen = true
				c.set(k.Name, k.Ver, k.Val, o, inf)
			}
			if o.out == done && o.commits() && k.writes() {
				c.own(k.Name, k.Ver+1, k.Sent, o)
			} else if v := at[[2]string{k.Name, k.Sent}]; c.floating[o] && v != nil {
				c.own(k.Name, v[0], k.Sent, o)
				if before := c.records[k.Name].states[v[0]-1]; before != nil && !passes(k, v[0]-1, before.val) {
					c.bad("a condition was ignored", "%v %s", o, k.Name)
				}
			}
		}
	}
}

// ledger: every version has a writer, no write is missing, and accounts add up.
func (c *checker) ledger(name string, r *record) {
	if !r.swept {
		return
	}
	if last := r.versions[len(r.versions)-1]; last > r.final {
		c.bad("an acknowledged write is lost", "%s ends at v%d, but %v had v%d", name, r.final, r.states[last].by, last)
		return
	}
	owners, unowned := map[*Op]bool{}, int(r.final)
	for _, s := range r.states {
		if s.writer != nil {
			owners[s.writer] = true
			unowned--
		}
	}
	least, most, sum := 0, 0, int64(0)
	var doubts []int64
	deleted := map[uint64]bool{}
	for _, u := range r.uses {
		switch {
		case u.k.Act == "" || u.out == no || u.Kind == "apply" && !u.applied() && !c.floating[u.Op]:
			continue
		case owners[u.Op]:
		case u.applied() && u.k.Act == "del":
			if u.k.Ver > 0 && !deleted[u.k.Ver] && r.states[u.k.Ver].writer == nil {
				deleted[u.k.Ver] = true
				most++
			}
		case u.Kind != "apply" && !u.k.writes():
		case u.out == done && u.k.Act != "del":
			least, most = least+1, most+1
		default:
			most++
		}
		if u.out == done {
			sum += u.k.Amount
		} else {
			doubts = append(doubts, u.k.Amount)
		}
	}
	if unowned < least || unowned > most {
		c.bad("versions and writes do not match", "%s has %d versions without a known writer, and %d to %d writes for them", name, unowned, least, most)
	}
	if name[0] != 'a' && name[0] != 'b' || len(doubts) > 16 {
		return
	}
	c.counts["accounts summed"]++
	sums := []int64{sum}
	for _, d := range doubts {
		for _, s := range sums {
			sums = append(sums, s+d)
		}
	}
	if final, _ := number(r.states[r.final].val); !slices.Contains(sums, final) {
		c.bad("an account does not add up", "%s has %d, not %d (%d in doubt)", name, final, sum, len(doubts))
	}
}
