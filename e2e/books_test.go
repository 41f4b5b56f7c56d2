package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// serveBook runs an archive with a book until the test ends, and returns its address.
func (r *runbook) serveBook() string {
	keeper := exec.Command(binary, "archive", "--profile", r.path("reader"), "--dir", r.path("books"), "--book", "--listen", "127.0.0.1:0")
	out, err := keeper.StdoutPipe()
	must(r.t, err)
	keeper.Stderr = r.t.Output()
	must(r.t, keeper.Start())
	r.t.Cleanup(func() {
		if err := errors.Join(keeper.Process.Signal(syscall.SIGTERM), keeper.Wait()); err != nil {
			r.t.Errorf("the archive ends with %v", err)
		}
	})
	ready, err := bufio.NewReader(out).ReadString('\n')
	must(r.t, err)
	return strings.Fields(ready)[len(strings.Fields(ready))-1]
}

func (r *runbook) withBooks(profile, address string) *lockledger.Client {
	c, err := lockledger.Open(r.ctx, r.path(profile), lockledger.WithBooks(address))
	must(r.t, err)
	r.t.Cleanup(func() { c.Close() })
	return c
}

func (r *runbook) lines(c *lockledger.Client, name string, from, to time.Time) (all []string, _ error) {
	for line, err := range c.Statement(r.ctx, name, from, to) {
		if err != nil {
			return all, err
		}
		all = append(all, fmt.Sprintf("%s %.9s>%.9s v%d", line.Once, line.Old, line.New, line.Version))
	}
	return all, nil
}

func TestAMemberGetsItsOwnPastAndNoOthers(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--shards", "2")
	address := r.serveBook()
	r.run("enrol --owner @owner --role worker --out @tenant --write own/ --key " + r.keygen("tenant"))
	house, tenant := r.withBooks("worker", address), r.withBooks("tenant", address)
	pay := func(id string) {
		_, err := house.Apply(r.ctx, lockledger.Once(id), lockledger.Add("own/a", 5), lockledger.Add("own/b", 1), lockledger.Add("secret/a", 777001), lockledger.Add("secret/b", 777002))
		must(t, err)
	}
	pay("own/pay-1")
	pay("secret/pay-2")

	// What has just been acknowledged is there.
	for c, want := range map[*lockledger.Client][]string{house: {"own/pay-1 >5 v1", "secret/pay-2 5>10 v2"}, tenant: {"own/pay-1 >5 v1", " 5>10 v2"}} {
		if got, err := r.lines(c, "own/a", time.Time{}, time.Time{}); err != nil || !slices.Equal(got, want) {
			t.Errorf("the statement is %q, and not %q (%v)", got, want, err)
		}
	}
	pay("own/pay-3")
	for c, writes := range map[*lockledger.Client]int{house: 4, tenant: 2} {
		job, err := c.Job(r.ctx, "own/pay-3")
		if must(t, err); job.Ending != lockledger.JobDone || len(job.Writes) != writes || string(job.Writes[0].Old) != "10" || job.Time.IsZero() || job.Partial {
			t.Errorf("the job is %+v", job)
		}
		if got, err := r.lines(c, "own/a", job.Time, time.Now().Add(time.Hour)); err != nil || !slices.Contains(got, "own/pay-3 10>15 v3") {
			t.Errorf("from the job on, the statement is %q (%v)", got, err)
		}
	}
	// With a tag, a mark is called off with no look at its own marks, as any id was by 0.6.0.
	must(t, errors.Join(house.CallOff(r.ctx, lockledger.Once("own/{off}")), acquire(r.ctx, t, house, lockledger.Once("own/{off}#run-1#run-1")).MarkDone(r.ctx)))
	if job, err := tenant.Job(r.ctx, "own/{off}"); err != nil || job.Ending != lockledger.JobCalledOff {
		t.Errorf("a job that never ran is %+v: %v", job, err)
	}
	if job, err := tenant.Job(r.ctx, "own/{off}#run-1"); !errors.Is(err, lockledger.ErrMayHaveRun) {
		t.Errorf("a job that was started and then called off is %+v: %v", job, err)
	}
	if _, err := tenant.Job(r.ctx, "own/never"); !errors.Is(err, lockledger.ErrNoJob) || errors.Is(err, lockledger.ErrGap) {
		t.Errorf("an unused id gives %v", err)
	}
	_, ofJob := tenant.Job(r.ctx, "secret/pay-2")
	if got, err := r.lines(tenant, "secret/a", time.Time{}, time.Time{}); !errors.Is(err, lockledger.ErrDenied) || !errors.Is(ofJob, lockledger.ErrDenied) || len(got) > 0 {
		t.Errorf("another's record gives %q, %v, and another's job %v", got, err, ofJob)
	}
	if _, err := r.withBooks("worker", "").Job(r.ctx, "own/pay-1"); !errors.Is(err, lockledger.ErrInvalid) {
		t.Errorf("a client without a book gets %v", err)
	}

	// Its files have all that the keeper sent it.
	r.run("statement own/a --profile @tenant --out @own.statement --books " + address)
	r.run("job own/pay-3 --profile @tenant --out @own.job --books " + address)
	for _, file := range []string{"own.statement", "own.job"} {
		for line := range strings.Lines(read(t, r.path(file))) {
			var fields struct{ Proof []byte }
			if must(t, json.Unmarshal([]byte(line), &fields)); strings.Contains(line+string(fields.Proof), "secret") || strings.Contains(string(fields.Proof), "77700") {
				t.Errorf("%s shows another's name or value: %s", file, line)
			}
		}
		succeed(r.ctx, t, "verify", "--cluster", r.path("cluster.json"), r.path(file))
	}
}

