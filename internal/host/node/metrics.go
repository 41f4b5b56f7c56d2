package node

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const nameHolderAfter = 10 * time.Second

// metrics costs the cores one observation for each sync of the log and each stage of a round. All else is
// read from their state when it is scraped.
type metrics struct {
	node     *node
	registry *prometheus.Registry
	syncs    *prometheus.HistogramVec
	logBytes *prometheus.CounterVec
	stages   [core.Stages]prometheus.Observer

	mu     sync.Mutex
	totals map[string]*total
}

// total turns a position in the log into a counter. The position falls when
// batches are undone, which Prometheus would take for a restart and a burst.
type total struct{ first, highest uint64 }

func newMetrics(n *node) *metrics {
	m := &metrics{
		node: n, registry: prometheus.NewRegistry(), totals: map[string]*total{},
		syncs: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "lockledger_log_sync_seconds", Help: "Time to write and sync the log.", Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		}, []string{"shard"}),
		logBytes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "lockledger_log_bytes_total", Help: "Bytes of batches written to the log.",
		}, []string{"shard"}),
	}
	stages := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "lockledger_round_stage_seconds", Help: "Time that rounds take to reach each stage.", Buckets: prometheus.ExponentialBuckets(0.00005, 1.25, 32),
	}, []string{"stage"})
	for s := range core.Stages {
		m.stages[s] = stages.WithLabelValues(s.String())
	}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	labels := prometheus.Labels{"node": n.name(), "role": n.member.Credential.Role.String()}
	prometheus.WrapRegistererWith(labels, m.registry).MustRegister(m, m.syncs, m.logBytes, stages)
	return m
}

func (m *metrics) reached(s core.Stage, after time.Duration) { m.stages[s].Observe(after.Seconds()) }

// Describe describes nothing, which lets Collect decide.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	whole := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("lockledger_"+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	whole("shards", "Shards in the cluster.", float64(len(m.node.member.File.Shards)))
	whole("memory_limit_bytes", "The least of GOMEMLIMIT, the control group's limit and the machine's memory.", float64(MemoryLimit()))
	for _, v := range m.node.views() {
		s := scrape{m, out, strconv.Itoa(int(v.shard.number))}
		s.gauge("ready", "1 if the node can do its part for the shard now.", flag(v.trouble == ""))
		if f := v.file; f != nil {
			s.gauge("quorum", "Witnesses that the shard needs.", float64(f.Shards[v.shard.number].Quorum()))
			s.gauge("file_version", "The version of the cluster file that the shard has reached.", float64(f.Version))
			s.gauge("order_version", "The version of the cluster file that waits to take effect, or 0.", float64(v.order))
		}
		if usage := v.shard.usage.Load(); usage != nil {
			s.gauge("disk_used_bytes", "Size of the shard's files.", float64(usage.Used))
		}
		if room := v.shard.room.Load(); room != nil {
			s.gauge("disk_free_bytes", "Room left on the shard's disk.", float64(room.Bytes))
			s.gauge("disk_free_inodes", "How many more files the shard's disk can hold.", float64(room.Inodes))
		}
		if w := v.witness; w != nil {
			s.position(w.Epoch, w.Batch, w.Behind, w.Peers+1)
			s.counter("tickets_total", "Locks asked for: one for each record of each request.", w.Tickets)
			s.gauge("good_standing", "1 if the witness may countersign.", flag(w.Standing == wire.Good.String()))
			s.gauge("emptied", "1 if the witness has lost its data and not yet refilled.", flag(w.Emptied))
			s.gauge("marker_lost", "1 if the machine does not keep the witness's marker.", flag(v.shard.store.MarkerError() != nil))
			s.gauge("log_writing_seconds", "How long the write to the log that is under way has taken.", w.Writing.Seconds())
			s.gauge("lag_seconds", "The longest that the witness has lately taken to save what a majority had.", w.Late.Seconds())
			s.gauge("clock_drift_ratio", "The largest share by which the rates of this witness's clock and a peer's have lately differed.", w.Drift())
			s.stall(v.stall)
			s.gauge("changes_saving", "1 if the witness keeps the change feed on its disk, which it does once that has a reader.", flag(w.Changes.Saving))
			s.counter("changes_served_bytes_total", "Changes that the witness has sent to readers.", w.Changes.Served)
			s.gauge("records", "Records that have been written.", float64(w.Records))
			s.gauge("once_ids", "Once ids that the shard remembers.", float64(w.IDs))
			s.gauge("frozen", "1 if the shard is frozen, and 2 if it is sealed.", float64(w.State))
			s.gauge("full", "1 if the shard refuses to grow.", flag(w.Full))
			s.gauge("data_bytes", "Memory that the written records of all the node's shards take.", float64(w.Fill.Data))
			s.gauge("data_limit_bytes", "How much of that the node's memory and disk allow.", float64(w.Fill.Limit))
			s.gauge("sessions", "Sessions, idle ones included.", float64(w.Sessions))
			for _, c := range v.file.Coordinators {
				_, answers := w.Coordinators[c.Name]
				s.gauge("coordinator_up", "1 if the coordinator answers and is not revoked.", flag(answers), c.Name)
				s.gauge("coordinator_leads", "1 if the coordinator leads the witness's epoch.", flag(w.Leader == c.Name), c.Name)
				s.gauge("coordinator_cheated", "1 if evidence stands against a coordinator that is not revoked.",
					flag(slices.Contains(w.Cheats, c.Name) && !slices.Contains(w.Revoked, c.Name)), c.Name)
			}
		}
		if v.gateway != nil {
			s.gateway(v.gateway)
		}
		if c := v.coordinator; c != nil {
			s.position(c.Epoch, c.Batch, c.Behind, c.Witnesses)
			s.gauge("leading", "1 if this coordinator leads the shard.", flag(c.Leading))
			s.gauge("spare", "1 if this coordinator does not follow the shard, because enough others do.", flag(c.Spare))
			s.gauge("clients", "Connected clients.", float64(c.Clients))
			s.counter("direct_frames_total", "Frames that clients have sent on their own links, and not through a witness.", c.DirectFrames)
			s.gauge("round_seconds", "Recent time from cutting a batch to its certificate; 0 on a standby.", c.Round.Seconds())
		}
	}
}

