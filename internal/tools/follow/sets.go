package follow

import (
	"context"
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file follows a shard from one cluster file to the next.

// ErrChanged ends a cut during which the witnesses have changed. The member has the new file, and can start again.
var ErrChanged = errors.New("the cluster file has changed meanwhile")

// No majority vouches for the log during a hand-over, so a cut that begins in one waits this long.
const handOverPatience = time.Second

func (w *Witnesses) link(member *cluster.Member) {
	w.member, w.links, w.former = member, nil, nil
	for _, l := range ask.Former(member, w.shard, askTimeout) {
		w.former = append(w.former, &former{Link: l})
	}
	for n := range member.File.Shards[w.shard].Witnesses {
		w.links = append(w.links, link{Link: ask.To(member, int(w.shard), core.Witness(n), askTimeout)})
	}
}

// CatchUp turns to the shard's new witnesses if it has handed over, and reports whether it has.
func (w *Witnesses) CatchUp(ctx context.Context) bool {
	member := ask.CatchUpIn(ctx, w.member, w.shard)
	if member.File.Set() == w.member.File.Set() {
		return false
	}
	w.Close()
	w.link(member)
	return true
}

// learnOrigins catches up with any other shard from which a batch carries an outcome that a later set has certified.
func (w *Witnesses) learnOrigins(ctx context.Context, body *wire.Body) error {
	for i := range body.Carried {
		if m := &body.Carried[i]; w.member.File.At(m.Certificate.Epoch) == nil {
			ask.CatchUpIn(ctx, w.member, m.Headers[0].Shard)
			newest := w.member.Newest().File
			if _, err := verify.FileAt(newest, m.Certificate.Epoch); err != nil {
				return err
			}
			member := *w.member
			member.File, w.member = newest.OfSet(member.File.Set()), &member
		}
	}
	return nil
}

// ahead reports whether an epoch is of a set that w has yet to learn.
func (w *Witnesses) ahead(e wire.Epoch) bool { return e.Set() > w.member.File.Set() }

// Under returns the file by which to check the stretch: the caller's, or a later one that its source has learned since.
func (s *Stretch) Under(file *cluster.File) *cluster.File {
	if s.learned != nil && s.learned.Set() > file.Newest().Set() && s.learned.Includes(file) {
		return s.learned
	}
	return file
}

// quorums gives the size of a certificate in each set.
type quorums func(set uint32) int

func quorumsOf(file *cluster.File, shard uint16) quorums {
	return func(set uint32) int { return file.OfSet(set).Shards[shard].Quorum() }
}
