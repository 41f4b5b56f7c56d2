package book

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file holds each asker to what is left of its certificate. It asks the witnesses, since the book's own replay may be far behind.

// A long answer asks about its key again this often.
const recheckEvery = time.Second

// witnesses are the server's links to each shard's.
type witnesses struct {
	member *cluster.Member
	shards []shardLinks
}

type shardLinks struct {
	sync.Mutex
	*follow.Witnesses
}

func (w *witnesses) connect(member *cluster.Member) {
	w.member, w.shards = member, make([]shardLinks, len(member.File.Shards))
	for n := range w.shards {
		w.shards[n].Witnesses = follow.Connect(member, uint16(n))
	}
}

func (w *witnesses) close() {
	for n := range w.shards {
		w.shards[n].Lock()
		w.shards[n].Close()
		w.shards[n].Unlock()
	}
}

func (w *witnesses) horizon(ctx context.Context, shard uint16, name string) (batch uint64, sure bool) {
	links := &w.shards[shard]
	links.Lock()
	defer links.Unlock()
	batch, sure, _ = links.HorizonOf(ctx, nameIn(w.member.File, shard, name))
	return batch, sure
}

// curtailments asks every shard, since an order may have reached only some. It fails unless a majority of one has answered.
func (w *witnesses) curtailments(ctx context.Context, c cluster.Credential) (all []access.Curtailment, failure error) {
	var asking sync.WaitGroup
	var mu sync.Mutex
	heard := false
	for n := range w.shards {
		asking.Go(func() {
			w.shards[n].Lock()
			found, err := w.shards[n].Curtailments(ctx, c)
			w.shards[n].Unlock()
			mu.Lock()
			defer mu.Unlock()
			all, heard, failure = append(all, found...), heard || err == nil, errors.Join(failure, err)
		})
	}
	if asking.Wait(); heard {
		return all, nil
	}
	return nil, failure
}

// permit is one asker's, for one name or id.
type permit struct {
	witnesses *witnesses
	who       cluster.Credential
	name      string

	left    cluster.Rights
	checked time.Time
}

// rights fails unless those that are left cover the name.
func (p *permit) rights(ctx context.Context) (cluster.Rights, error) {
	if time.Since(p.checked) < recheckEvery {
		return p.left, nil
	}
	denied := func(err error) (cluster.Rights, error) { return cluster.Rights{}, refusal{books.Denied, err} }
	if !p.who.Role.May(cluster.Reader) {
		return denied(fmt.Errorf("a %s's key may read no record", p.who.Role))
	}
	found, err := p.witnesses.curtailments(ctx, p.who)
	if err != nil {
		return cluster.Rights{}, refusal{books.Unavailable, errors.New("no majority of witnesses tells it which keys are revoked")}
	}
	p.left = p.who.Rights
	for _, c := range found {
		if p.left, err = c.Leaves(p.left); err != nil {
			return denied(err)
		}
	}
	switch {
	case !p.witnesses.member.Newest().File.Enrolled(p.who):
		return denied(cluster.ErrRetired)
	case p.left.ExpiredAt(time.Now().UnixNano()):
		return denied(cluster.ErrExpired)
	case !p.left.Reads([]byte(p.name)):
		return denied(p.left.RefuseRead(strconv.Quote(p.name)))
	}
	p.checked = time.Now()
	return p.left, nil
}
