package main

import (
	"fmt"
	"slices"
	"sort"
)

// serial: the calls have one order that fits every version seen, and real time (strict serializability).
func (c *checker) serial() {
	var edges [][]int32
	var label []fmt.Stringer
	node := func(l fmt.Stringer) int32 {
		edges, label = append(edges, nil), append(label, l)
		return int32(len(edges) - 1)
	}
	edge := func(a, b int32) { edges[a] = append(edges[a], b) }
	type end struct {
		t int64
		o *Op
	}
	var ends []end
	for _, o := range c.ops {
		o.node = node(o)
		if t := c.acked(o); t != inf {
			ends = append(ends, end{t, o})
		} else if o.Got != 0 && o.out == no && (o.Err == "ok" || o.How == "refused") {
			ends = append(ends, end{o.Got, o})
		}
	}
	sort.Slice(ends, func(i, j int) bool { return ends[i].t < ends[j].t })
	first := int32(len(edges))
	for i, e := range ends {
		if edge(e.o.node, node(nil)); i > 0 {
			edge(first+int32(i)-1, first+int32(i))
		}
	}
	for _, o := range c.ops {
		if i := sort.Search(len(ends), func(i int) bool { return ends[i].t >= o.Call }); i > 0 {
			edge(first+int32(i)-1, o.node)
		}
	}
	for name, r := range c.records {
		for i, v := range r.versions {
			s := r.states[v]
			s.pre, s.node = node(nil), node(text(fmt.Sprint(name, " v", v)))
			if edge(s.pre, s.node); i > 0 {
				edge(r.states[r.versions[i-1]].node, s.pre)
			}
			if s.writer != nil {
				edge(s.pre, s.writer.node)
				edge(s.writer.node, s.node)
			}
		}
		for _, u := range r.uses {
			// A commit of unknown outcome may be the writer of the next version, so it is only known to follow this one.
			if i, _ := slices.BinarySearch(r.versions, u.k.Ver); u.k.Seen && u.Kind != "stream" && r.states[u.k.Ver].writer != u.Op {
				edge(r.states[u.k.Ver].node, u.node)
				if i+1 < len(r.versions) && r.states[r.versions[i+1]].writer != u.Op {
					edge(u.node, r.states[r.versions[i+1]].pre)
				}
			}
		}
	}
	// Only the feed shows which versions belong together if their writer got no answer.
	for _, o := range c.commits {
		o.node = node(o)
		for _, k := range o.Keys {
			s := c.records[k.Name].states[k.Ver]
			edge(s.pre, o.node)
			edge(o.node, s.node)
		}
	}
	colour := make([]uint8, len(edges))
	var path []int32
	var visit func(n int32)
	visit = func(n int32) {
		colour[n], path = 1, append(path, n)
		for _, m := range edges[n] {
			if colour[m] == 0 {
				visit(m)
			} else if colour[m] == 1 && len(c.found["no one order fits"]) < 3 {
				c.bad("no one order fits", "%v", shortest(edges, label, m))
			}
		}
		colour[n], path = 2, path[:len(path)-1]
	}
	for n := range edges {
		if colour[n] == 0 {
			visit(int32(n))
		}
	}
}

type text string

func (t text) String() string { return string(t) }

func shortest(edges [][]int32, label []fmt.Stringer, start int32) (cycle []fmt.Stringer) {
	from := map[int32]int32{}
	for queue := []int32{start}; len(queue) > 0; queue = queue[1:] {
		for _, m := range edges[queue[0]] {
			if _, seen := from[m]; !seen {
				from[m], queue = queue[0], append(queue, m)
			}
			if m == start {
				for n := from[start]; ; n = from[n] {
					if label[n] != nil {
						cycle = append(cycle, label[n])
					}
					if n == start {
						slices.Reverse(cycle)
						return cycle[:min(len(cycle), 14)]
					}
				}
			}
		}
	}
	return nil
}
