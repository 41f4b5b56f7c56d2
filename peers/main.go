// Command peers measures lockledger beside PostgreSQL, Valkey and etcd, with
// the load and the checks of `lockledger bench`.
//
// It starts each system on loopback, with no passwords, and drives it flat out and then at rates up to
// that peak.
//
//	system             locks                                                        workers, connections
//	lockledger         `lockledger up` with its defaults                            the workload's
//	postgres           row locks, not replicated; commits wait for 2 of 4 standbys  64, 64
//	valkey             leased keys, retried with back-off; one node, nothing saved  2,000, 4
//	valkey-replicated  the same, synced on the primary and 2 of 4 replicas          2,000, 4
//	etcd               a queue of leased keys with watches, on 5 members            750, 8
//
// Only lockledger and etcd grant in order, so only their order is checked. conda-forge's etcd is 3.4,
// which is slower than 3.7, so put a current one first on PATH. With ../workloads/apply-peak.json,
// which etcd does not run, a transfer is one UPDATE in PostgreSQL and one script in Valkey.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lockledger/lockledger/internal/lab/bench"
)

type options struct {
	Systems     []string `default:"lockledger,postgres,valkey,valkey-replicated,etcd" enum:"lockledger,postgres,valkey,valkey-replicated,etcd" help:"The systems to measure, one after another."`
	Workload    string   `default:"../workloads/harborline.json" help:"Gives the values, keys and mix; its phases are not used."`
	Records     int      `default:"1000000" help:"Records to load; 0 for the workload's. etcd loads and checks about 30,000 a second."`
	Workers     int      `help:"Use this many workers in place of each system's best."`
	Clients     int      `help:"Use this many clients in place of each system's best."`
	PeakSeconds float64  `default:"10" help:"How long to run flat out."`
	StepSeconds float64  `default:"5" help:"How long to run each rate of the sweep; 0 for no sweep."`
	Source      string   `default:".." help:"The checkout to build lockledger from."`
	Out         string   `default:"results" help:"The directory for peers.json, curves.json and peers.svg."`
	Redraw      bool     `help:"Measure nothing, and only draw peers.svg from the curves.json in --out."`
}

// comparison is the content of peers.json.
type comparison struct {
	Date    time.Time `json:"date"`
	Cores   int       `json:"cores"`
	Results []result  `json:"results"`
}

func main() {
	var o options
	cli := kong.Parse(&o, kong.Name("peers"), kong.Description(
		"Start each system on loopback, and measure its peak and its p99 against load.\n\n"+
			"Example: go run . --systems lockledger,postgres --records 300000"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.compare(ctx)
	stop()
	cli.FatalIfErrorf(err)
}

func (o options) compare(ctx context.Context) error {
	if o.Redraw {
		return draw(o.Out)
	}
	w, err := bench.ReadWorkload(o.Workload)
	if err != nil {
		return err
	}
	if w.Once || w.WitnessRoundTripMs > 0 {
		return errors.New("the peers have no Once ids and no witnesses; choose a workload without them")
	}
	if w.Updates() {
		return errors.New(`the peers have no Update; choose a workload without "calls": "update"`)
	}
	if w.Applies() && slices.Contains(o.Systems, "etcd") {
		return errors.New("etcd cannot add in one call; leave it out of --systems")
	}
	for _, name := range o.Systems {
		if err := systems[name].installed(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(o.Out, 0o750); err != nil {
		return err
	}
	c := comparison{Date: time.Now().UTC().Truncate(time.Second), Cores: runtime.NumCPU()}
	var failures []error
	for _, name := range o.Systems {
		fmt.Fprintln(os.Stderr, "==", name)
		r, err := o.measure(ctx, name, w)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		debug.FreeOSMemory()
		if err != nil { // the other systems' figures are still worth having
			failures = append(failures, fmt.Errorf("%s: %w", name, err))
			continue
		}
		c.Results = append(c.Results, r)
		if err := c.save(o.Out); err != nil {
			return err
		}
	}
	for _, r := range c.Results {
		fmt.Println(r.summary())
	}
	return errors.Join(failures...)
}

func (c comparison) save(dir string) error {
	if err := errors.Join(saveJSON(dir, "peers.json", c), saveJSON(dir, "curves.json", c.curves())); err != nil {
		return err
	}
	return draw(dir)
}

func saveJSON(dir, name string, content any) error {
	text, err := json.MarshalIndent(content, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, name), append(text, '\n'), 0o600)
}
