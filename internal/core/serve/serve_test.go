package serve

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var (
	fixture = cluster.Generate(1, 3, 2, 1)
	auditor = core.Peer{Role: cluster.Operator}
	node    = core.Witness(1)
)

// witness is a Server's view, store and world. Its reads wait for run.
type witness struct {
	core.Env
	*Server
	now     time.Duration
	saved   Saved
	stopped bool
	log     []wire.Logged // log[i] has index i+1
	timed   uint64        // see OneClock
	setAt   int64
	readErr error
	asked   int // bytes, by the last read
	jobs    []func()
	sent    []wire.Message
	retried int
	failed  error
}

func (w *witness) Now() time.Duration               { return w.now }
func (w *witness) Wall() int64                      { return 1000 }
func (w *witness) Run() wire.Run                    { return 7 }
func (w *witness) Writing() uint64                  { return 0 }
func (w *witness) Good() bool                       { return true }
func (w *witness) Stopped() bool                    { return w.stopped }
func (w *witness) Saved() Saved                     { return w.saved }
func (w *witness) Bounds() (first, last uint64)     { return 1, uint64(len(w.log)) }
func (w *witness) OneClock() (uint64, int64)        { return max(w.timed, 1), w.setAt }
func (w *witness) Checkpoint() (uint64, int64)      { return 0, 0 }
func (w *witness) Go(work, done func())             { w.jobs = append(w.jobs, work, done) }
func (w *witness) Send(_ core.Peer, m wire.Message) { w.sent = append(w.sent, m) }
func (w *witness) Fail(err error)                   { w.failed = err }

func (w *witness) ReadTo(from, to uint64, maxBytes int) (batches [][]byte, _ error) {
	w.asked = maxBytes
	for i := from - 1; i < min(to, uint64(len(w.log))); i++ {
		batches = append(batches, codec.Append(nil, &w.log[i]))
	}
	return batches, w.readErr
}

// ReadChunk has a checkpoint with no end.
func (w *witness) ReadChunk(_ uint64, offset int64) ([]byte, int64, error) {
	return make([]byte, replica.ChunkBytes), offset + 1, nil
}

func (w *witness) position(index uint64) wire.Position {
	return w.log[index-1].Header.Position(fixture.File.ID)
}

// start has four batches on the disk, of which the last has yet to be replayed. Batch i was seen at 100i.
func start() *witness {
	w := &witness{now: time.Hour}
	var prev sig.Hash
	for index := uint64(1); index <= 4; index++ {
		w.log = append(w.log, wire.Logged{Seen: 100 * int64(index), Batch: wire.Batch{Header: wire.Header{Epoch: 1, Index: index, Prev: prev}}})
		prev = w.position(index).Hash
	}
	w.saved = Saved{Tip: w.position(3), Index: 3}
	w.Server = New(Config{Member: fixture.Witness(0), Store: w, Retry: func(core.Peer, wire.Message) { w.retried++ }}, w, w)
	return w
}

// run ends the reads, and returns their replies.
func (w *witness) run() []wire.Message {
	jobs := w.jobs
	w.jobs, w.sent = nil, nil
	for _, job := range jobs {
		job()
	}
	return w.sent
}

func TestTheLogIsServedOnlyAsFarAsItIsGood(t *testing.T) {
	w := start()
	for from, want := range map[uint64]int{1: 3, 3: 1, 4: 0, 9: 0} {
		w.Batches(node, &wire.Fetch{From: from})
		if got := len(w.run()[0].(*wire.Fetched).Batches); got != want {
			t.Errorf("from %d: %d batches, not %d", from, got, want)
		}
	}
}

func TestAClientGetsALargerReplyWithinTheSameBound(t *testing.T) {
	w := start()
	w.LogPerReply = 1000
	w.Batches(auditor, &wire.Fetch{From: 1, Larger: 200})
	if w.run(); w.asked != 1000<<wire.MaxLarger {
		t.Errorf("it read up to %d bytes", w.asked)
	}
}

func TestAReadThatMetATruncationIsNotSent(t *testing.T) {
	w := start()
	w.Batches(node, &wire.Fetch{From: 1})
	w.Batches(auditor, &wire.Fetch{From: 1})
	w.saved.Truncations++
	if sent := w.run(); len(sent) != 0 || w.retried != 1 {
		t.Errorf("%d replies, and %d retries where only the client's is due", len(sent), w.retried)
	}
}

func TestARequestForOtherLogWaitsForTheReadBeforeIt(t *testing.T) {
	for _, c := range []struct {
		from    []uint64
		retried int
	}{{[]uint64{3, 1}, 1}, {[]uint64{3, 2, 1}, 1}, {[]uint64{1, 1}, 0}, {[]uint64{1, 3, 1}, 0}} {
		w := start()
		for _, from := range c.from {
			w.Batches(node, &wire.Fetch{From: from})
		}
		if replies := len(w.run()); replies != 1 || w.retried != c.retried {
			t.Errorf("requests from %v get %d replies, and %d are taken up again", c.from, replies, w.retried)
		}
	}
}

