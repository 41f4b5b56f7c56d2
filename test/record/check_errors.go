package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// step is a call, or the end of its grant.
type step struct {
	*Op
	call, err          string
	from, to, deadline int64
	isEnd              bool
}

func (s step) String() string { return fmt.Sprintf("%v %s: %s", s.Op, s.call, s.Msg) }

// timeIsUp reports whether its context had ended when it returned.
func (s step) timeIsUp() bool { return s.deadline != 0 && s.deadline <= s.to+2*ms }

func (c *checker) wasClosed(s step) bool {
	at, closed := c.closed[s.Client]
	return closed && at <= s.to
}

// errors: each error fits its call, and each call ends in time.
func (c *checker) errors() {
	for _, o := range c.ops {
		if oneOf(o.Kind, "stream upto broke refusal ending question close") || oneOf(o.How, "export past") {
			continue
		}
		switch c.counts["calls "+o.Kind]++; o.Kind {
		case "run", "watch":
		case "evidence":
			if o.How == "true" && !c.cheats() {
				c.bad("an honest coordinator is convicted", "%v %s", o, o.Msg)
			}
		case "open":
			if o.Got-o.Call > 11*sec && !c.wasPaused(o, o.Call, o.Got) || o.Err != "ok" && !strings.HasPrefix(o.Err, "unavailable") && !c.mayBeDenied(o, o.Got) {
				c.bad("Open", "%v %s", o, o.Msg)
			}
		default:
			c.count(o)
			c.step(step{o, o.Kind, o.Err, o.Call, o.Got, o.Deadline, false})
			c.step(step{o, o.How, o.EndErr, o.End, o.Ended, o.EndDeadline, true})
			c.grantsEnd(o)
		}
	}
}

func (c *checker) count(o *Op) {
	if c.counts["calls"]++; o.Wrapped {
		c.counts["calls in other languages"]++
	}
	if open := c.byID[o.Client]; open != nil && open.How != "" {
		c.counts["calls by clients with "+open.How]++
	}
	if n := len(c.shardsOf(o)); n > 1 && o.Client != "sweep" {
		c.counts[fmt.Sprintf("over %d shards", n)]++
	}
	if len(o.Keys) > 256 && o.Client != "sweep" {
		c.counts["large calls "+cmp.Or(o.EndErr, o.Err, "cut short")]++
	}
	if o.Proof > 0 && len(o.Keys) == 1 {
		const name = "largest proof of one record, less values"
		c.counts[name] = max(c.counts[name], o.Proof-2*size(o.Keys[0].Val)-size(o.Keys[0].Sent))
	}
}

func (c *checker) grantsEnd(o *Op) {
	if strings.Contains(o.Msg, "REVIVED") {
		c.bad("a lost grant came back", "%v", o)
	}
	// The other languages' release has no result.
	if o.holds() && o.LostAt != 0 && o.EndErr == "ok" && (!o.Wrapped || o.How != "release") {
		c.bad("success after Lost", "%v %s", o, o.How)
	}
	if o.holds() && o.MaxHold != 0 && (o.Valid > o.Got+o.MaxHold || o.EndErr == "ok" && o.End > o.Got+o.MaxHold) {
		c.bad("held past MaxHold", "%v", o)
	}
}

func (c *checker) step(s step) {
	if s.err == "" {
		return
	}
	c.counts["answers "+s.err]++
	// List needs the witnesses themselves, so it can meet an outage while gateways still carry the client's other calls.
	if s.call == "list" && s.deadline == 0 && s.to-s.from > 29*sec && s.err == "unavailable" {
		return
	}
	for e := range strings.SplitSeq(s.err, "+") {
		if !c.hasCause(s, e) {
			c.bad("an error without its cause", "%v", s)
		}
	}
	// Across shards, records stay locked for a round after the commit.
	if s.err == "busy" && s.Keys[0].Name[0] == 'p' && !c.across(s.Op) {
		c.bad("busy after its own release", "%v", s)
	}
	if c.hidden() && !c.victim(s.Op) && !s.timeIsUp() && !c.wasClosed(s) && s.MaxHold == 0 && oneOf(s.err, "lost unknown unavailable") && !c.mayBeUnproved(s) {
		c.bad("a call fails in a fault that should be hidden", "%v", s)
	}
	if !s.Wrapped && !s.inBatch() { // those have timers of their own
		c.inTime(s)
	}
}

// mayBeUnproved reports whether an honest agent may have refused a write for a reason that has no proof.
func (c *checker) mayBeUnproved(s step) bool {
	return s.err == "unknown" && c.behindAgents(s.Op) && (c.staged("lies") || s.Wrapped && s.Deadline != 0)
}

