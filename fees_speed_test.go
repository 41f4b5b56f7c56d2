package lockledger_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

var (
	feeWorkers = flag.Int("fee-workers", 4000, "how many transfers BenchmarkFeeAccount has under way")
	feeTime    = flag.Duration("fee-time", 3*time.Second, "how long it runs each case")
)

// feeCase is transfers between any two of a million accounts, each with an id and a fee, and what goes on beside them.
type feeCase struct {
	name    string
	shards  int
	below   int // how far the account's shard is from the last
	agent   bool
	refused float64 // the share of transfers
	second  bool    // each also pays a fee in another shard
	tagged  bool    // both have the last shard's tag instead
	each    time.Duration
	beside  func(*feeRun) error // is called that often, and need not have returned before the next
	halfway func(*feeRun)
}

var feeCases = []feeCase{
	{name: "one shard", shards: 1},
	{name: "lower shard", shards: 2, below: 1},
	{name: "last shard", shards: 2},
	{name: "1000 reads a second", shards: 2, each: time.Millisecond, beside: (*feeRun).read},
	{name: "1000 debits a second", shards: 2, each: time.Millisecond, beside: (*feeRun).debit},
	{name: "50 held locks a second", shards: 2, each: 20 * time.Millisecond, beside: (*feeRun).hold},
	{name: "10 wide reads a second", shards: 2, each: 100 * time.Millisecond, beside: (*feeRun).readWide},
	{name: "5% refused", shards: 2, refused: 0.05},
	{name: "agent", shards: 2, agent: true},
	{name: "agent and 1% refused", shards: 2, agent: true, refused: 0.01},
	{name: "two fee accounts apart", shards: 2, second: true},
	{name: "two fee accounts with the tag", shards: 2, second: true, tagged: true},
	{name: "a client closed", shards: 2, halfway: func(r *feeRun) { r.clients[0].Close() }},
	{name: "its leader killed", shards: 2, halfway: func(r *feeRun) { r.cluster.Node("coordinator-0").Kill() }},
	{name: "four shards", shards: 4},
	{name: "eight shards", shards: 8},
}

// BenchmarkFeeAccount is the method of journal/credits-across-shards.md. Give it -benchtime 1x.
func BenchmarkFeeAccount(b *testing.B) {
	for _, c := range feeCases {
		b.Run(c.name, func(b *testing.B) {
			o := local.Options{Shards: c.shards, Agents: new(0)}
			if c.agent {
				o.Agents = new(1)
			}
			r := &feeRun{bank: newBank(b, o), feeCase: c}
			r.agents, r.fees, r.otherFees = r.cluster.AgentAddresses(), r.on(c.shards-1-c.below, "fees"), r.on(0, "tax")
			if c.tagged {
				r.fees, r.otherFees = cluster.LastShardTag+"/fees", cluster.LastShardTag+"/tax"
			}
			r.run()
			r.report(b)
		})
	}
}

type feeRun struct {
	*bank
	feeCase
	fees, otherFees string
	clients         []*lockledger.Client
	began           time.Time
	ids             atomic.Int64

	mu                      sync.Mutex
	ended, took, tookBeside []time.Duration
	paid, unknown           int64
}

func account() string { return "acct/" + strconv.Itoa(rand.IntN(1_000_000)) }

func (r *feeRun) run() {
	for range 8 {
		r.clients = append(r.clients, r.open())
	}
	var all sync.WaitGroup
	r.began = time.Now()
	for n := range *feeWorkers {
		all.Go(func() {
			ctx, cancel := context.WithCancel(context.Background()) // its own, as Client advises
			defer cancel()
			for goesOn := true; goesOn && time.Since(r.began) < *feeTime; {
				goesOn = r.transfer(ctx, r.clients[n%len(r.clients)])
			}
		})
	}
	if r.halfway != nil {
		time.Sleep(*feeTime / 2)
		r.halfway(r)
	}
	for due := r.each; r.beside != nil && due < *feeTime; due += r.each {
		time.Sleep(due - time.Since(r.began))
		all.Go(func() {
			if err := r.beside(r); err != nil {
				r.t.Error(err)
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			r.tookBeside = append(r.tookBeside, time.Since(r.began)-due)
		})
	}
	all.Wait()
}

// transfer reports whether its client can go on.
func (r *feeRun) transfer(ctx context.Context, c *lockledger.Client) bool {
	called, payer := time.Now(), lockledger.Add(account(), -5)
	if rand.Float64() < r.refused {
		payer = payer.AtLeast(1 << 40)
	}
	steps := []lockledger.Step{lockledger.Once(fmt.Sprint(r.ids.Add(1))).Issued(called), payer, lockledger.Add(account(), 4), lockledger.Add(r.fees, 1)}
	if r.second {
		steps = append(steps, lockledger.Add(r.otherFees, 1))
	}
	_, err := c.Apply(ctx, steps...)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil:
		r.paid++
	case errors.Is(err, lockledger.ErrCondition):
	case errors.Is(err, lockledger.ErrUnknownOutcome) && r.halfway != nil:
		r.unknown++
		return false
	default:
		if !errors.Is(err, lockledger.ErrClosed) {
			r.t.Error(err)
		}
		return false
	}
	r.ended, r.took = append(r.ended, time.Since(r.began)), append(r.took, time.Since(called))
	return true
}

func (r *feeRun) read() error { return errOf(r.Get(r.ctx, r.fees)) }

func (r *feeRun) debit() error {
	_, err := r.Apply(r.ctx, lockledger.Add(r.fees, -1), lockledger.Add(r.on(0, account()), 1))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paid--
	return err
}

func (r *feeRun) hold() error {
	g, err := r.Acquire(r.ctx, lockledger.Exclusive(r.fees))
	if err != nil {
		return err
	}
	return g.Release(r.ctx)
}

func (r *feeRun) readWide() error {
	names := []string{r.fees}
	for range 1000 {
		names = append(names, account())
	}
	return errOf(r.Get(r.ctx, names...))
}

// report leaves out the first third, in which the windows open, and checks the fees.
func (r *feeRun) report(b *testing.B) {
	total, err := r.Read(r.ctx, r.fees)
	r.check(err)
	if fees, _ := total.Int(r.fees); fees < r.paid || fees > r.paid+r.unknown {
		b.Errorf("the fee account has %d, after %d fees and %d unknown outcomes", fees, r.paid, r.unknown)
	}
	from, _ := slices.BinarySearch(r.ended, *feeTime/3)
	to, _ := slices.BinarySearch(r.ended, *feeTime)
	var gap time.Duration
	for i := max(from, 1); i < min(to+1, len(r.ended)); i++ {
		gap = max(gap, r.ended[i]-r.ended[i-1])
	}
	ms := func(all []time.Duration, percentile int) float64 {
		return float64(slices.Sorted(slices.Values(all))[len(all)*percentile/100]) / 1e6
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(to-from)/(*feeTime*2/3).Seconds(), "transfers/s")
	b.ReportMetric(ms(r.took[from:], 50), "p50-ms")
	b.ReportMetric(ms(r.took[from:], 99), "p99-ms")
	if b.ReportMetric(float64(gap)/1e6, "gap-ms"); r.beside != nil {
		b.ReportMetric(ms(r.tookBeside, 99), "beside-p99-ms")
	}
}