func TestClientsCannotCrowdOutANode(t *testing.T) {
	w := start()
	for n := range 2 * maxReads {
		w.Batches(core.Peer{Role: cluster.Operator, N: n}, &wire.Fetch{From: 1})
	}
	w.Batches(node, &wire.Fetch{From: 2})
	w.Batches(node, &wire.Fetch{From: 3}) // while its first is under way
	if sent := w.run(); len(sent) != maxReads+1 || sent[maxReads].(*wire.Fetched).From != 2 {
		t.Errorf("%d replies", len(sent))
	}
}

func TestOnlyAFaultOfTheDiskStopsTheNode(t *testing.T) {
	for _, err := range []error{core.ErrGone, core.ErrDamaged} {
		w := start()
		w.readErr = err
		w.Batches(auditor, &wire.Fetch{From: 1})
		if sent, gone := w.run(), errors.Is(err, core.ErrGone); (len(sent) == 1) != gone || (w.failed == nil) != gone {
			t.Errorf("%v: %d replies, and the failure %v", err, len(sent), w.failed)
		}
	}
}

func TestANodeGetsEachChunkOnceAndInOrderUpToItsBound(t *testing.T) {
	w := start()
	w.Chunk(auditor, &wire.FetchChunk{Checkpoint: 1})
	for n := range int64(4 * replica.MaxChunksOut) {
		w.Chunk(node, &wire.FetchChunk{Checkpoint: 1, Offset: n / 2})
	}
	var next int64
	for len(w.jobs) > 0 {
		for _, m := range w.run() {
			k := m.(*wire.Chunk)
			if k.Offset != next || len(k.Bytes) == 0 || len(k.Bytes) >= replica.ChunkBytes {
				t.Fatalf("reply %d is chunk %d, of %d bytes", next, k.Offset, len(k.Bytes))
			}
			next = k.Next
		}
	}
	if next != replica.MaxChunksOut {
		t.Errorf("%d replies", next)
	}
}

func TestAVoucherIsOnlyForABatchOfTheLog(t *testing.T) {
	w := start()
	forked := w.position(2)
	forked.Hash[0]++
	for _, c := range []struct {
		end   wire.Position
		has   bool
		since time.Duration
	}{{w.position(2), true, 700}, {forked, false, 700}, {w.position(3), true, 0}, {w.position(4), false, 0}} {
		w.Voucher(auditor, &wire.FetchVoucher{End: c.end})
		v := w.run()[0].(*wire.Voucher)
		if v.Has != c.has || v.Since != c.since || v.Signature != w.Key.Sign(v.Digest(w.File.ID)) {
			t.Errorf("%+v: %+v", c, v)
		}
	}
}

func TestTimesLeaveOutTheCountersignatureOfAnUndoneBatch(t *testing.T) {
	w := start()
	w.Countersigned(1, wire.Handled{Seen: 100, Signed: 101})
	w.Countersigned(1, wire.Handled{Seen: 100, Signed: 150}) // the leader asked again
	w.Countersigned(2, wire.Handled{Seen: 190, Signed: 191})
	w.Times(auditor, &wire.FetchTimes{From: 1, To: 2})
	got := w.run()[0].(*wire.Times)
	if want := []wire.Handled{{Seen: 100, Signed: 101}, {Seen: 200}}; !slices.Equal(got.Batches, want) || got.Last != w.position(2) {
		t.Errorf("%+v", got)
	}
}

func TestAStoppedSetDoesNotVouchForTheEndOfTheLog(t *testing.T) {
	w := start()
	w.stopped = true
	w.Voucher(auditor, &wire.FetchVoucher{End: w.position(3)})
	if v := w.run()[0].(*wire.Voucher); !v.Has || v.Good || v.Kept() {
		t.Errorf("%+v", v)
	}
}

func TestTimesGoByThePositionInTheirOwnSet(t *testing.T) {
	next := fixture.ChangeWitnesses(7, 1, 0)
	for number, want := range map[int][2]int{0: {2, 1}, 7: {0, 1}} {
		w := start()
		w.Member, w.log[2].Header.Epoch = next.Witness(number), cluster.FirstEpoch(2)+1
		for i, from := range []uint64{1, 3} {
			w.Times(auditor, &wire.FetchTimes{From: from, To: 3})
			if times := w.run()[0].(*wire.Times); len(times.Batches) != want[i] || verify.Times(next.File, times) != (want[i] > 0) {
				t.Errorf("witness-%d, from batch %d: %+v", number, from, times)
			}
		}
	}
}

// A link limits what waits for a node by the messages' sizes, and a coordinator may ask without reading.
func TestACompressedChunkKeepsLittleMoreMemoryThanItsSize(t *testing.T) {
	w := start()
	w.Chunk(core.Coordinator(0), &wire.FetchChunk{Checkpoint: 1})
	if b := w.run()[0].(*wire.Chunk).Bytes; cap(b) > 2*len(b) {
		t.Errorf("%d bytes keep %d", len(b), cap(b))
	}
}