// hasCause reports whether one of the errors that a step has matched is possible for it.
func (c *checker) hasCause(s step, e string) bool {
	switch e {
	case "ok", "saved", "mine", "lost", "unavailable":
		return true
	case "ctx":
		return s.timeIsUp() || c.mayBeRefused(s)
	case "skipped":
		return s.inBatch()
	case "busy":
		return s.call == "try"
	case "closed":
		return c.wasClosed(s)
	case "unknown":
		return s.err == e && oneOf(s.call, "commit markfailed apply update calloff")
	case "already", "reused", "calledoff", "failed":
		return s.Once != "" && !s.isEnd
	case "tooold":
		return s.Date != 0 && !s.isEnd && (s.to-s.Date > c.retention-1500*ms || c.staged("clock"))
	case "frozen":
		return !s.isEnd && slices.ContainsFunc(c.spans("freezing", "thawed"), func(f span) bool { return f.from < s.to && s.from < f.to })
	case "condition":
		return s.call == "apply" || s.Once != ""
	case "invalid":
		addsToText := slices.ContainsFunc(s.Keys, func(k Key) bool { return k.Act == "add" && k.Name[0] == 'r' })
		return s.call == "apply" && addsToText || s.Date != 0 && c.staged("clock")
	case "denied":
		return c.mayBeDenied(s.Op, s.to)
	case "other": // a lying agent may fail a request in any words
		return c.staged("lies") && c.behindAgents(s.Op) && !s.isEnd && s.call != "apply"
	case "full":
		return c.staged("--memory")
	}
	return false
}

// mayBeDenied reports whether a session had been evicted by then, or the rules raised beyond those of the call's program.
func (c *checker) mayBeDenied(o *Op, at int64) bool {
	host, _, _ := strings.Cut(o.ID, ".")
	return slices.ContainsFunc(c.events, func(e event) bool {
		return e.T < at && (e.What == "evict" || e.What == "raising" && oneOf(host, e.Text))
	})
}

// mayBeRefused reports whether a client may have taken itself for overloaded, and ended a call before its deadline.
func (c *checker) mayBeRefused(s step) bool {
	if s.deadline == 0 || s.isEnd && (s.call != "commit" || s.Once != "") || !strings.Contains(s.Msg, "too many calls wait") {
		return false
	}
	c.note("refused in an overload", "%v", s)
	return true
}

func (c *checker) inTime(s step) {
	if c.gaveUpTooSoon(s) {
		c.bad("gave up too soon", "%v, after %d ms of %d", s, (s.to-s.from)/ms, max(s.deadline-s.from, 0)/ms)
	}
	if s.call == "try" && s.err == "ok" && s.to-s.from > 900*ms && c.mode == "calm" {
		c.bad("TryAcquire waited", "%v", s)
	}
	if s.call == "update" { // its function takes its time
		return
	}
	// The commit of a grant with an id waits for up to 2 s if its context had ended before the call, which is a little after End.
	most := sec
	if s.isEnd && s.call != "release" && s.Once != "" && s.deadline < s.from+100*ms {
		most += 2 * sec
	}
	if s.deadline != 0 && s.to-max(s.deadline, s.from) > most && !c.wasPaused(s.Op, s.deadline, s.to) {
		c.bad("a call outlives its context", "%v, by %d ms", s, (s.to-s.deadline)/ms)
	}
	if closed := c.closed[s.Client]; c.wasClosed(s) && s.to-max(closed, s.from) > 3500*ms && !c.wasPaused(s.Op, closed, s.to) {
		c.bad("a call outlives Close", "%v, by %d ms", s, (s.to-closed)/ms)
	}
}

// gaveUpTooSoon: before its context ends, a call is unavailable only after 30 s, or 5 s if it has an id, and never before a later deadline.
// But an Apply is withdrawn after 54 s. A context of under a second may be a cancellation, which is no deadline.
func (c *checker) gaveUpTooSoon(s step) bool {
	took, hasDeadline := s.to-s.from, s.deadline-s.from > sec
	switch {
	case s.timeIsUp():
		return false
	case c.behindAgents(s.Op) && (s.isEnd || s.call == "try" || s.err == "unknown" || c.staged("lies")): // it may not move on, or all agents lie
		return false
	case strings.Contains(s.Msg, "its share of --max-grants") && c.staged("-netting"):
		return false
	case s.err == "unknown":
		return !c.wasClosed(s) && hasDeadline && strings.Contains(s.Msg, "does not answer") && s.call != "update"
	case !strings.Contains(s.err, "unavailable") || c.mayBeRefused(s), s.call == "apply" && took > 53*sec, s.Once != "" && took > 5*sec:
		return false
	}
	return c.silence(s.Op, s.to) < 29*sec || hasDeadline && s.call != "release" && took < 54*sec
}

// silence is how long the quietest of a call's shards had not answered its client.
func (c *checker) silence(o *Op, at int64) (longest int64) {
	shards := c.shardsOf(o)
	for n := 0; o.Kind == "list" && n < c.shards; n++ {
		shards = append(shards, n)
	}
	for _, shard := range shards {
		last := int64(0)
		for _, p := range c.ops {
			if p.Client == o.Client && p.Err == "ok" && p.Got < at && p.Got > last && p.Kind != "run" && slices.Equal(c.shardsOf(p), []int{shard}) {
				last = p.Got
			}
		}
		longest = max(longest, at-last)
	}
	return longest
}

// size is that of the value which show has shortened.
func size(v string) int {
	if p := strings.Split(v, "|"); len(p) == 3 {
		n, _ := strconv.Atoi(p[1])
		return n
	}
	return len(v)
}
