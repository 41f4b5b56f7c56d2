package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// After a majority has rebooted or was killed, an epoch needs every witness's view change, but only f+1 ledgers.
// This file lets a witness sign one while it still replays its own log, so that the shard does
// not wait for the slowest. Until then it only gossips, follows its peers' promises,
// and serves its checkpoint and its log, so that a coordinator catches up meanwhile.
// It is never in good standing before the replay has ended.

// mayStartEarly reports whether a witness can tell its standing without its ledger.
// It can if it has no marker, or if its log has the marker's tip.
func mayStartEarly(cfg replica.Config) bool {
	var m marker
	if codec.Decode(cfg.Store.Marker(), &m) != nil {
		return true
	}
	logged, err := cfg.Store.Read(m.tip.Index, 0)
	if err != nil || len(logged) == 0 {
		return false
	}
	b, err := replica.Parse(cfg.Member.File, logged[0])
	return err == nil && b.Position == m.tip
}

// load takes up the replay that Load has left.
func (w *Witness) load() {
	w.ReplayRest(func() {
		d, tip := &w.disk, w.Ledger.Tip()
		d.tip, d.next.tip, d.index, d.limit = tip, tip, tip.Index, tip.Index
		if w.Loading() {
			return
		}
		if w.TookBack != nil {
			w.warnTookBack()
			w.saveTruncation()
		}
		w.accuser.Recall()
		if err := w.loadUnchecked(); err != nil {
			w.env.Fail(fmt.Errorf("reading the disk: %w", err))
			return
		}
		w.env.Log().Info("replayed its log", "batch", tip.Index)
		if w.namesWanted {
			w.PrepareNames()
		}
	})
}

// whileLoading picks the messages that need no ledger. Their senders repeat the rest.
func whileLoading(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Status, *wire.Offer, *wire.Hello, *wire.Fetch:
		return true
	case *wire.FetchChunk:
		return m.Checkpoint != wire.LiveSnapshot
	case *wire.Query:
		return m.Topic == "status"
	}
	return false
}

func (w *Witness) stepLoading() time.Duration {
	if w.dispensable() {
		w.stepStanding()
		if w.standing.listed && w.couldOpen() {
			w.followPromises()
		}
		if w.now >= w.gossipAt {
			w.gossip()
		}
	} else if w.now >= w.gossipAt {
		w.gossipAt = w.now + gossipEvery
		w.tellCoordinators(w.news())
	}
	w.flush()
	return w.stepped + gossipEvery
}

// dispensable reports whether an epoch could open and work without this witness's ledger: f+1 peers are
// heard, and one has replayed a log as good as this one. Until then it is silent to its peers, so that no epoch opens in vain.
func (w *Witness) dispensable() bool {
	return w.count(w.up) >= w.shard.Quorum() &&
		slices.ContainsFunc(w.peers, func(p peer) bool { return w.up(&p) && p.Tip.Rank(w.End()) >= 0 })
}

// uncheckedWhileLoading lists the batches replayed so far that loadUnchecked will list.
// Peers would otherwise take its tip for word that their signatures have been checked.
func (w *Witness) uncheckedWhileLoading() (indexes []uint64) {
	for index := w.disk.tip.Index; w.Loading() && index > 0 && index+uncheckedSpan >= w.End().Index; index-- {
		indexes = append(indexes, index)
	}
	return indexes
}

// SaveAtExit leaves the disk as it is until the log has been replayed, whose last signatures may be unchecked.
func (w *Witness) SaveAtExit() error {
	if w.Loading() {
		return nil
	}
	return errors.Join(w.markLastEcho(), w.diary.SaveAtExit(), w.Replica.SaveAtExit())
}

func (w *Witness) warnTookBack() {
	w.env.Log().Warn("dropped the log's last batch, which fails its replay", "batch", w.Ledger.Tip().Index+1, "err", w.TookBack)
}
