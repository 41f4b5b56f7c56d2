package agent_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// streamer calls an agent over one stream.
type streamer struct {
	*agentlink.Link
	t *testing.T
}

func (c *caller) stream() streamer {
	l := must(agentlink.Open(c.t.Context(), must(net.Dial("unix", c.socket)), ""))
	c.t.Cleanup(l.Close)
	return streamer{l, c.t}
}

func exclusive(names ...string) *stream.Call {
	c := &stream.Call{Kind: stream.Acquire}
	for _, name := range names {
		c.Locks = append(c.Locks, stream.Lock{Mode: lock.Exclusive, Name: name})
	}
	return c
}

func get(names ...string) *stream.Call {
	c := exclusive(names...)
	c.Kind = stream.Get
	return c
}

func with(c *stream.Call, o stream.Options) *stream.Call {
	c.Options = o
	return c
}

func put(name, value string) stream.Change {
	return stream.Change{Action: stream.Put, Name: name, Value: []byte(value)}
}

func ending(kind stream.Kind, grant *stream.Call, writes ...stream.Change) *stream.Call {
	return &stream.Call{Kind: kind, Grant: grant.Number, Changes: writes}
}

// expect makes a call, which must end in that error.
func (s streamer) expect(want error, c *stream.Call) *stream.Answer {
	s.t.Helper()
	answer, _, err := s.Ask(s.t.Context(), c)
	if !errors.Is(err, want) {
		s.t.Fatalf("%v gave %v, want %v", c.Kind, err, want)
	}
	return answer
}

func (s streamer) hold(c *stream.Call) *stream.Call {
	s.t.Helper()
	s.expect(nil, c)
	return c
}

// pending is a call that has been sent.
type pending chan error

func (pending) Lost() {}

func (p pending) Answered(a *stream.Answer, err error) {
	if err == nil && a.Failure != nil {
		err = agentlink.ErrorOf(a.Failure)
	}
	p <- err
}

func (s streamer) begin(c *stream.Call) pending {
	p := make(pending, 1)
	if err := s.Send(c, p); err != nil {
		s.t.Fatal(err)
	}
	return p
}

// settle returns once the agent has read all that was sent.
func (s streamer) settle() { s.expect(nil, &stream.Call{Kind: stream.Stamp}) }

func expectError(t *testing.T, want, err error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestTheStream(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2}))
	t.Cleanup(c.Close)
	for name, test := range map[string]func(*testing.T, *caller){
		"every call":                    testEveryStreamCall,
		"a waiter that gives up":        testWaitersGiveUp,
		"a hold that lapses":            testStreamHoldLapses,
		"a stream that closes":          testClosedStream,
		"an agent that stops":           testStreamOfAStoppingAgent,
		"bad messages":                  testBadMessages,
		"many transfers on few streams": testManyTransfers,
	} {
		t.Run(name, func(t *testing.T) { test(t, startAgent(t, c.Profile(), withLease(time.Minute))) })
	}
}