// scrape writes one shard's metrics.
type scrape struct {
	*metrics
	out   chan<- prometheus.Metric
	shard string
}

func (s scrape) position(epoch wire.Epoch, batch, behind uint64, witnesses int) {
	s.gauge("epoch", "The newest epoch. It rises with each change of leader and each witness that rejoins.", float64(epoch))
	s.counter("batches_total", "Batches taken into the log.", batch)
	s.gauge("lag_batches", "How far the node is behind the foremost witness that it hears.", float64(behind))
	s.gauge("witnesses_heard", "Witnesses that the node hears, itself included.", float64(witnesses))
}

// stall names a holder only when it matters, since each name makes a new series.
func (s scrape) stall(l *listing.Lock) {
	var stalled time.Duration
	holder := ""
	if l != nil {
		stalled = l.Stalled
		if stalled >= nameHolderAfter {
			holder = l.Tickets[0].Session
		}
	}
	about := s.describe("longest_stall_seconds", "The longest that a queue with waiters has stood still.", []string{"holder"})
	s.out <- prometheus.MustNewConstMetric(about, prometheus.GaugeValue, stalled.Seconds(), holder)
}

func (s scrape) gauge(name, help string, value float64, coordinator ...string) {
	labels := []string{"coordinator"}[:len(coordinator)]
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help, labels), prometheus.GaugeValue, value, coordinator...)
}

func (s scrape) counter(name, help string, position uint64) {
	s.mu.Lock()
	t := s.totals[name+s.shard]
	if t == nil {
		t = &total{first: position}
		s.totals[name+s.shard] = t
	}
	t.highest = max(t.highest, position)
	value := float64(t.highest - t.first)
	s.mu.Unlock()
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help, nil), prometheus.CounterValue, value)
}

func (s scrape) describe(name, help string, labels []string) *prometheus.Desc {
	return prometheus.NewDesc("lockledger_"+name, help, labels, prometheus.Labels{"shard": s.shard})
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

type measuredStore struct {
	*store.Store
	metrics *metrics
	shard   string
	usage   *atomic.Pointer[witness.Disk]
}

func (m *metrics) measure(disk *store.Store, s *shard) core.Store {
	return measuredStore{disk, m, strconv.Itoa(int(s.number)), &s.usage}
}

// LastUsage is for a witness's status.
func (s measuredStore) LastUsage() *witness.Disk { return s.usage.Load() }

func (s measuredStore) Write(changes []core.Change) error {
	start := time.Now()
	err := s.Store.Write(changes)
	s.metrics.syncs.WithLabelValues(s.shard).Observe(time.Since(start).Seconds())
	bytes := 0
	for i := range changes {
		bytes += len(changes[i].Batch)
	}
	s.metrics.logBytes.WithLabelValues(s.shard).Add(float64(bytes))
	return err
}
