// Lag restarts one witness of a loaded local cluster, and times its catching up.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger/internal/cluster"
	"github.com/lockledger/lockledger/internal/inspect"
	"github.com/lockledger/lockledger/internal/local"
	"github.com/lockledger/lockledger/internal/netfault"
	"github.com/lockledger/lockledger/internal/wire"
	"github.com/lockledger/lockledger/internal/witness"
)

var (
	bin     = flag.String("bin", "", "lockledger")
	rtt     = flag.Duration("rtt", 3*time.Millisecond, "between the witness and its peers")
	away    = flag.Duration("away", 5*time.Second, "")
	rate    = flag.Int("rate", 30000, "")
	records = flag.Int("records", 100000, "")
	writes  = flag.Float64("transfers", 0.1, "share of the jobs")
	size    = flag.Int("witnesses", 5, "")
	rounds  = flag.Int("rounds", 1, "")
	lose    = flag.Bool("lose", false, "kill two others as it returns")
	profile = flag.String("profile", "", "")
	own     = flag.String("own", "20,21", "the witness's cores")
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	flag.Parse()
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "lag-")
	must(err)
	defer os.RemoveAll(dir)
	victim := cluster.NodeName(cluster.Witness, 0)
	isWitness := func(s string) bool { return s[0] == victim[0] && len(s) == len(victim) }
	c, err := local.Start(ctx, filepath.Join(dir, "c"), local.Options{Binary: *bin, Coordinators: 1, Witnesses: *size,
		Command: func(name string, argv []string) []string {
			if name == victim {
				if *profile != "" {
					argv = append(argv, "--admin", "127.0.0.1:14917")
				}
				return append([]string{"taskset", "-c", *own, "env", "GOMAXPROCS=2"}, argv...)
			}
			return argv
		},
		Route: func(from, to, address string) (string, error) {
			if *rtt == 0 || !isWitness(from) || !isWitness(to) || from != victim && to != victim {
				return address, nil
			}
			p, err := netfault.Start(address)
			must(err)
			p.SetRoundTrip(*rtt)
			return p.Addr(), nil
		}})
	must(err)
	defer c.Close()
	op, err := cluster.LoadMember(c.ProfileOf(cluster.Operator))
	must(err)
	status := func(n int) (s witness.Status, err error) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		err = inspect.Ask(ctx, op, 0, n, wire.Query{Topic: "status"}, &s)
		return s, err
	}
	ask := func(n int) witness.Status {
		for {
			if s, err := status(n); err == nil {
				return s
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	wl := filepath.Join(dir, "w.json")
	must(os.WriteFile(wl, fmt.Appendf(nil, `{"name":"lag","seed":1,"records":%d,"value_bytes":128,"workers":2000,"clients":8,"keys":{"zipf":0.6},"mix":{"read":%g,"transfer":%g},"hold_ms":0,"phases":[{"seconds":200,"grants_per_s":%d}]}`, *records, 1-*writes, *writes, *rate), 0o600))
	bench := exec.Command(*bin, "bench", "--workload", wl, "--profile", c.Profile())
	if os.Getenv("V") != "" {
		bench.Stderr = os.Stderr
	}
	must(bench.Start())
	defer func() { bench.Process.Kill(); bench.Wait() }()
	for ask(1).Tickets < uint64(*records+2**rate) {
		time.Sleep(200 * time.Millisecond)
	}
	for range *rounds {
		w := c.Witnesses[0]
		w.Kill()
		a := ask(1)
		time.Sleep(*away)
		b := ask(1)
		must(w.Start())
		first, lead := ask(0), ask(1)
		began := time.Now()
		if *lose {
			c.Witnesses[3].Kill()
			c.Witnesses[4].Kill()
		}
		if *profile != "" {
			go func() {
				r, err := http.Get("http://127.0.0.1:14917/debug/pprof/profile?seconds=1")
				must(err)
				data, _ := io.ReadAll(r.Body)
				os.WriteFile(*profile, data, 0o600)
			}()
		}
		s := first
		for (s.Peers < *size/2 || s.Behind > 50) && time.Since(began) < 30*time.Second {
			time.Sleep(25 * time.Millisecond)
			s = ask(0)
		}
		took := time.Since(began).Seconds()
		fmt.Printf("%s rtt %v: load %.0f grants/s %.0f batches/s; %d behind; took %.2f s at %.0f grants/s; left %d; epoch %d\n", filepath.Base(*bin), *rtt,
			float64(b.Tickets-a.Tickets)/away.Seconds(), float64(b.Batch-a.Batch)/away.Seconds(), lead.Batch-first.Batch, took, float64(s.Tickets-first.Tickets)/took, s.Behind, s.Epoch)
		time.Sleep(1200 * time.Millisecond)
	}
	if out, _ := exec.Command("grep", "-c", "refilling", c.Witnesses[0].Log()).Output(); string(out) != "0\n" {
		fmt.Printf("  refills: %s", out)
	}
}
