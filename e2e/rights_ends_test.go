package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// Each of these takes "old/" from the key in the profile "tenant". All but the expiry are in force when they return.
var endsOfACredential = map[string]func(r *runbook, key string){
	"expired": func(r *runbook, key string) {
		r.run("enrol --owner @heir --role worker --out @tenant --expires 3s --key " + key)
		command(r.ctx, r.t, r.words("get --profile @tenant own/1")...) // so that it binds even a process that was too slow to take it up
	},
	"revoked": func(r *runbook, key string) {
		r.run("revoke --owner @heir --out @order.json --key " + key)
		r.run("revoke --profile @operator @order.json")
	},
	"retired": func(r *runbook, _ string) {
		r.run("members change --owner @heir --out @retire --retire-old-keys")
		r.enact("heir", "retire")
	},
	"narrowed": func(r *runbook, key string) {
		r.run("enrol --owner @heir --role worker --out @tenant --write own/ --key " + key)
		r.run("put --profile @tenant own/1 1")
	},
	"narrowed and never used": func(r *runbook, key string) {
		r.run("enrol --owner @heir --role worker --out @unused --write own/ --key " + key)
	},
	"narrowed elsewhere": func(r *runbook, key string) {
		r.copyProfile("tenant", "elsewhere")
		r.run("enrol --owner @heir --role worker --out @elsewhere --write own/ --key " + key)
		r.run("put --profile @elsewhere own/1 1")
	},
}

// ways are the calls that must fail once the credential has ended, by name. Each has been prepared or begun before that.
type ways map[string]func() error

// begun starts a call, and returns the wait for its end.
func begun(call func() error) func() error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	return func() error { return <-done }
}

func errorOf(_ any, err error) error { return err }

// addClient also leaves two requests waiting for "old/busy".
func (w ways) addClient(r *runbook, route string, options ...lockledger.Option) {
	ctx, c := r.ctx, open(r.ctx, r.t, r.path("tenant"), options...)
	held := acquire(ctx, r.t, c, lockledger.Exclusive("old/held-"+route))
	held.Set("old/held-"+route, []byte("1"))
	must(r.t, lastError(c.List(ctx, "old/")))
	cursor, err := c.Cursor(ctx)
	must(r.t, err)
	w[route+", held lock"] = func() error { return held.Commit(ctx) }
	w[route+", queued lock"] = begun(func() error { return errorOf(c.Acquire(ctx, lockledger.Exclusive("old/busy"))) })
	w[route+", queued write"] = begun(func() error { return errorOf(c.Apply(ctx, lockledger.Add("old/busy", 1))) })
	w[route+", open link"] = func() error { return errorOf(c.Get(ctx, "old/secret")) }
	w[route+", list"] = func() error { return lastError(c.List(ctx, "old/")) }
	w[route+", feed"] = begun(func() error {
		for _, err := range c.Changes(ctx, "old/", cursor) {
			return err
		}
		return nil
	})
}

// startAgent returns a client whose every request goes to a new agent.
func (r *runbook) startAgent(profile string) *http.Client {
	dir, err := os.MkdirTemp(filepath.Dir(binary), "") // a socket's path must be short
	must(r.t, err)
	socket := filepath.Join(dir, "s")
	r.start("agent --profile @"+profile+" --socket "+socket, "agent.log")
	eventually(r.ctx, r.t, "the agent", func() bool { return strings.Contains(read(r.t, r.path("agent.log")), "ready") })
	return &http.Client{Timeout: patience, Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}}
}

func (w ways) addAgent(r *runbook) {
	client := r.startAgent("tenant")
	call := func(method, body string) (grant string, _ error) {
		response, err := client.Post("http://agent/lockledger.v1.Agent/"+method, "application/json", strings.NewReader(body))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		var answer struct{ Grant, Code string }
		text, _ := io.ReadAll(response.Body)
		if err := json.Unmarshal(text, &answer); err != nil || answer.Code == "" {
			return answer.Grant, err
		}
		meanings := map[string]error{"permission_denied": lockledger.ErrDenied, "aborted": lockledger.ErrLost, "unknown": lockledger.ErrUnknownOutcome}
		return "", errors.Join(meanings[answer.Code], errors.New(string(text)))
	}
	grant, err := call("Acquire", `{"exclusive": ["old/held-agent"], "hold_ms": 40000}`)
	must(r.t, err)
	w["agent, held lock"] = func() error {
		return errorOf(call("Commit", fmt.Sprintf(`{"grant": %q, "writes": [{"name": "old/held-agent", "text": "1"}]}`, grant)))
	}
	w["agent, queued write"] = begun(func() error { return errorOf(call("Apply", `{"changes": [{"name": "old/busy", "add": 1}]}`)) })
	w["agent, open link"] = func() error { return errorOf(call("Get", `{"names": ["old/secret"]}`)) }
	w["agent, list"] = func() error { return errorOf(call("List", `{"prefix": "old/"}`)) }
}

