package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// load writes three batches, of which one has a false root, and loads them.
func load(t *testing.T, falsified uint64) (*replica.Replica, error) {
	t.Helper()
	log := ledgertest.New(t, cluster.Generate(1, 3, 1, 1))
	for len(log.Batches) < 3 {
		log.Stamp()
	}
	disk, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disk.Close() })
	for _, b := range log.Batches {
		logged := wire.Logged{Batch: wire.Batch{Header: b.Header, Body: codec.Append(nil, &b.Body)}}
		if b.Header.Index == falsified {
			logged.Header.Root[0]++
		}
		if err := disk.Write([]core.Change{{Batch: codec.Append(nil, &logged), Index: b.Header.Index}}); err != nil {
			t.Fatal(err)
		}
	}
	return replica.Load(replica.Config{Member: log.Witness(0), Store: disk})
}

func TestLoadTakesBackALastBatchThatFailsItsReplay(t *testing.T) {
	r, err := load(t, 3)
	if err != nil {
		t.Fatal(err)
	}
	if _, last := r.Store.Bounds(); last != 2 || !errors.Is(r.TookBack, ledger.ErrRoot) || r.Ledger.Tip().Index != 2 {
		t.Fatalf("the log ends at %d, and the ledger at %d", last, r.Ledger.Tip().Index)
	}
}

func TestLoadRefusesAnEarlierBatchThatFailsItsReplay(t *testing.T) {
	if _, err := load(t, 2); !errors.Is(err, ledger.ErrRoot) {
		t.Fatalf("got %v", err)
	}
}

// standby is a replica's Env and Owner. It notes each request, and how much had been replayed by then.
type standby struct {
	core.Env
	replica.Owner
	r      *replica.Replica
	asked  [][2]uint64
	larger []uint8
	now    time.Duration
	replay time.Duration // that a batch takes
	full   bool
}

func (s *standby) Now() time.Duration               { return time.Second + s.now }
func (s *standby) Arriving(core.Peer) time.Duration { return 0 }
func (s *standby) Wants(uint64) bool                { return !s.full }

func (s *standby) Send(_ core.Peer, m wire.Message) {
	if fetch, ok := m.(*wire.Fetch); ok {
		s.asked, s.larger = append(s.asked, [2]uint64{fetch.From, s.r.Ledger.Tip().Index}), append(s.larger, fetch.Larger)
	}
}

func (s *standby) Adopt(b *replica.Batch) bool {
	s.now += s.replay
	_, err := s.r.Replay(b)
	return err == nil
}

func TestStandbyAsksForMoreBeforeItReplays(t *testing.T) {
	source, err := load(t, 0)
	if err != nil {
		t.Fatal(err)
	}
	batches, err := source.Store.Read(1, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	s := &standby{r: &replica.Replica{Config: source.Config, File: source.File, Ledger: ledger.New(source.File, 0)}}
	s.r.Attach(s, s)
	s.r.Fetch(core.Witness(0), source.Ledger.Tip())
	s.r.Receive(core.Witness(0), &wire.Fetched{From: 1, Batches: batches[:2]})
	s.r.Receive(core.Witness(0), &wire.Fetched{From: 3, Batches: batches[2:]})
	if want := [][2]uint64{{1, 0}, {3, 0}}; !slices.Equal(s.asked, want) || s.r.Ledger.Tip() != source.Ledger.Tip() {
		t.Fatalf("it asked %v, and stands at %d", s.asked, s.r.Ledger.Tip().Index)
	}
}

func TestRepliesGrowOnlyWhileTheyAreWaitedForAndInTime(t *testing.T) {
	const ms = time.Millisecond
	log := ledgertest.New(t, cluster.Generate(1, 3, 1, 1))
	for len(log.Batches) < 10 {
		log.Stamp()
	}
	for name, c := range map[string]struct {
		standby
		wait time.Duration // after a replay, for the next reply
		want []uint8       // the last is for a request that has timed out
	}{
		"a far witness": {standby{replay: ms}, 20 * ms, []uint8{0, 1, 2, 3, 3, 3, 0}},
		"a slow link":   {standby{replay: ms}, 100 * ms, []uint8{0, 0, 0, 0, 0, 0, 0}},
		"a slow replay": {standby{replay: 20 * ms}, ms, []uint8{0, 1, 1, 1, 1, 1, 0}},
		"a full owner":  {standby{full: true}, 20 * ms, []uint8{0, 0}},
	} {
		s, tip := &c.standby, wire.Position{Epoch: 1, Index: 10}
		s.r = &replica.Replica{File: log.File, Ledger: ledger.New(log.File, 0)}
		s.r.Attach(s, s)
		s.r.Fetch(core.Witness(0), tip)
		for _, b := range log.Batches[:5] {
			s.now += c.wait
			logged := wire.Logged{Batch: wire.Batch{Header: b.Header, Body: codec.Append(nil, &b.Body)}}
			s.r.Receive(core.Witness(0), &wire.Fetched{From: b.Header.Index, Batches: [][]byte{codec.Append(nil, &logged)}})
		}
		s.now += time.Second
		if s.r.Fetch(core.Witness(0), tip); !slices.Equal(s.larger, c.want) {
			t.Errorf("%s: it asked for %v, want %v", name, s.larger, c.want)
		}
	}
}
