package main

import (
	"maps"
	"slices"
	"sort"
	"strings"
)

type version struct {
	name string
	n    uint64
}

// feed: each stream has every commit from its cursor on, once, whole, as it was sent, and in each record's order.
func (c *checker) feed() {
	wrote, streams, marks := map[*Op][]version{}, map[string][]*Op{}, map[string][]*Op{}
	for name, r := range c.records {
		for v, s := range r.states {
			if s.writer != nil {
				wrote[s.writer] = append(wrote[s.writer], version{name, v})
			}
		}
	}
	writers := slices.SortedFunc(maps.Keys(wrote), func(a, b *Op) int { return int(a.Call - b.Call) })
	keys := map[string]string{}
	for _, e := range c.events {
		if e.What == "key" {
			keys[e.Text] = e.Who
		}
	}
	for _, o := range c.commits {
		streams[o.Client] = append(streams[o.Client], o)
	}
	for _, o := range c.ops {
		switch {
		case o.Kind == "upto":
			marks[o.Client] = append(marks[o.Client], o)
		case o.Kind == "refusal" && o.How == "past":
			c.note("a past export is refused", "%v %s", o, o.Msg)
		case o.Kind != "broke":
		case o.Err == "gap":
			// Only a witness that is new or has copied the shard may lack changes, and a reader needs just one that has them.
			if c.counts["feed gaps"]++; !slices.ContainsFunc(c.events, func(e event) bool {
				return e.T < o.Got && slices.Contains([]string{"emptydisk", "olddisk", "damage", "joins"}, e.What)
			}) {
				c.bad("a gap in the feed without a cause", "%v %s", o, o.Msg)
			}
		case !strings.HasPrefix(o.Err, "unavailable") || c.hidden():
			c.bad("the feed ends with an error", "%v %s", o, o.Msg)
		}
	}
	distinct := map[version]bool{}
	for _, s := range c.ops {
		if s.Kind != "stream" {
			continue
		}
		c.counts["feed streams "+s.How]++
		last, given, exported := map[string]uint64{}, map[version]int{}, map[string]uint64{}
		for _, k := range s.Keys {
			last[k.Name], exported[k.Name] = k.Ver, k.Ver
		}
		for w, k := range c.writersIn(s) {
			// Any delivery of a job may be the one that ran.
			if w.Once == "" && max(w.Call, w.End) > s.Got {
				c.bad("an export has a later write", "%v has %s v%d by %v", s, k.Name, k.Ver, w)
			}
			for _, v := range wrote[w] {
				if n, has := exported[v.name]; has && n < v.n {
					c.bad("an export has half a commit", "%v has %s v%d and %s v%d", s, k.Name, k.Ver, v.name, n)
				}
			}
		}
		for _, o := range streams[s.ID] {
			if c.counts["feed commits given"]++; s.Prefix == "" {
				distinct[version{o.Keys[0].Name, o.Keys[0].Ver}] = true
			}
			var writer *Op
			for i, k := range o.Keys {
				switch before, has := last[k.Name]; {
				case !strings.HasPrefix(k.Name, s.Prefix) || i > 0 && o.Keys[i-1].Name >= k.Name:
					c.bad("the feed has a strange name", "%v %s", o, k.Name)
				case has && k.Ver <= before:
					c.bad("the feed repeats or goes back", "%v in %v: %s v%d after v%d", o, s, k.Name, k.Ver, before)
				case has && k.Ver > before+1 || !has && oneOf(s.How, "export past") && k.Old != none:
					c.bad("the feed skips a write", "%v in %v: %s v%d after v%d", o, s, k.Name, k.Ver, before)
				}
				last[k.Name], given[version{k.Name, k.Ver}] = k.Ver, o.Nth
				if w := c.records[k.Name].states[k.Ver].writer; w != nil && writer != nil && w != writer {
					c.bad("the feed mixes two commits", "%v: %v and %v", o, w, writer)
				} else if w != nil {
					writer = w
				}
			}
			if writer == nil {
				if !slices.ContainsFunc(c.records[o.Keys[0].Name].uses, func(u use) bool { return u.out != no && u.Call < o.Got && sent(u.Op, o, s) }) {
					c.bad("the feed has a commit that nobody made", "%v %v", o, o.Keys)
				}
				continue
			}
			for _, v := range wrote[writer] {
				if strings.HasPrefix(v.name, s.Prefix) && given[v] != o.Nth {
					c.bad("the feed has part of a commit", "%v in %v lacks %v of %v", o, s, v, writer)
				}
			}
			// Any delivery of an Apply's job may be the one that ran, unless this one was told so.
			sure := c.byID[writer.Client] != nil && (writer.Once == "" || !c.floating[writer])
			if !sent(writer, o, s) || sure && !c.mayBeBy(writer, keys[o.Msg]) {
				c.bad("the feed's commit is not what was sent", "%v %v %v: %v", o, o.Names, o.Keys, writer)
			}
			if c.acked(writer) < s.Call {
				c.bad("the feed has a commit from before its cursor", "%v in %v: %v", o, s, writer)
			}
		}
		if export := c.byID[s.Parent]; export != nil && len(streams[s.ID]) > 0 {
			c.closes(s, streams[s.ID][len(streams[s.ID])-1].Keys[0], export)
		}
		ends := marks[s.ID]
		c.counts["feed loops to the present"] += len(ends)
		for i := sort.Search(len(writers), func(i int) bool { return writers[i].Call > s.Call-60*sec }); i < len(writers) && len(ends) > 0 && writers[i].Call < ends[len(ends)-1].Call; i++ {
			w := writers[i]
			end := sort.Search(len(ends), func(i int) bool { return ends[i].Call > c.acked(w) })
			for _, v := range wrote[w] {
				n, has := exported[v.name]
				if end < len(ends) && strings.HasPrefix(v.name, s.Prefix) && (w.Call > s.Got || has && v.n > n) && (given[v] == 0 || given[v] > ends[end].Nth) {
					c.bad("the feed misses an acknowledged commit", "%v up to %v: %v of %v", s, ends[end], v, w)
				}
			}
		}
	}
	c.counts["feed commits"] = len(distinct)
}

