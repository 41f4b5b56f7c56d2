package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// Only a process can die without a goodbye, so each doomed client is one. The
// load drives it over pipes and times its calls on the load's own clock.

// DoomedClient is the Client of the jobs whose clients the load kills or pauses.
const DoomedClient = -1

const doomedLease = time.Second

// doomedJob starts a transfer in a process of its own and harms that process.
// It then redelivers the transfer, as a job queue would.
func (w *worker) doomedJob() int {
	first, second := w.slow(), w.cold
	if w.rng.IntN(4) == 0 {
		first = w.hot()
	} else if w.config.Crowded {
		second = w.ofConvoy
	}
	p := plan{locks: exclusive(first, second()), once: w.rng.Uint64() | 1, commit: true}
	h, err := startDoomed(w.calls, w.config)
	if err != nil {
		w.count(fmt.Errorf("starting a doomed client: %w", err))
		return len(p.locks)
	}
	const killWaiting, killHolding, killCommitting, pause = 0, 1, 2, 3
	fate := w.rng.IntN(4)
	if fate == killWaiting {
		time.AfterFunc(w.upTo(50*time.Millisecond), h.kill)
	}
	job := w.begin(w.calls, h, DoomedClient, p)
	if job.Answer == history.Granted && w.stillHolds(h, job) && fate != killHolding {
		switch fate {
		case killCommitting:
			time.AfterFunc(w.upTo(3*time.Millisecond), h.kill)
		case pause:
			w.count(h.cmd.Process.Signal(syscall.SIGSTOP))
			w.rest(doomedLease/2 + w.upTo(2*doomedLease))
			// The question is waiting when it wakes, and so races the client's timers.
			time.AfterFunc(time.Millisecond, func() { _ = h.cmd.Process.Signal(syscall.SIGCONT) })
			w.stillHolds(h, job)
		}
		w.end(w.calls, h, job, true)
	}
	h.close()
	return w.do(p)
}

// remoteHand calls a client in a doomed process. Errors are expected of such a
// client, so it returns none.
type remoteHand struct {
	cmd    *exec.Cmd
	rpc    *rpc.Client
	config Config
	stop   func() bool
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

func startDoomed(ctx context.Context, config Config) (*remoteHand, error) {
	cmd := config.Doomed()
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	h := &remoteHand{cmd: cmd, rpc: rpc.NewClient(pipes{out, in}), config: config}
	h.stop = context.AfterFunc(ctx, h.kill)
	return h, nil
}

// kill may find the process dead already.
func (h *remoteHand) kill() { _ = h.cmd.Process.Kill() }

func (h *remoteHand) close() {
	h.stop()
	h.kill()
	_ = h.cmd.Wait() // reports the kill
}

func (h *remoteHand) acquire(_ context.Context, job *history.Job, _ bool, _ time.Duration) error {
	var answered history.Job
	if h.rpc.Call("Doomed.Acquire", DoomedRequest{h.config.Profile, h.config.Prefix, h.config.Gateways, *job}, &answered) == nil {
		job.Answer, job.Locks = answered.Answer, answered.Locks
	}
	return nil
}

func (h *remoteHand) holding() bool {
	var holding bool
	return h.rpc.Call("Doomed.Holding", true, &holding) == nil && holding
}

func (h *remoteHand) end(_ context.Context, job *history.Job, _ bool) error {
	if h.rpc.Call("Doomed.Commit", *job, &job.End) != nil {
		job.End = history.CommitUnknown
	}
	return nil
}

// ServeDoomed runs a doomed client on standard input and output until the load
// that started it goes away.
func ServeDoomed(ctx context.Context) error {
	server := rpc.NewServer()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := server.RegisterName("Doomed", &doomed{ctx: ctx}); err != nil {
		return err
	}
	server.ServeConn(pipes{cancelAtEnd{os.Stdin, cancel}, os.Stdout})
	return nil
}

// cancelAtEnd ends the calls in progress, for which the server would wait.
type cancelAtEnd struct {
	io.Reader
	cancel context.CancelFunc
}

func (r cancelAtEnd) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil {
		r.cancel()
	}
	return n, err
}

// DoomedRequest is exported only because net/rpc needs it to be.
type DoomedRequest struct {
	Profile, Prefix string
	Gateways        []string
	Job             history.Job
}

type doomed struct {
	ctx  context.Context
	hand localHand
}

func (d *doomed) Acquire(request DoomedRequest, job *history.Job) error {
	client, err := lockledger.Open(d.ctx, request.Profile, lockledger.WithGateways(request.Gateways...), lockledger.WithLease(doomedLease))
	if err != nil {
		return err
	}
	d.hand, *job = localHand{client: client, prefix: request.Prefix}, request.Job
	return d.hand.acquire(d.ctx, job, false, 0)
}

func (d *doomed) Holding(_ bool, holding *bool) error {
	*holding = d.hand.holding()
	return nil
}

func (d *doomed) Commit(job history.Job, end *history.End) error {
	_ = d.hand.end(d.ctx, &job, true) // job.End says what kind of error it was
	*end = job.End
	return nil
}
