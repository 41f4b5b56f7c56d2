package main

import (
	"maps"
	"slices"
	"sort"
)

// renumber makes each record's versions count its writes, which the other rules rely on. They do not if the run outlasts
// the retention: a deleted record then falls back to version 0, and a new one starts above all that its shard has forgotten.
func (c *checker) renumber() {
	uses := map[string][]use{}
	for _, o := range c.ops {
		for i := range o.Keys {
			uses[o.Keys[i].Name] = append(uses[o.Keys[i].Name], use{o, &o.Keys[i]})
		}
	}
	soonest := c.retention - 1500*ms // after which anything can be forgotten
	if c.staged("clock") {
		soonest -= 10 * sec
	}
	type step struct {
		actual, n    uint64
		val          string
		known, after int64 // when it or a later one had been given, and when an earlier one still was the record's
	}
	for name, list := range uses {
		byVersion := map[uint64]*step{0: {val: none}}
		for _, u := range list {
			if k := u.k; k.Ver > 0 && (k.Seen || u.Kind == "commit") {
				if byVersion[k.Ver] == nil {
					byVersion[k.Ver] = &step{actual: k.Ver, val: k.Val, known: inf}
				}
				if s := byVersion[k.Ver]; u.Kind != "commit" {
					s.known, s.after = min(s.known, u.Got), max(s.after, u.Call)
				} else {
					s.known = min(s.known, u.Got)
				}
			}
		}
		steps := slices.SortedFunc(maps.Values(byVersion), func(a, b *step) int { return int(a.actual - b.actual) })
		for i := len(steps) - 2; i > 0; i-- {
			steps[i].known = min(steps[i].known, steps[i+1].known)
		}
		latest := c.events[0].T
		for i, s := range steps {
			if s.after, latest = latest, max(latest, s.after); i == 0 {
				continue
			}
			// Nor is a record deleted before a call that may have done it.
			if j := slices.IndexFunc(list, func(u use) bool {
				return s.val == none && u.k.Act == "del" && u.out != no && (u.out == maybe || c.acked(u.Op) > s.after)
			}); j >= 0 {
				s.after = max(s.after, list[j].Call)
				latest = max(latest, s.after)
			}
			p := steps[i-1]
			if s.n = p.n + s.actual - p.actual; p.val == none && s.actual > p.actual+1 && s.known-p.after > soonest {
				s.n = p.n + 1
				c.counts["versions that start above the forgotten"]++
			}
		}
		dense := func(v uint64) uint64 {
			s := steps[sort.Search(len(steps), func(i int) bool { return steps[i].actual > v })-1]
			return s.n + v - s.actual
		}
		for _, u := range list {
			k, actual := u.k, u.k.Ver
			k.Ver = dense(actual)
			if next := byVersion[k.Next]; k.Next > 0 && actual > 0 && k.Next != actual+1 {
				c.bad("NextVersion is wrong", "%v %s: %d after %d", u.Op, name, k.Next, actual)
			} else if k.Next > 0 && actual == 0 && u.commits() && u.out == done && k.writes() && next != nil && next.val != k.Sent {
				c.bad("NextVersion is wrong", "%v %s: v%d is %q", u.Op, name, k.Next, next.val)
			}
			k.Next = 0
			if early := u.Kind == "run" && !k.Seen; actual == 0 && (k.Seen || early) && len(steps) > 1 {
				var fits []*step
				got := u.Got
				if early {
					got = u.End
				}
				for i, s := range steps {
					if s.val == none && (i == 0 || got-s.after > soonest) && (i+1 == len(steps) || steps[i+1].known >= u.Call) {
						fits = append(fits, s)
					}
				}
				// A call that went on to write the record had the state just before that write.
				if written := slices.DeleteFunc(slices.Clone(fits), func(s *step) bool {
					i := slices.Index(steps, s) + 1
					return i == len(steps) || steps[i].val != k.Sent
				}); u.commits() && k.writes() && len(written) > 0 && len(fits) > 1 {
					if fits = written; u.out != done && k.Sent == "<empty>" { // another call may have written the same
						fits = append(fits, written[0])
					}
				}
				switch {
				case len(fits) == 0 && !early:
					c.bad("version 0 for a record that is not forgotten", "%v %s", u.Op, name)
				case len(fits) == 0:
				case len(fits) > 1:
					k.Ver, k.Seen, k.HasToken, k.IfVer, k.vague = fits[len(fits)-1].n, false, false, nil, true
				default:
					if k.Ver = fits[0].n; k.Ver > 0 {
						c.counts["forgotten records seen"]++
					}
				}
			}
			switch before := slices.IndexFunc(steps, func(s *step) bool { return k.IfVer != nil && *k.IfVer == 0 && s.n+1 == k.Ver }); {
			case k.IfVer == nil:
			case k.Seen && actual == 0 && *k.IfVer == 0:
				k.IfVer = new(k.Ver)
			case k.Seen && actual == 0:
				k.IfVer = new(uint64(inf))
			case *k.IfVer > 0:
				k.IfVer = new(dense(*k.IfVer))
			case u.applied() && before > 0 && steps[before].val == none && u.Got-steps[before].after > soonest:
				k.IfVer = new(k.Ver - 1)
			case !k.Seen && c.ops[len(c.ops)-1].Call-c.events[0].T > soonest:
				k.IfVer = nil
			}
		}
	}
}
