package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func (c *cluster) gateways(t *testing.T) []string {
	t.Helper()
	list, err := os.ReadFile(filepath.Join(c.dir, "gateways"))
	must(t, err)
	return strings.Split(string(list), ",")
}

func TestAClientWithNoRouteToTheNodesWorksThroughGateways(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--shards", "3", "--gateways", "2")
	profile, network := c.distantProfile(t)
	network.Cut()
	through := lockledger.WithGateways(c.gateways(t)...)
	client := open(ctx, t, profile, through, lockledger.WithLease(time.Minute))
	held, err := client.Acquire(ctx, lockledger.Exclusive("held"))
	must(t, err)
	addToAll := func() {
		t.Helper()
		var steps []lockledger.Step
		for n := range 12 {
			steps = append(steps, lockledger.Add(fmt.Sprint("acct/", n), 1))
		}
		_, err := client.Apply(ctx, steps...)
		must(t, err)
	}
	addToAll()
	c.kill(t, "gateway-0")
	addToAll()
	c.kill(t, "gateway-1")

	soon, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, err = lockledger.Open(soon, profile, through)
	if wantError(t, err, lockledger.ErrUnavailable); !strings.Contains(err.Error(), "no gateway answers") {
		t.Errorf("the error does not name the gateways: %v", err)
	}
	network.Heal()
	addToAll()
	network.Cut()
	c.start(t, "gateway-0")
	addToAll()
	held.Set("held", []byte("kept"))
	must(t, held.Commit(ctx))

	get := exec.CommandContext(ctx, binary, "get", "--profile", profile, "acct/7")
	get.Env = append(os.Environ(), "LOCKLEDGER_GATEWAYS="+strings.Join(c.gateways(t), ","))
	if out, err := get.CombinedOutput(); err != nil || strings.TrimSpace(string(out)) != "4" {
		t.Errorf("get printed %q (%v), want 4", out, err)
	}
}

func TestAGatewayReportsItsState(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--gateways", "2", "--admin")
	log, err := os.ReadFile(filepath.Join(c.dir, "gateway-0", "log"))
	must(t, err)
	admin := regexp.MustCompile(`admin pages" address=(\S+)`).FindSubmatch(log)[1]
	awaitPage := func(path, pattern string) {
		t.Helper()
		eventually(ctx, t, path+" to match "+pattern, func() bool {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+string(admin)+path, nil)
			must(t, err)
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			defer response.Body.Close()
			page, err := io.ReadAll(response.Body)
			return err == nil && regexp.MustCompile(pattern).Match(page)
		})
	}
	awaitPage("/readyz", "^ok")
	c.kill(t, "gateway-1")
	_, err = open(ctx, t, c.profile(), lockledger.WithGateways(c.gateways(t)...)).Acquire(ctx, lockledger.Shared("a"))
	must(t, err)
	awaitPage("/metrics", `lockledger_gateway_workers\{.*\} 1\n`)
	eventually(ctx, t, "status to show both gateways", func() bool {
		out, _, _ := command(ctx, t, "status", "--profile", c.profile(), "--gateways", strings.Join(c.gateways(t), ","))
		return regexp.MustCompile(c.gateways(t)[0] + ` +ready +1 .*\n` + c.gateways(t)[1] + ` +unreachable`).MatchString(out)
	})
	c.kill(t, "witness-0", "witness-1")
	awaitPage("/readyz", "most witnesses do not answer")
	awaitPage("/healthz", "^ok")
}

func TestStatusShowsAGatewayThatTheProfileCannotUse(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--gateways", "1")
	c.kill(t, "gateway-0")
	dir := filepath.Join(c.dir, "gateway-0")
	must(t, os.Remove(filepath.Join(dir, "key.pem")))
	must(t, os.Remove(filepath.Join(dir, "cert.pem")))
	enrolAs(ctx, t, c, "gateway", dir, "--read", "tenant/")
	c.start(t, "gateway-0")
	eventually(ctx, t, "status to show the gateway", func() bool {
		out, _, _ := command(ctx, t, "status", "--profile", filepath.Join(c.dir, "operator"), "--gateways", c.gateways(t)[0])
		return strings.Contains(out, "  ready (its prefixes do not cover this profile's)")
	})
}

// A gateway may send a node at most 8 MiB, as any client may.
func TestAGatewayPassesOnAReplyOfOver8MiB(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--shards", "1", "--gateways", "1")
	writer, value := open(ctx, t, c.profile()), make([]byte, 64<<10)
	var names []string
	for range 9 {
		var changes []lockledger.Step
		for range 15 {
			names = append(names, "large/"+strconv.Itoa(len(names)))
			changes = append(changes, lockledger.Put(names[len(names)-1], value))
		}
		_, err := writer.Apply(ctx, changes...)
		must(t, err)
	}
	profile, network := c.distantProfile(t)
	network.Cut()
	_, err := open(ctx, t, profile, lockledger.WithGateways(c.gateways(t)...)).Get(ctx, names...)
	must(t, err)
}

func TestOpenRefusesABadListOfGateways(t *testing.T) {
	ctx := begin(t)
	for _, list := range [][]string{{"127.0.0.1"}, {":7410"}, {"127.0.0.1:0"}, {""}} {
		_, err := lockledger.Open(ctx, common(t).profile(), lockledger.WithGateways(list...))
		wantError(t, err, lockledger.ErrInvalid)
	}
}
