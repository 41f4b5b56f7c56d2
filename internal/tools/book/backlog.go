package book

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lockledger/lockledger/internal/tools/archive"
)

// This file lists the log that a book lacks. The keeper books it, the archive keeps it until then, and the metric and Check tell of it.

// backlog returns the pieces of a shard's log that no volume has, in order. It goes by the disk, whatever the keeper believes.
func backlog(a *archive.Archive, shard uint16) (lacking []piece, volumes []spine, _ error) {
	spans, err := a.Spans(shard)
	if err != nil {
		return nil, nil, err
	}
	volumes, _, err = shelfOf(a, shard).list()
	return unbookedOf(shard, spans, volumes), volumes, err
}

// owed is the backlog, without what has expired.
func (s *shardKeeper) owed(a *archive.Archive) (owed []piece, _ error) {
	lacking, _, err := backlog(a, s.shard)
	for _, p := range lacking {
		if p.First = max(p.First, s.dropped.Load()+1); p.First <= p.Last && !p.endsBefore(s.expired().UnixNano()) {
			owed = append(owed, p)
		}
	}
	return owed, err
}

func (k *Keeper) owedOf(shard uint16) ([]piece, error) {
	a, err := k.Reader()
	if err = cmp.Or(err, k.start()); err != nil {
		return nil, err
	}
	return k.shards[shard].owed(a)
}

// Needs returns the first batch of a shard that the archive must keep for the book. If the book cannot be listed, that is all of them.
func (k *Keeper) Needs(shard uint16) uint64 {
	owed, err := k.owedOf(shard)
	if err != nil {
		return 0
	} else if len(owed) == 0 {
		return math.MaxUint64
	}
	return owed[0].First
}

var lagMetric = prometheus.NewDesc("lockledger_archive_book_lag_seconds",
	"Age of the oldest batch that the archive has saved and its book lacks, or zero.", []string{"shard"}, nil)

// Describe implements prometheus.Collector.
func (k *Keeper) Describe(out chan<- *prometheus.Desc) { out <- lagMetric }

// Collect implements prometheus.Collector. A book that cannot be listed is infinitely behind, which leaves the log's metrics readable.
func (k *Keeper) Collect(out chan<- prometheus.Metric) {
	if err := k.start(); err != nil {
		out <- prometheus.NewInvalidMetric(lagMetric, err)
		return
	}
	for _, s := range k.shards {
		var lag float64
		if owed, err := k.owedOf(s.shard); err != nil {
			lag = math.Inf(1)
		} else if len(owed) > 0 {
			lag = time.Since(time.Unix(0, cmp.Or(owed[0].times.Earliest, owed[0].times.Latest))).Seconds()
		}
		out <- prometheus.MustNewConstMetric(lagMetric, prometheus.GaugeValue, lag, strconv.Itoa(int(s.shard)))
	}
}
