package liar

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file runs a liar as a process of a local cluster. It takes its orders
// from one file in its directory, and notes its first lie in another.

const (
	ordersFile = "orders"
	liedFile   = "lied"
	pollEvery  = 5 * time.Millisecond
)

type written struct {
	Cheat    string
	Delay    time.Duration
	Profiles [4]string
}

// Command is for local.Options.Command. Every coordinator and gateway then runs as a liar,
// which is honest until it gets an Order.
func Command(_ string, argv []string) []string {
	if argv[1] != cluster.Coordinator.String() && argv[1] != cluster.Gateway.String() {
		return argv
	}
	return slices.Concat(argv[:1], []string{"drill", "liar"}, argv[1:])
}

// Order tells the liar in a directory how to cheat from now on.
func Order(dir string, o Orders) error {
	w := written{Delay: o.Delay, Profiles: o.Profiles}
	if o.Cheat != nil {
		w.Cheat = o.Cheat.Name
	}
	text, err := json.Marshal(w)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, ordersFile), text, 0o600)
}

// AwaitLie returns when the liar in a directory first lied, once it has.
func AwaitLie(ctx context.Context, dir string) (at time.Time, err error) {
	for ctx.Err() == nil {
		text, err := os.ReadFile(filepath.Join(dir, liedFile))
		if !errors.Is(err, fs.ErrNotExist) {
			return at, errors.Join(err, at.UnmarshalText(text))
		}
		time.Sleep(pollEvery)
	}
	return at, ctx.Err()
}

// Run serves as the coordinator or gateway in dir until ctx ends.
func Run(ctx context.Context, role cluster.Role, dir string, o node.Options) error {
	var orders atomic.Pointer[Orders]
	orders.Store(new(Orders))
	var work sync.WaitGroup
	defer work.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	work.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pollEvery) {
			var w written
			if text, err := os.ReadFile(filepath.Join(dir, ordersFile)); err == nil && json.Unmarshal(text, &w) == nil {
				cheat, _ := Find(w.Cheat) // no name means no cheat
				keys := orders.Load().Keys
				for i, key := range []**cluster.Member{&keys.Reader, &keys.Worker, &keys.Revoked, &keys.Gateway} {
					if *key == nil && w.Profiles[i] != "" {
						*key, _ = profiles.LoadMember(w.Profiles[i]) // without it the cheat finds no chance, which the drill reports
					}
				}
				orders.Store(&Orders{Cheat: cheat, Delay: w.Delay, Keys: keys})
			}
		}
	})
	plan := &Plan{Orders: func() Orders { return *orders.Load() }, Lied: sync.OnceFunc(func() {
		now := time.Now().Format(time.RFC3339Nano)
		work.Go(func() {
			if err := renameio.WriteFile(filepath.Join(dir, liedFile), []byte(now), 0o600); err != nil {
				slog.Error("noting the lie", "err", err)
			}
		})
	})}
	if role == cluster.Gateway {
		o.Gateway = plan.Gateway
		return node.RunGateway(ctx, dir, o)
	}
	return node.Run(ctx, dir, o, func(cfg replica.Config) (node.Start, error) { return plan.Load(cfg) })
}
