package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/netfault"
	"github.com/lockledger/lockledger/internal/tools/local"
)

const trueValue = "true"

var errOfTheJob = errors.New("the job's own error")

// deeds are what Update's function can do with the record "a", and what the caller must then see.
var deeds = []struct {
	name, seen string
	do         func(*lockledger.Tx) error
}{
	{"write", "<nil>", func(tx *lockledger.Tx) error { tx.Set("a", tx.Value("a")); return nil }},
	{"read", "<nil>", func(*lockledger.Tx) error { return nil }},
	{"fail", errOfTheJob.Error(), func(tx *lockledger.Tx) error { tx.Delete("a"); return errOfTheJob }},
	{"panic", "panic: in the job", func(tx *lockledger.Tx) error { tx.Delete("a"); panic("in the job") }},
	{"overfill", "too large", func(tx *lockledger.Tx) error { tx.Set("a", make([]byte, lockledger.MaxValue+1)); return nil }},
	{"hide a failure", "a step of the job has failed", func(tx *lockledger.Tx) error {
		tx.Delete("a")
		hide(func() { tx.Delete("b") })
		return nil
	}},
	{"exit", "exit", func(*lockledger.Tx) error { runtime.Goexit(); return nil }},
}

// farClient is that of a cluster whose receipts usually come well ahead of their certificates.
func farClient(t *testing.T, cheat *liar.Cheat, options ...lockledger.Option) *lockledger.Client {
	t.Helper()
	cluster, err := local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Command: liar.Command,
		Route: func(from, to, address string) (string, error) {
			if !strings.HasPrefix(from, "witness") || !strings.HasPrefix(to, "witness") {
				return address, nil
			}
			p, err := netfault.Start(address)
			if err != nil {
				return "", err
			}
			t.Cleanup(func() { p.Close() })
			p.SetRoundTrip(10 * time.Millisecond)
			return p.Addr(), nil
		}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	c, err := lockledger.Open(t.Context(), cluster.Profile(), append(options, lockledger.WithAgents())...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.MakeNoEvidence()
	_, err = c.Apply(t.Context(), lockledger.Put("a", []byte(trueValue)))
	if err := errors.Join(err, liar.Order(cluster.Coordinators[0].Dir(), liar.Orders{Cheat: cheat})); err != nil {
		t.Fatal(err)
	}
	return c
}

// outcomeOf says how an Update of "a" has ended for its goroutine.
func outcomeOf(ctx context.Context, c *lockledger.Client, f func(*lockledger.Tx) error) string {
	ended := make(chan string)
	go func() {
		outcome := "exit"
		defer func() {
			if p := recover(); p != nil {
				outcome = fmt.Sprint("panic: ", p)
			}
			ended <- outcome
		}()
		outcome = fmt.Sprint(c.Update(ctx, f, lockledger.Exclusive("a")))
	}()
	return <-ended
}

// expectFree waits for the lock on "a", and demands its true value.
func expectFree(ctx context.Context, t *testing.T, c *lockledger.Client) {
	t.Helper()
	if values, err := c.Get(ctx, "a"); err != nil || string(values[0]) != trueValue {
		t.Fatalf("the record has %q: %v", values, err)
	}
}

// A slow function usually ends after its grant is certified, and a quick one before.
var paces = []time.Duration{0, 0, 30 * time.Millisecond}

func TestByDefaultAFunctionRunsOnlyOnItsCertifiedGrant(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := farClient(t, liar.FalseReceipt)
	for range 20 {
		if got := outcomeOf(t.Context(), c, func(tx *lockledger.Tx) error {
			if value := string(tx.Value("a")); value != trueValue {
				t.Errorf("the function has run on the leader's word, with %q", value)
			}
			return nil
		}); got != "<nil>" {
			t.Fatal(got)
		}
	}
}

func TestNothingThatAFunctionDoesWithAFalseValueCounts(t *testing.T) {
	t.Parallel()
	c := farClient(t, liar.FalseReceipt, lockledger.WithEarlyCommits())
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for _, deed := range deeds {
		for _, takes := range paces {
			for deceived := false; !deceived; expectFree(ctx, t, c) {
				sawTruth := false
				got := outcomeOf(ctx, c, func(tx *lockledger.Tx) error {
					if sawTruth = string(tx.Value("a")) == trueValue; sawTruth {
						return nil
					}
					deceived = true
					time.Sleep(takes)
					return deed.do(tx)
				})
				if exited := deceived && deed.name == "exit"; !exited && (got != "<nil>" || !sawTruth) {
					t.Fatalf("%s: the caller got %q (the last run saw the true value: %v)", deed.name, got, sawTruth)
				}
			}
		}
	}
}

func TestAllThatAFunctionDoesWithATrueReceiptCounts(t *testing.T) {
	t.Parallel()
	var steps []string
	c := farClient(t, nil, lockledger.WithEarlyCommits(), lockledger.WithLease(time.Minute), lockledger.WithObserver(func(e lockledger.Event) { steps = append(steps, e.Step) }))
	for _, deed := range deeds {
		for _, takes := range paces {
			runs, want := 0, []string{"acquire"}
			if steps = nil; deed.seen == "<nil>" {
				want = append(want, "hold", "commit")
			}
			got := outcomeOf(t.Context(), c, func(tx *lockledger.Tx) error {
				runs++
				time.Sleep(takes)
				return deed.do(tx)
			})
			if !strings.Contains(got, deed.seen) || runs != 1 || !slices.Equal(steps, want) {
				t.Fatalf("%s: the caller got %q after %d runs, and the observer %q", deed.name, got, runs, steps)
			}
			expectFree(t.Context(), t, c)
		}
	}
}

func TestAnEarlyRunSeesTheVersionOfAForgottenRecord(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Retention: time.Second})
	early, err := lockledger.Open(b.ctx, b.cluster.Profile(), b.way(), lockledger.WithEarlyCommits())
	b.check(err)
	defer early.Close()
	version := func(c *lockledger.Client) (seen uint64) {
		b.check(c.Update(b.ctx, func(tx *lockledger.Tx) error { seen = tx.Version("order"); return nil }, lockledger.Exclusive("order")))
		return seen
	}
	b.apply(nil, lockledger.Put("order", nil))
	b.apply(nil, lockledger.Delete("order"))
	for version(b.Client) < 1<<62 {
		time.Sleep(100 * time.Millisecond)
	}
	for range 20 {
		if got, want := version(early), version(b.Client); got != want {
			t.Fatalf("the function saw version %#x, and the record has %#x", got, want)
		}
	}
}
