// Workers is the Go worker of ../README.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
)

// The first that matches counts.
var outcomes = []struct {
	err  error
	word string
}{
	{nil, "ok"},
	{errHeld, "held"},
	{lockledger.ErrUnknownOutcome, "unknown"},
	{lockledger.ErrAlreadyCommitted, "already_exists"},
	{lockledger.ErrBusy, "busy"},
	{lockledger.ErrCondition, "condition"},
	{lockledger.ErrCalledOff, "called-off"},
	{lockledger.ErrJobFailed, "job-failed"},
	{lockledger.ErrIDReused, "id-reused"},
	{lockledger.ErrTooOld, "too-old"},
	{lockledger.ErrTooEarly, "too-early"},
	{lockledger.ErrMayHaveRun, "may-have-run"},
}

var errHeld = errors.New("the grant is not over")

type client struct {
	*lockledger.Client
	profile, agents string
	grant           *lockledger.Grant
	record          string
}

func main() {
	clients := map[string]*client{}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := append(strings.Fields(lines.Text()), "", "")
		if clients[words[0]] == nil {
			clients[words[0]] = new(client)
		}
		c := clients[words[0]]
		timeout, _ := time.ParseDuration(words[1] + "ms")
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			if words[3] == "cancelled" {
				cancel()
			}
			fmt.Println(words[0], outcomeOf(c.run(ctx, words[2], words[3], words[4])))
		}()
	}
}

func outcomeOf(err error) string {
	for _, outcome := range outcomes {
		if errors.Is(err, outcome.err) {
			return outcome.word
		}
	}
	return "unwritten"
}

// run dials at the first call, as the packages do.
func (c *client) run(ctx context.Context, verb, name, other string) (err error) {
	switch {
	case verb == "open":
		c.profile, c.agents = name, other
		return nil
	case verb == "close" && c.Client == nil:
		return nil
	case c.Client == nil:
		if c.Client, err = lockledger.Open(ctx, c.profile, lockledger.WithAgents(profiles.SplitGateways(c.agents)...)); err != nil {
			return err
		}
	}
	return c.call(ctx, verb, name, other)
}

func (c *client) call(ctx context.Context, verb, name, other string) (err error) {
	switch verb {
	case "close":
		_ = c.Close() // the other languages report nothing
	case "get":
		_, err = c.Get(ctx, name)
	case "apply":
		_, err = c.Apply(ctx, lockledger.Add(name, 1))
	case "flood":
		var writes errgroup.Group
		for n := range 600 {
			writes.Go(func() error {
				_, err := c.Apply(ctx, lockledger.Put(fmt.Sprint(name, "/", n), make([]byte, 60_000)))
				return err
			})
		}
		err = writes.Wait()
	case "call-off":
		err = c.CallOff(ctx, lockledger.Once(name))
	case "update":
		job := func(tx *lockledger.Tx) error { tx.Set(name, []byte("1")); return nil }
		err = c.Update(ctx, job, lockledger.Exclusive(name), lockledger.Once(name))
	case "batch":
		job := func(n string) []lockledger.Step {
			return []lockledger.Step{lockledger.Once(name + n), lockledger.Add(n, 1)}
		}
		_, err = c.Batch(ctx, [][]lockledger.Step{job(name), job(other)})
	case "acquire":
		c.record = name
		c.grant, err = c.Acquire(ctx, lockledger.Exclusive(name), lockledger.Once(name))
	case "commit":
		c.grant.Set(c.record, []byte("1"))
		err = c.grant.Commit(ctx)
	case "mark-done":
		err = c.grant.MarkDone(ctx)
	case "mark-failed":
		err = c.grant.MarkFailed(ctx)
	case "lost":
		if c.grant.Remaining() > 0 {
			err = errHeld
		}
	}
	return err
}
