package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// This file keeps the witnesses' statements of service. They are small, so rotation never drops one.

const (
	kindService  = "archive-service"
	filesService = "service"
	// What is against the provider is saved at once, and the rest this often.
	saveServiceEvery = 10 * time.Second
)

// dayOf names the file of a statement.
func dayOf(s *service.Statement) uint64 { return uint64(max(s.Begun, 0) / int64(24*time.Hour)) }

// Statements returns all that the archive has, checked.
func (a *Archive) Statements() (service.Collection, error) {
	all := service.Collection{}
	for shard := range uint16(len(a.file.Shards)) {
		if err := a.readStatements(shard, all); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (a *Archive) readStatements(shard uint16, into service.Collection) error {
	days, err := a.list(shard, filesService)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not an archive, or has lost a shard: %w", a.dir, err)
	}
	for _, day := range days {
		if _, err := pack.Read(a.path(shard, fileName(filesService, day)), kindService, func(record []byte) error {
			s := new(service.Statement)
			if err := codec.Decode(record, s); err != nil {
				return err
			}
			into.Add(s)
			return s.Check(a.file)
		}); err != nil {
			return err
		}
	}
	return err
}

// FollowService copies the witnesses' statements until ctx ends, and then once more. It waits out their failures.
func (k *Keeper) FollowService(ctx context.Context, member *cluster.Member) error {
	group, ctx := errgroup.WithContext(ctx)
	for shard := range uint16(len(k.file.Shards)) {
		group.Go(func() error {
			c := &collector{Keeper: k, member: member, shard: shard, witnesses: follow.Connect(member, shard), kept: service.Collection{}, unsaved: map[uint64]bool{}}
			defer c.witnesses.Close()
			return c.follow(ctx)
		})
	}
	return group.Wait()
}

// collector works on one shard.
type collector struct {
	*Keeper
	member    *cluster.Member
	shard     uint16
	witnesses *follow.Witnesses
	kept      service.Collection
	unsaved   map[uint64]bool // by day
	saveAt    time.Time
}

func (c *collector) follow(ctx context.Context) error {
	err := c.readStatements(c.shard, c.kept)
	for look := time.Tick(lookEvery); err == nil; {
		if c.collect(ctx); time.Now().After(c.saveAt) {
			err = c.save()
		}
		select {
		case <-look:
		case <-ctx.Done():
			last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWithin)
			c.collect(last)
			cancel()
			return c.save()
		}
	}
	return err
}

func (c *collector) collect(ctx context.Context) {
	statements, _ := c.witnesses.Statements(ctx) // whoever copies the log reports witnesses that stay away
	for _, s := range statements {
		var before int64
		if old := c.kept[s.Name]; old != nil {
			_, before = old.Weigh()
		}
		if c.kept.Add(s) {
			c.unsaved[dayOf(s)] = true
		}
		if _, charges := s.Weigh(); charges > before {
			c.saveAt = time.Time{}
		}
	}
}

func (c *collector) save() error {
	if err := c.refresh(c.member.Newest().File); err != nil {
		return err
	}
	w := &Writer{a: c.Archive, shard: c.shard}
	for day := range c.unsaved {
		if _, err := w.write(fileName(filesService, day), kindService, func(add func([]byte) error) (err error) {
			for _, s := range c.kept.Sorted() {
				if err == nil && dayOf(s) == day {
					err = add(codec.Append(nil, s))
				}
			}
			return err
		}); err != nil {
			return err
		}
		delete(c.unsaved, day)
		c.saveAt = time.Now().Add(saveServiceEvery)
	}
	return nil
}
