package bench

import (
	"fmt"
	"strings"
	"time"
)

// Report is the outcome of a run; docs/bench.md describes its figures.
type Report struct {
	Workload       Workload      `json:"workload"`
	Part           Part          `json:"part"`
	Processes      int           `json:"processes,omitempty"`
	Phases         []PhaseReport `json:"phases"`
	Memory         []NodeMemory  `json:"memory,omitempty"`
	MoneyConserved bool          `json:"money_conserved"`
	Violations     []Problem     `json:"violations"`
	Errors         []Problem     `json:"errors"`
	Timeline       []Second      `json:"timeline,omitempty"`
}

// PhaseReport is what one phase offered and got.
type PhaseReport struct {
	Phase
	Calls
	Began         time.Time   `json:"began"`
	DoneS         float64     `json:"done_after_s"` // when the last job that was due in it ended
	Grants        int64       `json:"grants"`
	Achieved      float64     `json:"achieved_grants_per_s"`
	TransfersPerS float64     `json:"transfers_per_s"`
	HandOffsPerS  float64     `json:"hand_offs_per_s,omitempty"`
	Reads         ClassReport `json:"reads"`
	Transfers     ClassReport `json:"transfers"`
	Hottest       ClassReport `json:"hottest"`
	LongestGapMs  float64     `json:"longest_gap_ms"`
	Lateness      Latency     `json:"generator_lateness"`
	Errors        int64       `json:"errors"`
	Queued        int64       `json:"queued"`
	Backlog       int64       `json:"backlog"`
	Unserved      int64       `json:"unserved"`
	Collections   int64       `json:"generator_collections"`
	CPU           []RoleCPU   `json:"cpu,omitempty"`
	LeaderBytes   float64     `json:"leader_bytes_per_grant,omitempty"`
}

// ClassReport times one class of jobs from when they were due.
type ClassReport struct {
	Jobs    int64   `json:"jobs"`
	ToGrant Latency `json:"to_grant"`
	ToAck   Latency `json:"to_ack"`
}

// Second is one line of progress.
type Second struct {
	At             float64 `json:"at_s"`
	GrantsPerS     float64 `json:"grants_per_s"`
	P99Ms          float64 `json:"p99_to_ack_ms"`
	LargestNodeMiB float64 `json:"largest_node_mib,omitempty"`
}

// Err is nil if every job that was due went through and every answer was right.
func (r *Report) Err() error {
	if n := total(r.Violations); n > 0 {
		return fmt.Errorf("%d wrong answers; the first was %s: %s", n, r.Violations[0].Kind, r.Violations[0].First)
	}
	if n := total(r.Errors); n > 0 {
		return fmt.Errorf("%d requests failed; the first: %s", n, r.Errors[0].text())
	}
	if n := r.unserved(); n > 0 {
		return fmt.Errorf("%d jobs never started, because the service fell too far behind; offer fewer grants_per_s", n)
	}
	return nil
}

func (r *Report) unserved() (n int64) {
	for _, p := range r.Phases {
		n += p.Unserved
	}
	return n
}

func (p Problem) text() string {
	if p.First == "" {
		return p.Kind
	}
	return p.Kind + ": " + p.First
}

// String is the report as text. It ends in lines of key=value pairs that start with "summary".
func (r *Report) String() string {
	var out []byte
	line := func(format string, args ...any) { out = fmt.Appendf(out, format+"\n", args...) }
	w := r.Workload
	values := fmt.Sprintf("of %d bytes", w.ValueBytes)
	if w.Applies() {
		values = "that hold integers, by Get and Apply"
	} else if w.Updates() {
		values += ", by Get and Update"
	}
	line("%q: %d records %s, %d workers on %d clients", w.Name, w.Records, values, w.Workers, w.Clients)
	if w.Gateways > 0 {
		line("through %d gateways", w.Gateways)
	}
	if w.Agents > 0 {
		line("through %d agents; each client checks its own proofs, and shares no check with one that has another key", w.Agents)
	}
	if w.FeeAccounts > 0 {
		line("every transfer also credits one of %d fee accounts", w.FeeAccounts)
	}
	if r.Processes > 0 {
		line("in %d processes, with Go's default collector and a key for each client", r.Processes)
	}
	if r.Part.others > 0 {
		line("part %d of %d: the figures are this part's alone", r.Part.index+1, r.Part.count())
	}
	for i, p := range r.Phases {
		line("\nphase %d: %s", i+1, p.text())
	}
	if len(r.Memory) > 0 {
		line("%-18s%9s%9s", "\nmemory, MiB", "peak", "final")
	}
	for _, m := range r.Memory {
		line("  %-15s%9.0f%9.0f", m.Name, m.PeakMiB, m.FinalMiB)
	}
	line("")
	for _, p := range r.Errors {
		line("error, %d times: %s", p.Count, p.text())
	}
	for _, p := range r.Violations {
		line("VIOLATION, %d times: %s", p.Count, p.text())
	}
	var peak float64
	for i, p := range r.Phases {
		peak = max(peak, p.Achieved)
		line("summary phase=%d %s", i+1, p.summary())
	}
	line("summary peak_%s=%.0f violations=%d errors=%d unserved=%d money_conserved=%t",
		w.calls().RateKey(), peak, total(r.Violations), total(r.Errors), r.unserved(), r.MoneyConserved)
	return string(out)
}

