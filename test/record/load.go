package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	ll "github.com/lockledger/lockledger"
)

// loader is one process that makes calls. parseLoad says what each setting means.
type loader struct {
	dir, name, profile       string
	gateways, agents, puppet string
	early, walled, dated     bool
	ballast                  bool
	lease, maxHold           time.Duration
	rate                     float64
	most                     int
	reopen, nap              time.Duration
	mix

	seq      atomic.Int64
	clients  []atomic.Pointer[client]
	stop     atomic.Bool
	versions sync.Map // the last that each record was seen with
}

// mix is what a load's calls are like.
type mix struct {
	keys               int
	tags               []int // which fall evenly on the shards
	cross, short, long float64
	big, hot, updates  float64
	skew, wide, narrow float64
	netting, fee       float64
	longest, retention time.Duration
	began              int64
}

type client struct {
	caller
	name     string
	replaced atomic.Bool
}

// worker makes one call, or delivers one job.
type worker struct {
	*loader
	r *rand.Rand
	c *client
}

func (l *loader) id() string { return l.name + "-" + strconv.FormatInt(l.seq.Add(1), 36) }

func (w *worker) op(kind string) *Op {
	return &Op{ID: w.id(), Client: w.c.name, Kind: kind, Lease: int64(w.lease), MaxHold: int64(w.maxHold), Wrapped: w.puppet != ""}
}

func parseLoad(args []string) *loader {
	l, f := &loader{}, flag.NewFlagSet("load", flag.ExitOnError)
	f.StringVar(&l.dir, "dir", "", "the run's folder")
	f.StringVar(&l.name, "name", "", "this process's, in the record")
	f.StringVar(&l.profile, "profile", "", "its credential")
	f.StringVar(&l.gateways, "gateways", "", "addresses, with commas between")
	f.StringVar(&l.agents, "agents", "", "addresses, with commas between")
	f.StringVar(&l.puppet, "puppet", "", "the command of a program in puppets/, which then makes the calls")
	f.BoolVar(&l.early, "early", false, "commit early")
	f.BoolVar(&l.walled, "walled", false, "there is no route to the nodes, so do not list")
	f.BoolVar(&l.dated, "dated", false, "deliver only jobs with a date, as Java demands")
	f.BoolVar(&l.ballast, "ballast", false, "also fill a shard and empty it, by turns")
	f.DurationVar(&l.lease, "lease", 5*time.Second, "each client's")
	f.DurationVar(&l.maxHold, "maxhold", 0, "each client's")
	f.Float64Var(&l.rate, "rate", 300, "calls a second")
	f.IntVar(&l.most, "most", 150, "calls at once")
	f.DurationVar(&l.reopen, "reopen", 0, "the mean time to a Close under load")
	f.DurationVar(&l.nap, "nap", 0, "idle for about this long between spells of work")
	f.IntVar(&l.keys, "keys", 60, "records of each kind and tag")
	f.Float64Var(&l.cross, "cross", .3, "the share of calls over several tags")
	f.Float64Var(&l.short, "short", .2, "the share of short deadlines and cancellations")
	f.Float64Var(&l.long, "long", .002, "the share of long holds")
	f.Float64Var(&l.big, "big", .02, "the share of large values")
	f.Float64Var(&l.hot, "hot", 0, "the share of picks that go to a tag's hottest record")
	f.Float64Var(&l.fee, "fee", .3, "the share of Applys that also name one of two fee accounts; other calls do so a tenth as often")
	f.Float64Var(&l.updates, "updates", 0, "the share of Acquires that become Updates")
	f.Float64Var(&l.skew, "skew", 2, "how uneven the picks are; 1 is even")
	f.Float64Var(&l.wide, "wide", 0, "the share of calls with over 100 records")
	f.Float64Var(&l.netting, "netting", 0, "the share of calls with thousands of records")
	f.Float64Var(&l.narrow, "narrow", 0, "the share of calls with one record")
	f.DurationVar(&l.longest, "hold", 0, "the longest hold; by default up to 3 s")
	f.DurationVar(&l.retention, "retention", time.Hour, "the cluster's shortest")
	f.Int64Var(&l.began, "began", 0, "when the run began")
	f.Int64Var(&epoch, "epoch", 0, "the time of day, in ns, at which the monotonic clock was zero")
	clients, tags, shards := f.Int("fan", 1, "clients in this process"), f.Int("tags", 6, "groups of records"), f.Int("shards", 1, "the cluster's")
	insist(f.Parse(args))
	for t := 0; len(l.tags) < *tags; t++ {
		if shardOf(fmt.Sprintf("{t%d}", t), *shards) == len(l.tags)%*shards {
			l.tags = append(l.tags, t)
		}
	}
	l.clients = make([]atomic.Pointer[client], *clients)
	return l
}

