package drill

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/lab/drill/load"
)

const (
	reportFile = "report.json"
	jobsFile   = "jobs.jsonl"
)

// Report is the result of a drill.
type Report struct {
	// Held is true if no rule was broken, no waiter displaced, no target missed that is a count, and there were no Problems.
	Held     bool   `json:"held"`
	Seed     uint64 `json:"seed"`
	Scenario string `json:"scenario,omitempty"`
	Dir      string `json:"dir,omitempty"`

	Faults     int `json:"faults"`
	Violations int `json:"violations"`
	Service
	// DisplacedWaiters counts the waiters that lost their place in a scenario's queue.
	DisplacedWaiters int `json:"displaced_waiters"`
	// DoomedClients counts the clients that were killed or paused. Service leaves them out.
	DoomedClients  int `json:"doomed_clients"`
	UnknownSaved   int `json:"unknown_outcomes_saved"`
	UnknownDropped int `json:"unknown_outcomes_dropped"`
	Deletions      int `json:"deletions"`
	// Complaints counts findings and reports against coordinators. A fault can
	// earn an honest one those, but never a proof.
	Complaints int `json:"complaints"`

	// Unchecked lists the rules that this drill had no way to see broken.
	Unchecked []history.Rule `json:"unchecked,omitempty"`

	Examples []history.Violation `json:"examples,omitempty"`
	// Problems are failures to carry on: service that did not resume, a node that crashed.
	Problems []string `json:"problems,omitempty"`
	// Missed lists the targets that phases fell short of.
	Missed   []string       `json:"missed,omitempty"`
	Errors   map[string]int `json:"errors,omitempty"`
	Overload *Overload      `json:"overload,omitempty"`
	// BehindStutter is the share of jobs that succeeded in time behind a witness that stuttered.
	BehindStutter *float64 `json:"succeeded_behind_stutter,omitempty"`
	Phases        []Phase  `json:"phases,omitempty"`
	Events        []string `json:"events"`
	// NextClients is the report of the load that the next build has made in an upgrade.
	NextClients *Report `json:"next_clients,omitempty"`

	// lossless is set if no lock may be lost in the whole drill, and no call fail but those of a surge.
	lossless bool
}

// Service is what the workers got during some period. See history.Figures.
type Service struct {
	Seconds      float64 `json:"seconds"`
	Grants       int     `json:"grants"`
	Commits      int     `json:"commits"`
	FailedCalls  int     `json:"failed_calls"`
	LostLocks    int     `json:"lost_locks"`
	LongestGapMs float64 `json:"longest_gap_ms"`
	// LongestGapAt is when that gap began, in seconds on the clock of the events.
	LongestGapAt float64 `json:"longest_gap_at"`
}

// Phase is one stretch of a drill.
type Phase struct {
	Name string `json:"name"`
	Service
	TargetGapMs   float64 `json:"target_gap_ms,omitempty"`
	TargetSeconds float64 `json:"target_seconds,omitempty"`
	// P99Ms is of the wait for a shared lock on one of the many records.
	P99Ms float64 `json:"p99_ms"`
	// NormalAfter is the seconds from the phase's start until that was normal, or nil if it never was again. See history.Latencies.
	NormalAfter *float64 `json:"normal_after_seconds"`

	period history.Period
	// If watched is set, the gap is that record's. With alone, so are the other figures.
	watched uint32
	alone   bool
	// If clients is set, the gap is the longest of any one of the first so many clients.
	clients int
	// If watchedByEach is set too, only that record counts for their gaps.
	watchedByEach uint32
	// The clients that are spared may have no failed call and lose no lock.
	spared []int
	harmed int
}

func (p *Phase) measure(h *history.History, reads *history.Latencies) {
	p.Service, p.P99Ms = measure(h, p.period, isDoomed), milliseconds(reads.P99(p.period))
	if after, normal := reads.NormalAfter(p.period); normal {
		p.NormalAfter = new(after.Round(time.Millisecond).Seconds())
	}
	for client := range int32(p.clients) {
		skip := func(j *history.Job) bool {
			return j.Client != client || p.watchedByEach != 0 && j.Locks[0].Record != p.watchedByEach
		}
		if own := measure(h, p.period, skip); own.LongestGapMs > p.LongestGapMs {
			p.LongestGapMs, p.LongestGapAt = own.LongestGapMs, own.LongestGapAt
		}
	}
	if p.spared != nil {
		p.harmed = p.harmToSpared(h)
	}
	if p.watched == 0 {
		return
	}
	own := measure(h, p.period, func(j *history.Job) bool { return j.Locks[0].Record != p.watched })
	p.LongestGapMs, p.LongestGapAt = own.LongestGapMs, own.LongestGapAt
	if p.alone {
		p.Service = own
	}
}

