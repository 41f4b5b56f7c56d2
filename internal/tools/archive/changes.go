package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file makes the changes again that the witnesses no longer have, by replaying the log.

// Changes returns a source that reads from the witnesses where it can, and from the archive where it must.
func (a *Archive) Changes(w changes.Witnesses) changes.Source { return archived{w, a} }

type archived struct {
	changes.Witnesses
	archive *Archive
}

// Read implements changes.Source.
func (s archived) Read(ctx context.Context, shard uint16, after feed.Mark, prefix []byte, each func([]*feed.Batch) bool) error {
	p := &pager{at: after, prefix: prefix, each: each}
	for s.Hasty = true; ; {
		first := true
		gap := s.Witnesses.Read(ctx, shard, p.at, prefix, func(batches []*feed.Batch) bool {
			if first && p.begun {
				batches = batches[1:]
			}
			first = false
			return p.give(batches)
		})
		if !errors.Is(gap, changes.ErrGap) {
			return gap
		}
		before := p.at
		if err := s.replay(ctx, shard, p); err != nil || p.stopped {
			return err
		} else if p.at == before && !s.Hasty {
			return fmt.Errorf("%w, and nor does the archive", gap)
		}
		s.Hasty = p.at != before // a witness that is away may have what the archive lacks
	}
}

// replay goes on into the witnesses' log, since a running archive is some seconds behind. It ends at a gap in the log, or at the present.
func (s archived) replay(ctx context.Context, shard uint16, p *pager) error {
	scope := follow.Scope{File: s.archive.file, Member: s.Member, Archive: s.archive.After(p.at.Batch), Begin: func(l *ledger.Ledger) { l.RecordChanges(p) }}
	_, err := scope.Steps(ctx, shard, func(step *follow.Step) error {
		if step.Ledger.RecordTip(); p.otherHistory {
			return fmt.Errorf("%w: shard %d has no batch %v", changes.ErrOtherHistory, shard, p.at)
		} else if p.at.Batch < step.Header.Index || len(p.page) >= core.ChangesPerPage && !p.turnPage() {
			return follow.ErrEnough
		}
		return nil
	})
	p.turnPage()
	return err
}

// pager is a ledger.Recorder that gives one reader its pages.
type pager struct {
	prefix []byte
	each   func([]*feed.Batch) bool

	at           feed.Mark // the last batch that the reader has, or that is in page
	page         feed.Page
	open         feed.Open // until begun
	begun        bool      // the open transfers have been given, or are in page
	stopped      bool      // the reader wants no more
	otherHistory bool
}

func (p *pager) Begin(b *feed.Batch) {
	p.open = feed.Open{}
	p.approach(b)
}

func (p *pager) Add(d *feed.Draft) {
	b := d.Fill(new(feed.Batch))
	if b.Batch != p.at.Batch+1 || p.otherHistory {
		p.approach(b)
		return
	}
	p.page.Add(b.Under(p.prefix, cluster.Rights{}))
	p.at = b.Mark
}

// approach takes a batch that the reader is not to be given.
func (p *pager) approach(b *feed.Batch) {
	if p.open.FollowBatch(b); b.Batch != p.at.Batch {
		return
	}
	if p.otherHistory = b.Mark != p.at; !p.otherHistory && !p.begun {
		p.page.Add(p.open.After(p.at).Under(p.prefix, cluster.Rights{}))
		p.begun = true
	}
}

// turnPage gives the reader the page so far, and reports whether it wants more.
func (p *pager) turnPage() bool {
	batches, _ := p.page.Batches() // which has just been encoded
	if p.page = nil; len(batches) > 0 && !p.stopped {
		p.give(batches)
	}
	return !p.stopped
}

func (p *pager) give(batches []*feed.Batch) bool {
	if len(batches) > 0 {
		p.at, p.begun = batches[len(batches)-1].Mark, true
	}
	p.stopped = !p.each(batches)
	return !p.stopped
}
