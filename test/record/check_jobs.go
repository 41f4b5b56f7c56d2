package main

import (
	"maps"
	"slices"
	"strings"
)

// The ways in which an id can end. A and B are two different jobs that share it.
var allFates = []string{"A done", "A refused", "A failed", "B done", "B refused", "B failed", "off"}

// endings has the fates that each word of the command `job` stands for.
var endings = map[string][]string{"done": {"A done", "B done"}, "refused": {"A refused", "B refused"}, "failed": {"A failed", "B failed"}, "called off": {"off"}}

// fates gives the ends of its id that a call's answer leaves possible, or nil if it says nothing. With won, the call itself ended it.
func (c *checker) fates(o *Op) (fates []string, at int64, won bool) {
	v, other := o.Variant, map[string]string{"A": "B", "B": "A"}[o.Variant]
	switch off := o.Kind == "calloff"; {
	case o.Kind == "ending":
		fates = endings[o.Ending]
	case c.acked(o) != inf:
		return []string{v + " done"}, c.acked(o), true
	case o.How == "markfailed" && o.EndErr == "ok":
		return []string{v + " failed"}, o.Ended, true
	case off && o.Err == "ok":
		fates = []string{"off", "A refused", "B refused"}
	case off && o.Err == "already":
		fates = []string{"A done", "B done"}
	case o.Err == "already":
		fates = []string{v + " done"}
	case o.Err == "condition":
		fates = []string{v + " refused"}
	case o.Err == "failed":
		fates = []string{"A failed", "B failed"}
	case o.Err == "calledoff":
		fates = []string{"off"}
	case o.Err == "reused":
		fates = []string{other + " done", other + " refused", other + " failed"}
	}
	return fates, o.Got, o.How == "refused"
}

// causes gives the ends that a call may have brought about.
func (o *Op) causes() []string {
	open := func(err string) bool { return err == "" || err == "ok" || err == "unknown" }
	switch {
	case o.Kind == "calloff" && open(o.Err):
		return []string{"off"}
	case o.Kind == "apply" && (open(o.Err) || o.Err == "saved" || o.How == "refused" || o.Wrapped && oneOf(o.Err, "already condition")):
		return []string{o.Variant + " done", o.Variant + " refused"}
	case o.How == "markfailed" && open(o.EndErr):
		return []string{o.Variant + " failed"}
	case o.out != no:
		return []string{o.Variant + " done"}
	}
	return nil
}

