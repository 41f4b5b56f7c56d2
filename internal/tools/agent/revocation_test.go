package agent_test

import (
	"errors"
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/local"
)

var otherKeys = flag.Int("keys", 300, "how many other keys the agent has when one is revoked")

// startApart starts a cluster whose agent is a process, which can be paused.
func startApart(t *testing.T) *served {
	c := must(local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Agents: new(1), Env: []string{"GORACE=atexit_sleep_ms=0"}}))
	t.Cleanup(func() {
		c.Agents[0].Kill() // a stop would wait for the holds
		c.Close()
	})
	return &served{&caller{t: t}, c, c.AgentAddresses()[0], must(profiles.LoadKey(c.Agents[0].Dir())).Public()}
}

func (s *served) command(args ...string) {
	if out, err := exec.CommandContext(s.t.Context(), os.Args[0], args...).CombinedOutput(); err != nil {
		s.t.Errorf("%v: %v: %s", args, err, out)
	}
}

func (s *served) ownerDir() string { return filepath.Join(filepath.Dir(s.cluster.Profile()), "owner") }

// greet has the agent learn of so many keys.
func (s *served) greet(keys int) {
	var dials errgroup.Group
	dials.SetLimit(16)
	f, owner := s.cluster.File, must(s.cluster.Owner())
	for range keys {
		dials.Go(func() error {
			key := sig.GenerateKey()
			m := &cluster.Member{File: f, Key: key, Credential: f.Enrol(owner, key.Public(), cluster.Worker), Trust: new(cluster.Trust)}
			m.Certificate = func() ([]byte, error) { return cluster.Certify(owner, m.Credential, cluster.Badge{}) }
			l, err := agentlink.Open(s.t.Context(), s.connect(m), "")
			if err == nil {
				l.Close()
			}
			return err
		})
	}
	expectError(s.t, nil, dials.Wait())
}

func TestARevokedOrNarrowedKeyWritesNothingThroughAnAgent(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	revoke := func(a *served, m *cluster.Member) string {
		order := filepath.Join(a.t.TempDir(), "order.json")
		a.command("revoke", "--owner", a.ownerDir(), "--key", m.Credential.Key.String(), "--out", order)
		return order
	}
	narrow := func(a *served, m *cluster.Member) string {
		dir := filepath.Join(a.t.TempDir(), "narrower")
		rights := must(cluster.NewRights(nil, []string{"other/"}, 0)).WithSerial(cluster.Serial{Issued: 1 << 62, Chosen: 1 << 62})
		expectError(a.t, nil, profiles.IssueNamed(a.cluster.File, dir, must(a.cluster.Owner()), m.Credential.Key, cluster.Worker, "", rights))
		return filepath.Join(dir, cluster.CertificateName)
	}
	for name, c := range map[string]struct {
		order  func(*served, *cluster.Member) string
		keys   int
		paused bool // so that it finds the writes in its socket before it can ask
	}{"revoked": {revoke, *otherKeys, false}, "revoked unheard": {revoke, 0, true}, "narrowed unheard": {narrow, 0, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startApart(t)
			a.greet(c.keys)
			thief := a.enrol(cluster.Worker, nil, nil)
			applies, commits, honest := a.dial(thief), a.dial(thief), a.worker()
			long := stream.Options{HoldMs: 60_000, LeaseMs: 60_000}
			stolen, kept := commits.hold(with(exclusive("committed"), long)), honest.hold(with(exclusive("kept"), long))
			order := c.order(a, thief)
			if c.paused {
				a.cluster.Agents[0].Pause()
			}
			a.command("revoke", "--profile", a.cluster.ProfileOf(cluster.Operator), order)

			var writes []pending
			for s, call := range map[streamer]*stream.Call{applies: apply(put("applied", "1")), commits: ending(stream.Commit, stolen, put("committed", "1"))} {
				if answer := make(pending, 1); s.Send(call, answer) == nil { // or the agent has ended the stream
					writes = append(writes, answer)
				}
			}
			others := []pending{honest.begin(ending(stream.Commit, kept, put("kept", "1"))), honest.begin(apply(put("paid", "1")))}
			time.Sleep(100 * time.Millisecond) // for them to reach the socket
			a.cluster.Agents[0].Resume()
			expectError(t, nil, errors.Join(<-others[0], <-others[1]))
			for _, answer := range writes {
				if <-answer == nil {
					t.Error("a write of that key is acknowledged")
				}
			}

			direct := must(lockledger.Open(t.Context(), a.cluster.Profile(), lockledger.WithAgents()))
			defer direct.Close()
			for _, name := range []string{"applied", "committed"} {
				if v := must(direct.Peek(t.Context(), name)).Value(name); v != nil {
					t.Errorf("the key has %s %q", name, v)
				}
			}
		})
	}
}

