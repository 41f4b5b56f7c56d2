package dashboard

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// The latency figures cover this much of the past.
const recent = 10 * time.Second

// health is the top of the page.
type health struct {
	*inspect.Cluster
	Verdict, Tone     string // the banner's heading and colour
	Troubles          []string
	Records, Sessions int // known only while every shard serves
	Rate              float64
	RateKnown, Probed bool
	Confined          bool          // the profile has prefixes, so it makes no reads of its own
	RateOfAll         bool          // no shard is left out of it
	Median, Slowest   time.Duration // zero unless reads are being granted now

	RateChart, LatencyChart chart
}

// Current is false after the dashboard's own process has been held up.
func (h *health) Current() bool { return isCurrent(h.At) }

// heard reports whether any witness of the shard answers. If none does, nothing is known of its coordinators.
func heard(s inspect.Shard) bool {
	return slices.ContainsFunc(s.Witnesses, func(w inspect.Seat) bool { return w.Standing != inspect.Unreachable })
}

// refused reports whether the profile's rights keep it from learning if any shard serves.
func refused(status *inspect.Cluster) bool {
	return !slices.ContainsFunc(status.Shards, func(s inspect.Shard) bool { return !s.Refused() })
}

// Unknown reports whether a witness may be unreachable only to this profile.
func (h *health) Unknown(w inspect.Witness) bool { return unknown(h.Cluster, w) }

func unknown(status *inspect.Cluster, w inspect.Witness) bool {
	return w.Standing == inspect.Unreachable && slices.ContainsFunc(status.Shards, func(s inspect.Shard) bool { return s.Refused() })
}

func newHealth(status *inspect.Cluster, samples []sample) *health {
	h := &health{Cluster: status, Troubles: troubles(status), Probed: len(samples) > 0}
	h.Verdict, h.Tone = verdict(status, h.Troubles)
	for _, s := range status.Shards {
		h.Records, h.Sessions = h.Records+s.Records, h.Sessions+s.Sessions
	}
	var rates, medians, slowest []point
	var probes []time.Duration
	for _, s := range samples {
		x := across(status.At, s.to)
		from := max(0, across(status.At, s.from))
		h.Rate, h.RateKnown, rates = s.rate, !math.IsNaN(s.rate), append(rates, point{x, s.rate})
		if h.RateOfAll = s.whole; !s.whole {
			h.RateChart.Gaps = append(h.RateChart.Gaps, extent{from, x - from})
		}
		if len(s.probes) == 0 {
			h.LatencyChart.Gaps = append(h.LatencyChart.Gaps, extent{from, x - from})
			medians, slowest = append(medians, point{x, math.NaN()}), append(slowest, point{x, math.NaN()})
			continue
		}
		medians = append(medians, point{x, float64(s.probes[len(s.probes)/2])})
		slowest = append(slowest, point{x, float64(slices.Max(s.probes))})
		if status.At.Sub(s.to) < recent {
			probes = append(probes, s.probes...)
		}
	}
	slices.Sort(probes)
	if len(probes) > 0 && outageIn(status) == nil && len(samples[len(samples)-1].probes) > 0 {
		h.Median, h.Slowest = probes[len(probes)/2], slices.Max(probes)
	}
	h.RateChart.plot(10, count, rates)
	h.LatencyChart.plot(float64(time.Millisecond), func(y float64) string { return duration(time.Duration(y)) }, medians, slowest)
	return h
}

func verdict(status *inspect.Cluster, troubles []string) (heading, tone string) {
	switch {
	case refused(status):
		return "Not known", "warn"
	case outageIn(status) != nil:
		return "Not serving", "bad"
	case !status.Serving && slices.ContainsFunc(status.Shards, func(s inspect.Shard) bool { return s.Serving && s.State == cluster.Thawed }):
		return "Partly serving", "bad"
	case slices.ContainsFunc(status.Shards, func(s inspect.Shard) bool { return s.State == cluster.Sealed }):
		return "Sealed", "bad"
	case slices.ContainsFunc(status.Shards, func(s inspect.Shard) bool { return s.State != cluster.Thawed }):
		return "Frozen", "bad"
	case slices.ContainsFunc(status.Shards, func(s inspect.Shard) bool { return s.Full }):
		return "Full", "bad"
	case len(troubles) > 0:
		return "Serving", "warn"
	}
	return "Serving", "good"
}

// troubles has all that `lockledger status` would point out.
func troubles(status *inspect.Cluster) (all []string) {
	add := func(format string, args ...any) {
		if text := fmt.Sprintf(format, args...); !slices.Contains(all, text) {
			all = append(all, text)
		}
	}
	for _, s := range status.Shards {
		switch {
		case s.Refused():
			add("Nothing is known, since %s.", s.Problem)
		case !s.Serving:
			add("Shard %d is not serving: %s.", s.Number, s.Problem)
		case s.Slow != "":
			add("Shard %d is slow: %s.", s.Number, s.Slow)
		}
		if s.State == cluster.Sealed {
			add("A sealed cluster refuses new requests, reads included, for good.")
		} else if s.State != cluster.Thawed {
			add("A frozen cluster refuses new requests, reads included, until it is thawed.")
		}
		for _, c := range s.Coordinators {
			if c.Cheated {
				add("%s was caught cheating.", c.Name)
			} else if c.State == inspect.Unreachable && s.Serving {
				add("%s is unreachable.", c.Name)
			}
		}
	}
	for _, w := range status.Witnesses {
		if w.Standing != wire.Good.String() && outageIn(status) == nil && !unknown(status, w) {
			add("%s is %s.", w.Name, w.Standing)
		}
	}
	for _, advice := range status.Advice {
		add("Note: %s.", advice)
	}
	return all
}

// A chart is drawn in a box of 100 by 100, which the style sheet stretches.
type chart struct {
	Lines       []line
	Gaps        []extent
	Top, Middle string // the scale's labels
}

// line is one unbroken stretch of a series.
type line struct {
	Series       int
	Points, Area string
}

type point struct{ x, y float64 }

type extent struct{ X, Width float64 }

func across(now, at time.Time) float64 { return 100 - 100*now.Sub(at).Seconds()/charted.Seconds() }

// plot scales the series to a round number, no less than floor. A NaN breaks a line.
func (c *chart) plot(floor float64, label func(float64) string, series ...[]point) {
	top := floor
	for _, p := range slices.Concat(series...) {
		if p.y > top {
			top = p.y
		}
	}
	step := math.Pow(10, math.Floor(math.Log10(top)))
	top = math.Ceil(top/step) * step
	c.Top, c.Middle = label(top), label(top/2)
	for n, points := range series {
		for len(points) > 0 {
			end := 0
			var drawn strings.Builder
			for ; end < len(points) && !math.IsNaN(points[end].y); end++ {
				fmt.Fprintf(&drawn, "%.2f,%.1f ", points[end].x, 100-100*points[end].y/top)
			}
			if end > 0 {
				c.Lines = append(c.Lines, line{n, drawn.String(), fmt.Sprintf("%s%.2f,100 %.2f,100", &drawn, points[end-1].x, points[0].x)})
			}
			points = points[min(end+1, len(points)):]
		}
	}
}