func testEveryStreamCall(t *testing.T, a *caller) {
	s := a.stream()
	for _, names := range [][]string{{"one"}, {"z", "y", "x", "w", "\xff", "z"}} { // within a shard, and across
		g := exclusive(names...)
		granted := s.expect(nil, g)
		if r := granted.Records[0]; len(granted.Records) != len(names) || r.Value != nil || r.Token == 0 || granted.ValidMs == 0 {
			t.Errorf("granted %+v", granted)
		}
		s.expect(lockledger.ErrBusy, with(exclusive(names[0]), stream.Options{Flags: stream.NoWait}))
		s.expect(lockledger.ErrInvalid, ending(stream.Commit, g, put("other", "")))
		s.expect(lockledger.ErrInvalid, ending(stream.MarkDone, g))
		if s.expect(nil, ending(stream.Renew, g)).ValidMs == 0 {
			t.Error("a renewal promised nothing")
		}
		s.expect(nil, ending(stream.Commit, g, put(names[0], "7")))
		s.expect(agentlink.ErrNoGrant, ending(stream.Release, g))
		if got := s.expect(nil, get(names...)).Records; string(got[0].Value) != "7" || string(got[len(got)-1].Value) != "7" {
			t.Errorf("read %+v", got)
		}
	}

	job := func(id string) stream.Options { return stream.Options{IDs: []stream.ID{{Name: id}}} }
	add := func(id string, amount int64) *stream.Call {
		return &stream.Call{Kind: stream.Apply, Options: job(id), Changes: []stream.Change{{Action: stream.Add, Conditions: stream.AtLeast, Name: "one", Amount: amount}}}
	}
	if got := s.expect(nil, add("paid", -2)).Records[0].Value; string(got) != "5" {
		t.Errorf("7 less 2 is %s", got)
	}
	s.expect(lockledger.ErrAlreadyCommitted, add("paid", -2))
	if f := s.expect(lockledger.ErrCondition, add("short", -6)).Failure; f.MayHaveWritten || len(f.Unmet) != 1 || string(f.Unmet[0].Value) != "5" {
		t.Errorf("refused with %+v", f)
	}
	s.expect(nil, &stream.Call{Kind: stream.CallOff, Options: job("off")})
	s.expect(lockledger.ErrCalledOff, add("off", 1))
	s.expect(nil, ending(stream.MarkFailed, s.hold(with(exclusive(), job("failed")))))
	s.expect(lockledger.ErrJobFailed, with(exclusive(), job("failed")))
	s.expect(nil, ending(stream.MarkDone, s.hold(with(exclusive(), job("done")))))
	s.expect(lockledger.ErrAlreadyCommitted, with(exclusive(), job("done")))
	s.expect(lockledger.ErrInvalid, with(exclusive("one"), job("")))

	if page := s.expect(nil, &stream.Call{Kind: stream.Other, Text: "List", JSON: []byte(`{"prefix": "on"}`)}).Proof; !strings.Contains(string(page), `"one"`) {
		t.Errorf("listed %s", page)
	}
	s.expect(lockledger.ErrInvalid, &stream.Call{Kind: stream.Other, Text: "List", JSON: []byte(`{"prefx": "on"}`)})
	s.expect(agentlink.ErrNoCall, &stream.Call{Kind: stream.Other, Text: "Lust"})
	for _, o := range []stream.Options{{Flags: stream.ProofFile}, {Nonce: [16]byte{1}}} {
		g := with(exclusive("one"), o)
		if len(s.expect(nil, g).Proof) == 0 || len(s.expect(nil, with(ending(stream.Commit, g, put("one", "")), stream.Options{Flags: o.Flags})).Proof) == 0 {
			t.Errorf("%+v brought no proof", o)
		}
	}
	if got := s.expect(nil, get("one")).Records[0].Value; got == nil || len(got) != 0 {
		t.Errorf("an empty value reads as %v", got)
	}
	s.expect(nil, ending(stream.Commit, s.hold(exclusive("one")), stream.Change{Name: "one"}))
	if got := s.expect(nil, get("one")).Records[0].Value; got != nil {
		t.Errorf("a deleted value reads as %v", got)
	}
}

func testWaitersGiveUp(t *testing.T, a *caller) {
	s := a.stream()
	g := s.hold(with(exclusive("queue"), stream.Options{HoldMs: 60_000}))
	s.expect(context.DeadlineExceeded, with(exclusive("queue"), stream.Options{TimeoutMs: 50}))
	s.expect(context.DeadlineExceeded, with(get("queue"), stream.Options{TimeoutMs: 50}))
	waiter := exclusive("queue")
	answer := s.begin(waiter)
	s.Cancel(waiter.Number)
	expectError(t, context.Canceled, <-answer)
	gone := a.stream()
	gone.begin(with(exclusive("queue"), stream.Options{HoldMs: 60_000}))
	gone.settle()
	gone.Close()
	await(t, "the closed stream's waiter to leave", func() bool { return a.metric("open_grants") == 1 })
	s.expect(nil, ending(stream.Release, g))
	expect(t, ok, a.release(a.lock("queue", time.Second)))
}

