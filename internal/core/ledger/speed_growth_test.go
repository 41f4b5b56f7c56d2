package ledger_test

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkGrowth's operation is the main job's burst on a new cluster, where nearly half of the grants make a record.
// All nodes grow in the same batches, so no majority hides a slow one. stalled-ms adds up what batches took beyond four times the median.
func BenchmarkGrowth(b *testing.B) {
	const grants, perSecond = 3_000_000, 400_000
	for b.Loop() {
		w := workersWithoutRecords(b, "harborline")
		var times []time.Duration
		for done, start := 0, time.Now(); done < grants; {
			time.Sleep(time.Until(start.Add(time.Duration(done) * time.Second / perSecond)))
			body, began := w.nextBody(), time.Now()
			result := w.extend(b, body)
			times = append(times, time.Since(began))
			done += w.hear(b, result)
		}
		slices.Sort(times)
		var stalled time.Duration
		for _, took := range times {
			stalled += max(took-4*times[len(times)/2], 0)
		}
		b.ReportMetric(float64(times[len(times)/2])/float64(*grantsInBatch), "median-ns/grant")
		b.ReportMetric(times[len(times)-1].Seconds()*1000, "longest-ms")
		b.ReportMetric(stalled.Seconds()*1000, "stalled-ms")
	}
}