// wantRefused runs commands with a copy of the first certificate. Only if the nodes are up must they say why they fail.
func (r *runbook) wantRefused(up bool) {
	for _, line := range []string{"list old/", "changes old/", "export", "get old/secret", "put old/new 1"} {
		out, said, status := command(r.ctx, r.t, r.words(line+" --profile @copy")...)
		if status == 0 || strings.Contains(out, "secret") || up && !strings.Contains(said, "not allowed") && !strings.Contains(said, "has been re") {
			r.t.Errorf("%s gives status %d: %s%s", line, status, out, said)
		}
	}
}

// passToHeir replaces the owner's key, and renews some profiles under the new one.
func (r *runbook) passToHeir(dirs ...string) {
	r.keygen("heir")
	r.run("members change --owner @owner --out @over --new-owner @heir")
	r.enact("heir", "over")
	for _, dir := range dirs {
		r.run(fmt.Sprintf("enrol --owner @heir --role %s --out @%s --key %s", strings.TrimSuffix(dir, "-0"), dir, r.keygen(dir)))
	}
}

func TestNoWayToActOrReadOutlastsItsCredential(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, end := range endsOfACredential {
		t.Run(name, func(t *testing.T) {
			r := newRunbook(t, "--coordinators", "1", "--gateways", "1")
			key := r.keygen("tenant")
			r.run("enrol --owner @owner --role worker --out @tenant --write old/ --write own/ --expires 1h --key " + key)
			r.passToHeir("operator", "gateway-0")
			r.copyProfile("tenant", "copy")
			other := open(r.ctx, t, r.path("operator"), lockledger.WithLease(time.Minute))
			ahead := acquire(r.ctx, t, other, lockledger.Exclusive("old/busy"))
			all := ways{}
			all.addClient(r, "direct", lockledger.WithGateways())
			all.addClient(r, "gateway", lockledger.WithGateways(r.gateways(t)...))
			all.addAgent(r)
			eventually(r.ctx, t, "five waiters", func() bool {
				return strings.Count(r.run("locks --json --profile @operator old/busy"), `"ticket"`) == 6
			})

			end(r, key)
			eventually(r.ctx, t, "the end", func() bool {
				_, said, _ := command(r.ctx, t, r.words("get --profile @copy old/secret")...)
				return strings.Contains(said, "not allowed")
			})
			time.Sleep(time.Second / 4) // for which an expired key may still be served
			must(t, errors.Join(ahead.Release(r.ctx), put(r.ctx, other, "old/secret", "secret")))
			for way, call := range all {
				all[way] = begun(call)
			}
			for way, wait := range all {
				switch err := wait(); {
				case errors.Is(err, lockledger.ErrDenied):
				case errors.Is(err, lockledger.ErrLost) && strings.HasSuffix(way, "held lock"):
				case errors.Is(err, lockledger.ErrUnknownOutcome) && name == "retired": // no node will give it the answer
				default:
					t.Errorf("%s: %v", way, err)
				}
			}
			r.wantRefused(true)

			witnesses := []string{"witness-0", "witness-1", "witness-2"}
			r.kill(t, witnesses...)
			r.cluster.start(t, witnesses...)
			r.wantRefused(false)
			r.run("put --profile @operator own/2 1 --timeout " + patience.String())
			r.wantRefused(true)
			if names := strings.Fields(r.run("list old/ --profile @operator")); len(names) != 1 {
				t.Errorf("these have been written: %q", names)
			}
		})
	}
}

func TestAClientThatMissesItsRetirementIsStillTold(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	r.copyProfile("worker", "tenant")
	r.passToHeir("operator")
	all := ways{}
	all.addAgent(r)
	agent := r.processes[len(r.processes)-1].Process
	must(t, agent.Signal(syscall.SIGSTOP))
	nodes := []string{"witness-0", "witness-1", "witness-2", "coordinator-0"}
	r.kill(t, nodes...) // which ends its links
	r.cluster.start(t, nodes...)
	r.run("put --profile @operator a 1 --timeout " + patience.String())
	endsOfACredential["retired"](r, "")
	must(t, agent.Signal(syscall.SIGCONT))
	wantError(t, all["agent, open link"](), lockledger.ErrDenied)
	must(t, agent.Kill()) // or it would wait for its grant
}