func (c *caller) metric(name string) (n int) {
	client := unixClient(c.socket, false)
	defer client.CloseIdleConnections()
	_, metrics := page(client, "http://agent/metrics")
	_, rest, _ := strings.Cut(metrics, "\nlockledger_agent_"+name+" ")
	var value float64
	_, _ = fmt.Sscan(rest, &value)
	return int(value)
}

func testStreamHoldLapses(t *testing.T, a *caller) {
	s, g, sent := a.stream(), with(exclusive("lapses"), stream.Options{HoldMs: 1000}), time.Now()
	granted, lost, err := s.Ask(t.Context(), g)
	expectError(t, nil, err)
	next := s.hold(exclusive("lapses"))
	expectKept(t, sent, uint64(granted.ValidMs))
	select {
	case <-lost:
	default:
		t.Error("the lock passed on before its holder was told")
	}
	if s.expect(agentlink.ErrNoGrant, ending(stream.Commit, g, put("lapses", "late"))).Failure.MayHaveWritten {
		t.Error("a late commit may have written")
	}
	s.expect(nil, ending(stream.Release, next))
}

func testClosedStream(t *testing.T, a *caller) {
	s, sent := a.stream(), time.Now()
	granted := s.expect(nil, with(exclusive("closed"), stream.Options{HoldMs: 1000}))
	s.Close()
	expect(t, ok, a.release(a.lock("closed", time.Second)))
	expectKept(t, sent, uint64(granted.ValidMs))
}

func testStreamOfAStoppingAgent(t *testing.T, a *caller) {
	s := a.stream()
	g := s.hold(with(exclusive("stops"), stream.Options{HoldMs: 30_000}))
	waiter := s.begin(exclusive("stops"))
	s.settle()
	go a.stop()
	<-s.Stopping()
	expectError(t, agentlink.ErrStopping, <-waiter)
	s.expect(agentlink.ErrStopping, get("any"))
	s.settle()
	s.expect(nil, ending(stream.Commit, g, put("stops", "saved")))
	<-s.Done()
}

func TestAnAgentThatDrainsRenewsOnlyForSoLong(t *testing.T) {
	t.Parallel()
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1}))
	t.Cleanup(c.Close)
	for drain, want := range map[time.Duration]error{time.Hour: nil, time.Millisecond: agentlink.ErrStopping} {
		limits := roomy
		limits.Drain = drain
		a := startAgent(t, c.Profile(), limits)
		s := a.stream()
		g := s.hold(with(exclusive("drains"), stream.Options{HoldMs: 30_000}))
		go a.stop()
		<-s.Stopping()
		s.expect(agentlink.ErrStopping, get("any"))
		for err := error(nil); want != nil && err == nil; {
			_, _, err = s.Ask(t.Context(), ending(stream.Renew, g))
		}
		s.expect(want, ending(stream.Renew, g))
		s.expect(nil, ending(stream.Commit, g, put("drains", "saved")))
		<-s.Done()
	}
}

