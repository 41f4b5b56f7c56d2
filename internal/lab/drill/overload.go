package drill

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/lockledger/lockledger/internal/lab/drill/load"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// The overload and its targets, as shares of the capacity.
const (
	surgeLoad, lightLoad = 3, 0.3
	leastOffered         = 2.7
	leastSucceeding      = 0.7
	// Service is normal while this share of each tick's jobs succeeds.
	normalShare  = 0.99
	normalWithin = 2 * time.Second

	surgeTicks = int(10 * time.Second / load.Tick)
	calmTicks  = int(6 * time.Second / load.Tick)
	// The share that succeeds must be kept up in each window.
	windowTicks = int(2 * time.Second / load.Tick)
)

// OverloadCores is how many cores the scenario overload needs.
const OverloadCores = 8

// Overload is what that scenario measured.
type Overload struct {
	Capacity float64 `json:"capacity_jobs_per_s"`
	// Offered and Succeeded are multiples of Capacity. Succeeded is of the worst two seconds.
	Offered   float64 `json:"offered"`
	Succeeded float64 `json:"succeeded"`
	// NormalAfter counts from the end of the overload.
	NormalAfter float64 `json:"normal_after_seconds"`
}

// confine keeps all nodes to a tenth of the cores. Otherwise the rest could not offer three times what they can do.
func confine(options *local.Options) error {
	self, err := procfs.Self()
	if err != nil {
		return fmt.Errorf("this scenario needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	all := status.CpusAllowedList
	if len(all) < OverloadCores {
		return fmt.Errorf("this scenario needs %d cores, and has %d", OverloadCores, len(all))
	}
	var cores []string
	for _, core := range all[len(all)-max(2, len(all)/10):] {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	options.Env = append(options.Env, fmt.Sprint("GOMAXPROCS=", len(cores)))
	options.Command = func(_ string, argv []string) []string {
		return append([]string{"taskset", "--cpu-list", strings.Join(cores, ",")}, argv...)
	}
	return nil
}

func overload(r *run)        { overloadWith(r, 250*time.Millisecond, false) }
func overloadPatient(r *run) { overloadWith(r, 2*time.Second, false) }
func overloadStalled(r *run) { overloadWith(r, 2*time.Second, true) }

func overloadWith(r *run, deadline time.Duration, stalls bool) {
	s, err := r.load.NewSurge(r.ctx, deadline)
	r.problem(err)
	if r.failed() {
		return
	}
	s.Stalls = stalls
	r.problem(s.Hold(r.ctx, func() {
		var capacity float64
		r.phase("the capacity is measured", 0, func() { capacity = s.Capacity(r.ctx) })
		if capacity == 0 {
			r.problem(errors.New("no job succeeded"))
		}
		var surge, calm func() []load.Tally
		r.phase("three times that is offered", 0, func() {
			r.fault("start %.0f jobs a second, with %v each", surgeLoad*capacity, deadline)
			surge = s.Offer(r.ctx, surgeLoad*capacity, surgeTicks)
		})
		if surge == nil {
			return
		}
		r.phase("the load falls", 0, func() { calm = s.Offer(r.ctx, lightLoad*capacity, calmTicks) })
		if during := surge(); calm != nil {
			r.overload = measureOverload(capacity, during, calm())
		}
	}))
	r.within(patience, "the coordinators were not cleared", r.checkBlameless)
}

func measureOverload(capacity float64, surge, calm []load.Tally) *Overload {
	o := &Overload{Capacity: capacity, Succeeded: surgeLoad}
	for window := range slices.Chunk(surge, windowTicks) {
		var succeeded float64
		for _, t := range window {
			o.Offered += float64(t.Started) / load.Tick.Seconds() / float64(len(surge)) / capacity
			succeeded += float64(t.Succeeded) / load.Tick.Seconds() / float64(len(window)) / capacity
		}
		o.Succeeded = min(o.Succeeded, succeeded)
	}
	for i, t := range calm {
		if float64(t.Succeeded) < normalShare*float64(t.Due) {
			o.NormalAfter = float64(i+1) * load.Tick.Seconds()
		}
	}
	return o
}

func (o *Overload) judge(r *Report) {
	if r.Complaints > 0 {
		r.fail("overload: %d pieces of evidence name an honest coordinator; the target is none", r.Complaints)
	}
	if o.Offered < leastOffered {
		r.miss("overload: only %.1f times the capacity could be offered; the target is %d", o.Offered, surgeLoad)
	}
	if o.Succeeded < leastSucceeding {
		r.miss("overload: %.0f%% of the capacity succeeded; the target is %.0f%%", 100*o.Succeeded, 100*leastSucceeding)
	}
	if o.NormalAfter > normalWithin.Seconds() {
		r.miss("overload: jobs still failed %.1f s after it; the target is %v", o.NormalAfter, normalWithin)
	}
}

func (o *Overload) String() string {
	return fmt.Sprintf("capacity %.0f jobs/s, %.1f times that offered, %.0f%% of it succeeded in the worst 2 s, normal after %.1f s",
		o.Capacity, o.Offered, 100*o.Succeeded, o.NormalAfter)
}
