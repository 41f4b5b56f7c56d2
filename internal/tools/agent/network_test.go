package agent_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/agent"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// served is an agent with --serve.
type served struct {
	*caller
	cluster *local.Cluster
	address string
	key     sig.PublicKey
}

func startServing(t *testing.T, c *local.Cluster, grants int) *served {
	limits, network := withLease(time.Minute), must(net.Listen("tcp", "127.0.0.1:0"))
	limits.Grants = grants
	s := &served{&caller{t: t, socket: socketPath(t)}, c, network.Addr().String(), must(profiles.LoadKey(c.Profile())).Public()}
	profile := filepath.Join(t.TempDir(), "agent")
	expectError(t, nil, errors.Join(profiles.SaveKey(profile, must(profiles.LoadKey(c.Profile()))),
		profiles.IssueNamed(c.File, profile, must(c.Owner()), s.key, cluster.Worker, "agent", cluster.Rights{})))
	s.agent = must(agent.Open(t.Context(), profile, limits, func(lockledger.Evidence) {}))
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	l := must(agent.ListenUnix(s.socket))
	serving.Go(func() {
		if err := s.agent.Serve(ctx, l, network, nil); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		cancel()
		s.agent.Close() // first, so that no long hold is waited out
		serving.Wait()
	})
	return s
}

func (s *served) enrol(role cluster.Role, read, write []string) *cluster.Member {
	dir, key := filepath.Join(s.t.TempDir(), "profile"), sig.GenerateKey()
	if err := errors.Join(profiles.SaveKey(dir, key),
		profiles.IssueNamed(s.cluster.File, dir, must(s.cluster.Owner()), key.Public(), role, "", must(cluster.NewRights(read, write, 0)))); err != nil {
		s.t.Fatal(err)
	}
	return must(profiles.LoadMember(dir))
}

func (s *served) connect(m *cluster.Member) net.Conn {
	conn := must(tls.Dial("tcp", s.address, must(profiles.ClientTLS(m, s.key))))
	s.t.Cleanup(func() { conn.NetConn().Close() })
	return conn
}

func (s *served) dial(m *cluster.Member) streamer {
	return streamer{must(agentlink.Open(s.t.Context(), s.connect(m), "")), s.t}
}

func (s *served) worker() streamer { return s.dial(s.enrol(cluster.Worker, nil, nil)) }

func otherCall(method string, request map[string]any) *stream.Call {
	return &stream.Call{Kind: stream.Other, Text: method, JSON: must(json.Marshal(request))}
}

