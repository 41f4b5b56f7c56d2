package agent_test

import (
	"crypto/rand"
	"crypto/tls"
	"fmt"
	random "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// BenchmarkStream runs the main job's mix flat out through one agent in another process, on uniform keys. It checks no proof.
func BenchmarkStream(b *testing.B) {
	c := must(local.Start(b.Context(), b.TempDir(), local.Options{Agents: new(1), Command: func(name string, argv []string) []string {
		if name == "agent-0" {
			return append([]string{"env", "-u", "GOMAXPROCS"}, argv...) // it gets the whole machine
		}
		return argv
	}}))
	defer c.Close()
	a := c.Agents[0]
	config := must(profiles.ClientTLS(must(profiles.LoadMember(c.Profile())), must(profiles.LoadKey(a.Dir())).Public()))
	token := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(a.Dir(), "agent.token")))))
	loopback := strings.TrimSuffix(strings.Fields(string(must(os.ReadFile(a.Log()))))[2], ";")
	for _, way := range []struct {
		name           string
		links, callers int
		network        bool
	}{{"local", 8, 1500, false}, {"proofs", 8, 1500, true}, {"proofs", 3000, 1, true}} {
		var links []*agentlink.Link
		b.Run(fmt.Sprintf("%s/links=%d", way.name, way.links), func(b *testing.B) {
			for len(links) < way.links {
				if way.network {
					links = append(links, must(agentlink.Open(b.Context(), must(tls.Dial("tcp", a.Address, config)), "")))
				} else {
					links = append(links, must(agentlink.Open(b.Context(), must(net.Dial("tcp", loopback)), token)))
				}
			}
			run, before := &flatOut{b: b, nonces: way.network}, processorTicks(a.PID())
			b.ResetTimer()
			for _, link := range links {
				for range way.callers {
					run.callers.Add(1)
					(&looper{flatOut: run, link: link}).next()
				}
			}
			run.callers.Wait()
			b.ReportMetric(float64(run.grants.Load())/b.Elapsed().Seconds(), "grants/s")
			b.ReportMetric(float64(processorTicks(a.PID())-before)*1e4/float64(run.grants.Load()), "agent-µs/grant")
		})
		for _, link := range links {
			link.Close()
		}
	}
}

// processorTicks are hundredths of a second, and zero outside Linux.
func processorTicks(pid int) (ticks int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(stat)); len(fields) > 14 {
		ticks = must(strconv.Atoi(fields[13])) + must(strconv.Atoi(fields[14]))
	}
	return ticks
}

type flatOut struct {
	b       *testing.B
	nonces  bool
	grants  atomic.Int64
	callers sync.WaitGroup
}

// looper is one caller. One job in ten is a transfer.
type looper struct {
	*flatOut
	link  *agentlink.Link
	call  stream.Call
	locks []stream.Lock
}

var benchValue = make([]byte, 128)

func (l *looper) next() {
	if l.grants.Load() >= int64(l.b.N) {
		l.callers.Done()
		return
	}
	n := random.IntN(100_000)
	if l.locks = append(l.locks[:0], stream.Lock{Mode: lock.Shared, Name: "acct/" + strconv.Itoa(n)}); random.IntN(10) == 0 {
		l.locks[0].Mode = lock.Exclusive
		l.locks = append(l.locks, stream.Lock{Mode: lock.Exclusive, Name: "acct/" + strconv.Itoa(n+1+random.IntN(1000))})
	}
	if l.call = (stream.Call{Kind: stream.Acquire, Locks: l.locks}); l.nonces {
		_, _ = rand.Read(l.call.Nonce[:])
	}
	l.send()
}

func (l *looper) send() {
	if err := l.link.Send(&l.call, l); err != nil {
		l.Answered(nil, err)
	}
}

func (l *looper) Lost() { l.b.Error("a grant is lost") }

func (l *looper) Answered(a *stream.Answer, err error) {
	switch {
	case err != nil || a.Failure != nil:
		l.b.Error(err, a)
		l.callers.Done()
	case l.call.Kind != stream.Acquire:
		l.grants.Add(int64(len(l.locks)))
		l.next()
	case len(l.locks) == 1:
		l.call = stream.Call{Kind: stream.Release, Grant: l.call.Number}
		l.send()
	default:
		l.call = stream.Call{Kind: stream.Commit, Grant: l.call.Number, Changes: []stream.Change{{Name: l.locks[0].Name, Value: benchValue}, {Name: l.locks[1].Name, Value: benchValue}}}
		l.send()
	}
}
