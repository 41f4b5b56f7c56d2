package session

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The simulator tests sessions among real servers. Here a coordinator does what none of those would.

// void is an Env in which time stands still and nothing that is sent arrives.
type void struct{ core.Env }

func (void) Now() time.Duration               { return time.Second }
func (void) Wall() int64                      { return 1 }
func (void) Rand() uint64                     { return 3 }
func (void) Send(core.Peer, wire.Message)     {}
func (void) Arriving(core.Peer) time.Duration { return 0 }
func (void) Backlogged(core.Peer) bool        { return false }
func (void) Log() *slog.Logger                { return slog.New(slog.DiscardHandler) }

// hangups counts them.
type hangups struct {
	void
	count *int
}

func (h hangups) Hangup(core.Peer) { *h.count++ }

type deaf struct{}

func (deaf) Granted()    {}
func (deaf) Lost()       {}
func (deaf) Ended(error) {}

// told has a majority of three witnesses name the leader and a batch.
func told(s *Session, batch uint64) {
	for n := range 2 {
		s.Receive(core.Witness(n), &wire.Lead{Epoch: 1, Known: true, Index: batch})
	}
}

// waiting returns a session that has sent one request to coordinator 0.
func waiting(x *cluster.Fixture) *Session {
	s := New(void{}, Config{Member: x.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
	s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}})
	s.Step()
	told(s, 0)
	s.Step()
	return s
}

func TestClaimsOfNewEpochsPileUpNoFrames(t *testing.T) {
	s := waiting(cluster.Generate(1, 3, 1, 1))
	for epoch := range wire.Epoch(1000) {
		s.Receive(core.Coordinator(0), &wire.Lead{Epoch: epoch + 2, Known: true})
		s.Step()
	}
	if len(s.frames) > 1 {
		t.Errorf("%d frames", len(s.frames))
	}
	if s.Receive(core.Witness(0), &wire.Lead{Epoch: 7, Known: true}); s.link.epoch != 7 {
		t.Errorf("it follows epoch %d, not the witness's", s.link.epoch)
	}
}

func TestARefusedSessionStartsAgainFromAWitnessesBatch(t *testing.T) {
	s := waiting(cluster.Generate(1, 3, 1, 1))
	refused := s.Current()
	for n := range 2 {
		s.Receive(core.Witness(n), &wire.Lead{Epoch: 1, Known: true, Index: 5, Refused: refused})
	}
	s.Step()
	s.Receive(core.Coordinator(0), &wire.Lead{Epoch: 1, Known: true, Index: 1 << 60})
	told(s, 4)
	s.Step()
	if f := s.frames[0]; f.Session == refused || f.Start.Cited != 5 {
		t.Errorf("session %v cites batch %d", f.Session, f.Start.Cited)
	}
}

func TestReceiptsTakeBoundedMemory(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	s, c := waiting(l.Fixture), l.Worker(1)
	c.Last, c.Signer = *s.frames[0].Frame, s.Signer
	var writes, reads []wire.Op
	for i := range uint64(16) {
		name := string(rune('a' + i))
		writes = append(writes, lt.Acquire(i+2, lock.Exclusive, name), lt.Commit(i+2, string(bytes.Repeat([]byte(name), wire.MaxValue))))
		reads = append(reads, lt.Acquire(i+18, lock.Shared, name))
	}
	d := l.Stamp(*s.frames[0].Frame, c.Frame(append(writes, reads...)...)).Deliver(1, 0)
	d.Certificate = wire.Certificate{}
	for range maxReceipts {
		s.Receive(core.Coordinator(0), d)
	}
	if n := len(s.evidence.receipts.open); n == 0 || (n-1)*wire.Size(d) > maxReceiptBytes {
		t.Errorf("it keeps %d receipts of %d bytes", n, wire.Size(d))
	}
}

func TestOnlyTheLeaderMayDeliverWithoutEnd(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 2, 1))
	d := l.Stamp(l.Worker(2).Frame(lt.Acquire(1, lock.Shared, "a"))).Deliver(2, 0)
	for from, want := range []int{0, 100 - maxStrays/leastStray} {
		s, count := waiting(l.Fixture), 0
		s.env = hangups{count: &count}
		for range 100 {
			s.Receive(core.Coordinator(from), d)
		}
		if count != want {
			t.Errorf("it turned away %d of coordinator %d's deliveries, not %d", count, from, want)
		}
	}
}

// pestering is an Env that counts what a leader's bad deliveries lead to.
type pestering struct {
	dial
	checked, hangups int
}

func (p *pestering) Hangup(core.Peer) { p.hangups++ }

// Log is asked for once for each delivery that is refused.
func (p *pestering) Log() *slog.Logger {
	p.checked++
	return p.dial.Log()
}

func TestALeaderWhoseDeliveriesKeepFailingIsHungUpOnAndTriedAgain(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 2, 1))
	s, env := waiting(l.Fixture), &pestering{dial: dial{now: time.Second}}
	s.env = env
	good := l.Stamp(*s.frames[0].Frame).Deliver(1, 0)
	bad := *good
	bad.Header.Index++
	for range 1000 {
		s.Receive(core.Coordinator(0), &bad)
		s.Step()
	}
	// The first redial is at once.
	if env.checked > 2*maxStrays/leastStray || env.hangups == 0 {
		t.Fatalf("it has checked %d bad deliveries, and hung up %d times", env.checked, env.hangups)
	}
	env.now += redialAfter << 3
	s.Step()
	s.Receive(core.Coordinator(0), &wire.Lead{Epoch: 1, Known: true})
	if s.Receive(core.Coordinator(0), good); s.stamp.Seq == 0 || !s.link.linked {
		t.Error("after the pause, a good delivery is not taken")
	}
}

func TestCallsThatEndInAnOutageTakeNoMemory(t *testing.T) {
	s := New(void{}, Config{Member: cluster.Generate(1, 3, 1, 1).Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
	kept := &Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}}
	s.Submit(kept)
	for range 100 {
		r := &Request{Op: kept.Op, Watcher: deaf{}}
		s.Submit(r)
		s.Step()
		s.Release(r)
	}
	if s.relayOverdue(false); !slices.Equal(s.outbox.unsent(), []*Request{kept}) {
		t.Errorf("%d requests wait to be sent", len(s.outbox.unsent()))
	}
}

// A witness that is cut off from the others still answers, with a batch that may be too old to cite.
func TestANewSessionCitesTheLatestBatchOfAMajority(t *testing.T) {
	s := New(void{}, Config{Member: cluster.Generate(1, 3, 1, 1).Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
	s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}})
	s.Step()
	for _, answer := range [][2]int{{0, 5}, {0, 5}, {1, 9000}} {
		s.Receive(core.Witness(answer[0]), &wire.Lead{Epoch: 1, Known: true, Index: uint64(answer[1])})
		s.Step()
	}
	if cited := s.frames[0].Start.Cited; cited != 9000 {
		t.Errorf("it cites batch %d", cited)
	}
}

func TestASessionThatReachesOneWitnessStillStarts(t *testing.T) {
	clock := new(dial)
	s := New(clock, Config{Member: cluster.Generate(1, 3, 1, 1).Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
	s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}})
	for ; len(s.frames) == 0; clock.now += overdueAfter {
		s.Step()
		s.Receive(core.Witness(0), &wire.Lead{Epoch: 1, Known: true})
		if s.Step(); clock.now > overdueAfter {
			t.Fatal("it has made no frame")
		}
	}
}
