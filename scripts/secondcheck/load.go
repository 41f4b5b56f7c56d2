package main

import (
	"compress/gzip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
)

const (
	records  = 2000
	hot      = 16
	sessions = 8
	// Machine 0 reads everything back this long after the end, when all have stopped.
	settle = 5 * time.Second
)

var began = time.Now()

func now() int64 { return began.UnixMicro() + time.Since(began).Microseconds() }

func name(record int) string { return fmt.Sprint("second/", record) }

func open(profile string, lease time.Duration) *lockledger.Client {
	for try := 0; ; try++ {
		c, err := lockledger.Open(context.Background(), profile, lockledger.WithLease(lease), lockledger.WithEvidence(func(e lockledger.Evidence) {
			fmt.Println("evidence", now(), e.Proof, e.Coordinator, e.Summary)
		}))
		if err == nil || try == 5 {
			return must(c, err)
		}
	}
}

func load(profile string, machine, workers int, until time.Time, out string) {
	done, written := make(chan *Job, 1<<16), make(chan struct{})
	go func() {
		z := must(gzip.NewWriterLevel(must(os.Create(out)), gzip.BestSpeed))
		enc := gob.NewEncoder(z)
		for j := range done {
			must(0, enc.Encode(j))
		}
		must(0, z.Close())
		close(written)
	}()
	var ids atomic.Uint64
	next := func() *Job { return &Job{ID: ids.Add(1)*8 + uint64(machine), Machine: machine} }
	ctx, cancel := context.WithDeadline(context.Background(), until.Add(time.Second))
	defer cancel()
	var wg sync.WaitGroup
	var clients []*lockledger.Client
	for s := range sessions {
		c := open(profile, []time.Duration{time.Second, 5 * time.Second}[s%2])
		clients = append(clients, c)
		for range workers / sessions {
			wg.Go(func() {
				for time.Now().Before(until) {
					j := next()
					draw(j, s)
					run(ctx, c, j)
					done <- j
					time.Sleep(2 * time.Millisecond)
				}
			})
		}
	}
	// In an outage every worker soon waits, and P5 needs requests that are sent during it.
	for ; time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
		wg.Go(func() {
			limit, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			j := next()
			j.Claims = []Claim{{Record: hot + rand.IntN(records-hot)}}
			run(limit, clients[rand.IntN(sessions)], j)
			done <- j
		})
	}
	wg.Wait()
	for _, c := range clients {
		wg.Go(func() { must(0, c.Close()) })
	}
	wg.Wait()
	if machine == 0 {
		time.Sleep(time.Until(until.Add(settle)))
		c := open(profile, 5*time.Second)
		for from := 0; from < records; from += 100 {
			j := next()
			for j.Final = true; len(j.Claims) < 100; {
				j.Claims = append(j.Claims, Claim{Record: from + len(j.Claims)})
			}
			limit, cancel := context.WithTimeout(context.Background(), 20*time.Second)
			run(limit, c, j)
			cancel()
			if done <- j; j.Outcome != Released {
				break
			}
		}
		must(0, c.Close())
	}
	close(done)
	<-written
}

// draw has session 0 only read and session 1 only write, so that delaying writes can show.
func draw(j *Job, session int) {
	write := session == 1 || session != 0 && rand.IntN(2) == 0
	n := 1 + rand.IntN(2)
	if write {
		n = 2 + rand.IntN(3)
	}
	for len(j.Claims) < n {
		r := rand.IntN(records)
		if rand.IntN(12) == 0 {
			r = rand.IntN(hot)
		}
		if !slices.ContainsFunc(j.Claims, func(c Claim) bool { return c.Record == r }) {
			j.Claims = append(j.Claims, Claim{Record: r, Exclusive: write && (len(j.Claims) < 2 || rand.IntN(2) == 0)})
		}
	}
	if write && rand.IntN(4) == 0 { // ids that both machines draw at about the same time
		j.Once = int(time.Now().Unix()%100_000)*1000 + rand.IntN(200) + 1
	}
}

