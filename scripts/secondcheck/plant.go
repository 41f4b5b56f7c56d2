package main

import (
	"fmt"
	"maps"
	"slices"
)

// plant spoils a true record in one way at a time, and demands the rule that should notice.
func plant(fresh func() []*Job) bool {
	ok := len(check(fresh(), nil)) == 0
	var outages [][2]int64
	// a and b are acknowledged writers of one machine that follow each other on a record.
	for rule, spoil := range map[string]func(a, b held, jobs []*Job){
		"P1 two holders":                       func(a, b held, _ []*Job) { a.Valid, b.Valid = b.Granted+1, b.Granted+2 },
		"P2 not the last saved value":          func(a, b held, _ []*Job) { b.Version = a.Version },
		"P2 acknowledged write lost":           func(a, _ held, jobs []*Job) { unsave(a, jobs, true) },
		"P3 token given twice":                 func(a, b held, _ []*Job) { b.Token = a.Token },
		"P3 granted before an earlier ticket":  func(a, b held, _ []*Job) { a.Token, b.Token = b.Token, a.Token },
		"P3 ticket before one already granted": func(a, b held, _ []*Job) { a.Sent = b.Granted + 1 },
		"P5 answer without a quorum":           func(a, _ held, _ []*Job) { outages = [][2]int64{{a.Sent - 2*skew, a.Granted + 2*skew}} },
		"P6 half saved":                        func(a, _ held, jobs []*Job) { a.Outcome = Unknown; unsave(a, jobs, false) },
		"P6 failed write saved":                func(a, _ held, _ []*Job) { a.Outcome = Failed },
		"P6 id saved twice":                    func(a, b held, _ []*Job) { a.Once, b.Once = -1, -1 },
		"P6 id refused but never saved": func(_, _ held, jobs []*Job) {
			j := jobs[slices.IndexFunc(jobs, func(j *Job) bool { return j.Outcome == Already })]
			j.Once = -1
		},
		"P6 money not conserved": func(_, _ held, jobs []*Job) {
			jobs[slices.IndexFunc(jobs, func(j *Job) bool { return j.Final })].Claims[0].Balance++
		},
	} {
		jobs := fresh()
		a, b := neighbours(jobs)
		outages = nil
		spoil(a, b, jobs)
		found := check(jobs, outages)
		ok = ok && found[rule] != nil
		fmt.Printf("%-38s caught=%v %q\n", rule, found[rule] != nil, slices.Sorted(maps.Keys(found)))
	}
	return ok
}

func neighbours(jobs []*Job) (a, b held) {
	for _, grants := range byRecord(jobs) {
		for i := 1; i < len(grants); i++ {
			if a, b = grants[i-1], grants[i]; a.Wrote && b.Wrote && a.Outcome == Acked && b.Outcome == Acked && a.Machine == b.Machine {
				return a, b
			}
		}
	}
	panic("the record is too short")
}

// unsave makes those who read w's write read what was there before.
func unsave(w held, jobs []*Job, everywhere bool) {
	for _, j := range jobs {
		for i := range j.Claims {
			for _, before := range w.Claims {
				if c := &j.Claims[i]; c.Writer == w.ID && c.Record == before.Record && (everywhere || c.Record == w.Record) {
					c.Writer, c.Version, c.Balance = before.Writer, before.Version, before.Balance
				}
			}
		}
	}
}
