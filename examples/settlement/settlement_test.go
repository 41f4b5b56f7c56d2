package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/lockledgertest"
)

// expect settles a retail job, and checks how its outcome starts.
func expect(t *testing.T, c *lockledger.Client, want string, j job) {
	t.Helper()
	j.Line, j.Issued = "retail", time.Date(2025, 1, 6, 9, 0, 0, 0, time.UTC)
	if got, err := settle(t.Context(), c, j); err != nil || !strings.HasPrefix(got, want) {
		t.Errorf("%+v: %q, %v; want %q", j, got, err, want)
	}
}

func TestTheSampleQueueIsSettledOnceThoughDeliveredTwice(t *testing.T) {
	profile := lockledgertest.Profile(t)
	jobs, err := os.ReadFile("jobs.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	output := func(args ...string) string {
		var out strings.Builder
		if err := run(t.Context(), append([]string{profile}, args...), strings.NewReader(string(jobs)), &out); err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	for _, settled := range []int{6, 0} {
		if got := output(); strings.Count(got, "settled\n") != settled || strings.Count(got, "refused") != 2 {
			t.Errorf("want %d settled and 2 refused:\n%s", settled, got)
		}
		got := output("retail", "ann") + output("retail", "bob") + output("trade", "ann") + output("trade", "bob")
		if want := "{retail}/acct/ann/current 1249\n{retail}/acct/bob/current 250\n{trade}/acct/ann/current 70\n"; got != want {
			t.Errorf("statements:\n%swant:\n%s", got, want)
		}
	}
}

func TestRefusedJobsMoveNothing(t *testing.T) {
	c := lockledgertest.Client(t)
	expect(t, c, "settled", job{ID: "a", Do: "open", To: "m/a", Amount: 10})
	expect(t, c, "settled", job{ID: "b", Do: "open", To: "m/b"})
	expect(t, c, "settled", job{ID: "c", Do: "open", To: "m/c", Amount: 5})
	tooMuch := job{ID: "too-much", Do: "pay", From: "m/a", To: "m/b", Amount: 10}
	expect(t, c, "refused", tooMuch)
	expect(t, c, "settled", job{ID: "close", Do: "close", From: "m/c", To: "m/a"})
	for _, j := range []job{
		tooMuch, // though the money is there by now
		{ID: "a", Do: "pay", From: "m/a", To: "m/b", Amount: 1},
		{ID: "reopen", Do: "open", To: "m/c", Amount: 1},
		{ID: "in-debt", Do: "open", To: "m/d", Amount: -1},
		{ID: "to-closed", Do: "pay", From: "m/a", To: "m/c", Amount: 1},
		{ID: "to-self", Do: "pay", From: "m/a", To: "m/a", Amount: 99},
		{ID: "backwards", Do: "pay", From: "m/b", To: "m/a", Amount: -5},
		{ID: "close-again", Do: "close", From: "m/c", To: "m/a"},
		{ID: "close-to-self", Do: "close", From: "m/a", To: "m/a"},
	} {
		expect(t, c, "refused", j)
	}
	got, err := line{c, "retail"}.statement(t.Context(), "m")
	if want := "map[{retail}/acct/m/a:15 {retail}/acct/m/b:0]"; err != nil || fmt.Sprint(got) != want {
		t.Errorf("%v, %v; want %s", got, err, want)
	}
}

func TestAJobThatIsUndatedOrCalledOffMovesNothing(t *testing.T) {
	c := lockledgertest.Client(t)
	open := job{ID: "a", Line: "retail", Do: "open", To: "m/a", Amount: 10}
	if got, err := settle(t.Context(), c, open); err != nil || !strings.HasPrefix(got, "refused") {
		t.Errorf("with no date: %q, %v", got, err)
	}
	if err := c.CallOff(t.Context(), line{c, "retail"}.once("a", time.Now())); err != nil {
		t.Fatal(err)
	}
	expect(t, c, "called off", open)
	if got, err := (line{c, "retail"}).statement(t.Context(), "m"); err != nil || len(got) > 0 {
		t.Errorf("%v, %v; want no account", got, err)
	}
}

func TestRacingDeliveriesPayOnce(t *testing.T) {
	c := lockledgertest.Client(t)
	expect(t, c, "settled", job{ID: "a", Do: "open", To: "m/a", Amount: 10_000})
	expect(t, c, "settled", job{ID: "b", Do: "open", To: "m/b"})
	var workers sync.WaitGroup
	for n := range 300 {
		workers.Go(func() {
			expect(t, c, "settled", job{ID: fmt.Sprint(n % 100), Do: "pay", From: "m/a", To: "m/b", Amount: 9})
		})
	}
	workers.Wait()
	got, err := c.Get(t.Context(), "{retail}/acct/m/a", "{retail}/acct/m/b", "{retail}/fees")
	if err != nil || fmt.Sprintf("%s", got) != "[9000 900 100]" {
		t.Errorf("%s, %v; want [9000 900 100]", got, err)
	}
}

// All the money keeps moving to an account that has just been opened.
func TestAStatementAddsUpWhileAccountsOpenAndClose(t *testing.T) {
	c := lockledgertest.Client(t)
	expect(t, c, "settled", job{ID: "first", Do: "open", To: "m/0", Amount: 100})
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for last := false; !last; {
				last = done.Load()
				balances, err := line{c, "retail"}.statement(t.Context(), "m")
				var total int64
				for _, balance := range balances {
					total += balance
				}
				if err != nil || total != 100 {
					t.Errorf("%v, %v; want a total of 100", balances, err)
					return
				}
			}
		})
	}
	for n := range 50 {
		from, to := fmt.Sprint("m/", n), fmt.Sprint("m/", n+1)
		expect(t, c, "settled", job{ID: "open-" + to, Do: "open", To: to})
		expect(t, c, "settled", job{ID: "close-" + from, Do: "close", From: from, To: to})
	}
	done.Store(true)
	readers.Wait()
}

func TestAJobThatCouldStillRunIsNotAcknowledgedAsRefused(t *testing.T) {
	c := lockledgertest.Client(t)
	early := job{ID: "early", Issued: time.Now().Add(time.Hour), Line: "retail", Do: "open", To: "m/early"}
	if got, err := settle(t.Context(), c, early); err == nil {
		t.Errorf("a job whose date has yet to come is acknowledged as %q", got)
	}
	expect(t, c, "settled", job{ID: "a", Do: "open", To: "m/a", Amount: 10})
	closing := job{ID: "close", Do: "close", From: "m/a", To: "m/b"}
	expect(t, c, "refused", closing)
	expect(t, c, "settled", job{ID: "b", Do: "open", To: "m/b"})
	expect(t, c, "called off", closing)
}
