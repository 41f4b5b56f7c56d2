package through

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// mute is an agent that answers only Hello. It passes on the kind of each other call.
func mute(t *testing.T) (*conn, <-chan stream.Kind) {
	near, far := net.Pipe()
	kinds := make(chan stream.Kind, 1<<16)
	go func() {
		for in := (stream.Reader{From: far, Max: stream.MaxCall}); ; {
			switch m, err := in.Next(); {
			case err != nil || m == nil && in.Fill() != nil:
				return
			case m == nil:
			case m.Kind() == stream.Hello:
				_, _ = far.Write((&stream.Answer{Version: stream.Version}).Append(nil, stream.Hello, m.Number()))
			default:
				kinds <- m.Kind()
			}
		}
	}()
	link, err := agentlink.Open(t.Context(), near, "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	c := &conn{agents: &Agents{Config: Config{Lease: 3 * leastRenewal}}, link: link, left: make(chan struct{})}
	c.door.unsent, c.door.clock, c.door.window = new(atomic.Int64), clock, usualWindow
	return c, kinds
}

func TestRenewalsPassNewCallsAndWaitForNoAnswer(t *testing.T) {
	const calls = 3 * usualWindow
	c, kinds := mute(t)
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for range calls {
		callers.Go(func() {
			if c.admit(ctx) == nil {
				_, _, _ = c.link.Ask(context.Background(), &stream.Call{Kind: stream.Get})
			}
		})
	}
	defer c.link.Close()
	for c.door.unsent.Load() < calls-usualWindow {
		runtime.Gosched()
	}
	r, now := &Request{agents: c.agents, call: call{conn: c, granted: true}}, shell.Now()
	r.promised(now, now, uint32(time.Hour.Milliseconds()))
	defer r.call.mayEnd()
	sent := map[stream.Kind]int{}
	for late := time.After(time.Minute); sent[stream.Renew] < 3; {
		select {
		case kind := <-kinds:
			sent[kind]++
		case <-late:
			t.Fatalf("it has sent only %v", sent)
		}
	}
	if sent[stream.Get] > usualWindow {
		t.Errorf("%d new calls were ahead of a renewal", sent[stream.Get])
	}
}

// An agent whose session has the same lease renews that each fifth, and can promise at most nine tenths of it.
func TestAGrantAlwaysHasOverTwoThirdsOfItsHoldLeft(t *testing.T) {
	const hold, step = 5 * time.Second, 10 * time.Millisecond
	for began := time.Duration(0); began < hold/5; began += step {
		promise := func(now time.Duration) time.Duration { return now.Truncate(hold/5) + hold*9/10 }
		renewals, until := 0, promise(began)
		for now := began; now < time.Minute; renewals++ {
			if now += renewAfter(until-now, hold); until-now < hold*2/3 {
				t.Fatalf("%v is left at %v", until-now, now)
			}
			until = promise(now - step) // the agent's own renewal takes a round
		}
		if renewals > 2*int(time.Minute/(hold/5))+2 {
			t.Errorf("it takes %d renewals in a minute", renewals)
		}
	}
}