func TestCallersOnTheNetwork(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := startCluster(t)
	for name, test := range map[string]func(*testing.T, *local.Cluster){
		"keep to their prefixes":         testPrefixesOfCallers,
		"keep to their roles":            testRolesOfCallers,
		"keep to their shares":           testSharesOfCallers,
		"cannot fill the session":        testLargeWaitersOfOneCaller,
		"get no more values than read":   testACallerThatReadsNothing,
		"are not kept out by strangers":  testStrangers,
		"outlast another's eviction":     testAnEvictedLabel,
		"wait beyond their shares":       testWritesBeyondAShareWait,
		"can read past their line":       testAHolderPassesTheLine,
		"can leave the line":             testPlacesInTheLine,
		"find room beside wide waiters":  testWideWaitersLeaveRoom,
		"close without doubt":            testCloseCancelsNoWrite,
		"leave together when silent":     testWaitersOfASilentStream,
		"have time to stop when cut off": testMarginOfACutOffHolder,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func testPrefixesOfCallers(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 1000)
	s, other := a.dial(a.enrol(cluster.Worker, []string{"rates/"}, []string{"bank-7/"})), a.worker()
	job := func(id string) stream.Options { return stream.Options{IDs: []stream.ID{{Name: id}}} }
	var start struct{ Cursor string }
	expectError(t, nil, json.Unmarshal(s.expect(nil, otherCall("Changes", map[string]any{})).Proof, &start))
	g := s.hold(exclusive("bank-7/1"))
	for _, call := range []*stream.Call{
		exclusive("bank-7/2", "bank-9/1"), exclusive("rates/eur"), get("bank-9/1"), with(exclusive("bank-7/2"), job("bank-9/pay")),
		{Kind: stream.Apply, Changes: []stream.Change{put("rates/eur", "1")}},
		{Kind: stream.Apply, Changes: []stream.Change{put("bank-7/2", "1")}, Options: job("rates/pay")},
		{Kind: stream.CallOff, Options: job("bank-9/pay")},
		otherCall("List", map[string]any{"prefix": "bank-"}), otherCall("Changes", map[string]any{"after": start.Cursor}),
		otherCall("Changes", map[string]any{"after": start.Cursor, "prefix": "\x00*"}),
	} {
		s.expect(lockledger.ErrDenied, call)
	}
	s.expect(nil, ending(stream.Commit, g, put("bank-7/1", "1")))
	s.expect(nil, get("rates/eur", "bank-7/1"))
	s.expect(nil, otherCall("List", map[string]any{"prefix": "bank-7/"}))

	other.expect(nil, &stream.Call{Kind: stream.Apply, Changes: []stream.Change{put("rates/eur", "2"), put("secret", "3")}, Options: job("secret job")})
	feed := otherCall("Changes", map[string]any{"after": start.Cursor, "prefix": "rates/", "untilNow": true})
	if page := string(s.expect(nil, feed).Proof); !strings.Contains(page, "rates/eur") || strings.Contains(page, "secret") {
		t.Errorf("the feed shows %s", page)
	}
}

func testRolesOfCallers(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 1000)
	reader, shared := a.dial(a.enrol(cluster.Reader, nil, nil)), exclusive("roles")
	reader.expect(lockledger.ErrDenied, exclusive("roles"))
	reader.expect(lockledger.ErrDenied, &stream.Call{Kind: stream.Apply, Changes: []stream.Change{put("roles", "1")}})
	reader.expect(lockledger.ErrDenied, &stream.Call{Kind: stream.CallOff, Options: stream.Options{IDs: []stream.ID{{Name: "job"}}}})
	shared.Locks[0].Mode = lock.Shared
	reader.expect(lockledger.ErrInvalid, ending(stream.Commit, reader.hold(shared), put("roles", "1")))
	a.worker().expect(agentlink.ErrNoGrant, ending(stream.Release, shared)) // a grant is its own stream's
	reader.expect(nil, ending(stream.Release, shared))
	for _, m := range []*cluster.Member{a.enrol(cluster.Gateway, nil, nil), must(profiles.LoadMember(c.Coordinators[0].Dir()))} {
		expectError(t, lockledger.ErrDenied, second(agentlink.Open(t.Context(), a.connect(m), "")))
	}
}

func testSharesOfCallers(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 300)
	holder, greedy := a.worker(), a.enrol(cluster.Worker, nil, nil)
	g := holder.hold(with(exclusive("shares"), stream.Options{HoldMs: 60_000}))
	for link := range 3 {
		s, admitted := a.dial(greedy), 0
		var answers []pending
		for range 300 {
			answers = append(answers, s.begin(get("shares")))
		}
		s.settle()
		for _, answer := range answers {
			select {
			case err := <-answer:
				expectError(t, agentlink.ErrFull, err)
			default:
				admitted++
			}
		}
		if link == 0 && admitted != s.MaxCalls() || admitted == 0 {
			t.Errorf("link %d has %d calls admitted, and was told of %d", link, admitted, s.MaxCalls())
		}
	}
	if open := a.metric("open_grants"); open > 151 {
		t.Errorf("one key has filled %d of 300", open)
	}
	a.worker().expect(nil, get("elsewhere"))
	holder.expect(nil, ending(stream.Commit, g))
}