func (p *Phase) judge(r *Report) {
	if p.harmed > 0 {
		r.fail("%s: other agents' clients had %d failed calls or lost locks; the target is none", p.Name, p.harmed)
	}
	if p.TargetGapMs > 0 && p.LongestGapMs > p.TargetGapMs {
		r.miss("%s: no grant for %.1f ms; the target is %.0f ms", p.Name, p.LongestGapMs, p.TargetGapMs)
	}
	if p.TargetSeconds > 0 && p.Seconds > p.TargetSeconds {
		r.miss("%s: it took %.1f s; the target is %.0f s", p.Name, p.Seconds, p.TargetSeconds)
	}
}

// miss is for a target that is a time or a rate. It depends on the machine, and so has no say in Held.
func (r *Report) miss(format string, args ...any) {
	r.Missed = append(r.Missed, fmt.Sprintf(format, args...))
}

// fail is for a target that is a count, which must be met on any machine.
func (r *Report) fail(format string, args ...any) {
	r.miss(format, args...)
	r.Held = false
}

// judgeLosses goes by the whole drill, since a holder may learn of its loss long after the phase that caused it.
func (r *Report) judgeLosses() {
	failed := r.FailedCalls
	if r.Overload != nil || r.BehindStutter != nil { // their jobs have deadlines, and a target for how many meet those
		failed = 0
	}
	if failed+r.LostLocks > 0 {
		r.fail("%d calls failed and %d locks were lost; the target is none", failed, r.LostLocks)
	}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func isDoomed(j *history.Job) bool { return j.Client == load.DoomedClient }

func measure(h *history.History, p history.Period, skip func(*history.Job) bool) Service {
	f := history.Measure(h, p, skip)
	return Service{
		Seconds: (p.To - p.From).Round(time.Millisecond).Seconds(),
		Grants:  f.Grants, Commits: f.Commits, FailedCalls: f.FailedCalls, LostLocks: f.LostLocks,
		LongestGapMs: milliseconds(f.LongestGap.To - f.LongestGap.From),
		LongestGapAt: f.LongestGap.From.Round(time.Millisecond).Seconds(),
	}
}

func (r *run) report(h *history.History, served history.Period) *Report {
	verdict := history.Check(h)
	h.ExcuseHopelessCalls()
	service := measure(h, served, isDoomed)
	if service.Grants == 0 {
		r.problem(errors.New("nothing was granted, so nothing was checked"))
	}
	report := &Report{
		Seed: r.config.Seed, Scenario: r.config.Scenario,
		Faults: r.faults, Violations: verdict.Violations, Service: service, DisplacedWaiters: r.displaced,
		UnknownSaved: verdict.UnknownSaved, UnknownDropped: verdict.UnknownDropped, Deletions: verdict.Deletions, Complaints: r.complaints,
		Examples: verdict.Examples, Problems: r.problems, Errors: r.load.Errors(), Events: r.events, Overload: r.overload,
		BehindStutter: r.behindStutter, lossless: r.lossless, NextClients: r.others,
	}
	if len(h.Outages) == 0 {
		report.Unchecked = append(report.Unchecked, history.NoQuorum)
	}
	reads := history.LatenciesOf(h, served, r.load.IsColdRead)
	for _, p := range r.phases {
		p.measure(h, reads)
		report.Phases = append(report.Phases, p)
	}
	report.judge()
	for i := range h.Jobs {
		if isDoomed(&h.Jobs[i]) {
			report.DoomedClients++
		}
	}
	return report
}

func (r *Report) judge() {
	r.Held = r.Violations == 0 && r.DisplacedWaiters == 0 && len(r.Problems) == 0
	for i := range r.Phases {
		r.Phases[i].judge(r)
	}
	if r.lossless {
		r.judgeLosses()
	}
	if next := r.NextClients; next != nil {
		r.Held, r.Missed = r.Held && next.Held, append(r.Missed, next.Missed...)
	}
	if r.Overload != nil {
		r.Overload.judge(r)
	}
	if share := r.BehindStutter; share != nil && *share < leastBehindStutter {
		r.miss("stutter: %.0f%% of the jobs succeeded in time; the target is %.0f%%", 100**share, 100*leastBehindStutter)
	}
}

func (r *Report) save(dir string) error { return saveJSON(filepath.Join(dir, reportFile), r) }

func saveJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o600)
}

