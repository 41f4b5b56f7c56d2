package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/lockledger/lockledger"
)

// The examples use the cluster that `lockledger up --dir cluster` runs.

// A transfer locks both accounts in one request, and saves both or neither.
func Example() {
	ctx := context.Background()
	c, err := lockledger.Open(ctx, "cluster/worker")
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	g, err := c.Acquire(ctx, lockledger.Exclusive("acct/1"), lockledger.Exclusive("acct/2"))
	if err != nil {
		log.Panic(err)
	}
	defer g.Release(ctx) //nolint:errcheck // it does nothing after Commit
	for name, change := range map[string]int{"acct/1": -25, "acct/2": 25} {
		balance := 0
		if value := g.Value(name); value != nil {
			if balance, err = strconv.Atoi(string(value)); err != nil {
				log.Panic(err)
			}
		}
		g.Set(name, []byte(strconv.Itoa(balance+change)))
	}
	if err := g.Commit(ctx); err != nil {
		log.Panic(err)
	}

	balances, err := c.Get(ctx, "acct/1", "acct/2")
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s\n", balances)
	// Output: [-25 25]
}

// A job that is delivered twice, or retried after ErrUnknownOutcome, is saved once.
func ExampleOnce() {
	ctx := context.Background()
	c, err := lockledger.Open(ctx, "cluster/worker")
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	issued := time.Now() // a real job carries its date, so that each delivery has the same
	pay := func() error {
		g, err := c.Acquire(ctx, lockledger.Once("payment-42").Issued(issued), lockledger.Exclusive("invoice/7"))
		if err != nil {
			return err
		}
		g.Set("invoice/7", []byte("paid"))
		return g.Commit(ctx)
	}
	fmt.Println(pay())
	fmt.Println(errors.Is(pay(), lockledger.ErrAlreadyCommitted))
	// Output:
	// <nil>
	// true
}

// A job that is called off never runs, even if a delivery of it is still on its way.
func ExampleClient_CallOff() {
	ctx := context.Background()
	c, err := lockledger.Open(ctx, "cluster/worker")
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	id := lockledger.Once("payment-43").Issued(time.Now())
	fmt.Println(c.CallOff(ctx, id))
	_, err = c.Apply(ctx, id, lockledger.Add("acct/3", -25), lockledger.Add("acct/4", 25))
	fmt.Println(errors.Is(err, lockledger.ErrCalledOff))
	// Output:
	// <nil>
	// true
}

// Readers share a record, and a writer would have to wait for them.
func ExampleClient_TryAcquire() {
	ctx := context.Background()
	c, err := lockledger.Open(ctx, "cluster/worker")
	if err != nil {
		log.Panic(err)
	}
	defer c.Close() // releases both readers

	for _, lock := range []lockledger.Lock{lockledger.Shared("fx/eur"), lockledger.Shared("fx/eur"), lockledger.Exclusive("fx/eur")} {
		switch _, err := c.TryAcquire(ctx, lock); {
		case err == nil:
			fmt.Println("granted")
		case errors.Is(err, lockledger.ErrBusy):
			fmt.Println("busy")
		default:
			log.Panic(err)
		}
	}
	// Output:
	// granted
	// granted
	// busy
}

// Work outside the service stops when the grant is lost, and carries the token
// so that whatever it writes to can turn away an earlier holder.
func ExampleGrant_Lost() {
	ctx := context.Background()
	c, err := lockledger.Open(ctx, "cluster/worker", lockledger.WithLease(10*time.Second))
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	var highest uint64 // kept by the other system
	for range 2 {
		g, err := c.Acquire(ctx, lockledger.Exclusive("jobs/end-of-day"))
		if err != nil {
			log.Panic(err)
		}
		select {
		case <-g.Lost():
			fmt.Println("lost")
		case <-time.After(10 * time.Millisecond): // the work
			token := g.Token("jobs/end-of-day")
			fmt.Println("newest holder:", token > highest)
			highest = max(highest, token)
		}
		if err := g.Release(ctx); err != nil {
			log.Panic(err)
		}
	}
	// Output:
	// newest holder: true
	// newest holder: true
}

// A payment takes one round, however many others credit the same fee account.
func ExampleClient_Apply() {
	ctx := context.Background()
	c, err := lockledger.Open(ctx, "cluster/worker")
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()

	if _, err := c.Apply(ctx, lockledger.Put("wallet/1", []byte("40"))); err != nil {
		log.Panic(err)
	}
	for _, id := range []string{"order-1", "order-2"} {
		r, err := c.Apply(ctx,
			lockledger.Add("wallet/1", -25).AtLeast(0),
			lockledger.Add("wallet/2", 24),
			lockledger.Add("fees", 1),
			lockledger.Once(id))
		if refused, ok := errors.AsType[*lockledger.ConditionError](err); ok {
			fmt.Printf("%s is refused: %s has only %s\n", id, refused.Name, refused.Value)
		} else if err != nil {
			log.Panic(err)
		} else {
			fmt.Printf("%s is paid, which leaves %s\n", id, r.Value("wallet/1"))
		}
	}
	// Output:
	// order-1 is paid, which leaves 15
	// order-2 is refused: wallet/1 has only 15
}
