package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
)

var (
	profile = flag.String("profile", "", "")
	nc      = flag.Int("clients", 16, "")
	times   = flag.Float64("times", 3, "")
	fixed   = flag.Float64("peak", 0, "")
	dl      = flag.Duration("deadline", 250*time.Millisecond, "")
	secs    = flag.Int("for", 6, "")
	core    = flag.String("core", "", "")
	verbose = flag.Bool("v", false, "")
	turns   = flag.Int("turns", 1, "")
	value   = make([]byte, 64)
)

type tally struct{ ok, wok, refused, expired, late, lat atomic.Int64 }

func job(c *lockledger.Client, d time.Duration, t *tally) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	began := time.Now()
	a, write := "a"+strconv.Itoa(rand.IntN(200_000)), rand.IntN(10) == 0
	var g *lockledger.Grant
	var err error
	var b string
	if write {
		b = "b" + strconv.Itoa(rand.IntN(200_000))
		g, err = c.Acquire(ctx, lockledger.Exclusive(a), lockledger.Exclusive(b))
	} else {
		g, err = c.Acquire(ctx, lockledger.Shared(a))
	}
	if errors.Is(err, session.ErrOverloaded) {
		t.refused.Add(1)
		return
	} else if err != nil {
		t.expired.Add(1)
		return
	}
	if write {
		g.Set(a, value)
		g.Set(b, value)
		err = g.Commit(ctx)
	} else {
		err = g.Release(ctx)
	}
	if err != nil {
		t.late.Add(1)
		return
	}
	t.lat.Add(int64(time.Since(began)))
	if t.ok.Add(1); write {
		t.wok.Add(1)
	}
}

func idle() (n float64) {
	b, _ := os.ReadFile("/proc/stat")
	for _, l := range strings.Split(string(b), "\n") {
		if f := strings.Fields(l); len(f) > 5 && f[0] == "cpu"+*core {
			a, _ := strconv.Atoi(f[4])
			b, _ := strconv.Atoi(f[5])
			return float64(a + b)
		}
	}
	return 0
}

func cpu() float64 {
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

func open() (cs []*lockledger.Client, held []*lockledger.Grant) {
	for i := range *nc {
		c, err := lockledger.Open(context.Background(), *profile)
		if err != nil {
			panic(err)
		}
		g, err := c.Acquire(context.Background(), lockledger.Exclusive(fmt.Sprint("held", rand.Int(), i)))
		if err != nil {
			panic(err)
		}
		cs, held = append(cs, c), append(held, g)
	}
	return
}

func set(name string) {
	var parts []string
	for _, p := range strings.Split(name, "+") {
		if k, v, ok := strings.Cut(p, "="); ok {
			parts = append(parts, fmt.Sprintf("%q:%s", k, v))
		} else {
			parts = append(parts, fmt.Sprintf("%q:true", k))
		}
	}
	os.WriteFile(os.Getenv("LL_SWITCH"), []byte("{"+strings.Join(parts, ",")+"}"), 0o644)
	time.Sleep(200 * time.Millisecond)
}

func closeAll(cs []*lockledger.Client) {
	var wg sync.WaitGroup
	for _, c := range cs {
		wg.Go(func() { c.Close() })
	}
	wg.Wait()
}

func measurePeak() float64 {
	cs, _ := open()
	defer closeAll(cs)
	var wg sync.WaitGroup
	var t tally
	var stop atomic.Bool
	for i := range 8000 {
		wg.Go(func() {
			for !stop.Load() {
				job(cs[i%len(cs)], 5*time.Second, &t)
			}
		})
	}
	time.Sleep(1000 * time.Millisecond)
	n := t.ok.Load()
	time.Sleep(2 * time.Second)
	peak := float64(t.ok.Load()-n) / 2
	stop.Store(true)
	wg.Wait()
	return peak
}

func main() {
	flag.Parse()
	for range *turns {
		set("base")
		peak := *fixed
		if peak == 0 {
			peak = measurePeak()
			fmt.Printf("peak %.0f\n", peak)
		}
		for _, v := range flag.Args() {
			set(v)
			fmt.Print(v, ": ")
			episode(peak)
		}
	}
}

func episode(peak float64) {
	cs, held := open()
	defer closeAll(cs)
	var wg, offering sync.WaitGroup
	var t tally
	start, each := time.Now(), *times*peak/float64(len(cs))
	for _, c := range cs {
		offering.Go(func() {
			for n := 0; time.Since(start) < time.Duration(*secs)*time.Second; time.Sleep(time.Millisecond) {
				for due := int(time.Since(start).Seconds() * each); n < due; n++ {
					wg.Go(func() { job(c, *dl, &t) })
				}
			}
		})
	}
	var all, writes, lates, first float64
	i0, c0 := idle(), cpu()
	for i := range 2 * *secs {
		time.Sleep(time.Until(start.Add(time.Duration(i+1) * 500 * time.Millisecond)))
		p := func(a *atomic.Int64) float64 { return 200 * float64(a.Swap(0)) / peak }
		n := t.ok.Load()
		ok, w, late, ref, exp := p(&t.ok), 10*p(&t.wok), p(&t.late), p(&t.refused), p(&t.expired)
		if i < 4 {
			first += ok / 4
		} else {
			all, writes, lates = all+ok, writes+w, lates+late
		}
		if *verbose {
			fmt.Printf("\n ok %.0f writes %.0f refused %.0f expired %.0f late %.0f lat %d", ok, w, ref, exp, late, t.lat.Swap(0)/max(n, 1)/1e6)
		}
	}
	lost := 0
	for _, g := range held {
		if g.Remaining() == 0 {
			lost++
		}
	}
	k := float64(2**secs - 4)
	fmt.Printf("%.0f then %.0f w%.0f late%.0f idle%.0f load%.1f lost%d\n", first, all/k, writes/k, lates/k, (idle()-i0)/float64(*secs), (cpu()-c0)/float64(*secs), lost)
	offering.Wait()
	wg.Wait()
}
