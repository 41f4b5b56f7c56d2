package archive

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("lockledger_archive_"+name, help, []string{"shard"}, nil)
}

var (
	lagMetric    = describe("lag_seconds", "Age of the newest batch that is safe on the archive's disk.")
	oldestMetric = describe("reach_seconds", "Age of the oldest batch in the archive.")
	bytesMetric  = describe("bytes", "Size of the archive.")
	gapsMetric   = describe("gaps", "Places where the archive lacks log.")
	freeMetric   = describe("disk_free_bytes", "Room left on the archive's disk.")
	inodesMetric = describe("disk_free_inodes", "How many more files the archive's disk can hold.")
)

// Describe implements prometheus.Collector.
func (a *Archive) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{lagMetric, oldestMetric, bytesMetric, gapsMetric, freeMetric, inodesMetric} {
		out <- d
	}
}

// Collect implements prometheus.Collector. It reads the index, and so tells what is on the disk whatever the keeper believes.
func (a *Archive) Collect(out chan<- prometheus.Metric) {
	room, err := vfs.RoomAt(a.dir)
	if err != nil {
		out <- prometheus.NewInvalidMetric(freeMetric, err)
		return
	}
	for shard := range uint16(len(a.file.Shards)) {
		runs, err := a.index(shard)
		if err != nil {
			out <- prometheus.NewInvalidMetric(lagMetric, err)
			continue
		}
		oldest, newest, gaps := time.Now(), time.Unix(0, 0), -1
		for _, r := range runs {
			if r.Format != 0 {
				gaps++
			}
			if r.Time.IsZero() {
				continue
			}
			newest = r.Time
			if !r.Spans[0].Time.IsZero() && r.Spans[0].Time.Before(oldest) {
				oldest = r.Spans[0].Time
			}
		}
		for d, v := range map[*prometheus.Desc]float64{
			lagMetric: time.Since(newest).Seconds(), oldestMetric: time.Since(oldest).Seconds(), bytesMetric: float64(sizeOf(runs)), gapsMetric: float64(max(gaps, 0)),
			freeMetric: float64(room.Bytes), inodesMetric: float64(room.Inodes),
		} {
			out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, v, strconv.Itoa(int(shard)))
		}
	}
}
