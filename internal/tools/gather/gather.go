// Package gather fetches the evidence that a cluster's witnesses hold.
package gather

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/anyformat"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// answerWithin is how long a witness may take over each question.
const answerWithin = 3 * time.Second

// Result is what the witnesses hold. Every piece has been checked here.
type Result struct {
	// Verdicts has one piece for each accusation, strongest first. A finding has
	// the testimonies of all its witnesses.
	Verdicts []*evidence.Verdict
	// Problems are witnesses that did not answer, and pieces that did not verify.
	Problems []error
}

// All asks every witness. It fails if f+1 of some shard do not answer, since
// they could be the only ones to hold a piece.
func All(ctx context.Context, member *cluster.Member) (*Result, error) {
	g := &gatherer{member: member, found: map[string]*evidence.Verdict{}, seen: map[string]time.Time{}}
	silent := make([][]error, len(member.File.Shards))
	var wg sync.WaitGroup
	for shard, s := range member.File.Shards {
		for n, w := range s.Witnesses {
			wg.Go(func() {
				if err := g.from(ctx, shard, n); err != nil {
					g.mu.Lock()
					defer g.mu.Unlock()
					silent[shard] = append(silent[shard], fmt.Errorf("%s, shard %d: %w", w.Name, shard, err))
				}
			})
		}
	}
	wg.Wait()
	for shard, errs := range silent {
		if len(errs) >= member.File.Shards[shard].Quorum() {
			return nil, fmt.Errorf("too few witnesses answered: %w", errors.Join(errs...))
		}
		g.problems = append(g.problems, errs...)
	}
	for id, v := range g.found {
		v.Seen = g.seen[id]
	}
	return &Result{Problems: g.problems, Verdicts: slices.SortedFunc(maps.Values(g.found), func(a, b *evidence.Verdict) int {
		return cmp.Or(b.Kind.Strength()-a.Kind.Strength(), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.ID, b.ID))
	})}, nil
}

type gatherer struct {
	member   *cluster.Member
	mu       sync.Mutex
	found    map[string]*evidence.Verdict
	seen     map[string]time.Time // the earliest that a witness gives
	problems []error
}

func (g *gatherer) from(ctx context.Context, shard, witness int) error {
	link := ask.To(g.member, shard, core.Witness(witness), answerWithin)
	defer link.Close()
	var listed []*evidence.Verdict
	if err := link.Query(ctx, wire.Query{Topic: "evidence"}, &listed); err != nil {
		return err
	}
	for _, v := range listed {
		g.date(v)
		if g.has(v) {
			continue
		}
		var piece []byte
		if err := link.Query(ctx, wire.Query{Topic: "evidence", Argument: []byte(v.Slot())}, &piece); err != nil {
			return err
		}
		if len(piece) == wire.PiecePerResponse {
			var rest []byte
			if err := link.Query(ctx, wire.Query{Topic: "evidence", Argument: []byte(v.Slot() + wire.RestOfPiece)}, &rest); err != nil {
				return err
			}
			piece = append(piece, rest...)
		}
		if len(piece) > 0 { // or else a newer one has just taken its room
			g.add(v.ID, piece)
		}
	}
	return nil
}

func (g *gatherer) date(listed *evidence.Verdict) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if first := g.seen[listed.ID]; first.IsZero() || !listed.Seen.IsZero() && listed.Seen.Before(first) {
		g.seen[listed.ID] = listed.Seen
	}
}

func (g *gatherer) has(listed *evidence.Verdict) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	v := g.found[listed.ID]
	return v != nil && !slices.ContainsFunc(listed.Signers, func(name string) bool { return !slices.Contains(v.Signers, name) })
}

func (g *gatherer) add(id string, piece []byte) {
	v, err := anyformat.CheckEvidence(g.member.File, piece)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil {
		v, err = v.Join(g.member.File, g.found[v.ID])
	}
	if err != nil {
		g.problems = append(g.problems, fmt.Errorf("evidence %s: %w", id, err))
		return
	}
	g.found[v.ID] = v
}