// sometimesShort makes one call in 40 give up within a few rounds.
func sometimesShort(ctx context.Context, j *Job) (context.Context, context.CancelFunc) {
	if !j.Final && rand.IntN(40) == 0 {
		return context.WithTimeout(ctx, rand.N(20*time.Millisecond))
	}
	return context.WithCancel(ctx)
}

func run(ctx context.Context, c *lockledger.Client, j *Job) {
	defer func() { j.Ended = now() }()
	var locks []lockledger.Lock
	for _, claim := range j.Claims {
		if claim.Exclusive {
			locks = append(locks, lockledger.Exclusive(name(claim.Record)))
		} else {
			locks = append(locks, lockledger.Shared(name(claim.Record)))
		}
	}
	if j.Once != 0 {
		locks = append(locks, lockledger.Once(fmt.Sprint("second/", j.Once)))
	}
	acquire := c.Acquire
	if !j.Final && rand.IntN(20) == 0 {
		acquire = c.TryAcquire
	}
	limit, cancel := sometimesShort(ctx, j)
	defer cancel()
	j.Sent = now()
	g, err := acquire(limit, locks...)
	if err != nil {
		if j.Err = kind(err); errors.Is(err, lockledger.ErrAlreadyCommitted) {
			j.Outcome = Already
		}
		return
	}
	j.Granted = now()
	cold := !j.Final
	for i := range j.Claims {
		claim := &j.Claims[i]
		n := name(claim.Record)
		claim.Token, claim.Version, cold = g.Token(n), g.Version(n), cold && claim.Record >= hot
		if v := g.Value(n); v != nil {
			if _, err := fmt.Sscan(string(v), &claim.Writer, &claim.Balance); err != nil {
				claim.Writer = 1 // no job's
			}
		}
	}
	var keep time.Duration
	if cold && len(j.Claims) <= 2 && rand.IntN(3000) == 0 {
		keep = 1500 * time.Millisecond // past the short lease
	}
	for end := time.Now().Add(keep); ; time.Sleep(5 * time.Millisecond) {
		at := now()
		select {
		case <-g.Lost():
		default:
			j.Valid = at
		}
		if j.Valid != at || !time.Now().Before(end) || ctx.Err() != nil {
			break
		}
	}
	if !j.Claims[0].Exclusive || rand.IntN(20) == 0 {
		j.Outcome, j.Err = Released, kind(g.Release(ctx))
		return
	}
	var moved int64
	for i := len(j.Claims) - 1; i >= 0; i-- {
		if claim := &j.Claims[i]; claim.Exclusive {
			amount := 1 + rand.Int64N(50)
			if i == 0 {
				amount = -moved
			}
			claim.Wrote, claim.New, moved = true, claim.Balance+amount, moved+amount
			g.Set(name(claim.Record), fmt.Append(nil, j.ID, " ", claim.New))
		}
	}
	limit, cancel = sometimesShort(ctx, j)
	defer cancel()
	j.Committing = now()
	err = g.Commit(limit)
	switch j.Err = kind(err); {
	case err == nil:
		j.Outcome = Acked
	case errors.Is(err, lockledger.ErrUnknownOutcome):
		j.Outcome = Unknown
	default:
		j.Outcome = Failed
	}
}

func kind(err error) string {
	if err == nil {
		return ""
	}
	for _, known := range []error{
		lockledger.ErrUnknownOutcome, lockledger.ErrLost, lockledger.ErrUnavailable, lockledger.ErrBusy,
		lockledger.ErrAlreadyCommitted, context.DeadlineExceeded,
	} {
		if errors.Is(err, known) {
			return known.Error()
		}
	}
	return err.Error()
}

// hold takes records in every shard and keeps them, for somebody to pause it.
func hold(profile string) {
	var locks []lockledger.Lock
	for i := range 12 {
		locks = append(locks, lockledger.Exclusive(fmt.Sprint("silent/", i)))
	}
	g := must(open(profile, time.Second).Acquire(context.Background(), locks...))
	<-g.Lost()
	log.Print("lost")
	time.Sleep(time.Minute)
}
