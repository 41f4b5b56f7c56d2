package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// falsify changes a true record in one place for each rule, and requires that the rule then fails more often.
func falsify(dir string) int {
	saved, events := readOps(dir), readEvents(dir)
	// The lies are told in renumbered versions.
	first := newChecker(clone(saved), events)
	first.outcomes()
	first.renumber()
	for i, o := range saved {
		for j := range o.Keys {
			if k, t := &o.Keys[j], first.ops[i].Keys[j]; !t.vague {
				k.Ver, k.IfVer, k.Next = t.Ver, t.IfVer, 0
			}
		}
	}
	truth := clone(saved)
	base := check(truth, events)
	state := func(k *Key, v uint64) *state { return base.records[k.Name].states[v] }
	committed := func(o *Op) bool { return o.holds() && o.How == "commit" && o.EndErr == "ok" && o.Once == "" }
	hot := func(k *Key) bool { return k.Seen && k.Ver > 5 && k.Ver+5 < base.records[k.Name].final }
	var extra []event
	var ops []*Op
	swept := func(name string, f func(*Key)) bool {
		for _, o := range ops {
			if i := slices.IndexFunc(o.Keys, func(k Key) bool { return k.Name == name }); o.Client == "sweep" && i >= 0 {
				f(&o.Keys[i])
			}
		}
		return true
	}
	once := func(o *Op) bool { return o.Kind == "run" && base.byID[o.ID].Got != inf && o.Nth == 1 } // the only run of an Update
	early := func(o *Op) bool { return once(o) && base.byID[o.Parent].Early }
	long := func(o *Op) bool {
		return o.Kind == "commit" && base.byID[o.Client].How == "long" && base.byID[o.Client].Prefix == ""
	}
	writer := func(k *Key) *Op { return state(k, k.Ver).writer }
	drop := func(o *Op) bool { return set(o, Op{ID: o.ID, Kind: "upto", Call: o.Call}) }
	anew := func(o *Op, f func(*Op)) bool { // adds a changed copy
		twin := *o
		twin.ID, twin.Keys = o.ID+"x", slices.Clone(o.Keys)
		f(&twin)
		ops = append(ops, &twin)
		return true
	}
	frozen := func(from, to int64) bool {
		return set(&extra, []event{{T: from, What: "frozen"}, {T: to, What: "thawing"}})
	}
	mode := func(name string, more ...event) bool {
		return set(&extra, append([]event{{What: "config", Mode: name, Shards: base.shards, Retention: base.retention}}, more...))
	}
	raised := inf
	if i := slices.IndexFunc(events, func(e event) bool { return e.What == "raising" }); i >= 0 {
		raised = events[i].T
	}
	lies := []struct {
		rule string
		do   func(o *Op, k *Key) bool
	}{
		{"a stale read", func(o *Op, k *Key) bool {
			if o.Kind != "read" || !hot(k) || state(k, k.Ver-1) == nil || state(k, k.Ver).known > o.Call || k.Name[0] != 'a' {
				return false
			}
			k.Ver, k.Val = k.Ver-1, state(k, k.Ver-1).val
			return true
		}},
		{"no one order fits", func(o *Op, k *Key) bool { // a read that sees half a transfer
			if !o.applied() || len(o.Keys) < 2 || k.Act != "add" || o.Keys[1].Act != "add" || !hot(k) || state(k, k.Ver-1) == nil {
				return false
			}
			other := o.Keys[1]
			half := []Key{{Name: k.Name, Seen: true, Ver: k.Ver - 1, Val: state(k, k.Ver-1).val}, {Name: other.Name, Seen: true, Ver: other.Ver, Val: other.Val}}
			return anew(o, func(t *Op) {
				*t = Op{ID: t.ID, Client: o.Client, Kind: "read", Call: o.Call, Got: o.Got, Err: "ok", Keys: half}
			})
		}},
		{"no one order fits", func(o *Op, k *Key) bool { // a read that sees a fee without its payment, which is in a lower shard
			i := slices.IndexFunc(o.Keys, func(fee Key) bool {
				return strings.HasPrefix(fee.Name, feePrefix) && shardOf(fee.Name, base.shards) > shardOf(k.Name, base.shards)
			})
			if !o.applied() || i < 0 || k.Act != "add" || state(k, k.Ver-1) == nil {
				return false
			}
			half := []Key{{Name: k.Name, Seen: true, Ver: k.Ver - 1, Val: state(k, k.Ver-1).val}, {Name: o.Keys[i].Name, Seen: true, Ver: o.Keys[i].Ver, Val: o.Keys[i].Val}}
			return anew(o, func(t *Op) {
				*t = Op{ID: t.ID, Client: o.Client, Kind: "read", Call: o.Call, Got: o.Got, Err: "ok", Keys: half}
			})
		}},
		{"one version, two values", func(o *Op, k *Key) bool { return o.Kind == "read" && hot(k) && set(&k.Val, "12345") }},
		{"never written", func(o *Op, k *Key) bool { return o.Kind == "read" && k.Seen && k.Ver == 0 && set(&k.Val, "v:forged") }},
		{"gives version 0", func(o *Op, k *Key) bool {
			return o.Kind == "read" && k.Seen && k.Name[0] == 'n' && set(&k.Shown, new(uint64(0)))
		}},
		{"has risen", func(o *Op, k *Key) bool {
			return o.Kind == "read" && k.Seen && k.Name[0] == 'n' && base.retention > 600*sec && set(&k.Shown, new(unwritten+7))
		}},
		{"a stale read", func(o *Op, k *Key) bool { // a written record comes back as unwritten
			return o.Kind == "read" && hot(k) && k.Name[0] == 'a' && state(k, k.Ver).known < o.Call && set(&k.Ver, 0) && set(&k.Val, none) && set(&k.Shown, new(unwritten))
		}},
		{"refused although", func(o *Op, k *Key) bool { // on the unwritten version that the record has
			return o.applied() && k.Pin != 0 && k.Name[0] == 'n' && set(&o.Err, "condition") && set(&o.How, "refused") && set(&k.Shown, new(k.Pin))
		}},
		{"condition was ignored", func(o *Op, k *Key) bool { // on an unwritten version that it never had
			return o.applied() && k.Name[0] == 'n' && set(&k.IfVer, new(unwritten+1<<40)) && set(&k.Pin, 0)
		}},
		{"two writers", func(o *Op, k *Key) bool {
			return committed(o) && hot(k) && k.writes() && state(k, k.Ver).writer != nil && set(&k.Ver, k.Ver-1)
		}},
		{"acknowledged write is lost", func(o *Op, k *Key) bool {
			return committed(o) && k.writes() && k.Ver+1 == base.records[k.Name].final && swept(k.Name, func(s *Key) { s.Ver, s.Val = k.Ver, k.Val })
		}},
		{"a failed call wrote", func(o *Op, _ *Key) bool { return committed(o) && o.Marker != "" && set(&o.EndErr, "lost") }},
		{"half a commit", func(o *Op, k *Key) bool {
			if !committed(o) || o.Marker == "" || k.Act != "add" || !hot(k) {
				return false
			}
			for _, p := range ops {
				if oneOf(p.Kind, "commit stream") && len(p.Keys) > 1 {
					p.Keys = slices.DeleteFunc(p.Keys, func(k Key) bool { return k.Name == o.Marker })
				}
			}
			return set(&o.EndErr, "unknown") && swept(o.Marker, func(s *Key) { s.Ver, s.Val = 0, none })
		}},
		{"versions and writes do not match", func(_ *Op, k *Key) bool { return k.Name[0] == 'a' && swept(k.Name, func(s *Key) { s.Ver += 50 }) }},
		{"does not add up", func(o *Op, k *Key) bool {
			return committed(o) && k.Act == "add" && k.Name[0] == 'a' && set(&k.Amount, k.Amount+1)
		}},
		{"one token twice", func(o *Op, k *Key) bool {
			i := slices.IndexFunc(base.records[k.Name].uses, func(u use) bool { return u.k.HasToken && u.ID != o.ID })
			return k.HasToken && i >= 0 && set(&k.Token, base.records[k.Name].uses[i].k.Token)
		}},
		{"lower token", func(_ *Op, k *Key) bool { return k.HasToken && hot(k) && set(&k.Token, 0) }},
		{"tickets' order", func(_ *Op, k *Key) bool { return k.HasToken && hot(k) && set(&k.Token, k.Token+1<<30) }},
		{"conflicting grants", func(o *Op, k *Key) bool {
			return committed(o) && hot(k) && k.Exclusive && set(&o.Valid, inf) && set(&o.End, inf) && set(&o.Client, "x")
		}},
		{"holder's margin", func(o *Op, k *Key) bool {
			return committed(o) && hot(k) && k.Exclusive && set(&o.Until, inf) && set(&o.End, 0) && set(&o.Client, "x")
		}},
		{"success after Lost", func(o *Op, _ *Key) bool { return committed(o) && set(&o.LostAt, o.End) }},
		{"condition was ignored", func(o *Op, k *Key) bool { return o.applied() && k.Act == "add" && set(&k.IfVer, new(k.Ver+3)) }},
		{"refused although", func(o *Op, k *Key) bool {
			return o.How == "refused" && k.Seen && k.Act != "add" && set(&k.IfExists, false) && set(&k.IfVer, nil)
		}},
		{"a job ran twice", func(o *Op, _ *Key) bool {
			return o.applied() && o.Once != "" && o.Marker != "" && swept(o.Marker, func(s *Key) { s.Ver = 2 })
		}},
		{"two deliveries", func(o *Op, _ *Key) bool {
			return o.Kind == "apply" && o.Err == "already" && wonBy(base, o) && set(&o.Err, "ok")
		}},
		{"two fates", func(o *Op, _ *Key) bool {
			return o.Kind == "apply" && o.Err == "condition" && o.Once != "" && o.How == "" && wonBy(base, o) && set(&o.Err, "already")
		}},
		{"two fates", func(o *Op, _ *Key) bool { return o.Err == "already" && wonBy(base, o) && set(&o.Err, "reused") }},
		{"a list is wrong", func(o *Op, _ *Key) bool {
			return o.Kind == "list" && o.Prefix == "n/" && o.Err == "ok" && set(&o.Names, []string{"n/0/{t0}"})
		}},
		{"a list is wrong", func(o *Op, _ *Key) bool {
			return o.Kind == "list" && o.Client == "sweep" && set(&o.Names, o.Names[50:])
		}},
		{"list is out of order", func(o *Op, _ *Key) bool { return len(o.Names) > 1 && set(&o.Names[0], o.Names[1]) }},
		{"Get gave a value", func(o *Op, k *Key) bool {
			return o.Kind == "get" && o.Err == "ok" && k.Name[0] == 'n' && set(&k.Val, strconv.Itoa(7))
		}},
		{"error without its cause", func(o *Op, _ *Key) bool {
			return o.Kind == "read" && o.Deadline == 0 && o.Err == "ok" && set(&o.Err, "ctx")
		}},
		{"gave up too soon", func(o *Op, _ *Key) bool {
			return o.Kind == "read" && !base.behindAgents(o) && o.Deadline > o.Got+sec && o.Err == "ok" && set(&o.Err, "unavailable")
		}},
		{"without a quorum", func(o *Op, _ *Key) bool {
			return o.applied() && set(&extra, []event{{T: o.Call - 1, What: "noquorum"}, {T: o.Got + 1, What: "quorum"}})
		}},
		{"lost its place", func(o *Op, k *Key) bool {
			return o.holds() && !base.across(o) && !base.behindAgents(o) && k.Exclusive && !base.wasPaused(o, o.Call-4*sec, o.Call) &&
				slices.ContainsFunc(base.records[k.Name].uses, func(u use) bool { return u.k.HasToken && u.k.Token < k.Token && u.Call > o.Call-sec }) &&
				slices.ContainsFunc(base.ops, func(p *Op) bool {
					return p.Client == o.Client && p.applied() && p.Call > o.Call-3*sec && p.Got < o.Call-sec && slices.Equal(base.shardsOf(p), base.shardsOf(o))
				}) && set(&o.Deadline, 0) && set(&o.Call, o.Call-4*sec)
		}},
		{"a wrong sum", func(o *Op, k *Key) bool { return o.applied() && k.Act == "add" && hot(k) && set(&k.Amount, k.Amount+1) }},
		{"left another value", func(o *Op, k *Key) bool { return o.applied() && k.Act == "del" && set(&k.Val, "5") }},
		{"one write at two versions", func(o *Op, k *Key) bool {
			return committed(o) && k.Name[0] == 'r' && hot(k) && strings.HasPrefix(k.Sent, "v:") && swept(k.Name, func(s *Key) { s.Ver, s.Val = s.Ver+1, k.Sent })
		}},
		{"NextVersion", func(o *Op, k *Key) bool { return o.holds() && k.Exclusive && hot(k) && set(&k.Next, k.Ver+2) }},
		{"came back", func(o *Op, _ *Key) bool { return o.holds() && set(&o.Msg, "REVIVED") }},
		{"past MaxHold", func(o *Op, _ *Key) bool { return committed(o) && o.End > o.Got+1 && set(&o.MaxHold, 1) }},
		{"busy after its own release", func(o *Op, k *Key) bool {
			return o.Kind == "try" && k.Name[0] == 'p' && !base.across(o) && set(&o.Err, "busy")
		}},
		{"outlives its context", func(o *Op, _ *Key) bool {
			return o.Err == "ctx" && o.Kind == "read" && !o.Wrapped && !base.wasPaused(o, o.Call, o.Got+2*sec) && set(&o.Got, o.Got+2*sec)
		}},
		{"outlives Close", func(o *Op, _ *Key) bool {
			return o.Err == "closed" && o.Kind == "read" && !base.wasPaused(o, o.Call, o.Got+4*sec) && set(&o.Got, o.Got+4*sec)
		}},
		{"Open", func(o *Op, _ *Key) bool {
			return anew(o, func(t *Op) { *t = Op{ID: t.ID, Kind: "open", Call: o.Call, Err: "other"} })
		}},
		{"ended context in an outage", func(o *Op, _ *Key) bool {
			return o.Kind == "read" && o.Err == "ctx" && !base.wasPaused(o, o.Call, o.Got) && set(&o.Deadline, o.Call+3*sec) && set(&extra, []event{{T: o.Call - 1, What: "noquorum"}, {T: o.Got + 1, What: "quorum"}})
		}},
		{"does not give up", func(o *Op, _ *Key) bool {
			return o.Kind == "read" && o.Deadline == 0 && o.Got != 0 && set(&o.ID, "x-1") && set(&o.Got, o.Call+40*sec) && set(&extra, []event{{T: o.Call - 1, What: "noquorum"}, {T: inf, What: "quorum"}})
		}},
		{"should be hidden", func(o *Op, _ *Key) bool {
			return o.Kind == "read" && o.Deadline == 0 && o.MaxHold == 0 && o.Err == "ok" && set(&o.Client, "x") && set(&o.ID, "x-1") && set(&o.Err, "lost") && mode("calm")
		}},
		{"TryAcquire waited", func(o *Op, _ *Key) bool {
			return o.Kind == "try" && !o.Wrapped && o.Err == "ok" && set(&o.Call, o.Call-sec) && mode("calm")
		}},
		{"a delay record", func(_ *Op, _ *Key) bool { return mode("calm", event{What: "evidence", Who: "delay"}) }},
		{"a long gap", func(o *Op, _ *Key) bool {
			for _, p := range ops {
				if p.Kind != "commit" && p.Got > o.Call && p.Got < o.Call+4*sec {
					p.Got = o.Call + 4*sec
				}
			}
			return mode("calm", event{T: o.Call, What: "fault"}, event{T: o.Call + 4*sec, What: "over"})
		}},
		{"a dead holder stays", func(o *Op, k *Key) bool {
			uses := base.records[k.Name].uses
			i := slices.IndexFunc(uses, func(u use) bool { return u.holds() && u.k.Exclusive && u.Valid != 0 && u.k.Token+1 == k.Token })
			if i < 0 || !o.holds() || !k.Exclusive || o.Valid == 0 || len(o.Keys) > 1 || o.Once != "" || !set(&o.ID, "x-1") {
				return false
			}
			dead := ops[slices.IndexFunc(ops, func(p *Op) bool { return p.ID == uses[i].ID })]
			dead.Client, dead.End, dead.Valid, dead.Until, o.Call = "x", 0, o.Got-60*sec, 0, o.Call-3*sec
			return mode("clients")
		}},

		// Deletes.
		{"a stale read", func(o *Op, k *Key) bool { // a deleted value comes back
			if o.Kind != "read" || !hot(k) || k.Val != none || state(k, k.Ver-1) == nil || state(k, k.Ver).known > o.Call {
				return false
			}
			k.Ver, k.Val = k.Ver-1, state(k, k.Ver-1).val
			return true
		}},
		{"not forgotten", func(o *Op, k *Key) bool {
			return o.Kind == "read" && hot(k) && k.Val == none && o.Got-o.Call < 100*ms && writer(k) != nil && o.Got-writer(k).Call < sec && set(&k.Ver, 0)
		}},

		// Jobs.
		{"two fates", func(o *Op, _ *Key) bool {
			return o.Kind == "calloff" && o.Err == "already" && set(&o.Err, "ok")
		}},
		{"two fates", func(o *Op, _ *Key) bool { return o.Err == "already" && wonBy(base, o) && set(&o.Err, "calledoff") }},
		{"nobody gave it", func(o *Op, _ *Key) bool {
			return o.Kind == "apply" && o.Err == "already" && set(&o.Err, "failed")
		}},
		{"called done and is not saved", func(o *Op, _ *Key) bool {
			return o.Kind == "apply" && o.Err == "calledoff" && set(&o.Once, "other") && set(&o.Date, 1) && set(&o.Err, "already")
		}},
		{"granted again", func(o *Op, _ *Key) bool {
			return o.applied() && o.Date != 0 && anew(o, func(t *Op) { t.Call, t.Got = o.Got+1, o.Got+2 })
		}},
		{"goes on after ErrTooOld", func(o *Op, _ *Key) bool {
			return o.applied() && o.Date != 0 && anew(o, func(t *Op) { t.Call, t.Got, t.Err, t.Keys = o.Call-2, o.Call-1, "tooold", nil })
		}},
		{"error without its cause", func(o *Op, _ *Key) bool { // too old within the retention
			return o.Err == "already" && o.Date != 0 && o.Got-o.Date < sec && set(&o.Err, "tooold")
		}},
		{"a failed call wrote", func(o *Op, _ *Key) bool { return committed(o) && o.Marker != "" && set(&o.How, "markfailed") }},

		// Update's runs.
		{"one version, two values", func(o *Op, k *Key) bool { // a success that rests on a false receipt
			return once(o) && o.How == "commit" && hot(k) && set(&k.Val, "12345")
		}},
		{"a stale read", func(o *Op, k *Key) bool { // an error that rests on an old value
			if !once(o) || o.How == "commit" || !hot(k) || state(k, k.Ver-1) == nil || state(k, k.Ver).known > o.Call {
				return false
			}
			k.Ver, k.Val = k.Ver-1, state(k, k.Ver-1).val
			return true
		}},
		{"a failed call wrote", func(o *Op, _ *Key) bool { // a dropped run is saved
			return once(o) && o.How == "commit" && o.Marker != "" && o.Once == "" && anew(o, func(t *Op) { t.Nth, t.Keys, t.Marker = 2, nil, "" })
		}},
		{"not that of its last run", func(o *Op, _ *Key) bool { return once(o) && o.How == "commit" && set(&o.How, "fail") }},
		{"more than 11 runs", func(o *Op, _ *Key) bool {
			for i := 0; early(o) && i < 11; i++ {
				anew(o, func(t *Op) { t.ID, t.Nth, t.Keys = t.ID+strconv.Itoa(i), 2+i, nil })
			}
			return early(o)
		}},
		{"value that nobody sent", func(o *Op, _ *Key) bool {
			return early(o) && anew(o, func(t *Op) { t.Nth, t.How, t.Keys[0].Val = 0, "fail", "v:forged" })
		}},

		{"one version, two values", func(o *Op, k *Key) bool { // a client that does not commit early runs on a receipt
			return once(o) && !early(o) && hot(k) && anew(o, func(t *Op) { t.Nth, t.How, t.Keys[0].Val = 0, "fail", "12345" })
		}},

		// Agents, and other languages.
		{"a failed call wrote", func(o *Op, _ *Key) bool { // a saved write is denied
			return base.behindAgents(o) && o.applied() && o.Marker != "" && o.Once == "" && set(&o.Err, "unavailable") && set(&o.Keys, unseen(o.Keys))
		}},
		{"nobody gave it", func(o *Op, _ *Key) bool { // "already paid", of a job that is not
			return base.behindAgents(o) && !o.Wrapped && o.Err == "calledoff" && set(&o.Once, "other") && set(&o.Err, "already")
		}},
		{"honest agent is reported", func(o *Op, _ *Key) bool {
			return !base.staged("lies") && set(&extra, []event{{What: "report", Who: o.ID}})
		}},
		{"not what was sent", func(o *Op, k *Key) bool { // by a key that is no agent's
			return long(o) && o.Names == nil && writer(k) != nil && base.behindAgents(writer(k)) && set(&o.Msg, "00")
		}},
		{"Get gave a value", func(o *Op, k *Key) bool { return o.Err == "saved" && k.Name[0] == 'n' && set(&k.Val, "7") }},
		{"does not add up", func(o *Op, k *Key) bool {
			return o.Err == "saved" && o.Once == "" && k.Act == "add" && k.Name[0] == 'a' && set(&k.Amount, k.Amount+1)
		}},

		{"a stale read", func(o *Op, k *Key) bool {
			return o.Kind == "peek" && hot(k) && state(k, k.Ver-1) != nil && state(k, k.Ver).known < o.Call && set(&k.Val, state(k, k.Ver-1).val) && set(&k.Ver, k.Ver-1)
		}},
		{"batch runs out of order", func(o *Op, _ *Key) bool { // a batch's first job runs last
			if !o.inBatch() {
				return false
			}
			last := &o.Keys[len(o.Keys)-1]
			return o.applied() && last.Ver == 1 && base.records[last.Name].final > 1 && set(&last.Ver, 1000)
		}},

		{"a watch repeats", func(o *Op, k *Key) bool {
			return o.Kind == "watch" && o.Parent != "" && set(k, base.byID[o.Parent].Keys[0])
		}},

		{"a stale read", func(o *Op, k *Key) bool { // a watch ends on an old value
			return o.Kind == "watch" && o.Parent == "" && hot(k) && state(k, k.Ver-1) != nil && state(k, k.Ver).known < o.Call && set(&k.Val, state(k, k.Ver-1).val) && set(&k.Ver, k.Ver-1)
		}},
		{"one version, two values", func(o *Op, k *Key) bool { return o.Kind == "watch" && hot(k) && set(&k.Val, "12345") }},

		// Large jobs.
		{"acknowledged write is lost", func(o *Op, _ *Key) bool { // one write of hundreds
			if len(o.Keys) <= 256 || !o.applied() && !committed(o) {
				return false
			}
			i := slices.IndexFunc(o.Keys, func(k Key) bool { return k.Act == "add" && base.records[k.Name].final == 1 })
			return i >= 0 && swept(o.Keys[i].Name, func(s *Key) { s.Ver, s.Val = 0, none })
		}},
		{"a wrong sum", func(o *Op, _ *Key) bool { // in one of its last records
			i := len(o.Keys) - 2 // the marker follows
			return o.applied() && i > 256 && o.Keys[i].Act == "add" && state(&o.Keys[i], o.Keys[i].Ver-1) != nil && set(&o.Keys[i].Amount, o.Keys[i].Amount+1)
		}},

		// Upgrades.
		{"error without its cause", func(o *Op, _ *Key) bool { // a program that knows the new rules is shut out
			return o.Kind == "read" && o.Err == "ok" && o.Call > raised && !base.mayBeDenied(o, o.Got) && set(&o.Err, "denied")
		}},
		{"a stale read", func(o *Op, k *Key) bool { // the rise of the rules undoes the last write before it
			if o.Kind != "read" || o.Call < raised || !k.Seen || k.Ver == 0 || k.Name[0] != 'a' || state(k, k.Ver-1) == nil || state(k, k.Ver).known > raised {
				return false
			}
			return set(&k.Val, state(k, k.Ver-1).val) && set(&k.Ver, k.Ver-1)
		}},

		// A confined member of the book.
		{"rights are not kept to", func(o *Op, _ *Key) bool { return o.Kind == "question" && o.Err == "denied" && set(&o.Err, "ok") }},
		{"rights are not kept to", func(o *Op, _ *Key) bool { return o.Kind == "question" && o.Err == "ok" && set(&o.Err, "denied") }},
		{"not its own", func(o *Op, _ *Key) bool { // within a proof
			return o.Kind == "question" && set(&o.Names, leaks([]byte(base64.StdEncoding.EncodeToString([]byte("\x00r/7/{t1}"+strings.Repeat("\x00", 32))))))
		}},
		{"not what was sent", func(o *Op, k *Key) bool { // another's id on its own line
			return o.Kind == "commit" && base.byID[o.Client].How == "member" && o.Names == nil && !o.Partial && writer(k) != nil && writer(k).Once != "" && set(&o.Names, []string{writer(k).Once})
		}},

		// Freezes.
		{"frozen cluster serves", func(o *Op, _ *Key) bool { return o.applied() && frozen(o.Call-1, o.Got+1) }},
		{"frozen cluster serves", func(o *Op, _ *Key) bool { return o.holds() && o.Valid > o.Got+ms && frozen(o.Valid-2, o.Valid-1) }},
		{"error without its cause", func(o *Op, _ *Key) bool {
			return o.Kind == "read" && o.Err == "ok" && !slices.ContainsFunc(base.spans("freezing", "thawed"), func(f span) bool { return f.from < o.Got && o.Call < f.to }) && set(&o.Err, "frozen")
		}},

		// The feed.
		{"repeats or goes back", func(o *Op, _ *Key) bool { return long(o) && anew(o, func(t *Op) { t.Call++ }) }},
		{"repeats or goes back", func(o *Op, k *Key) bool {
			return long(o) && k.Name[0] == 'a' && k.Ver+5 < base.records[k.Name].final && set(&o.Call, inf/2)
		}},
		{"skips a write", func(o *Op, k *Key) bool {
			return long(o) && k.Ver > 5 && k.Ver+5 < base.records[k.Name].final && drop(o)
		}},
		{"misses an acknowledged", func(o *Op, k *Key) bool {
			return long(o) && k.Name[0] == 'p' && writer(k) != nil && base.acked(writer(k)) != inf && drop(o)
		}},
		{"misses an acknowledged", func(o *Op, _ *Key) bool { // UntilNow ends too soon
			return o.Kind == "upto" && base.byID[o.Client].How == "again" && set(&o.Nth, o.Nth-100)
		}},
		{"part of a commit", func(o *Op, k *Key) bool {
			return long(o) && len(o.Keys) > 1 && writer(k) != nil && writer(&o.Keys[1]) != nil && set(&o.Keys, o.Keys[1:])
		}},
		{"mixes two commits", func(o *Op, k *Key) bool {
			return long(o) && len(o.Keys) > 1 && k.Ver > 1 && writer(&o.Keys[1]) != nil && state(k, k.Ver-1).writer != nil && set(&k.Ver, k.Ver-1)
		}},
		{"not what was sent", func(o *Op, k *Key) bool { return long(o) && o.Names != nil && writer(k) != nil && set(&o.Names, nil) }},
		{"not what was sent", func(o *Op, k *Key) bool { return long(o) && o.Names == nil && writer(k) != nil && set(&o.Msg, "00") }},
		{"one version, two values", func(o *Op, k *Key) bool { return long(o) && k.Ver > 1 && set(&k.Old, "12345") }},
		{"nobody made", func(o *Op, _ *Key) bool {
			return long(o) && set(&o.Keys, []Key{{Name: "n/0/{t0}", Ver: 1, Val: "1", Old: none}})
		}},
		{"strange name", func(o *Op, k *Key) bool { return long(o) && len(o.Keys) > 1 && set(k, o.Keys[1]) }},
		{"before its cursor", func(o *Op, _ *Key) bool {
			return o.Kind == "stream" && o.How == "short" && slices.ContainsFunc(base.commits, func(c *Op) bool { return c.Client == o.ID && c.Nth > 20 }) && set(&o.Call, o.Call+60*sec)
		}},
		{"export has half", func(o *Op, _ *Key) bool {
			for i := range o.Keys {
				if k := &o.Keys[i]; o.Kind == "stream" && writer(k) != nil && state(k, k.Ver-1) != nil && slices.ContainsFunc(o.Keys[i+1:], func(m Key) bool { return writer(&m) == writer(k) }) {
					k.Ver, k.Val = k.Ver-1, state(k, k.Ver-1).val
					return true
				}
			}
			return false
		}},
		{"a stale read", func(o *Op, _ *Key) bool { return o.Kind == "stream" && o.How == "past" && later(o, sec) }},
		{"has a later write", func(o *Op, _ *Key) bool { return o.Kind == "stream" && o.How == "past" && later(o, -sec) }},
		{"a statement and an export differ", func(o *Op, _ *Key) bool { // it lacks its last line
			s := base.byID[o.Client]
			isLast := func() bool {
				return !slices.ContainsFunc(base.commits, func(c *Op) bool { return c.Client == o.Client && c.Nth > o.Nth })
			}
			return o.Kind == "commit" && s.Parent != "" && o.Nth > 1 && o.Keys[0].Val != none && isLast() && drop(o)
		}},
		{"two fates", func(o *Op, _ *Key) bool { return o.Ending == "done" && set(&o.Ending, "called off") }},
		{"lacks a job's ending", func(o *Op, _ *Key) bool { return o.Ending == "done" && set(&o.Ending, "") }},
		{"gap in the feed", func(o *Op, _ *Key) bool {
			return anew(o, func(t *Op) { *t = Op{ID: t.ID, Kind: "broke", Call: o.Call, Err: "gap"} })
		}},
		{"feed ends with an error", func(o *Op, _ *Key) bool {
			return anew(o, func(t *Op) { *t = Op{ID: t.ID, Kind: "broke", Call: o.Call, Err: "invalid"} })
		}},
		{"convicted", func(_ *Op, _ *Key) bool { return set(&extra, []event{{What: "evidence", Who: "finding"}}) }},
	}
	failures := func(c *checker, rule string) (n int) {
		for name, list := range c.found {
			if strings.Contains(name, rule) {
				n += len(list)
			}
		}
		return n
	}
	verdicts, turns := make([]string, len(lies)), make(chan int, 4)
	var checks sync.WaitGroup
	for i, lie := range lies {
		turns <- 1
		ops, extra = clone(saved), nil
		told := slices.ContainsFunc(slices.Concat(ops[len(ops)/3:], ops[:len(ops)/3]), func(o *Op) bool {
			if len(o.Keys) == 0 {
				return slices.Contains([]string{"list", "calloff", "upto", "stream", "ending", "question"}, o.Kind) && lie.do(o, &Key{Name: "n/0/{t0}"})
			}
			return lie.do(o, &o.Keys[0])
		})
		ops, events := ops, slices.Concat(events, extra)
		checks.Go(func() {
			slices.SortStableFunc(ops, func(a, b *Op) int { return int(a.Call - b.Call) })
			if verdicts[i] = "caught"; !told {
				verdicts[i] = "no call in this record fits"
			} else if failures(check(ops, events), lie.rule) <= failures(base, lie.rule) {
				verdicts[i] = "MISSED"
			}
			<-turns
		})
	}
	checks.Wait()
	missed, untold := 0, 0
	for i, verdict := range verdicts {
		fmt.Printf("falsified for %q: %s\n", lies[i].rule, verdict)
		if verdict == "MISSED" {
			missed++
		} else if verdict != "caught" {
			untold++
		}
	}
	fmt.Printf("falsify: of %d lies %d were caught, %d missed, and %d did not fit this record\n", len(lies), len(lies)-missed-untold, missed, untold)
	return min(missed, 1)
}

func clone(ops []*Op) (twins []*Op) {
	for _, o := range ops {
		twin := *o
		twin.Keys, twin.Names = slices.Clone(o.Keys), slices.Clone(o.Names)
		twins = append(twins, &twin)
	}
	return twins
}

// later moves the moment of which a call claims to be.
func later(o *Op, by int64) bool { return set(&o.Call, o.Call+by) && set(&o.Got, o.Got+by) }

func unseen(keys []Key) []Key {
	for i := range keys {
		keys[i].Seen, keys[i].HasToken = false, false
	}
	return keys
}

func set[T any](p *T, v T) bool { *p = v; return true }

// wonBy reports whether another delivery of the same job was told that it ran.
func wonBy(c *checker, o *Op) bool {
	return o.Marker != "" && slices.ContainsFunc(c.records[o.Marker].uses, func(u use) bool { return u.Variant == o.Variant && (u.applied() || u.How == "refused") })
}
