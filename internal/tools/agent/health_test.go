package agent_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func page(client *http.Client, url string) (status int, body string) {
	response, err := client.Get(url)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// expectHealth asks in every way, and looks for a reason in /readyz.
func expectHealth(t *testing.T, a *caller, want grpchealth.Status, reason string) {
	t.Helper()
	client := unixClient(a.socket, true)
	defer client.CloseIdleConnections()
	if got := must(grpchealth.NewClient(client, "http://agent", connect.WithGRPC()).Check(t.Context(), &grpchealth.CheckRequest{})).Status; got != want {
		t.Errorf("the health service says %v", got)
	}
	if status, body := page(client, "http://agent/readyz"); (status == 200) != (want == grpchealth.StatusServing) || !strings.Contains(body, reason) {
		t.Errorf("/readyz gave %d %s", status, body)
	}
	if status, body := page(client, "http://agent/healthz"); status != 200 {
		t.Errorf("/healthz gave %d %s", status, body)
	}
}

func testMetrics(t *testing.T, c *local.Cluster) {
	a := startAgent(t, c.Profile(), roomy)
	must(a.Watch(t.Context(), &agentpb.WatchRequest{Grant: a.lock("metrics/lapsed", 100*time.Millisecond).Grant}))
	g := a.lock("metrics/held", time.Minute)
	expect(t, connect.CodeFailedPrecondition, a.try("metrics/held"))
	curl(t, a.socket, "NoSuchCall", "{}")
	_, got := page(unixClient(a.socket, false), "http://agent/metrics")
	for _, want := range []string{
		"ready 1", "held_grants 1", "max_grants 10000", "lapsed_grants_total 1", "evidence_total 0", `call_seconds_count{call="Acquire"} 3`,
		`calls_total{call="Acquire",code="ok"} 2`, `calls_total{call="Acquire",code="failed_precondition"} 1`, `calls_total{call="",code="unimplemented"} 1`,
		`client_seconds_count{code="failed_precondition",step="acquire"} 1`,
	} {
		if !strings.Contains(got, "\nlockledger_agent_"+want+"\n") {
			t.Errorf("no %s in\n%s", want, got)
		}
	}
	for _, name := range regexp.MustCompile(`lockledger_agent_\w+`).FindAllString(string(must(os.ReadFile("../../../deploy/alerts.yml"))), -1) {
		if !strings.Contains(got, "# TYPE "+name+" ") {
			t.Errorf("an alert uses %s, which the agent does not serve", name)
		}
	}
	expect(t, ok, a.release(g))
}

func TestAnAgentOverItsLimitIsNotReady(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const patience = 3 * time.Minute // under the race detector, the requests take most of a minute on half a core
	limits := withLease(time.Minute)
	limits.Age = 2 * patience
	a := startAgent(t, startCluster(t).Profile(), limits)
	g := a.lock("held", time.Minute)
	ctx, giveUp := context.WithCancel(t.Context())
	var waiters sync.WaitGroup
	for left := 100_000 - 1; left > 0; { // a session's tickets, of which the holder has one
		names := []string{"held"}
		for left--; left > 0 && len(names) < lockledger.MaxRecords; left-- {
			names = append(names, strconv.Itoa(left))
		}
		waiters.Go(func() { _, _ = a.Acquire(ctx, &agentpb.AcquireRequest{Exclusive: names}) })
	}
	awaitFor(t, patience, "/readyz to fail for the limit", func() bool {
		expect(t, ok, a.renew(g))
		_, body := page(unixClient(a.socket, false), "http://agent/readyz")
		return strings.Contains(body, "too much under way")
	})
	giveUp()
	waiters.Wait()
	expect(t, ok, a.release(g))
}
