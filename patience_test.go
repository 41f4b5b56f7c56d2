package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// The hold ends only once the plain Applys have given up.
func TestOnlyAPatientApplyOutwaitsALongHold(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	holder, err := lockledger.Open(ctx, b.cluster.Profile(), lockledger.WithLease(time.Minute))
	b.check(err)
	defer holder.Close()
	held := b.on(0, "held")
	g, err := holder.Acquire(ctx, lockledger.Exclusive("{"+held+"}"))
	b.check(err)
	others := []string{"{" + held + "}/beside", b.on(1, "elsewhere")}
	plain, insisted := make(chan error), make(chan error)
	for i, other := range others {
		go func() {
			_, err := holder.Apply(ctx, lockledger.Add("{"+held+"}", 100), lockledger.Add(other, 100))
			plain <- err
		}()
		go func() {
			tries := 0
			insisted <- patient.Insist(ctx, shell.Now(), func(ctx context.Context) error {
				r, err := holder.Apply(ctx, lockledger.Once(fmt.Sprint("{", held, "}", i)), lockledger.Add("{"+held+"}", 1), lockledger.Add(other, 1))
				if tries++; err == nil && (tries > 1 || string(r.Value(other)) != "1") {
					return fmt.Errorf("%d tries have left %q", tries, r.Value(other))
				}
				return err
			})
		}()
	}
	time.Sleep(10 * time.Second)
	later := make(chan [][]byte)
	go func() {
		values, _ := holder.Get(ctx, "{"+held+"}")
		later <- values
	}()
	for range others {
		if err := <-plain; !errors.Is(err, lockledger.ErrUnavailable) || ctx.Err() != nil {
			t.Errorf("a plain Apply gave %v", err)
		}
	}
	time.Sleep(5 * time.Second) // past the ledger's window too
	b.check(g.Release(ctx))
	if values := <-later; len(values) != 1 || string(values[0]) != "2" {
		t.Errorf("a read that came after both has %q", values)
	}
	for range others {
		b.check(<-insisted)
	}
	b.ctx = ctx
	b.has("{"+held+"}", "2", others[0], "1", others[1], "1")
}

// A used id may have been forgotten by now, so no try may go ahead.
func TestAPatientCallThatCouldNotWatchItsIDGivesUp(t *testing.T) {
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1})
	for name, try := range map[string]func(context.Context) error{
		"Apply": func(ctx context.Context) error {
			_, err := b.Apply(ctx, lockledger.Once("applied"), lockledger.Add("a", 1))
			return err
		},
		"Acquire": func(ctx context.Context) error {
			_, err := b.Acquire(ctx, lockledger.Once("acquired"), lockledger.Exclusive("b"))
			return err
		},
	} {
		if err := patient.Insist(b.ctx, shell.Now()-time.Minute, try); !errors.Is(err, session.ErrLapsed) {
			t.Errorf("%s gave %v", name, err)
		}
		afterAnOutage := func(ctx context.Context) error {
			if !patient.Of(ctx).Repeated {
				return lockledger.ErrUnavailable
			}
			return try(ctx)
		}
		if err := patient.Insist(b.ctx, shell.Now()-time.Minute, afterAnOutage); !errors.Is(err, session.ErrLapsed) {
			t.Errorf("%s gave %v at its second try", name, err)
		}
	}
	b.has("a", "nil")
}