// The agent cannot tell this from an outage.
func TestARevokedKeyCommitsNothingThroughAnAgentThatIsCutOff(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	a := startApart(t)
	thief := a.enrol(cluster.Worker, nil, nil)
	calls, order := a.dial(thief), filepath.Join(t.TempDir(), "order.json")
	long, probes := stream.Options{HoldMs: 60_000, LeaseMs: 60_000}, slices.Collect(maps.Values(a.cluster.File.Probes()))
	stolen := map[string]*stream.Call{"committed": calls.hold(with(exclusive("committed"), long)), probes[0]: calls.hold(with(exclusive(probes...), long))}
	a.command("revoke", "--owner", a.ownerDir(), "--key", thief.Credential.Key.String(), "--out", order)
	a.cluster.Agents[0].Pause()
	a.command("revoke", "--profile", a.cluster.ProfileOf(cluster.Operator), order)
	for _, w := range a.cluster.Witnesses {
		w.Pause()
	}
	a.cluster.Agents[0].Resume()
	answers := map[string]pending{}
	for name, grant := range stolen {
		answers[name] = calls.begin(ending(stream.Commit, grant, put(name, "1")))
	}
	time.Sleep(4 * time.Second) // for an agent that would stop waiting for the witnesses' word
	for _, w := range a.cluster.Witnesses {
		w.Resume()
	}
	direct := must(lockledger.Open(t.Context(), a.cluster.Profile(), lockledger.WithAgents()))
	defer direct.Close()
	for name, answer := range answers {
		if told, saved := <-answer, must(direct.Get(t.Context(), name))[0]; told == nil || saved != nil {
			t.Errorf("the revoked key's commit of %s gives %v, and has saved %q", name, told, saved)
		}
	}
}

func TestMarksThatWaitForTheWitnessesWordOutlastTheirLease(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const lease = 10 * time.Second
	a := startApart(t)
	calls := a.worker()
	job := func(id string, records []string) *stream.Call {
		return with(exclusive(records...), stream.Options{IDs: []stream.ID{{Name: id}}, HoldMs: 60_000, LeaseMs: uint32(lease.Milliseconds())})
	}
	jobs, answers := map[string][]string{"in one shard": nil, "across shards": slices.Collect(maps.Values(a.cluster.File.Probes()))}, []pending{}
	var grants []*stream.Call
	for id, records := range jobs {
		grants = append(grants, calls.hold(job(id, records)))
	}
	for _, w := range a.cluster.Witnesses {
		w.Pause()
	}
	time.Sleep(access.AnswerLasts)
	for _, grant := range grants {
		answers = append(answers, calls.begin(with(ending(stream.MarkDone, grant), stream.Options{TimeoutMs: 100})))
	}
	for _, answer := range answers {
		expectError(t, lockledger.ErrUnknownOutcome, <-answer)
	}
	time.Sleep(lease)
	for _, w := range a.cluster.Witnesses {
		w.Resume()
	}
	for id, records := range jobs {
		calls.expect(lockledger.ErrAlreadyCommitted, job(id, records))
	}
}

// The agent wakes with the log's answers in its socket, and the witnesses are slow to tell it about the keys.
func TestARevokedKeysQueuedRequestsGetNoValuesFromAnAgentThatHung(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	long := stream.Options{HoldMs: 60_000, LeaseMs: 60_000}
	requests := map[string]*stream.Call{"read": get("read"), "granted": with(exclusive("granted"), long), "also": with(exclusive("also"), long)}
	a := startApart(t)
	direct := must(lockledger.Open(t.Context(), a.cluster.Profile(), lockledger.WithAgents(), lockledger.WithLease(time.Minute)))
	defer direct.Close()
	names, locks := append(slices.Collect(maps.Keys(requests)), "honest"), []lockledger.Lock{}
	for _, name := range names {
		locks = append(locks, lockledger.Exclusive(name))
	}
	held := must(direct.Acquire(t.Context(), locks...))
	thief, honest, order := a.enrol(cluster.Worker, nil, nil), a.worker(), filepath.Join(t.TempDir(), "order.json")
	honest.hold(with(exclusive("opens the session"), long))
	calls, waiter := a.dial(thief), honest.begin(with(exclusive("honest"), long))
	answers := map[string]pending{}
	for name, request := range requests {
		answers[name] = calls.begin(request)
	}
	for _, probe := range a.cluster.File.Probes() { // behind the requests, which are then in the log
		calls.expect(nil, get(probe))
	}
	a.command("revoke", "--owner", a.ownerDir(), "--key", thief.Credential.Key.String(), "--out", order)
	a.cluster.Agents[0].Pause()
	a.command("revoke", "--profile", a.cluster.ProfileOf(cluster.Operator), order)
	for _, name := range names {
		held.Set(name, []byte("new"))
	}
	expectError(t, nil, held.Commit(t.Context()))
	for _, name := range names {
		must(direct.Peek(t.Context(), name))
	}
	for _, w := range a.cluster.Witnesses {
		w.Pause()
	}
	a.cluster.Agents[0].Resume()
	time.Sleep(time.Second) // for an agent that would not wait for the witnesses' word
	for _, w := range a.cluster.Witnesses {
		w.Resume()
	}
	expectError(t, nil, <-waiter)
	for name, answer := range answers {
		if <-answer == nil {
			t.Errorf("the revoked key has got the value of %q", name)
		}
	}
}
