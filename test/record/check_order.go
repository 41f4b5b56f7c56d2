package main

import (
	"maps"
	"slices"
	"sort"
	"strings"
)

// before and after are the versions with which an answered call found and left a record.
func (u use) before() uint64 {
	if u.applied() && u.k.Ver > 0 {
		return u.k.Ver - 1 // at least
	}
	return u.k.Ver
}

func (u use) after() uint64 {
	if u.commits() && u.out == done && u.k.writes() {
		return u.k.Ver + 1
	}
	return u.k.Ver
}

// order: tokens and versions rise together, and with real time.
func (c *checker) order(name string, r *record) {
	var tickets, seen []use
	for _, u := range r.uses {
		if u.k.Seen {
			seen = append(seen, u)
		}
		if u.k.HasToken {
			tickets = append(tickets, u)
		}
	}
	sort.SliceStable(tickets, func(i, j int) bool { return tickets[i].k.Token < tickets[j].k.Token })
	var latest use // called last, among those with lower tokens
	for i, u := range tickets {
		if i > 0 {
			p := tickets[i-1]
			if c.counts["tokens compared"]++; p.k.Token == u.k.Token {
				c.bad("one token twice", "%s %d: %v %v", name, u.k.Token, p.Op, u.Op)
			}
			wrote := u.applied() && u.k.Act != "del"
			if u.k.Ver < p.after() || wrote && u.k.Ver == p.after() {
				c.bad("versions are not in the tickets' order", "%s: ticket %d %v left v%d, ticket %d %v had v%d", name, p.k.Token, p.Op, p.after(), u.k.Token, u.Op, u.k.Ver)
			}
			if u.k.Token == p.k.Token+1 && p.out != maybe && u.before() > p.after() {
				c.bad("versions are not in the tickets' order", "%s: a write between tickets %d %v and %d %v", name, p.k.Token, p.Op, u.k.Token, u.Op)
			}
			if latest.Call > u.Got {
				c.bad("a later call has a lower token", "%s: %d %v, then %d %v", name, u.k.Token, u.Op, latest.k.Token, latest.Op)
			}
		}
		if latest.Op == nil || u.Call > latest.Call {
			latest = u
		}
	}
	// What any call had returned is the least that a later call may see.
	least := make([]int64, len(r.versions)+1)
	least[len(r.versions)] = inf
	for i, v := range slices.Backward(r.versions) {
		least[i] = min(least[i+1], r.states[v].known)
	}
	for _, u := range seen {
		i, _ := slices.BinarySearch(r.versions, u.k.Ver)
		if least[i+1] < u.Call {
			c.bad("a stale read", "%s: %v had v%d after a later one was known", name, u.Op, u.k.Ver)
		}
	}
}

// exclusion: nobody is answered while a conflicting holder may rely on its grant, nor for a tenth of the lease after it is lost.
func (c *checker) exclusion(name string, r *record) {
	var tickets []use
	for _, u := range r.uses {
		if u.k.HasToken {
			tickets = append(tickets, u)
		}
	}
	sort.SliceStable(tickets, func(i, j int) bool { return tickets[i].k.Token < tickets[j].k.Token })
	var first, firstX use // answered first, among those with higher tokens
	for _, u := range slices.Backward(tickets) {
		next := firstX
		if u.k.Exclusive {
			next = first
		}
		if u.holds() && u.Valid != 0 && next.Op != nil {
			c.counts["holds compared"]++
			given := inf
			if u.End != 0 {
				given = u.End
			}
			if t, ok := c.closed[u.Client]; ok {
				given = min(given, t)
			}
			if next.Got < min(u.Valid, given) {
				c.bad("conflicting grants", "%s: %v held until %.3f, %v", name, u.Op, float64(u.Valid)/1e9, next.Op)
			} else if owed := min(u.Until+u.Lease/10-2*ms, given); next.Got < owed {
				c.bad("granted before the holder's margin ended", "%s: %v, %v, by %d ms", name, u.Op, next.Op, (owed-next.Got)/ms)
			} else if next.Got < given {
				c.counts["margins checked after a lost or dead holder"]++
				// Only for the very next ticket, if it waited for nothing else.
				if c.mode == "clients" && next.k.Token == u.k.Token+1 && u.k.Exclusive && len(next.Keys) == 1 && next.Once == "" && !c.victim(next.Op) {
					if c.counts["dead holders timed"]++; next.Got > max(u.Valid+2*u.Lease, next.Call)+2*sec {
						c.bad("a dead holder stays", "%s: %v, %v", name, u.Op, next.Op)
					}
				}
			}
		}
		if first.Op == nil || u.Got < first.Got {
			first = u
		}
		if u.k.Exclusive && (firstX.Op == nil || u.Got < firstX.Got) {
			firstX = u
		}
	}
}

// window gives the states that a record may have had during a call, and whether they are all known.
func (c *checker) window(r *record, from, to int64) (states []*state, all bool) {
	lo := 0
	for i, v := range r.versions {
		if r.states[v].known < from {
			lo = i
		}
	}
	all = true
	for i := lo; i < len(r.versions); i++ {
		s := r.states[r.versions[i]]
		all = all && (i == lo || r.versions[i] == r.versions[i-1]+1)
		if i > lo && s.writer != nil && s.writer.Call > to && (s.writer.Once == "" || s.writer.Kind != "apply" || s.writer.applied()) {
			return states, all
		}
		states = append(states, s)
	}
	return states, all && r.swept
}

// gets: a value that came without its version is one that the record had during the call. If just one version fits a Get, it has seen that.
func (c *checker) gets() {
	for _, o := range c.ops {
		for i := range o.Keys {
			if k := &o.Keys[i]; !k.Seen && (o.Kind == "get" && o.Err == "ok" || o.Err == "saved") {
				r := c.records[k.Name]
				states, all := c.window(r, o.Call, o.Got)
				states = slices.DeleteFunc(states, func(s *state) bool { return s.val != k.Val })
				if c.counts["values from Get"]++; len(states) == 0 && all {
					c.bad("Get gave a value from outside its time", "%v %s %q", o, k.Name, k.Val)
				} else if len(states) == 1 && all && o.Kind == "get" {
					k.Seen, k.Ver = true, r.versions[slices.IndexFunc(r.versions, func(v uint64) bool { return r.states[v] == states[0] })]
				}
			}
		}
	}
}

func (c *checker) lists() {
	names := slices.Sorted(maps.Keys(c.records))
	for _, o := range c.ops {
		if o.Kind != "list" || o.Err != "ok" {
			continue
		}
		has := map[string]bool{}
		for i, n := range o.Names {
			if has[n] = true; i > 0 && o.Names[i-1] >= n || !strings.HasPrefix(n, o.Prefix) || c.records[n] == nil {
				c.bad("a list is out of order, or has a strange name", "%v %q", o, n)
			}
		}
		for i := sort.SearchStrings(names, o.Prefix); i < len(names) && strings.HasPrefix(names[i], o.Prefix); i++ {
			n := names[i]
			states, all := c.window(c.records[n], o.Call, o.Got)
			if !all || slices.ContainsFunc(states, func(s *state) bool { return (s.val != none) == has[n] }) {
				c.counts["listed names checked"]++
				continue
			}
			c.bad("a list is wrong", "%v has %s: %v, but it was %q since %.3f by %v", o, n, has[n], states[0].val, float64(states[0].known)/1e9, states[0].writer)
		}
	}
}