// load makes calls until SIGUSR1. It then stays open until SIGTERM, so that a lock that it has left behind stays too.
func load(args []string) {
	l := parseLoad(args)
	recordTo(l.dir + "/" + l.name + ".rec")
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGTERM)
	for i := range l.clients {
		l.clients[i].Store(l.open())
	}
	if l.reopen > 0 {
		go func() {
			for time.Sleep(rand.N(2 * l.reopen)); !l.stop.Load(); time.Sleep(rand.N(2 * l.reopen)) {
				l.shut(l.clients[rand.IntN(len(l.clients))].Swap(l.open()))
			}
		}()
	}
	idle := make(chan struct{})
	go func() {
		var beside sync.WaitGroup
		if l.ballast {
			beside.Go(l.shiftBallast)
		}
		l.offer()
		beside.Wait()
		close(idle)
		insist(os.WriteFile(l.dir+"/"+l.name+".idle", nil, 0o600))
	}()
	if <-signals == syscall.SIGUSR1 {
		l.stop.Store(true)
		<-signals
	}
	select {
	case <-idle:
	default: // show where its calls hang
		insist(pprof.Lookup("goroutine").WriteTo(os.Stderr, 1))
		os.Exit(3)
	}
	var closing sync.WaitGroup
	for i := range l.clients {
		closing.Go(func() { l.shut(l.clients[i].Load()) })
	}
	closing.Wait()
}

// offer starts calls in small bursts until the load is stopped, and waits for the last.
func (l *loader) offer() {
	var calls sync.WaitGroup
	for room := make(chan struct{}, l.most); !l.stop.Load(); {
		if l.nap > 0 && rand.IntN(int(l.rate)) < 3 {
			for end := now() + int64(l.nap*4/5+rand.N(l.nap/3)); now() < end && !l.stop.Load(); {
				time.Sleep(50 * time.Millisecond)
			}
		}
		burst := 1 + rand.IntN(12)
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(burst) / l.rate * 1e9))
		for range min(burst, cap(room)-len(room)) {
			room <- struct{}{}
			calls.Go(func() {
				(&worker{loader: l, r: rand.New(rand.NewPCG(rand.Uint64(), 1))}).one()
				<-room
			})
		}
	}
	calls.Wait()
}

// open tries until it has a client.
func (l *loader) open() *client {
	for ; ; time.Sleep(50 * time.Millisecond) {
		o := &Op{ID: l.id(), Kind: "open", Variant: l.profile, Call: now()}
		o.Client = o.ID
		c, err := l.connect(o)
		o.returned(err)
		if emit(o); err == nil {
			return &client{caller: c, name: o.ID}
		}
	}
}

func (l *loader) connect(o *Op) (caller, error) {
	options := []ll.Option{
		ll.WithLease(l.lease), ll.WithMaxHold(l.maxHold), ll.WithEvidenceDir(l.dir + "/evidence"),
		ll.WithEvidence(func(e ll.Evidence) {
			emit(&Op{ID: l.id(), Client: o.ID, Kind: "evidence", Call: now(), How: strconv.FormatBool(e.Proof), Msg: e.Summary})
		}),
	}
	if l.early {
		options = append(options, ll.WithEarlyCommits())
	}
	if l.gateways != "" {
		o.How, options = "gateways", append(options, ll.WithGateways(strings.Split(l.gateways, ",")...))
	}
	if l.agents != "" {
		o.How, options = "agents", append(options, ll.WithAgents(strings.Split(l.agents, ",")...))
	}
	if l.puppet != "" {
		return startPuppet(strings.Fields(l.puppet),
			"LOCKLEDGER_PROFILE="+l.profile, "LOCKLEDGER_AGENTS="+l.agents, fmt.Sprint("LEASE_MS=", l.lease.Milliseconds())), nil
	}
	c, err := ll.Open(context.Background(), l.profile, options...)
	return goCaller{c}, err
}

func (l *loader) shut(c *client) {
	o := &Op{ID: l.id(), Client: c.name, Kind: "close", Call: now()}
	emit(o)
	c.close()
	o.returned(nil)
	emit(o)
}

// replaceEvicted opens a new client in the place of one that is denied, after a while.
func (l *loader) replaceEvicted(c *client) {
	for i := range l.clients {
		if l.clients[i].Load() == c && !l.stop.Load() && c.replaced.CompareAndSwap(false, true) {
			time.AfterFunc(rand.N(2*l.lease), func() { l.shut(l.clients[i].Swap(l.open())) })
		}
	}
}