// saveJobs writes every job that named a record of one of the violations.
func saveJobs(dir string, h *history.History, violations []history.Violation) error {
	suspect := map[uint32]bool{}
	for _, v := range violations {
		for _, record := range v.Records {
			suspect[record] = true
		}
	}
	if len(suspect) == 0 {
		return nil
	}
	file, err := os.Create(filepath.Join(dir, jobsFile))
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	lines := json.NewEncoder(w)
	for i := 0; i < len(h.Jobs) && err == nil; i++ {
		if slices.ContainsFunc(h.Jobs[i].Locks, func(l history.Lock) bool { return suspect[l.Record] }) {
			err = lines.Encode(&h.Jobs[i])
		}
	}
	return errors.Join(err, w.Flush(), file.Close())
}

func (p *Phase) row() string {
	gap := fmt.Sprintf("%.0f ms", p.LongestGapMs)
	if p.TargetGapMs > 0 {
		gap += fmt.Sprintf(" (target %.0f)", p.TargetGapMs)
	}
	return fmt.Sprintf("%s\t%.1f\t%.0f\t%s\t%d\t%d", p.Name, p.Seconds, float64(p.Grants)/p.Seconds, gap, p.FailedCalls, p.LostLocks)
}

// Print writes the report for a person to read.
func (r *Report) Print(w io.Writer) {
	if r.NextClients != nil {
		fmt.Fprintln(w, "The next build's clients:")
		r.NextClients.Print(w)
		fmt.Fprintln(w, "\nThis build's clients:")
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "phase\tseconds\tgrants/s\tlongest gap\tfailed calls\tlost locks\tp99\tnormal after")
	for _, p := range r.Phases {
		normal := "never"
		if p.NormalAfter != nil {
			normal = fmt.Sprintf("%.1f s", *p.NormalAfter)
		}
		fmt.Fprintf(table, "%s\t%.0f ms\t%s\n", p.row(), p.P99Ms, normal)
	}
	fmt.Fprintln(table, (&Phase{Name: "whole drill", Service: r.Service}).row()+"\t\t")
	_ = table.Flush() // as with the prints around it

	fmt.Fprintf(w, "\n%d faults, %d grants, %d commits, %d clients killed or paused, %d waiters displaced\n",
		r.Faults, r.Grants, r.Commits, r.DoomedClients, r.DisplacedWaiters)
	fmt.Fprintf(w, "unknown outcomes: %d proved saved, %d not; deletions: %d; findings and reports: %d\n", r.UnknownSaved, r.UnknownDropped, r.Deletions, r.Complaints)
	if r.Overload != nil {
		fmt.Fprintln(w, r.Overload)
	}
	if r.BehindStutter != nil {
		fmt.Fprintf(w, "%.0f%% of the jobs succeeded in time behind the witness that stuttered\n", 100**r.BehindStutter)
	}
	for _, text := range slices.Sorted(maps.Keys(r.Errors)) {
		fmt.Fprintf(w, "%d calls returned: %s\n", r.Errors[text], text)
	}
	for _, rule := range r.Unchecked {
		fmt.Fprintf(w, "not put to the test: %s\n", rule)
	}
	for _, v := range r.Examples {
		fmt.Fprintf(w, "VIOLATION %s: %s\n", v.Rule, v.Detail)
	}
	if r.DisplacedWaiters > 0 {
		fmt.Fprintf(w, "VIOLATION: %d waiters with certified receipts lost their place in the queue\n", r.DisplacedWaiters)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(w, "PROBLEM: %s\n", problem)
	}
	for _, missed := range r.Missed {
		fmt.Fprintf(w, "MISSED %s\n", missed)
	}
	switch {
	case !r.Held:
		fmt.Fprintf(w, "FAILED: %d violations, %d problems, %d targets missed (seed %d)\n", r.Violations+r.DisplacedWaiters, len(r.Problems), len(r.Missed), r.Seed)
	case len(r.Missed) > 0:
		fmt.Fprintf(w, "0 violations, and service resumed, but it MISSED %d of its targets (seed %d)\n", len(r.Missed), r.Seed)
	default:
		fmt.Fprintf(w, "passed: 0 violations, and service resumed (seed %d)\n", r.Seed)
	}
	if r.Dir != "" {
		fmt.Fprintf(w, "the report and the logs are in %s\n", r.Dir)
	}
}
