package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file exports for a key that may not have the log. It reads the records a few at a time, and then
// applies every change since before the first read. So they all stand at the cursor where those changes end.

const (
	// A read that waits for one record keeps writers from the rest of these.
	namesPerRead = 64
	readsAtOnce  = 16
	// In a freeze, it looks this often whether the last holders have let go.
	holdersPause = 200 * time.Millisecond
)

// readConfined returns the records under a prefix or, if that is empty, all that the key may read.
func (c *exportCommand) readConfined(ctx context.Context, member *cluster.Member) (_ []ledger.Kept, end feed.Cursor, _ error) {
	prefixes := []string{string(c.Prefix)}
	if c.Prefix == "" {
		prefixes = outermost(slices.Concat(member.Rights().Prefixes()))
	}
	client, err := ProfileFlag{c.Profile}.open(ctx)
	if err != nil {
		return nil, end, err
	}
	defer client.Close()
	source := changes.Witnesses{Member: member}
	start, err := source.Now(ctx)
	if err != nil {
		return nil, end, err
	}
	records := map[string]ledger.Kept{}
	for _, prefix := range prefixes {
		err := errNotStill
		for pause := time.Duration(0); errors.Is(err, errNotStill); pause = holdersPause {
			time.Sleep(pause)
			if err = readUnder(ctx, client, member, prefix, records); errors.Is(err, lockledger.ErrFrozen) {
				err = readFrozen(ctx, source, start.Cut, prefix, records)
			}
			if errors.Is(err, errNotStill) { // the freeze may be waiting for a run around this command
				visible := slices.DeleteFunc(heldAround(), func(name string) bool { return !member.Rights().Reads([]byte(name)) })
				err = cmp.Or(enclosed(ctx, member, visible), err)
			}
		}
		if err != nil {
			return nil, end, err
		}
	}
	end, err = changes.Reader{Source: source, Moment: source.Moment, Prefix: cmp.Or(string(c.Prefix), feed.Readable), Each: func(commit *changes.Commit) error {
		for _, w := range commit.Writes {
			if records[string(w.Name)] = (ledger.Kept{Name: w.Name, Value: w.New, Version: w.Version}); w.New == nil {
				delete(records, string(w.Name))
			}
		}
		return nil
	}}.Read(ctx, start)
	if before, now := member.Credential.Rights, member.Rights(); err == nil && (!before.Covers(now) || !now.Covers(before)) {
		err = fmt.Errorf("%s got other prefixes during the export; run it again", c.Profile)
	}
	return slices.Collect(maps.Values(records)), end, err
}

// outermost leaves out each prefix that starts with another.
func outermost(prefixes []string) (kept []string) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(kept) == 0 || !strings.HasPrefix(prefix, kept[len(kept)-1]) {
			kept = append(kept, prefix)
		}
	}
	return kept
}

func readUnder(ctx context.Context, client *lockledger.Client, member *cluster.Member, prefix string, into map[string]ledger.Kept) error {
	var names, around []string
	held := heldAround()
	for name, err := range client.List(ctx, prefix) {
		if err != nil {
			return err
		}
		if slices.Contains(held, name) {
			around = append(around, name)
		} else {
			names = append(names, name)
		}
	}
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for _, some := range slices.AppendSeq(slices.Collect(slices.Chunk(around, 1)), slices.Chunk(names, namesPerRead)) {
		reads.Go(func() error {
			found, err := readSome(ctx, client, member, some)
			mu.Lock()
			defer mu.Unlock()
			for _, k := range found {
				into[string(k.Name)] = k
			}
			return err
		})
	}
	return reads.Wait()
}

// readSome holds locks, since a Get gives no versions.
func readSome(ctx context.Context, client *lockledger.Client, member *cluster.Member, names []string) (found []ledger.Kept, _ error) {
	var locks []lockledger.Lock
	for _, name := range names {
		locks = append(locks, lockledger.Shared(name))
	}
	acquire, deadlock := client.Acquire, enclosed(ctx, member, names)
	if deadlock != nil {
		acquire = client.TryAcquire // that run's lock may be shared
	}
	g, err := acquire(ctx, locks...)
	if errors.Is(err, lockledger.ErrBusy) {
		return nil, cmp.Or(deadlock, err)
	} else if err != nil {
		return nil, err
	}
	for _, name := range names {
		if value := g.Value(name); value != nil {
			found = append(found, ledger.Kept{Name: []byte(name), Value: value, Version: g.Version(name)})
		}
	}
	_ = g.Release(ctx) // the values were certified, even if the grant has been lost since
	return found, nil
}