// Calls says how the jobs were done. With neither set, they held locks.
type Calls struct {
	Applies bool `json:"by_get_and_apply,omitempty"`
	Updates bool `json:"by_get_and_update,omitempty"`
}

func (w Workload) calls() Calls { return Calls{w.Applies(), w.Updates()} }

// RateKey names the rate in a summary. That of other calls must not pass for a rate of held locks.
func (c Calls) RateKey() string {
	return strings.NewReplacer("-", "_", " ", "_", "/", "_per_").Replace(c.rateUnit())
}

func (c Calls) rateUnit() string {
	switch {
	case c.Applies:
		return "one-round grants/s"
	case c.Updates:
		return "get-and-update grants/s"
	}
	return "grants/s"
}

func (p PhaseReport) summary() string {
	s := fmt.Sprintf("offered=%.0f %s=%.0f", p.GrantsPerS, p.RateKey(), p.Achieved)
	if p.Transfers.Jobs > 0 {
		s += fmt.Sprintf(" transfers_per_s=%.0f", p.TransfersPerS)
		s += fmt.Sprintf(" transfer_ack_p99_ms=%.2f transfer_grant_p99_ms=%.2f", p.Transfers.ToAck.P99, p.Transfers.ToGrant.P99)
	}
	if p.Reads.Jobs > 0 {
		s += fmt.Sprintf(" read_grant_p99_ms=%.2f", p.Reads.ToGrant.P99)
	}
	if p.HotWaiters > 0 {
		s += fmt.Sprintf(" hand_offs_per_s=%.0f", p.HandOffsPerS)
	}
	return s + fmt.Sprintf(" backlog=%d", p.Backlog)
}

func (p PhaseReport) text() string {
	offered := "flat out"
	if p.GrantsPerS > 0 {
		offered = fmt.Sprintf("at %.0f %s", p.GrantsPerS, p.rateUnit())
	}
	lines := []string{
		fmt.Sprintf("%g s %s, achieved %.0f %s, with %.0f transfers/s", p.Seconds, offered, p.Achieved, p.rateUnit(), p.TransfersPerS),
		fmt.Sprintf("%-22s%10s%9s%9s%9s%9s", "ms from due", "jobs", "p50", "p99", "p99.9", "max"),
	}
	line := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	row := func(name string, jobs int64, l Latency) {
		if jobs > 0 {
			line("%-22s%10d %8.2f %8.2f %8.2f %8.2f", name, jobs, l.P50, l.P99, l.P999, l.Max)
		}
	}
	class := func(name string, c ClassReport) {
		if !p.Applies && !p.Updates { // one call gives both at once
			row(name+" to grant", c.Jobs, c.ToGrant)
		}
		row(name+" to ack", c.Jobs, c.ToAck)
	}
	class("read", p.Reads)
	class("transfer", p.Transfers)
	class("hottest 100", p.Hottest)
	if p.GrantsPerS > 0 {
		row("generator's lateness", p.Reads.Jobs+p.Transfers.Jobs+p.Errors-p.Unserved, p.Lateness)
	}
	line("longest gap between grants %.1f ms, %d errors, %d garbage collections in the load process", p.LongestGapMs, p.Errors, p.Collections)
	if p.Queued+p.Unserved > 0 {
		line("%d jobs found no free worker, %d still waited when the phase ended, %d never started", p.Queued, p.Backlog, p.Unserved)
	}
	if p.HotWaiters > 0 {
		line("hot record with %d writers: %.0f hand-offs/s", p.HotWaiters, p.HandOffsPerS)
	}
	var cpu []string
	for _, c := range p.CPU {
		s := fmt.Sprintf("%s %.1f", c.Role, c.MicrosAll)
		if c.Processes > 1 {
			s += fmt.Sprintf(" (all %d; the busiest %.1f)", c.Processes, c.MicrosBusiest)
		}
		cpu = append(cpu, s)
	}
	if cpu != nil {
		line("µs of CPU per grant: %s", strings.Join(cpu, ", "))
	}
	if p.LeaderBytes > 0 {
		line("the leader sent %.0f bytes per grant", p.LeaderBytes)
	}
	return strings.Join(lines, "\n  ")
}
