package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
)

// With Config.Processes, the clients and workers are dealt out to child
// processes. All draw from the same records, and keep one set of books and
// statistics in shared memory. The parent loads, watches and reports.
//
// The parent's orders go to a child's standard input, and the child answers each
// on its standard output: a setup, and for each Drive the phases and then their start.

type setup struct {
	Workload      Workload
	Part, Process Part
	Drain         time.Duration
	Unordered     bool
}

// answer is a problem that a child has met, or else says that the last order is done.
type answer struct {
	Problem   *Problem `json:",omitempty"`
	Violation bool     `json:",omitempty"`
}

// child is a process as its parent sees it.
type child struct {
	Node
	cmd     *exec.Cmd
	orders  io.WriteCloser
	answers *json.Decoder
}

func (b *Bench) startChildren(ctx context.Context) error {
	for i := range b.Processes {
		c := &child{cmd: b.Command(i)}
		// Like each node of a local cluster, a child gets a share of the cores, unless the environment says otherwise.
		c.cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", max(2, runtime.GOMAXPROCS(0)/b.Processes))}, c.cmd.Environ()...)
		c.cmd.Env = append(c.cmd.Env, strings.Fields(os.Getenv("CHILD_ENV"))...)
		c.cmd.Stderr, c.cmd.ExtraFiles = os.Stderr, []*os.File{b.memory.file}
		c.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // an interrupt is for the parent, which then ends the orders
		in, errIn := c.cmd.StdinPipe()
		out, errOut := c.cmd.StdoutPipe()
		if err := errors.Join(errIn, errOut, c.cmd.Start()); err != nil {
			return err
		}
		c.Node, c.orders, c.answers = Node{Name: fmt.Sprint("client-", i), Role: clientRole, PID: c.cmd.Process.Pid}, in, json.NewDecoder(out)
		b.children = append(b.children, c)
	}
	defer everySecond(func() { b.progress("opening clients in %d processes", b.Processes) })()
	return b.order(ctx, func(i int) any {
		return setup{b.Workload, b.Part, Part{i, b.Processes - 1}, b.Drain, b.Service.Unordered}
	})
}

// order has every child carry out its order, and tallies their problems meanwhile.
// If one fails all are killed, since it may have left an account locked.
func (b *Bench) order(ctx context.Context, order func(child int) any) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer context.AfterFunc(ctx, func() {
		for _, c := range b.children {
			_ = c.cmd.Process.Kill()
		}
	})()
	var wg sync.WaitGroup
	for i, c := range b.children {
		wg.Go(func() {
			err := json.NewEncoder(c.orders).Encode(order(i))
			for err == nil {
				var a answer
				switch err = c.answers.Decode(&a); {
				case err != nil:
				case a.Problem == nil:
					return
				case a.Violation:
					b.books.violations.add(a.Problem.Kind, a.Problem.First)
				default:
					b.errors.add(a.Problem.Kind, a.Problem.First)
				}
			}
			fail(fmt.Errorf("the process %s stopped: %w", c.Name, err))
		})
	}
	wg.Wait()
	return context.Cause(ctx)
}

func (c *child) Close() error {
	return errors.Join(c.orders.Close(), c.cmd.Wait())
}

// delegate is hire for a parent.
func (r *run) delegate(ctx context.Context) (work func() error, err error) {
	return func() error { return r.order(ctx, func(int) any { return r.start }) },
		r.order(ctx, func(int) any { return r.phases })
}

// Serve is the whole life of a process that [Config.Command] has started.
func Serve(ctx context.Context, open func(ctx context.Context, n int) (Client, error)) error {
	// Orders are read apart, so that the parent's end is noticed in the middle of one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read, write := io.Pipe()
	go func() {
		_, err := io.Copy(write, os.Stdin)
		cancel()
		write.CloseWithError(err)
	}()
	orders, answers := json.NewDecoder(read), json.NewEncoder(os.Stdout)
	var mu sync.Mutex
	send := func(a answer) {
		mu.Lock()
		defer mu.Unlock()
		_ = answers.Encode(a) // only if the parent is gone
	}

	var s setup
	if err := orders.Decode(&s); err != nil {
		return err
	}
	cfg := Config{Workload: s.Workload, Part: s.Part, Drain: s.Drain, Service: Service{OpenOwn: open, Unordered: s.Unordered}}
	b, err := newBench(cfg, memory{file: os.NewFile(3, "memory")})
	if err != nil {
		return err
	}
	defer b.Close()
	b.process = s.Process
	b.errors.forward = func(p Problem) { send(answer{Problem: &p}) }
	b.books.violations.forward = func(p Problem) { send(answer{Problem: &p, Violation: true}) }
	for err = b.openClients(ctx); err == nil; {
		send(answer{})
		err = b.follow(ctx, orders, func() { send(answer{}) })
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// follow is Drive for a child.
func (b *Bench) follow(ctx context.Context, orders *json.Decoder, ready func()) error {
	var phases []Phase
	if err := orders.Decode(&phases); err != nil {
		return err
	}
	r, err := b.newRun(phases)
	if err != nil {
		return err
	}
	work := r.hire(ctx)
	ready()
	var start time.Time
	if err := orders.Decode(&start); err != nil {
		return err
	}
	r.start = time.Now().Add(time.Until(start)) // by the monotonic clock from here on
	return work()
}
