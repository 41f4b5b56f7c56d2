package agent

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
)

type metrics struct {
	http.Handler
	calls      *prometheus.CounterVec
	seconds    *prometheus.HistogramVec
	steps      *prometheus.HistogramVec
	evidence   prometheus.Counter
	handshakes prometheus.Counter

	// To look a metric up by its labels takes longer than the rest of a call's counting, so those of successes are kept.
	callsOK sync.Map // of callMetrics, by name
	stepsOK sync.Map // of prometheus.Observer, by step
}

type callMetrics struct {
	calls   prometheus.Counter
	seconds prometheus.Observer
}

func codeOf(err error) string {
	if err == nil {
		return "ok"
	}
	return connect.Code(agentlink.FailureOf(err).Code).String()
}

// lookUp keeps what find returns, unless that is for an error.
func lookUp[T any](kept *sync.Map, name string, err error, find func() T) T {
	if err != nil {
		return find()
	}
	found, ok := kept.Load(name)
	if !ok {
		found, _ = kept.LoadOrStore(strings.Clone(name), find())
	}
	return found.(T)
}

func (m *metrics) count(call string, took time.Duration, err error) {
	its := lookUp(&m.callsOK, call, err, func() callMetrics {
		return callMetrics{m.calls.WithLabelValues(call, codeOf(err)), m.seconds.WithLabelValues(call)}
	})
	its.calls.Inc()
	its.seconds.Observe(took.Seconds())
}

// refused counts a request or stream that was turned away before it was read.
func (m *metrics) refused(err error) { m.calls.WithLabelValues("", codeOf(err)).Inc() }

func (m *metrics) observe(e lockledger.Event) {
	lookUp(&m.stepsOK, e.Step, e.Err, func() prometheus.Observer { return m.steps.WithLabelValues(e.Step, codeOf(e.Err)) }).Observe(e.Took.Seconds())
}

func newMetrics(a *Agent) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("lockledger_agent_", registry))
	gauge := func(name, help string, value func() int) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("ready", "1 if every shard grants the agent a lock, and it is not stopping.", func() int {
		if a.health.ready() != nil {
			return 0
		}
		return 1
	})
	gauge("held_grants", "Grants that callers hold.", func() int { return int(a.room.held.Load()) })
	gauge("open_grants", "Grants held, waited for or on their way back.", func() int { return int(a.room.open.Load()) })
	gauge("max_grants", "The limit on open grants.", func() int { return a.limits.Grants })
	gauge("streams", "Open streams.", a.links.count)
	gauge("stream_bytes", "Bytes that streams keep: of large requests, held values and unread answers.", func() int { return int(a.links.bytes.Load()) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "lapsed_grants_total", Help: "Grants that their callers neither committed nor released in time."},
		func() float64 { return float64(a.room.lapsed.Load()) })
	return &metrics{
		Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}),
		calls: add.NewCounterVec(prometheus.CounterOpts{
			Name: "calls_total", Help: "Calls answered, by code. One that was refused before it was read has no name.",
		}, []string{"call", "code"}),
		seconds: add.NewHistogramVec(prometheus.HistogramOpts{
			Name: "call_seconds", Help: "Time to answer a call, with any wait for a lock.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"call"}),
		steps: add.NewHistogramVec(prometheus.HistogramOpts{
			Name: "client_seconds", Help: "Time that the agent's client took to acquire, commit or release, and for which it held a grant.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 21),
		}, []string{"step", "code"}),
		handshakes: add.NewCounter(prometheus.CounterOpts{Name: "failed_handshakes_total", Help: "Connections to --serve that did not get through TLS."}),
		evidence:   add.NewCounter(prometheus.CounterOpts{Name: "evidence_total", Help: "Pieces of evidence that the agent has found."}),
	}
}