// A session lets only 16 MiB of changes wait. Beyond that, all its requests do.
func testLargeWaitersOfOneCaller(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 100_000)
	holder, greedy := a.worker(), a.enrol(cluster.Worker, nil, nil)
	g := holder.hold(with(exclusive("large"), stream.Options{HoldMs: 60_000}))
	for range 3 {
		s := a.dial(greedy)
		for range 400 {
			s.begin(&stream.Call{Kind: stream.Apply, Changes: []stream.Change{put("large", strings.Repeat("x", lockledger.MaxValue))}})
		}
		s.settle()
	}
	other := a.worker()
	for i := range 3 {
		other.expect(nil, &stream.Call{Kind: stream.Apply, Options: stream.Options{TimeoutMs: 40_000}, Changes: []stream.Change{put(fmt.Sprint("small/", i), strings.Repeat("x", 30_000))}})
	}
	holder.expect(nil, ending(stream.Commit, g))
}

func testACallerThatReadsNothing(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 100_000)
	s, all := a.worker(), get()
	for i := range 16 {
		all.Locks = append(all.Locks, stream.Lock{Name: fmt.Sprint("unread/", i)})
		s.expect(nil, &stream.Call{Kind: stream.Apply, Changes: []stream.Change{put(all.Locks[i].Name, strings.Repeat("x", lockledger.MaxValue))}})
	}
	const reads = 56 // of 1 MiB each, which is well over the bound and the sockets' buffers together
	calls := (&stream.Call{Kind: stream.Hello, Number: reads + 1, Version: stream.Version}).Append(nil)
	for all.Number = 1; all.Number <= reads; all.Number++ {
		calls = all.Append(calls)
	}
	must(a.connect(a.enrol(cluster.Worker, nil, nil)).Write(calls))
	awaitFor(t, 2*time.Minute, "a refusal", func() bool { return a.metric(`calls_total{call="Get",code="unavailable"}`) > 0 })
	s.expect(nil, all)
	if kept := a.metric("stream_bytes"); kept > 40<<20 {
		t.Errorf("the unread answers take %d MiB", kept>>20)
	}

	shared := func() *stream.Call {
		g := &stream.Call{Kind: stream.Acquire, Options: stream.Options{HoldMs: 60_000}}
		for _, l := range all.Locks {
			g.Locks = append(g.Locks, stream.Lock{Mode: lock.Shared, Name: l.Name})
		}
		return g
	}
	var held []*stream.Call
	for range 32 {
		held = append(held, s.hold(shared()))
	}
	s.expect(agentlink.ErrFull, shared())
	s.expect(nil, all)
	s.expect(nil, ending(stream.Release, held[0]))
	for _, g := range append(held[1:], s.hold(shared())) {
		s.expect(nil, ending(stream.Release, g))
	}
}

func testStrangers(t *testing.T, c *local.Cluster) {
	a := startServing(t, c, 1000)
	for _, says := range []string{"", "GET / HTTP/1.0\r\n\r\n", "\x00\x00\x00\x09\x01\x00\x00\x00\x01\x00\x01\x00\x00"} {
		conn := must(net.Dial("tcp", a.address))
		defer conn.Close()
		must(io.WriteString(conn, says))
	}
	conn := must(tls.Dial("tcp", a.address, &tls.Config{InsecureSkipVerify: true})) // it shows no certificate
	if _, err := agentlink.Open(t.Context(), conn, ""); err == nil {
		t.Error("a caller without a certificate is served")
	}
	a.worker().expect(nil, get("a"))
}

