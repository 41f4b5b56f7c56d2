package follow_test

import (
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestAReaderThatIsBehindAsksForLargerReplies(t *testing.T) {
	d := followtest.NewDisk(t)
	var larger atomic.Uint32
	session := wire.ShortID(1)
	// The log grows by a full reply whenever it is asked for.
	d.Asked = func(m wire.Message) {
		if fetch, ok := m.(*wire.Fetch); ok {
			larger.Store(uint32(fetch.Larger))
			for range 8 {
				session++
				d.Put(session, "a", strings.Repeat("x", wire.MaxValue))
			}
			d.Show()
		}
	}
	followtest.Serve(t, 3, d)
	w := follow.Connect(d.Client(cluster.Reader, 0), 0)
	defer w.Close()
	log := w.After(ledger.New(d.File, 0).Tip())
	for tries := 0; larger.Load() != wire.MaxLarger; tries++ {
		if _, err := log.Next(t.Context()); err != nil || tries == 20 {
			t.Fatalf("after %d replies it asks for the usual size: %v", tries, err)
		}
	}
}

func TestAFollowerWaitsForTheTimesOfWitnessesThatRestart(t *testing.T) {
	d := followtest.NewDisk(t)
	d.Show()
	var asked [3]int
	d.Timed, d.Troubles = true, func(n int, m wire.Message) followtest.Trouble {
		_, times := m.(*wire.FetchTimes)
		if times {
			asked[n]++
		}
		return followtest.Trouble{Away: times && n > 0 && asked[n] == 1}
	}
	followtest.Serve(t, 3, d)
	w := follow.Connect(d.Client(cluster.Reader, 0), 0)
	defer w.Close()
	log := w.After(ledger.New(d.File, 0).Tip())
	log.Timed = true
	if s, err := log.Next(t.Context()); err != nil || len(s.Times) < 2 {
		t.Fatalf("%+v, %v", s, err)
	}
}

// slowToDial returns the address of a proxy that takes longer over a new link than a poll waits.
func slowToDial(t *testing.T, address string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			in, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer in.Close()
				time.Sleep(time.Second)
				if out, err := net.Dial("tcp", address); err == nil {
					defer out.Close()
					go func() { _, _ = io.Copy(in, out) }()
					_, _ = io.Copy(out, in)
				}
			}()
		}
	}()
	return l.Addr().String()
}

func TestABusyFollowerGetsTheTimesOfAWitnessThatIsSlowToDial(t *testing.T) {
	t.Parallel()
	d := followtest.NewDisk(t)
	d.Timed, d.Asked = true, func(m wire.Message) {
		if _, ok := m.(*wire.Fetch); ok {
			d.Stamp()
			d.Show()
		}
	}
	followtest.Serve(t, 3, d)
	reader, far := d.Client(cluster.Reader, 0), d.File.Shards[0].Witnesses[2]
	reader.File = reader.File.WithAddresses(func(n cluster.Node) string {
		if n.Name == far.Name {
			return slowToDial(t, n.Address)
		}
		return n.Address
	})
	w := follow.Connect(reader, 0)
	defer w.Close()
	log := w.After(ledger.New(d.File, 0).Tip())
	log.Timed = true
	for range 300 {
		s, err := log.Next(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(s.Times, func(t wire.Times) bool { return t.Witness == 2 }) {
			return
		}
	}
	t.Error("no stretch has its times")
}

func TestAReaderThatStaysBehindLeavesASlowWitness(t *testing.T) {
	t.Parallel()
	d := followtest.NewDisk(t)
	session := wire.ShortID(1)
	// The log grows by a full reply whenever it is asked for.
	d.Asked = func(wire.Message) {
		for range 4 {
			session++
			d.Put(session, "a", strings.Repeat("x", wire.MaxValue))
		}
		d.Show()
	}
	var slow atomic.Int32
	d.Troubles = func(n int, _ wire.Message) followtest.Trouble {
		if n == 0 {
			slow.Add(1)
			return followtest.Trouble{Late: time.Second}
		}
		return followtest.Trouble{}
	}
	followtest.Serve(t, 3, d)
	w := follow.Connect(d.Client(cluster.Reader, 0), 0)
	defer w.Close()
	log := w.After(ledger.New(d.File, 0).Tip())
	for range 6 {
		if _, err := log.Next(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if n := slow.Load(); n > 3 {
		t.Errorf("the slow witness was asked %d times for 6 stretches", n)
	}
}
