package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file asks the witnesses whether the callers' keys have been revoked or narrowed. Each is asked by itself, so a slow one delays nothing.
//
// A key is served only for access.AnswerLasts after a question that a majority has answered. Its calls wait otherwise.
// Whoever revokes a key waits for that long, and then knows that no agent serves it.

const (
	// Each key is asked about this often.
	askEvery = access.AnswerLasts / 3
	// A question that has failed is repeated this soon, since calls may wait for it.
	askAgainAfter  = askEvery / 5
	witnessSilence = 5 * time.Second
)

// Without a majority's word for this long, the agent takes no new requests from the network. A client gives up an outage as soon.
var blindAfter = 30 * time.Second

var (
	errBlind       = fmt.Errorf("%w: no majority of witnesses tells the agent which keys are revoked", lockledger.ErrUnavailable)
	errUnconfirmed = fmt.Errorf("%w: no majority of witnesses has lately confirmed the caller's key", lockledger.ErrUnavailable)
)

type witness struct {
	file     *cluster.File
	shard, n int
}

// standing keeps the keys up to date.
type standing struct {
	keys     *keys
	lines    *lines
	patience time.Duration
	heard    atomic.Int64 // by clock, from a majority of some shard; at first, the start
}

func (s *standing) silence() time.Duration { return clock() - time.Duration(s.heard.Load()) }

func (s *standing) blindAt(now time.Duration) bool {
	return now-time.Duration(s.heard.Load()) > s.patience
}

// follow asks the witnesses of a shard, whoever they are, until ctx ends.
func (s *standing) follow(ctx context.Context, shard int) {
	for ctx.Err() == nil {
		s.askMembers(ctx, s.keys.member.In(uint16(shard)), shard)
	}
}

// askMembers returns once the shard has other witnesses.
func (s *standing) askMembers(ctx context.Context, member *cluster.Member, shard int) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	var mu sync.Mutex
	var heard atomic.Int64 // from a majority of this shard
	answered := make([]time.Duration, len(member.File.Shards[shard].Witnesses))
	for n := range answered {
		asking.Go(func() {
			s.askWitness(ctx, member, witness{member.File, shard, n}, func() {
				mu.Lock()
				defer mu.Unlock()
				answered[n] = clock()
				heard.Store(int64(slices.Sorted(slices.Values(answered))[len(answered)-member.File.Shards[shard].Quorum()]))
				s.heard.Store(max(s.heard.Load(), heard.Load()))
			})
		})
	}
	for tick := time.Tick(askEvery); s.keys.member.In(uint16(shard)).File == member.File; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if clock()-time.Duration(heard.Load()) > 2*askEvery { // an idle session does not learn of new members
			ask.CatchUpIn(ctx, s.keys.member, uint16(shard))
		}
	}
}

// askWitness asks about new keys at once, and about the others in turn.
func (s *standing) askWitness(ctx context.Context, member *cluster.Member, w witness, answered func()) {
	link := ask.To(member, w.shard, core.Witness(w.n), witnessSilence)
	defer link.Close()
	about := func(lot []*key) bool {
		question := make([]access.Certified, len(lot))
		for i, k := range lot {
			question[i] = access.Certified{Key: k.Key, Role: k.Role, Rights: k.Rights}
		}
		var found []access.Curtailment
		asked := shell.Now()
		err := link.Query(ctx, wire.Query{Topic: access.KeysTopic, Argument: access.AskAbout(question)}, &found)
		if err == nil {
			answered()
			s.keys.heard(w, asked, lot, found)
			s.lines.wake()
		}
		return err == nil
	}
	for newest, last, due := 0, 0, time.After(0); ; {
		lot, all, arrived := s.keys.after(newest)
		if len(lot) > 0 && about(lot) {
			newest, arrived = lot[len(lot)-1].place, noWaiting.Done()
		} else if len(lot) > 0 {
			arrived = nil // it is tried again with the others
		}
		select {
		case <-ctx.Done():
			return
		case <-arrived:
		case <-due:
			if lot, _, _ = s.keys.after(last); len(lot) == 0 {
				lot, _, _ = s.keys.after(0)
			}
			if due = time.After(askEvery / time.Duration(all/access.MaxKeys+1)); !about(lot) {
				due = time.After(askAgainAfter)
			} else if len(lot) > 0 {
				last = lot[len(lot)-1].place
			}
		}
	}
}
