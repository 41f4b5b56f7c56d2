package history

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sync"
)

// Rule names one check, after the promise that it holds.
type Rule string

// The rules.
const (
	Conflict     Rule = "P1 conflicting grants"
	LostWrite    Rule = "P2 acknowledged write lost"
	StaleRead    Rule = "P2 stale read"
	FalseValue   Rule = "P2 value never saved"
	OutOfOrder   Rule = "P3 grant out of order"
	NoQuorum     Rule = "P5 answer without a quorum"
	Torn         Rule = "P6 transfer half saved"
	Phantom      Rule = "P6 failed transfer saved"
	Repeated     Rule = "P6 job not once only"
	Unbalanced   Rule = "P6 money not conserved"
	WrongFloor   Rule = "P6 floor misjudged"
	OutOfTurn    Rule = "P6 job of a batch out of turn"
	Framed       Rule = "P7 honest coordinator convicted"
	Unverifiable Rule = "record could not be checked"
)

// Violation is one broken promise.
type Violation struct {
	Rule    Rule     `json:"rule"`
	Detail  string   `json:"detail"`
	Records []uint32 `json:"records,omitempty"`
}

// MaxExamples bounds the violations of one rule that a Verdict describes.
const MaxExamples = 10

// Verdict is the result of Check.
type Verdict struct {
	Violations int
	Examples   []Violation
	// Of the commits with an unknown outcome, how many proved saved and not.
	UnknownSaved, UnknownDropped int
	Deletions                    int // that were saved
}

type checker struct {
	mu       sync.Mutex
	verdict  Verdict
	broken   map[Rule]int
	saved    map[*Job]int // how many of a job's writes are in their records' final histories
	unread   map[uint32]bool
	ids      map[uint64]deliveries
	deleters map[uint64]bool // by ID: whether any job read a value of theirs
	money    int64
	floors   bool // see History.VersionFloors
}

// Check tests every promise against h. It takes O(n log n) time, on all cores.
func Check(h *History) Verdict {
	c := &checker{broken: map[Rule]int{}, saved: map[*Job]int{}, unread: map[uint32]bool{}, ids: map[uint64]deliveries{}}
	c.floors = h.VersionFloors
	c.checkSumJobs(h.Jobs)
	c.findDeleters(h.Jobs)
	var wg sync.WaitGroup
	for _, part := range partition(h.Jobs, 4*runtime.GOMAXPROCS(0)) {
		wg.Go(func() { c.checkRecords(part) })
	}
	wg.Wait()
	c.checkTransfers(h.Jobs)
	c.checkOnce(h.Jobs)
	c.checkBatches(h.Jobs)
	c.checkOutages(h)
	for _, conviction := range h.Convictions {
		c.fail(Framed, nil, "%s", conviction)
	}
	slices.SortFunc(c.verdict.Examples, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Detail, b.Detail))
	})
	return c.verdict
}

// partition deals the grants into n parts, keeping each record's together.
func partition(jobs []Job, n int) [][]grant {
	parts := make([][]grant, n)
	for i := range jobs {
		job := &jobs[i]
		if job.Answer != Granted && !job.onSums() && job.End == Abandoned {
			continue
		}
		for k := range job.Locks {
			p := int(job.Locks[k].Record) % n
			parts[p] = append(parts[p], grant{job, &job.Locks[k]})
		}
	}
	return parts
}

func (c *checker) checkRecords(grants []grant) {
	slices.SortFunc(grants, func(a, b grant) int {
		if a.Record != b.Record {
			return cmp.Compare(a.Record, b.Record)
		}
		return cmp.Compare(a.Token, b.Token)
	})
	for len(grants) > 0 {
		n := 1
		for n < len(grants) && grants[n].Record == grants[0].Record {
			n++
		}
		byToken := grants[:n]
		grants = grants[n:]
		c.checkConflicts(byToken)
		c.checkPassing(byToken)
		c.checkOrder(byToken)
		if byToken[0].Sum {
			c.checkSumsFloor(byToken)
			c.checkSum(byToken)
		} else {
			c.checkValues(byToken)
		}
	}
}

func (c *checker) fail(rule Rule, records []uint32, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict.Violations++
	c.broken[rule]++
	if c.broken[rule] <= MaxExamples {
		c.verdict.Examples = append(c.verdict.Examples, Violation{rule, fmt.Sprintf(format, args...), records})
	}
}

func (g grant) record() []uint32 { return []uint32{g.Record} }

func (j *Job) records() []uint32 {
	records := make([]uint32, len(j.Locks))
	for i, l := range j.Locks {
		records[i] = l.Record
	}
	return records
}

// checkOutages looks only at calls that began inside an outage: an earlier one
// may have been certified in time and answered late.
func (c *checker) checkOutages(h *History) {
	for _, outage := range h.Outages {
		for i := range h.Jobs {
			j := &h.Jobs[i]
			if j.Answer == Granted && outage.covers(j.Sent, j.Answered) ||
				j.End == Committed && outage.covers(j.Ending, j.Ended) {
				c.fail(NoQuorum, j.records(), "%v, with no quorum from %v to %v", j, outage.From, outage.To)
			}
		}
	}
}
