package ledger_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var grantsInBatch = flag.Int("grants", 400, "that BenchmarkWorkloads asks for in each batch; the default is that of the burst")

// A job ends this many batches after its last grant.
const batchesInRound = 5

// workload is what a replay sees of a file in workloads/.
type workload struct {
	Records, Workers, Clients int
	Value                     int `json:"value_bytes"`
	MaxValue                  int `json:"max_value_bytes"`
	Keys                      struct {
		Zipf       float64
		HotRecords int     `json:"hot_records"`
		HotShare   float64 `json:"hot_share"`
	}
	Mix   struct{ Transfer float64 }
	Width struct{ Read, Transfer int } `json:"records_per_job"`
	Once  bool
}

// workers is traffic whose jobs meet, wait for their grants, and only then end.
type workers struct {
	*traffic
	workload
	waiting map[wire.Ref]*working
	due     [batchesInRound][]*working
	busy    int // workers
	owed    int // grants that have yet to be asked for
	ids     int64
	part    wire.Part
	bytes   []byte
}

type working struct {
	job
	lacks int // grants
	ids   int // of its claims
}

type deafRecorder struct{}

func (deafRecorder) Begin(*feed.Batch) {}
func (deafRecorder) Add(*feed.Draft)   {}

func workersWithoutRecords(b *testing.B, name string) *workers {
	w := &workers{waiting: map[wire.Ref]*working{}}
	text, err := os.ReadFile("../../../workloads/" + name + ".json")
	if err = cmp.Or(err, json.Unmarshal(text, &w.workload)); err != nil {
		b.Fatal(err)
	}
	w.traffic = started(b, mix{prefix: "bench/"})
	w.now = time.Now().UnixNano()
	w.RecordChanges(deafRecorder{})
	w.LendToParts()
	return w
}

func newWorkers(b *testing.B, name string) *workers {
	w := workersWithoutRecords(b, name)
	for key := range w.Records {
		w.Restore(&ledger.Kept{Name: strconv.AppendInt([]byte(w.prefix), int64(key), 10), Value: w.valueOf(key, 0), Version: 1})
	}
	w.EndRestore()
	return w
}

// valueOf makes one value in N about N times the least, if they are uneven.
func (w *workers) valueOf(key int, op uint64) []byte {
	size := max(min(w.Value*1021/(1+key%1021), w.MaxValue), w.Value)
	return append(strconv.AppendUint(nil, op, 10), make([]byte, size)...)[:size]
}

func (w *workers) newJob() *working {
	j, width, flat := &working{job: job{mode: lock.Shared, session: w.random.IntN(w.Clients)}}, cmp.Or(w.Width.Read, 1), 1-w.Keys.Zipf
	if w.random.Float64() < w.Mix.Transfer {
		j.mode, width = lock.Exclusive, cmp.Or(w.Width.Transfer, 2)
	}
	if w.Keys.HotShare > 0 && w.random.Float64() < w.Keys.HotShare {
		j.keys = append(j.keys, w.random.IntN(w.Keys.HotRecords))
	}
	for len(j.keys) < width {
		rank := math.Pow(1+w.random.Float64()*(math.Pow(float64(w.Records), flat)-1), 1/flat)
		if key := int(rank) * 7919 % w.Records; !slices.Contains(j.keys, key) {
			j.keys = append(j.keys, key)
		}
	}
	slices.SortFunc(j.keys, func(a, b int) int { return cmp.Compare(strconv.Itoa(a), strconv.Itoa(b)) })
	if w.sessions[j.session].ops++; w.Once && j.mode == lock.Exclusive {
		j.ids = 1
	}
	j.op, j.lacks = w.sessions[j.session].ops, width+j.ids
	return j
}

func (w *workers) request(j *working) *wire.Op {
	op := w.acquire(&j.job)
	if j.ids > 0 {
		w.ids++
		op.Claims = slices.Insert(op.Claims, 0, wire.Claim{Mode: lock.Exclusive, Name: strconv.AppendInt([]byte(wire.OncePrefix+"transfer/"), w.ids, 10)})
		op.Terms = []wire.Terms{{Issued: w.Today()}}
	}
	return op
}