// It is not parallel, since it changes a bound.
func TestTheLinkWithMostBytesMakesRoom(t *testing.T) {
	agent.SetAllLinksBytes(t, 1<<20)
	a := startAgent(t, startCluster(t).Profile(), withLease(time.Minute))
	s, hog := a.stream(), must(net.Dial("unix", a.socket))
	defer hog.Close()
	hello := (&stream.Call{Kind: stream.Hello, Number: 1, Version: stream.Version}).Append(nil)
	must(hog.Write((&stream.Call{Kind: stream.Other, Number: 2, JSON: make([]byte, 2<<20)}).Append(hello)[:1<<20-1000]))
	await(t, "the start of its message", func() bool { return a.metric("stream_bytes") > 1<<20-2000 })
	s.expect(nil, &stream.Call{Kind: stream.Apply, Changes: []stream.Change{put("a", strings.Repeat("x", 60_000))}})
	_, _ = io.Copy(io.Discard, hog) // it returns once the agent has hung up
	await(t, "its bytes to go", func() bool { return a.metric("stream_bytes") == 0 && a.metric("streams") == 1 })
}

// It is not parallel, since it changes a time.
func TestAnAgentThatCannotLearnOfRevocationsTakesNoRequests(t *testing.T) {
	agent.SetBlindAfter(t, 3*time.Second)
	c := startCluster(t)
	a := startServing(t, c, 1000)
	s := a.worker()
	refused := func() bool {
		_, _, err := s.Ask(t.Context(), with(get("a"), stream.Options{TimeoutMs: 100}))
		return err != nil && strings.Contains(err.Error(), "which keys are revoked")
	}
	c.Witnesses[0].Pause()
	c.Witnesses[1].Pause()
	await(t, "a refusal", refused)
	if _, why := page(unixClient(a.socket, false), "http://agent/readyz"); !strings.Contains(why, "which keys are revoked") {
		t.Errorf("/readyz says %s", why)
	}
	c.Witnesses[0].Resume()
	await(t, "service", func() bool {
		_, _, err := s.Ask(t.Context(), get("a"))
		return err == nil
	})
}

func TestAGrantsPromiseCountsFromWhenItsCallHasLeftTheWorker(t *testing.T) {
	t.Parallel()
	const lease, wait = 20 * time.Second, 2 * time.Second
	s := startServing(t, startCluster(t), 3) // so a link has one call at a time
	c := must(lockledger.Open(t.Context(), s.cluster.Profile(), lockledger.WithAgents(s.address), lockledger.WithLease(lease)))
	defer c.Close()
	first, freed := must(c.Acquire(t.Context(), lockledger.Exclusive("first"))), make(chan time.Time, 1)
	time.AfterFunc(wait, func() {
		freed <- time.Now()
		first.Drop()
	})
	second := must(c.Acquire(t.Context(), lockledger.Exclusive("second")))
	if lasts := second.Remaining() + time.Since(<-freed); lasts < lease-wait/2 {
		t.Errorf("it lasts for %v from when it could be sent", lasts)
	}
}

// It is not parallel, since it changes a time.
func TestCallsOutlastAnOutageInWhichNoKeyIsConfirmed(t *testing.T) {
	lengthy.Test(t)
	agent.SetBlindAfter(t, 6*time.Second)
	c := startCluster(t)
	s := startServing(t, c, 1000).worker()
	job := stream.Options{IDs: []stream.ID{{Name: "job"}}, HoldMs: 60_000}
	g := s.hold(with(exclusive(), job))
	c.Witnesses[0].Pause()
	c.Witnesses[1].Pause()
	time.Sleep(access.AnswerLasts)
	marked := s.begin(with(ending(stream.MarkDone, g), stream.Options{TimeoutMs: 100}))
	paid := s.begin(checked(with(apply(put("paid", "1")), stream.Options{TimeoutMs: 50_000, Flags: stream.OneTry})))
	s.expect(lockledger.ErrUnavailable, checked(with(get("no deadline"), stream.Options{Flags: stream.OneTry})))
	expectError(t, lockledger.ErrUnknownOutcome, <-marked)
	c.Witnesses[0].Resume()
	c.Witnesses[1].Resume()
	expectError(t, nil, <-paid)
	s.expect(lockledger.ErrAlreadyCommitted, with(exclusive(), job))
}