func testBadMessages(t *testing.T, a *caller) {
	s := a.stream()
	s.expect(agentlink.ErrNoCall, &stream.Call{Kind: 99})
	s.expect(agentlink.ErrNoCall, with(get("a"), stream.Options{Flags: 1 << 15}))
	s.expect(lockledger.ErrInvalid, with(get("a"), stream.Options{HoldMs: 100}))
	s.expect(lockledger.ErrInvalid, &stream.Call{Kind: stream.Hello, Version: stream.Version})
	s.expect(lockledger.ErrInvalid, &stream.Call{Kind: stream.Apply})
	s.expect(lockledger.ErrInvalid, &stream.Call{Kind: stream.CallOff})
	s.expect(lockledger.ErrInvalid, get())
	g := s.hold(exclusive("bad"))

	hello := (&stream.Call{Kind: stream.Hello, Number: 1, Version: stream.Version}).Append(nil)
	waits := exclusive("bad")
	waits.Number = 2
	for what, bytes := range map[string]string{
		"no Hello":        string(waits.Append(nil)),
		"another version": string((&stream.Call{Kind: stream.Hello, Number: 1, Version: 2}).Append(nil)),
		"too long":        string(hello) + "\x00\x80\x00\x01",
		"cut short":       string(hello) + "\x00\x00\x00\x09\x02\x00\x00\x00\x02\x00\x00\xff\xff",
		"a number in use": string(waits.Append(waits.Append(hello))),
	} {
		conn := must(net.Dial("unix", a.socket))
		must(io.WriteString(conn, bytes))
		in, last := stream.Reader{From: conn, Max: 1 << 20}, stream.Answer{}
		for last.Failure == nil && in.Fill() == nil {
			for m, _ := in.Next(); m != nil; m, _ = in.Next() {
				if m.Number() == 0 {
					expectError(t, nil, last.Parse(m, 0, 0))
				}
			}
		}
		if conn.Close(); last.Failure == nil || !errors.Is(agentlink.ErrorOf(last.Failure), lockledger.ErrInvalid) {
			t.Errorf("%s: the stream ended with %+v", what, last.Failure)
		}
	}
	s.expect(nil, ending(stream.Release, g))
}

func testManyTransfers(t *testing.T, a *caller) {
	const workers, each, accounts = 60, 10, 40
	streams := []streamer{a.stream(), a.stream(), a.stream()}
	var running sync.WaitGroup
	for w := range workers {
		running.Go(func() {
			for i := range each {
				s, g := streams[w%len(streams)], exclusive(fmt.Sprint("many/", (w+i)%accounts), fmt.Sprint("many/", (w+3*i+1+i%2*2)%accounts+accounts))
				granted, _, err := s.Ask(t.Context(), g)
				if err == nil {
					_, _, err = s.Ask(t.Context(), ending(stream.Commit, g,
						put(g.Locks[0].Name, string(granted.Records[0].Value)+"x"), put(g.Locks[1].Name, string(granted.Records[1].Value)+"x")))
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	running.Wait()
	all, total := get(), 0
	for n := range 2 * accounts {
		all.Locks = append(all.Locks, stream.Lock{Name: fmt.Sprint("many/", n)})
	}
	for _, r := range streams[0].expect(nil, all).Records {
		total += len(r.Value)
	}
	if total != 2*workers*each {
		t.Errorf("%d of %d writes are saved", total, 2*workers*each)
	}
	await(t, "an empty agent", func() bool { return a.metric("open_grants") == 0 && a.metric("held_grants") == 0 })
}

// It is not parallel, since it counts the whole process's goroutines.
func TestWaitersNeedNoGoroutinesAndNeverBlockTheHolder(t *testing.T) {
	const waiters = 3000
	limits := withLease(time.Minute)
	limits.Grants = waiters + 1
	s := startAgent(t, startCluster(t).Profile(), limits).stream()
	g, before := s.hold(with(exclusive("hot"), stream.Options{HoldMs: 60_000})), runtime.NumGoroutine()
	var answers []pending
	for range waiters / 3 {
		answers = append(answers, s.begin(&stream.Call{Kind: stream.Apply, Changes: []stream.Change{{Action: stream.Add, Name: "hot", Amount: 1}}}))
		answers = append(answers, s.begin(with(get("hot"), stream.Options{TimeoutMs: 600_000})))
	}
	for range waiters / 3 {
		shared := with(exclusive("hot"), stream.Options{HoldMs: 100})
		shared.Locks[0].Mode = lock.Shared
		answers = append(answers, s.begin(shared))
	}
	s.expect(agentlink.ErrFull, get("cold"))
	if more := runtime.NumGoroutine() - before; more > 100 {
		t.Errorf("%d waiters have %d goroutines", waiters, more)
	}
	s.expect(nil, ending(stream.Renew, g))
	s.expect(nil, ending(stream.Commit, g, put("hot", "0")))
	for _, answer := range answers {
		expectError(t, nil, <-answer)
	}
}