// closes: a statement ends with the value that an export at its end has.
func (c *checker) closes(statement *Op, last Key, export *Op) {
	i := slices.IndexFunc(export.Keys, func(k Key) bool { return k.Name == last.Name })
	if i < 0 && last.Val != none || i >= 0 && export.Keys[i].Ver != last.Ver {
		c.bad("a statement and an export differ", "%v ends with %s v%d, unlike %v", statement, last.Name, last.Ver, export)
	}
}

// writersIn returns the calls whose writes an export shows, each with one of those.
func (c *checker) writersIn(export *Op) map[*Op]Key {
	writers := map[*Op]Key{}
	for _, k := range export.Keys {
		if w := c.records[k.Name].states[k.Ver].writer; w != nil {
			writers[w] = k
		}
	}
	return writers
}

// mayBeBy reports whether the feed may name this profile's key for a call. Behind agents it names the agent's.
func (c *checker) mayBeBy(o *Op, profile string) bool {
	if c.behindAgents(o) {
		return strings.HasPrefix(profile, "a")
	}
	return profile == c.byID[o.Client].Variant
}

// sent reports whether a call has the id and all the writes of a commit in the feed.
func sent(o, commit, stream *Op) bool {
	asked := map[string]Key{}
	for _, k := range o.Keys {
		asked[k.Name] = k
	}
	id := o.Once
	if stream.How == "member" && !strings.HasPrefix(id, memberIDs) {
		id = ""
	}
	hasID := strings.Join(commit.Names, " ") == id || commit.Partial && commit.Names == nil
	return hasID && !slices.ContainsFunc(commit.Keys, func(w Key) bool {
		k := asked[w.Name]
		old, _ := number(w.Old)
		sum, isNumber := number(w.Val)
		return k.Act == "" || k.Sent != w.Val && (k.Act != "add" || !isNumber || sum != old+k.Amount)
	})
}
