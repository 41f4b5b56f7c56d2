package followtest

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/loopback"
)

// Place gives a cluster's nodes free addresses on loopback.
func Place(tb testing.TB, x *cluster.Fixture) {
	host, addresses := loopback.NewHost(), map[string]string{}
	var ports []net.Listener
	x.File = x.File.WithAddresses(func(n cluster.Node) string {
		if addresses[n.Name] == "" {
			l, err := net.Listen("tcp", host+":0")
			if err != nil {
				tb.Fatal(err)
			}
			addresses[n.Name], ports = l.Addr().String(), append(ports, l)
		}
		return addresses[n.Name]
	})
	x.File.Sign(x.Owner)
	for _, l := range ports {
		l.Close()
	}
}

// Disk is what stand-ins for a shard's witnesses have: a log, as far as it has been shown, and a checkpoint.
type Disk struct {
	*ledgertest.Log
	// Asked, if set, is called before each answer, and may change the disk.
	Asked func(wire.Message)
	// Troubles, if set, is called after Asked, with the number of the witness.
	Troubles func(witness int, m wire.Message) Trouble
	// Since is what vouchers say of any batch but the last. Zero means a moment.
	Since time.Duration
	// Timed has the witnesses give times, which are the present.
	Timed bool
	// Ahead is the error of their clocks, when they say where the log stood.
	Ahead time.Duration
	// Dropped is how many of the first batches they no longer keep.
	Dropped uint64

	answering sync.Mutex
	// A slow stand-in may still be answering when the test goes on to change these.
	mu         sync.Mutex
	batches    []wire.Logged
	shown      []int64 // when each was
	checkpoint uint64
	chunks     [][]byte
}

// NewDisk is that of a cluster with one shard and three witnesses, which has been placed.
func NewDisk(tb testing.TB) *Disk {
	x := cluster.Generate(1, 3, 1, 1)
	Place(tb, x)
	return &Disk{Log: ledgertest.New(tb, x)}
}

// Put writes a record, in a new session.
func (d *Disk) Put(session wire.ShortID, name, value string) {
	d.Stamp(d.Worker(session).Frame(ledgertest.Acquire(1, lock.Exclusive, name), ledgertest.Commit(1, value)))
}

// Trouble is how one witness differs from its Disk, for one answer.
type Trouble struct {
	Away       bool          // it gives no answer of use
	Late       time.Duration // it answers after so long
	Lacks      int           // so many of the last batches
	Recovering bool
}

// Show makes the log's batches so far the witnesses'.
func (d *Disk) Show() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range Stretch(d.Log, len(d.batches)+1, len(d.Batches)).Batches {
		d.batches, d.shown = append(d.batches, b.Logged), append(d.shown, time.Now().UnixNano())
	}
}

// Checkpoint saves the state at the log's tip.
func (d *Disk) Checkpoint() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.checkpoint, d.chunks = d.Ledger.Tip().Index, nil
	_ = d.Ledger.Save(func(chunk []byte) error {
		d.chunks = append(d.chunks, slices.Clone(chunk))
		return nil
	})
}

// Serve starts stand-ins for the first n witnesses of a cluster that has been placed. Each shard has a disk.
func Serve(tb testing.TB, n int, disks ...*Disk) {
	for witness := range n {
		member := disks[0].Witness(witness)
		sh := shell.New(member, nil)
		tb.Cleanup(sh.Close)
		for shard, d := range disks {
			sh.Run(uint16(shard), func(env core.Env) core.Core { return standIn{d, env, member, uint8(witness)} })
		}
		if err := sh.Listen(); err != nil {
			tb.Fatal(err)
		}
	}
}

type standIn struct {
	*Disk
	env    core.Env
	member *cluster.Member
	n      uint8
}

func (s standIn) Disconnected(core.Peer) {}
func (s standIn) Step() time.Duration    { return s.env.Now() + time.Hour }

func (s standIn) Receive(from core.Peer, m wire.Message) {
	s.answering.Lock()
	defer s.answering.Unlock()
	if s.Asked != nil {
		s.Asked(m)
	}
	var trouble Trouble
	if s.Troubles != nil {
		trouble = s.Troubles(int(s.n), m)
	}
	reply := s.answer(m, trouble)
	s.env.Go(func() { time.Sleep(trouble.Late) }, func() { s.env.Send(from, reply) })
}

func (s standIn) answer(m wire.Message, trouble Trouble) wire.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	if trouble.Away {
		return new(wire.Custody)
	}
	id, last, standing := s.member.File.ID, uint64(len(s.batches)-trouble.Lacks), wire.Good
	if trouble.Recovering {
		standing = wire.Recovering
	}
	switch m := m.(type) {
	case *wire.Fetch:
		reply := &wire.Fetched{From: m.From, First: s.Dropped + 1, Checkpoint: s.checkpoint}
		for i := m.From; i > s.Dropped && i <= last; i++ {
			reply.Batches = append(reply.Batches, codec.Append(nil, &s.batches[i-1]))
		}
		return reply
	case *wire.FetchSigned:
		k := &wire.SignedChunk{FetchSigned: *m, Shard: s.Shard, Witness: s.n, Bytes: s.chunks[m.Offset], Next: (m.Offset + 1) % int64(len(s.chunks))}
		k.Signature = s.member.Key.Sign(k.Digest(id))
		return k
	case *wire.FetchTimes:
		t := &wire.Times{Shard: s.Shard, Witness: s.n}
		if s.Timed && m.To <= last {
			t.Last, t.Batches = s.batches[m.To-1].Header.Position(id), slices.Repeat([]wire.Handled{{Seen: s.Now}}, int(m.To+1-m.From))
			t.Signature = s.member.Key.Sign(t.Digest(id))
		}
		return t
	case *wire.FetchVoucher:
		v := &wire.Voucher{FetchVoucher: *m, Shard: s.Shard, Witness: s.n, Tip: s.batches[last-1].Header.Position(id), Good: !trouble.Recovering}
		v.Has = m.End == v.Tip
		if m.End.Index < last {
			v.Has, v.Since = s.batches[m.End.Index].Header.Prev == m.End.Hash, max(s.Since, time.Millisecond)
		}
		v.Signature = s.member.Key.Sign(v.Digest(id))
		return v
	case *wire.Query:
		if m.Topic == feed.StoodTopic {
			if then, err := strconv.ParseInt(string(m.Argument), 10, 64); err == nil {
				by, _ := slices.BinarySearch(s.shown, then-int64(s.Ahead)+1)
				last = min(last, uint64(by))
			}
			return listing.Response(feed.Stood{Batch: last, Wall: time.Now().Add(s.Ahead).UnixNano(), Good: !trouble.Recovering})
		}
	}
	return &wire.Response{JSON: fmt.Appendf(nil, `{"batch": %d, "standing": "%v"}`, last, standing)}
}
