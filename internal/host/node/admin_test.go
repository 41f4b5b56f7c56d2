package node_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/lockledger/lockledger/internal/cli"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestMain(m *testing.M) {
	if local.IsChild() {
		cli.Main()
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func logOf(t *testing.T, n *local.Node) string {
	t.Helper()
	log, err := os.ReadFile(n.Log())
	must(t, err)
	return string(log)
}

// page returns the status code, a space and the body.
func page(t *testing.T, n *local.Node, path string) string {
	t.Helper()
	addresses := regexp.MustCompile(`admin pages" address=(\S+)`).FindAllStringSubmatch(logOf(t, n), -1)
	reply, err := http.Get("http://" + addresses[len(addresses)-1][1] + path)
	must(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	must(t, err)
	return fmt.Sprint(reply.StatusCode, " ", string(body))
}

func await(ctx context.Context, t *testing.T, pattern string, read func() string) {
	t.Helper()
	for text := read(); !regexp.MustCompile(pattern).MatchString(text); text = read() {
		if ctx.Err() != nil {
			t.Fatalf("never matched %s:\n%s", pattern, text)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func startWithAdmin(ctx context.Context, t *testing.T, coordinators int) *local.Cluster {
	t.Helper()
	c, err := local.Start(ctx, t.TempDir(), local.Options{
		Witnesses: 3, Coordinators: coordinators, Shards: 2,
		Command: func(_ string, argv []string) []string { return append(argv, "--admin", "127.0.0.1:0") },
	})
	must(t, err)
	return c
}

func TestAdminPages(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := startWithAdmin(ctx, t, 1)
	defer c.Close()
	w, leader := c.Witnesses[0], c.Coordinators[0]
	expect := func(n *local.Node, path, pattern string) {
		t.Helper()
		await(ctx, t, pattern, func() string { return page(t, n, path) })
	}
	expect(w, "/readyz", "^200")
	expect(leader, "/readyz", "^200")
	expect(leader, "/metrics", `lockledger_leading{.*shard="1"} 1`)
	expect(w, "/metrics", `lockledger_log_sync_seconds_count{node="witness-0",role="witness",shard="1"} [1-9]`)
	must(t, c.Ready(ctx))
	expect(w, "/metrics", `lockledger_tickets_total{.*shard="1"} [1-9]`)
	checkNames(t, page(t, w, "/metrics"), page(t, leader, "/metrics"), archivePage(t, c))

	// An outage makes a node unready but leaves it alive, and is logged once.
	c.Witnesses[1].Kill()
	c.Witnesses[2].Kill()
	expect(w, "/readyz", "^503 shard 0: it hears too few")
	expect(leader, "/readyz", "^503 shard 0: it hears too few")
	expect(w, "/healthz", "^200")
	expect(w, "/metrics", `lockledger_witnesses_heard{.*shard="0"} 1`)
	warning := `msg="not ready" shard=0 why="it hears too few`
	await(ctx, t, warning, func() string { return logOf(t, w) })
	must(t, c.Witnesses[1].Start())
	await(ctx, t, `(?s)`+warning+`.*msg="ready again" shard=0`, func() string { return logOf(t, w) })
	if log := logOf(t, w); strings.Count(log, warning) != 1 {
		t.Errorf("the outage is not logged exactly once:\n%s", log)
	}
}

func TestSpareIsReadyAndTakesOver(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := startWithAdmin(ctx, t, 3)
	defer c.Close()
	member, err := profiles.LoadMember(c.Profile())
	must(t, err)
	states := func() (list string) {
		for _, seen := range inspect.ShardStatus(ctx, member, 0).Coordinators {
			list += seen.State + " "
		}
		return list
	}
	spare := c.Coordinators[1]
	await(ctx, t, "leading spare standby", states)
	await(ctx, t, `lockledger_spare{.*shard="0"} 1`, func() string { return page(t, spare, "/metrics") })
	await(ctx, t, "^200", func() string { return page(t, spare, "/readyz") })
	c.Coordinators[0].Kill()
	c.Coordinators[2].Kill()
	must(t, c.Ready(ctx))
	await(ctx, t, "unreachable leading unreachable", states)
}

// archivePage is the metrics of an empty archive, which alerts use too.
func archivePage(t *testing.T, c *local.Cluster) string {
	t.Helper()
	keeper, err := archive.Keep(t.TempDir(), c.File)
	must(t, err)
	defer keeper.Close()
	registry, reply := prometheus.NewRegistry(), httptest.NewRecorder()
	registry.MustRegister(keeper.Archive)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return reply.Body.String()
}

// checkNames holds the metrics to Prometheus's conventions, and the alerts and the manual to the metrics.
func checkNames(t *testing.T, pages ...string) {
	t.Helper()
	for _, p := range pages {
		problems, err := promlint.New(strings.NewReader(strings.TrimPrefix(p, "200 "))).Lint()
		if err != nil || len(problems) > 0 {
			t.Errorf("promlint: %v %v", err, problems)
		}
	}
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	must(t, err)
	manual, err := os.ReadFile("../../../docs/operations.md")
	must(t, err)
	ofArchive, err := os.ReadFile("../../../docs/audit.md")
	must(t, err)
	served := strings.Join(pages, "")
	ofNodes, _, _ := strings.Cut(string(alerts), "name: lockledger-agents") // the agent's tests check the rest
	for _, name := range regexp.MustCompile(`lockledger_\w+`).FindAllString(ofNodes, -1) {
		if !strings.Contains(served, "\n"+name+"{") {
			t.Errorf("an alert uses %s, which neither a node nor the archive serves", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE lockledger_(\w+)`).FindAllStringSubmatch(served, -1) {
		if !strings.Contains(string(manual), "`"+match[1]+"`") && !strings.Contains(string(ofArchive), "`lockledger_"+match[1]+"`") {
			t.Errorf("the manual lacks the metric %s", match[1])
		}
	}
}

func TestARevokedCoordinatorIsNotReady(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := startWithAdmin(ctx, t, 2)
	defer c.Close()
	order, revoked := filepath.Join(t.TempDir(), "order.json"), c.Coordinators[1]
	command(ctx, t, "revoke", "--owner", filepath.Join(c.Dir(), "owner"), "--key", revoked.Name, "--out", order)
	command(ctx, t, "revoke", "--profile", filepath.Join(c.Dir(), "operator"), order)
	await(ctx, t, "(?s)^503 .*its key has been revoked", func() string { return page(t, revoked, "/readyz") })
}

func TestANodeMovesThoughListenRepeatsItsOldAddress(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dir := t.TempDir()
	c, err := local.Start(ctx, dir, local.Options{Witnesses: 3, Coordinators: 1, Shards: 1, Command: func(name string, argv []string) []string {
		m, err := profiles.LoadMember(filepath.Join(dir, name))
		must(t, err)
		self, _ := m.File.Node(m.Credential.Key)
		return append(argv, "--listen", self.Address)
	}})
	must(t, err)
	defer c.Close()
	entry, out := c.Witnesses[0], filepath.Join(t.TempDir(), "change")
	free, err := c.Reserve("unused")
	must(t, err)
	command(ctx, t, "members", "change", "--owner", filepath.Join(c.Dir(), "owner"), "--out", out, "--move", entry.Name+"="+free.Address)
	command(ctx, t, "members", "submit", "--profile", filepath.Join(c.Dir(), "operator"), filepath.Join(out, "order.json"))
}

func command(ctx context.Context, t *testing.T, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(ctx, os.Args[0], args...)
	cmd.Env = append(os.Environ(), "LOCKLEDGER_LOCAL_NODE=1")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestTheManualSaysWhatToDoAboutEachAlert(t *testing.T) {
	var texts []string
	for _, path := range []string{"deploy/alerts.yml", "docs/operations.md", "docs/agent.md"} {
		text, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		texts = append(texts, string(text))
	}
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(texts[0], -1)
	if len(alerts) == 0 {
		t.Error("there are none")
	}
	for _, alert := range alerts {
		if !strings.Contains(texts[1]+texts[2], "`"+alert[1]+"`") {
			t.Errorf("it lacks %s", alert[1])
		}
	}
}
