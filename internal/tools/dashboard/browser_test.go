package dashboard_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/dashboard"
	"github.com/lockledger/lockledger/internal/tools/gather"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

var browser = flag.Bool("browser", false, "test in Chromium; `npm run check` in browser/ sets it")

const markup = `<img src=x>&amp;'#?ticket=1 {{.}}`

// visit runs a script in browser/src. It does each deed that the script asks for, and gives it the result.
func visit(t *testing.T, do func(deed, argument string) string, script string, args ...string) {
	node := exec.Command("node", append([]string{"browser/dist/" + script + ".js"}, args...)...)
	node.Stderr = t.Output()
	done, asked := must(node.StdinPipe()), bufio.NewScanner(must(node.StdoutPipe()))
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	defer done.Close() // which ends the script, if a deed fails
	for asked.Scan() {
		deed, argument, _ := strings.Cut(asked.Text(), ": ")
		fmt.Fprintln(done, do(deed, argument))
	}
	if err := node.Wait(); err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, o local.Options) *local.Cluster {
	return startAs(t, o, func(string, local.Options) error { return nil })
}

// startAs lets create make the cluster's files first.
func startAs(t *testing.T, o local.Options, create func(dir string, o local.Options) error) *local.Cluster {
	if !*browser {
		t.Skip("run `npm run check` in browser/")
	}
	t.Parallel()
	dir := t.TempDir()
	check(t, create(dir, o))
	c := must(local.Start(t.Context(), dir, o))
	t.Cleanup(c.Close)
	return c
}

func TestBrowserWithACheat(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3, Command: liar.Command})
	var stopLoad func()
	url, stop := serve(t, c.Profile())
	visit(t, func(deed, argument string) string {
		switch deed {
		case "load":
			stopLoad = contend(t, c)
		case "cheat":
			stopLoad()
			cheat(t, c)
		case "stop witnesses":
			stopLoad()
			c.Witnesses[0].Kill()
			c.Witnesses[1].Kill()
		case "stop dashboard":
			stop()
		case "open":
			v := must(evidence.Check(c.File, must(os.ReadFile(argument))))
			if v.Record != markup {
				t.Errorf("the download shows %+v", v)
			}
			address, _ := listen(t, must(dashboard.LoadSaved(saveAsADrill(t, c.File, v), nil)).Serve)
			return address
		}
		return ""
	}, "cheat", url, markup)
}

func TestBrowserWithAQueueThatChangesHands(t *testing.T) {
	c := start(t, local.Options{Witnesses: 3, Shards: 2})
	const name = ` acct/"7"`
	url, _ := serve(t, c.Profile())
	grants, giveUp := make(chan *lockledger.Grant, 4), map[string]context.CancelFunc{}
	visit(t, func(deed, argument string) string {
		switch deed {
		case "join":
			client := must(lockledger.Open(t.Context(), c.Profile(), lockledger.WithLease(2*time.Second)))
			t.Cleanup(func() { client.Close() })
			ctx, cancel := context.WithCancel(t.Context())
			giveUp[client.Session()] = cancel
			go func() {
				if g, err := client.Acquire(ctx, lockledger.Exclusive(name)); err == nil {
					grants <- g
				}
			}()
			return client.Session()
		case "give up":
			giveUp[argument]()
		case "release":
			check(t, (<-grants).Release(t.Context()))
		case "run":
			command := exec.Command(os.Args[0], append(strings.Fields(argument)[1:], "--profile", c.ProfileOf(cluster.Operator))...)
			command.Env = append(os.Environ(), asCommand+"=1")
			if out, err := command.CombinedOutput(); err != nil {
				t.Errorf("%s: %v\n%s", argument, err, out)
			}
		case "stop witnesses":
			for _, w := range c.Witnesses {
				w.Kill()
			}
		}
		return ""
	}, "queue", url)
}

// cheat has whoever leads let a reader jump a writer, until one is caught. Both are in the log before that, since
// a timeline cannot mark a ticket that was drawn in the cheat's own batch. A liar takes a moment to read its orders.
func cheat(t *testing.T, c *local.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	reader, clients := memberOf(c.Profile()), [3]*lockledger.Client{}
	for i := range clients {
		clients[i] = must(lockledger.Open(ctx, c.Profile()))
		defer clients[i].Close()
	}
	convicted := func() bool {
		return slices.ContainsFunc(must(gather.All(ctx, reader)).Verdicts, func(v *evidence.Verdict) bool { return v.Kind == evidence.KindProof })
	}
	if convicted() {
		t.Fatal("an honest leader has been convicted under load")
	}
	for !convicted() {
		held := must(clients[0].Acquire(ctx, lockledger.Exclusive(markup)))
		var waiters errgroup.Group
		for i, lock := range []lockledger.Lock{lockledger.Exclusive(markup), lockledger.Shared(markup)} {
			waiters.Go(func() error { return update(ctx, clients[i+1], lock) })
			for must(inspect.Lock(ctx, reader, markup)).Records[0].Waiters <= i {
				time.Sleep(time.Millisecond)
			}
		}
		leader := inspect.ShardStatus(ctx, reader, 0).Leader
		for _, n := range c.Coordinators {
			var orders liar.Orders
			if n.Name == leader {
				orders.Cheat = must(liar.Find("reads-jump-write"))
			}
			check(t, liar.Order(n.Dir(), orders))
		}
		check(t, held.Release(ctx), waiters.Wait())
	}
}

func update(ctx context.Context, client *lockledger.Client, lock lockledger.Lock) error {
	g, err := client.Acquire(ctx, lock)
	if err != nil {
		return err
	}
	if lock == lockledger.Exclusive(markup) {
		g.Set(markup, []byte(balance))
	}
	return g.Commit(ctx)
}

// contend keeps readers and writers of several clients waiting on one record. It returns once they have filled two pages of its timeline.
func contend(t *testing.T, c *local.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	var commits atomic.Int64
	for _, mode := range []func(string) lockledger.Lock{lockledger.Shared, lockledger.Exclusive, lockledger.Shared, lockledger.Exclusive, lockledger.Exclusive} {
		client := must(lockledger.Open(ctx, c.Profile()))
		workers.Go(func() {
			defer client.Close()
			for ctx.Err() == nil {
				if update(ctx, client, mode(markup)) == nil {
					commits.Add(1)
				}
			}
		})
	}
	stop = func() { cancel(); workers.Wait() }
	t.Cleanup(stop)
	for deadline := time.Now().Add(30 * time.Second); commits.Load() < 24; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the load does not commit")
		}
	}
	return stop
}