func TestABookServesNoKeyBeyondItsCredential(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, end := range endsOfACredential {
		t.Run(name, func(t *testing.T) {
			r := newRunbook(t, "--coordinators", "1")
			key := r.keygen("tenant")
			r.run("enrol --owner @owner --role worker --out @tenant --write old/ --write own/ --expires 1h --key " + key)
			r.passToHeir("operator")
			r.run("enrol --owner @heir --role reader --out @reader --key " + r.keygen("reader"))
			r.copyProfile("tenant", "copy")
			r.run("put --profile @operator old/secret 1")
			tenant := r.withBooks("copy", r.serveBook())
			if got, err := r.lines(tenant, "old/secret", time.Time{}, time.Time{}); err != nil || len(got) != 1 {
				t.Fatalf("at first it gets %q, %v", got, err)
			}
			end(r, key)
			eventually(r.ctx, t, "the key to be denied", func() bool {
				_, err := r.lines(tenant, "old/secret", time.Time{}, time.Time{})
				return errors.Is(err, lockledger.ErrDenied)
			})
		})
	}
}

func TestAnAgentPagesAStatementWithinItsCallersPrefixes(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	address := r.serveBook()
	r.run("enrol --owner @owner --role worker --out @tenant --write own/ --key " + r.keygen("tenant"))
	house := r.withBooks("worker", address)
	const writes = 30 // of 120 kB each, old and new
	for n := range writes {
		_, err := house.Apply(r.ctx, lockledger.Once(fmt.Sprint([]string{"own/", "secret/"}[n%2], n)),
			lockledger.Put("own/a", []byte(strings.Repeat("x", 60_000))), lockledger.Add("secret/a", 1))
		must(t, err)
	}
	agent := exec.Command(binary, "agent", "--profile", r.path("worker"), "--serve", "127.0.0.1:0", "--books", address)
	out, err := agent.StdoutPipe()
	must(t, errors.Join(err, agent.Start()))
	t.Cleanup(func() { _ = agent.Process.Kill(); _ = agent.Wait() })
	ready, err := bufio.NewReader(out).ReadString('\n')
	must(t, errors.Join(err, os.WriteFile(r.path("agents"), []byte(strings.Fields(ready)[len(strings.Fields(ready))-1]), 0o600)))
	link, err := r.dialAgent("tenant")
	must(t, err)
	ask := func(method, request string) (string, error) {
		answer, _, err := link.Ask(r.ctx, &stream.Call{Kind: stream.Other, Text: method, JSON: []byte(request)})
		if err != nil {
			return "", err
		}
		return string(answer.Proof), nil
	}

	var versions []string
	pages := 0
	for after := ""; pages == 0 || after != ""; pages++ {
		reply, err := ask("Statement", fmt.Sprintf(`{"name": "own/a", "after": %q, "text": true}`, after))
		var page struct{ Next string }
		if must(t, errors.Join(err, json.Unmarshal([]byte(reply), &page))); strings.Contains(reply, "secret") {
			t.Fatal("a page shows another's id")
		}
		after, versions = page.Next, append(versions, found(`"version": ?"(\d+)"`, reply)...)
	}
	if len(slices.Compact(versions)) != writes || len(versions) != writes || pages < 3 {
		t.Errorf("%d pages have the versions %v", pages, versions)
	}
	if reply, err := ask("Job", `{"once": "own/2"}`); err != nil || !strings.Contains(reply, `"done"`) || strings.Contains(reply, "secret") {
		t.Errorf("its own job is %.200s (%v)", reply, err)
	}
	for request, want := range map[string]error{`{"once": "secret/1"}`: lockledger.ErrDenied, `{"once": "own/never"}`: lockledger.ErrNoJob} {
		if _, err := ask("Job", request); !errors.Is(err, want) {
			t.Errorf("%s gives %v", request, err)
		}
	}
	for _, method := range []string{"Statement", "WatchRecord"} {
		if _, err := ask(method, `{"name": "secret/a"}`); !errors.Is(err, lockledger.ErrDenied) {
			t.Errorf("%s of another's record gives %v", method, err)
		}
	}
}
