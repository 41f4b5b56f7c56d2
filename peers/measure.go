package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/lab/bench"
)

// system is a lock service, and how to start it.
type system struct {
	label    string
	programs []string // needed on PATH; the first tells its --version
	conda    string   // the conda-forge package that has them
	// workers and clients are its best settings; 0 takes the workload's.
	workers, clients int
	start            func(context.Context, *servers, options, bench.Workload) (running, error)
}

// running is a system that has started.
type running struct {
	bench.Service
	// tidy, if set, does the upkeep that an operator would after a bulk load.
	tidy func(context.Context) error
}

var systems = map[string]system{
	"lockledger":        {label: "lockledger, 5 witnesses", start: startLockledger},
	"postgres":          {"PostgreSQL, 1+4", []string{"postgres", "initdb", "pg_basebackup"}, "postgresql", 64, 1, startPostgres},
	"valkey":            {"Valkey, 1 node, nothing saved", []string{"valkey-server"}, "valkey-server", 2000, 4, startValkey(0)},
	"valkey-replicated": {"Valkey, 1+4", []string{"valkey-server"}, "valkey-server", 2000, 4, startValkey(4)},
	"etcd":              {"etcd, 5 members", []string{"etcd"}, "etcd", 750, 8, startEtcd},
}

// rates is the sweep, in grants a second. Each system climbs as far as its peak.
var rates = []float64{1e3, 2e3, 5e3, 10e3, 20e3, 40e3, 60e3, 80e3, 120e3, 160e3, 240e3, 400e3, 600e3, 800e3, 1000e3}

const (
	warmUpSeconds = 2
	drain         = 30 * time.Second
)

type result struct {
	System   string              `json:"system"`
	Label    string              `json:"label"`
	Version  string              `json:"version,omitempty"`
	Workload bench.Workload      `json:"workload"`
	Peak     bench.PhaseReport   `json:"peak"`
	Sweep    []bench.PhaseReport `json:"sweep"`
}

func (s system) installed() error {
	for _, program := range s.programs {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("%s is not on PATH; install conda-forge's %s, or leave it out of --systems", program, s.conda)
		}
	}
	return nil
}

func (o options) measure(ctx context.Context, name string, w bench.Workload) (result, error) {
	s := systems[name]
	w.Records = cmp.Or(o.Records, w.Records)
	w.Workers = cmp.Or(o.Workers, s.workers, w.Workers)
	w.Clients = min(cmp.Or(o.Clients, s.clients, w.Clients), w.Workers)
	r := result{System: name, Label: s.label}
	if s.programs != nil {
		version, err := exec.CommandContext(ctx, s.programs[0], "--version").Output() //nolint:gosec // a name from the table above
		if err != nil {
			return r, err
		}
		r.Version, _, _ = strings.Cut(string(version), "\n")
	}
	servers, err := newServers()
	if err != nil {
		return r, err
	}
	defer servers.stop()
	started, err := s.start(ctx, servers, o, w)
	if err != nil {
		return r, err
	}
	err = o.drive(ctx, started, w, &r)
	return r, err
}

// drive fills in r. It fails if any answer was wrong or any request failed.
func (o options) drive(ctx context.Context, s running, w bench.Workload, r *result) error {
	b, err := bench.Open(ctx, bench.Config{Workload: w, Service: s.Service, Drain: drain, Progress: os.Stderr})
	if err != nil {
		return err
	}
	defer b.Close()
	if err := b.Load(ctx); err != nil {
		return err
	}
	if s.tidy != nil {
		if err := s.tidy(ctx); err != nil {
			return err
		}
	}
	r.Workload = w
	r.Workload.Phases = nil
	phases, err := b.Drive(ctx, []bench.Phase{{Seconds: warmUpSeconds}, {Seconds: o.PeakSeconds}})
	if err != nil {
		return err
	}
	r.Peak = phases[1]
	for _, rate := range rates {
		if o.StepSeconds == 0 || rate > r.Peak.Achieved {
			break
		}
		// A call of its own for each rate, so that none inherits a backlog.
		phases, err := b.Drive(ctx, []bench.Phase{{Seconds: o.StepSeconds, GrantsPerS: rate}})
		if err != nil {
			return err
		}
		r.Sweep = append(r.Sweep, phases[0])
		if phases[0].Achieved < 0.9*rate {
			break
		}
	}
	return b.Finish(ctx).Err()
}

// p99 is to the acknowledgement of a transfer, or of a read if the workload has only those.
func p99(p bench.PhaseReport) float64 {
	if p.Transfers.Jobs == 0 {
		return p.Reads.ToAck.P99
	}
	return p.Transfers.ToAck.P99
}

func (r result) summary() string {
	s := fmt.Sprintf("summary system=%s peak_%s=%.0f peak_transfers_per_s=%.0f", r.System, r.Peak.RateKey(), r.Peak.Achieved, r.Peak.TransfersPerS)
	for _, p := range r.Sweep {
		s += fmt.Sprintf(" p99_ms@%.0f=%.2f", p.GrantsPerS, p99(p))
	}
	return s
}