func (w *workers) ending(j *working) *wire.Op {
	if j.mode == lock.Shared {
		return w.release(&j.job)
	}
	op := &wire.Op{Verb: wire.Commit, Number: j.op}
	if j.ids > 0 {
		op.Writes = []wire.Write{{Value: new(nthMemo(0))[:]}}
	}
	for i, key := range j.keys {
		op.Writes = append(op.Writes, wire.Write{Claim: uint16(j.ids + i), Value: w.valueOf(key, j.op)})
	}
	return op
}

// nextBody has a run of endings and then one of requests for each client, as a client's frames do.
func (w *workers) nextBody() *wire.Body {
	bySession, due := map[int][]byte{}, &w.due[w.Tip().Index%batchesInRound]
	for _, j := range *due {
		bySession[j.session] = codec.Append(bySession[j.session], w.ending(j))
	}
	w.busy, *due = w.busy-len(*due), nil
	var asked []*working
	for w.owed = min(w.owed, 0) + *grantsInBatch; w.owed > 0 && w.busy < w.Workers; w.busy++ {
		j := w.newJob()
		w.owed, asked = w.owed-len(j.keys), append(asked, j)
		bySession[j.session] = codec.Append(bySession[j.session], w.request(j))
	}
	body := w.body(bySession)
	for _, j := range asked {
		w.waiting[wire.Ref{Session: w.sessions[j.session].last.Session, Op: j.op}] = j
	}
	return body
}

// hear counts the grants in a batch's parts.
func (w *workers) hear(b *testing.B, r *ledger.Result) (grants int) {
	due := &w.due[(w.Tip().Index-1)%batchesInRound]
	for _, p := range r.Parts {
		w.bytes = p.Unacked[len(p.Unacked)-1].AppendRange(w.bytes[:0], 0, wire.MaxMessage)
		if err := w.part.Parse(w.bytes); err != nil {
			b.Fatal(err)
		}
		for _, it := range w.part.All {
			if ref := (wire.Ref{Session: p.Session, Op: it.Op}); it.Answer != 0 {
				b.Fatalf("request %d is answered %d", it.Op, it.Answer)
			} else if j := w.waiting[ref]; it.Kind.Grants() {
				if j.lacks--; j.lacks == 0 {
					*due, grants = append(*due, j), grants+len(j.keys)
					delete(w.waiting, ref)
				}
			}
		}
	}
	return grants
}

// BenchmarkWorkloads' operation is a grant with its end, at a witness. The clients' work between batches is not timed, and cools the caches as a node's does.
func BenchmarkWorkloads(b *testing.B) {
	for _, name := range []string{"harborline", "once", "half-transfers", "only-writes", "warm-records", "standing-queues", "many-records", "netting", "uneven-values", "many-clients"} {
		b.Run(name, func(b *testing.B) {
			w := newWorkers(b, name)
			b.Run("replay", func(b *testing.B) {
				var took time.Duration
				for done := 0; done < b.N; {
					body, began := w.nextBody(), time.Now()
					result := w.extend(b, body)
					took += time.Since(began)
					done += w.hear(b, result)
				}
				b.ReportMetric(float64(took)/float64(b.N), "ns/op")
			})
		})
	}
}

// BenchmarkHours replays 80 minutes of the main job with an id on each transfer, so that the first ids lapse. It takes about 20.
func BenchmarkHours(b *testing.B) {
	const perSecond, period = 120_000, 5 * time.Minute
	w := newWorkers(b, "once")
	for minutes := period; minutes <= 16*period; minutes += period {
		var took, longest time.Duration
		var after runtime.MemStats
		grants := 0
		for ; grants < perSecond*int(period.Seconds()); w.now += int64(*grantsInBatch) * int64(time.Second) / perSecond {
			body, began := w.nextBody(), time.Now()
			result := w.extend(b, body)
			took, longest = took+time.Since(began), max(longest, time.Since(began))
			grants += w.hear(b, result)
		}
		began := time.Now()
		runtime.GC()
		collection := time.Since(began)
		runtime.ReadMemStats(&after)
		fmt.Printf("%v: %d ids, %d ns a grant, longest batch %v, heap %d MiB in %d objects, a collection %v\n",
			minutes, w.IDs(), int(took)/grants, longest, after.HeapAlloc>>20, after.HeapObjects, collection)
	}
}