// once: an id has one end, which some call has caused, and every delivery and call-off is told of that end.
func (c *checker) once() {
	jobs := map[string][]*Op{}
	for _, o := range c.ops {
		if o.Once != "" {
			jobs[o.Once] = append(jobs[o.Once], o)
		}
	}
	for id, list := range jobs {
		// A client that is paused as it calls may begin an undated job after the retention.
		if list[0].Date == 0 && slices.ContainsFunc(list, func(o *Op) bool {
			return c.wasPaused(o, o.Call-100*ms, o.Call+100*ms) && max(o.Got, o.Ended, o.Call+60*sec)-list[0].Call > c.retention-3*sec
		}) {
			c.counts["jobs not judged"]++
			continue
		}
		if c.counts["jobs"]++; list[0].Date != 0 {
			c.counts["jobs with a date"]++
		}
		var winners, witnesses []*Op
		left, caused, ended, tooOld := slices.Clone(allFates), map[string]int64{}, inf, inf
		keep := func(fates []string, by *Op) {
			n := len(left)
			if left = slices.DeleteFunc(left, func(f string) bool { return !slices.Contains(fates, f) }); len(left) < n {
				witnesses = append(witnesses, by)
			}
		}
		for _, o := range list {
			for _, f := range o.causes() {
				if _, has := caused[f]; !has {
					caused[f] = o.Call
				}
			}
			if o.Err == "tooold" {
				tooOld = min(tooOld, o.Got)
			}
		}
		for _, o := range list {
			if fates, at, won := c.fates(o); fates != nil {
				keep(fates, o)
				if ended = min(ended, at); won {
					winners = append(winners, o)
				}
				if !slices.ContainsFunc(fates, func(f string) bool { t, has := caused[f]; return has && t < at }) {
					c.bad("an id has an end that nobody gave it", "%s %v, after %v", id, o, slices.Sorted(maps.Keys(caused)))
				}
			}
			switch m := c.records[o.Marker]; {
			case m == nil || !m.swept:
			case m.final > 1:
				c.bad("a job ran twice", "%s %s", id, o.Marker)
			case m.final == 1 && m.states[1].writer != nil:
				keep([]string{m.states[1].writer.Variant + " done"}, m.states[1].writer)
			}
		}
		if len(winners) > 1 {
			c.bad("two deliveries of a job count", "%s %v", id, winners)
		}
		if len(left) == 0 {
			c.bad("a job has two fates", "%s %v", id, witnesses)
		}
		saved := slices.ContainsFunc(list, func(o *Op) bool { m := c.records[o.Marker]; return m != nil && (!m.swept || m.final > 0) })
		if len(left) > 0 && !saved && !slices.ContainsFunc(left, func(f string) bool { return !strings.HasSuffix(f, "done") }) {
			c.bad("a job is called done and is not saved", "%s %v", id, witnesses)
		}
		for _, o := range list {
			if o.Kind == "ending" && endings[o.Ending] == nil && len(witnesses) > 0 && !strings.Contains(o.Msg, "There is no log") {
				c.bad("the archive lacks a job's ending", "%s %v: %s", id, witnesses, o.Msg)
			}
			if o.Kind != "calloff" && (o.Call > ended && (o.Err == "ok" && o.Got != inf || o.How == "refused") || o.holds() && o.Valid > ended) {
				c.bad("a used id is granted again", "%s %v", id, o)
			}
			if o.Call > tooOld && o.answered() && o.Got != inf && o.Err != "tooold" && o.Err != "busy" || o.holds() && o.Valid > tooOld {
				c.bad("a job goes on after ErrTooOld", "%s %v, too old since %.3f", id, o, float64(tooOld)/1e9)
			}
		}
	}
}

// earlyRuns counts the first runs of Update's function that did not count, and those of them whose values no certified state had.
// An honest leader's word may be undone, but it gives only values that some call has sent.
func (c *checker) earlyRuns() {
	for _, o := range c.ops {
		if o.Kind != "run" || o.Got != inf || o.out == done {
			continue
		}
		c.counts["first runs dropped"]++
		undone := false
		for _, k := range o.Keys {
			r := c.records[k.Name]
			if s := r.states[k.Ver]; s != nil && s.val == k.Val {
				continue
			}
			undone = true
			if _, isNumber := number(k.Val); !isNumber && !c.cheats() && !slices.ContainsFunc(r.uses, func(u use) bool { return u.k.Sent == k.Val }) {
				c.bad("a run saw a value that nobody sent", "%v %s %q", o, k.Name, k.Val)
			}
		}
		if undone {
			c.counts["first runs on values that were undone"]++
		}
	}
}

// freezes: from the return of `freeze` until the thaw is submitted, nobody holds a lock and nothing is granted or written.
func (c *checker) freezes() {
	for _, f := range c.spans("frozen", "thawing") {
		c.counts["freezes"]++
		for _, o := range c.ops {
			if len(o.Keys) == 0 && o.Kind != "calloff" || o.Kind == "stream" || o.Client == "sweep" {
				continue
			}
			if o.Call > f.from && o.Call < f.to {
				c.counts["calls in a freeze"]++
			}
			granted := o.Err == "ok" && o.Kind != "calloff" || o.How == "refused"
			if o.Call > f.from && o.Got < f.to && granted || o.holds() && o.Got < f.to && o.Valid > f.from || o.End > f.from && o.Ended < f.to && o.EndErr == "ok" {
				c.bad("a frozen cluster serves", "%v, frozen %.3f-%.3f", o, float64(f.from)/1e9, float64(f.to)/1e9)
			}
		}
	}
}
