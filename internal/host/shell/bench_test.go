package shell

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// pinger asks again as soon as it is answered.
type pinger struct {
	probe
	query   *wire.Query
	left    int
	redials int
	done    chan struct{}
}

func (p *pinger) Receive(core.Peer, wire.Message) { p.ping() }

func (p *pinger) Disconnected(core.Peer) {
	p.redials++
	p.env.Send(core.Witness(0), p.query)
}

func (p *pinger) ping() {
	if p.left--; p.left < 0 {
		p.done <- struct{}{}
		return
	}
	p.env.Send(core.Witness(0), p.query)
}

const childVariable = "SHELL_BENCHMARK_SERVER"

// TestMain can also be the far end of a benchmark. Within one process the two
// ends would share threads, and the cost of waking them would not show.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		m.Run()
		return
	}
	s := New(cluster.Generate(1, 3, 2, 2).Witness(0), nil)
	s.Run(0, func(env core.Env) core.Core { return &probe{env: env} })
	port, err := net.FileListener(os.NewFile(3, "port"))
	if err != nil || s.serve(port) != nil {
		os.Exit(1)
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // until the parent is done
}

// serveApart runs witness 0 in a process of its own, and returns its id.
func (n *network) serveApart() int {
	port, _ := n.ports["witness-0"].(*net.TCPListener)
	file := must(port.File())(n.t)
	defer file.Close()
	cmd := exec.Command(must(os.Executable())(n.t))
	cmd.Env, cmd.ExtraFiles = append(os.Environ(), childVariable+"=1"), []*os.File{file}
	stdin := must(cmd.StdinPipe())(n.t)
	if err := cmd.Start(); err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() {
		if err := errors.Join(stdin.Close(), cmd.Wait()); err != nil {
			n.t.Error(err)
		}
	})
	return cmd.Process.Pid
}

// BenchmarkManyShells has 16,000 clients each ask one server once an iteration.
func BenchmarkManyShells(b *testing.B) {
	const clients = 16_000
	n := newNetwork(b)
	server, worker := n.serveApart(), n.Client(cluster.Worker, 0)
	answers, query := make(chan struct{}, clients), &wire.Query{Argument: make([]byte, 128)}
	probes := make([]*pinger, clients)
	for i := range probes {
		p := &pinger{probe: probe{shell: New(worker, nil)}, query: query, done: answers}
		defer p.shell.Close()
		p.loop = p.shell.Run(0, func(env core.Env) core.Core { p.env = env; return p })
		probes[i] = p
	}
	askAll := func() {
		for _, p := range probes {
			p.send(core.Witness(0), query)
		}
		for range probes {
			next(b, answers)
		}
	}
	start := time.Now()
	askAll()
	connecting := time.Since(start)
	for b.Loop() {
		askAll()
	}
	b.ReportMetric(residentKiB(b, server)/clients, "server-KiB/link")
	b.ReportMetric(residentKiB(b, os.Getpid())/clients, "client-KiB/shell")
	redials := 0
	for _, p := range probes {
		p.shell.Close()
		redials += p.redials
	}
	b.ReportMetric(float64(redials), "redials")
	b.ReportMetric(connecting.Seconds(), "s-to-connect")
}

func residentKiB(b *testing.B, pid int) float64 {
	out := must(exec.Command("ps", "-o", "rss=", "-p", strconv.Itoa(pid)).Output())(b)
	return must(strconv.ParseFloat(strings.TrimSpace(string(out)), 64))(b)
}

// BenchmarkRoundTrip goes from one core to another and back.
func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{128, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			n := newNetwork(b)
			n.serveApart()
			p := &pinger{query: &wire.Query{Argument: make([]byte, size)}, done: make(chan struct{})}
			s := New(n.Coordinator(0), nil)
			defer s.Close()
			loop := s.Run(0, func(env core.Env) core.Core { p.env = env; return p })
			b.ReportAllocs()
			for _, rounds := range []int{1, b.N} {
				b.ResetTimer()
				loop.Do(func() { p.left = rounds; p.ping() })
				<-p.done
			}
		})
	}
}

// BenchmarkLongFrame goes from a client to a core.
func BenchmarkLongFrame(b *testing.B) {
	n := newNetwork(b)
	w := n.serve(n.Witness(0))
	c, frame := n.dial(n.Client(cluster.Worker, 0), core.Witness(0)), &wire.Frame{Number: 2, Ops: make([]byte, 32<<10)}
	b.ReportAllocs()
	for b.Loop() {
		if err := c.Send(frame); err != nil {
			b.Fatal(err)
		}
		<-w.got
	}
}

func BenchmarkDo(b *testing.B) {
	n := newNetwork(b)
	loop := n.start(n.Client(cluster.Worker, 0)).loop
	b.SetParallelism(100)
	b.RunParallel(func(pb *testing.PB) {
		ran := make(chan struct{}, 1)
		answer := func() { ran <- struct{}{} }
		for pb.Next() {
			loop.Do(answer)
			<-ran
		}
	})
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
