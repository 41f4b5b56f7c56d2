package main

import (
	"cmp"
	"fmt"
	"slices"
)

// skew is how far two machines' clocks may differ, in microseconds.
const skew = 100_000

type held struct {
	*Job
	*Claim
}

// latest keeps, for each machine, the job with the highest of some time.
type latest [8]struct {
	at  int64
	job *Job
}

func (l *latest) note(j *Job, at int64) {
	if at > l[j.Machine].at {
		l[j.Machine].at, l[j.Machine].job = at, j
	}
}

// after returns a job whose time is surely later than j's time at.
func (l *latest) after(j *Job, at int64) *Job {
	for machine, e := range l {
		if machine == j.Machine && e.at > at || e.at > at+skew {
			return e.job
		}
	}
	return nil
}

func byRecord(jobs []*Job) [][]held {
	all := make([][]held, records)
	for _, j := range jobs {
		for i := range j.Claims {
			if c := &j.Claims[i]; j.Granted != 0 {
				all[c.Record] = append(all[c.Record], held{j, c})
			}
		}
	}
	for _, grants := range all {
		slices.SortFunc(grants, func(a, b held) int { return cmp.Compare(a.Token, b.Token) })
	}
	return all
}

// check returns the violations by rule. Whoever writes has first read, and
// everything is read at the end, so a write is saved exactly if some grant shows it.
func check(jobs []*Job, outages [][2]int64) map[string][]string {
	found := map[string][]string{}
	bad := func(rule string, what ...any) { found[rule] = append(found[rule], fmt.Sprintf("%+v", what)) }
	shown := map[uint64]int{}
	var ended latest
	for _, j := range jobs {
		if !j.Final {
			ended.note(j, j.Ended)
		}
	}
	var money int64
	for record, grants := range byRecord(jobs) {
		seen := map[uint64]bool{}
		for _, g := range grants {
			seen[g.Writer] = true
		}
		var want Claim
		var writers, all, sent latest
		for i, g := range grants {
			if i > 0 && grants[i-1].Token == g.Token {
				bad("P3 token given twice", *grants[i-1].Job, *g.Job)
			}
			if g.Writer != want.Writer || g.Version != want.Version || g.Balance != want.Balance {
				bad("P2 not the last saved value", record, want, *g.Job)
			}
			if g.Wrote && seen[g.ID] {
				want = Claim{Writer: g.ID, Version: want.Version + 1, Balance: g.New}
				shown[g.ID]++
			}
			conflicting := &writers
			if g.Exclusive {
				conflicting = &all
			}
			if earlier := conflicting.after(g.Job, g.Granted); earlier != nil && g.Valid >= earlier.Granted {
				bad("P1 two holders", record, *earlier, *g.Job)
			} else if earlier != nil {
				bad("P3 granted before an earlier ticket", record, *earlier, *g.Job)
			}
			if earlier := sent.after(g.Job, g.Granted); earlier != nil {
				bad("P3 ticket before one already granted", record, *earlier, *g.Job)
			}
			sent.note(g.Job, g.Sent)
			if all.note(g.Job, g.Valid); g.Exclusive {
				writers.note(g.Job, g.Valid)
			}
		}
		if len(grants) == 0 || !grants[len(grants)-1].Final || ended.after(grants[len(grants)-1].Job, grants[len(grants)-1].Sent) != nil {
			bad("not read back at the end", record)
		} else {
			money += grants[len(grants)-1].Balance
		}
	}
	if money != 0 {
		bad("P6 money not conserved", money)
	}
	once := map[int]bool{}
	for _, j := range jobs {
		wrote := 0
		for _, c := range j.Claims {
			if c.Wrote {
				wrote++
			}
		}
		saved := shown[j.ID]
		if saved != 0 && saved != wrote {
			bad("P6 half saved", *j)
		}
		if j.Outcome == Acked && saved != wrote {
			bad("P2 acknowledged write lost", *j)
		}
		if j.Outcome == Failed && saved != 0 {
			bad("P6 failed write saved", *j)
		}
		if saved != 0 && j.Once != 0 {
			if once[j.Once] {
				bad("P6 id saved twice", *j)
			}
			once[j.Once] = true
		}
		for _, o := range outages {
			slack := int64(min(j.Machine, 1)) * skew
			inside := func(from, to int64) bool { return from > o[0]+slack && to < o[1]-slack }
			if j.Granted != 0 && inside(j.Sent, j.Granted) || j.Outcome == Acked && inside(j.Committing, j.Ended) || j.Outcome == Already && inside(j.Sent, j.Ended) {
				bad("P5 answer without a quorum", o, *j)
			}
		}
	}
	for _, j := range jobs {
		if j.Outcome == Already && !once[j.Once] {
			bad("P6 id refused but never saved", *j)
		}
	}
	return found
}

func report(jobs []*Job, outages [][2]int64) bool {
	var grants []int64
	outcomes, errs, tried := map[Outcome]int{}, map[string]int{}, 0
	for _, j := range jobs {
		if outcomes[j.Outcome]++; j.Err != "" {
			errs[j.Err]++
		}
		if j.Granted != 0 && !j.Final {
			grants = append(grants, j.Granted)
		}
		if slices.ContainsFunc(outages, func(o [2]int64) bool { return j.Sent > o[0] && j.Sent < o[1] }) {
			tried++
		}
	}
	slices.Sort(grants)
	var longest int64
	var gaps []string
	for i := 1; i < len(grants); i++ {
		gap := grants[i] - grants[i-1]
		if longest = max(longest, gap); gap > 400_000 {
			gaps = append(gaps, fmt.Sprintf("%.1f+%.2fs", float64(grants[i-1]%1e9)/1e6, float64(gap)/1e6))
		}
	}
	found, violations := check(jobs, outages), 0
	for rule, cases := range found {
		violations += len(cases)
		fmt.Println("VIOLATION", rule, len(cases), cases[0])
	}
	fmt.Printf("violations=%d grants=%d acked=%d unknown=%d failed=%d outages=%d sent_in_outages=%d longest_gap_ms=%d\n",
		violations, len(grants), outcomes[Acked], outcomes[Unknown], outcomes[Failed], len(outages), tried, longest/1000)
	fmt.Println("gaps", gaps, "errors", errs)
	return violations == 0
}
