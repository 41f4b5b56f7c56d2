package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/host/changes/changestest"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// FeedSeeds can be added to the first seed of any kind of run. A reader then follows the change
// feed through its faults, and what that gets is checked against the clients' own record.
const FeedSeeds = FullSeeds / 8

// FeedReader fetches each shard's changes, every page from a witness that it picks at random.
// Like a real reader, it also asks those that have left once a majority has not kept the page.
// It fails the World on a batch that is not certified, or that two answers give differently.
type FeedReader struct {
	*Node
	Logs changestest.Logs
}

// AddFeedReader starts a reader at the first batch.
func (w *World) AddFeedReader() *FeedReader {
	const number = 1 << 10 // which no client has
	f := &FeedReader{w.newNode("feed-reader", w.Client(cluster.Reader, number), number), make(changestest.Logs, w.Shards)}
	var starts []func(core.Env) core.Core
	for shard := range uint16(w.Shards) {
		starts = append(starts, func(env core.Env) core.Core { return &feedCore{FeedReader: f, env: env, shard: shard} })
	}
	f.run(starts)
	return f
}

// CatchUp runs the World until the reader has all that is certified now, and reports whether that came within the limit.
func (f *FeedReader) CatchUp(limit time.Duration) bool {
	for shard := range f.Logs {
		if end := f.w.Certified(uint16(shard)).Index; !f.w.Until(limit, func() bool { return uint64(len(f.Logs[shard])) >= end }) {
			return false
		}
	}
	return true
}

type feedCore struct {
	*FeedReader
	env    core.Env
	shard  uint16
	roster *core.Roster
	// lacking has the present witnesses that have not kept a page.
	lacking map[core.Peer]bool
	due     time.Duration
	joiner  feed.Joiner
}

func (*feedCore) Disconnected(core.Peer) {}

// Step also resumes from an earlier batch now and then.
func (c *feedCore) Step() time.Duration {
	if now := c.env.Now(); now >= c.due {
		m, log := &wire.FetchChanges{Kind: wire.NextPage, Step: c.joiner.Step}, c.Logs[c.shard]
		if c.w.rng.IntN(8) == 0 {
			m.Kind, m.Step, log = wire.FirstPage, 0, log[:c.w.rng.IntN(len(log)+1)]
		}
		if len(log) > 0 {
			m.After = wire.ShortPosition(log[len(log)-1].Mark)
		}
		c.env.Send(c.pickWitness(), m)
		c.due = now + 10*time.Millisecond
	}
	return c.due
}

func (c *feedCore) pickWitness() core.Peer {
	file := c.w.FileOf(c.shard)
	if c.roster == nil || file.Set() != c.roster.File.Set() {
		c.roster, c.lacking = core.NewRoster(file, c.shard, c.key()), map[core.Peer]bool{}
		for earlier := range file.Line {
			c.roster.Add(earlier, c.shard, c.key())
		}
		c.env.SetRoster(c.roster)
	}
	from := file.Shards[c.shard].Witnesses
	if len(c.lacking) >= file.Shards[c.shard].Quorum() {
		from = c.roster.Witnesses
	}
	return core.Witness(c.w.rng.IntN(len(from)))
}

func (c *feedCore) Receive(from core.Peer, m wire.Message) {
	answer, ok := m.(*wire.Changes)
	if !ok {
		return
	}
	if answer.Lack == wire.NotKept && from.N < len(c.roster.File.Shards[c.shard].Witnesses) {
		c.lacking[from] = true
	}
	batches, err := feed.Page(answer.Page).Batches()
	if answer.Lack == wire.OtherHistory {
		err = errors.New("it denies a batch that another has given")
	}
	for _, b := range c.whole(batches, answer) {
		err = errors.Join(err, c.take(b))
	}
	if err != nil {
		c.w.Failf("the changes of shard %d from witness %d: %w", c.shard, from.N, err)
	}
}

// whole joins the sections of the next batch. It drops those that answer an earlier question.
func (c *feedCore) whole(batches []*feed.Batch, m *wire.Changes) []*feed.Batch {
	if len(batches) == 0 || m.From == 0 && m.To == 0 {
		return batches
	}
	section := 0
	if m.From == 0 {
		section = len(batches) - 1
	}
	if m.From != c.joiner.Step || batches[section].Batch != uint64(len(c.Logs[c.shard]))+1 {
		return batches[:section]
	}
	return c.joiner.Join(batches, m.To)
}

func (c *feedCore) take(b *feed.Batch) error {
	same := func(other *feed.Batch) bool { return bytes.Equal(codec.Append(nil, b), codec.Append(nil, other)) }
	switch log, chain := c.Logs[c.shard], c.w.audit.shards[c.shard].chain; {
	case b.Batch == 0:
	case b.Batch > uint64(len(chain)) || b.Mark != feed.MarkOf(b.Batch, chain[b.Batch-1]):
		return fmt.Errorf("batch %v is not certified", b.Mark)
	case b.Batch == uint64(len(log))+1:
		c.Logs[c.shard], c.joiner = append(log, b), feed.Joiner{}
	case !same(log[b.Batch-1]) && !same(c.Logs.OpenAfter(c.shard, b.Mark)):
		return fmt.Errorf("batch %v, or the transfers that are open after it, differ from what came before", b.Mark)
	}
	return nil
}

// startFeed returns the check of what the run's reader has got, if it has one.
func (r *run) startFeed() (check func()) {
	if r.Seed%(2*FeedSeeds) < FeedSeeds {
		return func() {}
	}
	f := r.AddFeedReader()
	return func() {
		if r.demand("the change feed to catch up", f.CatchUp(answerWithin)); r.Err() != nil {
			return
		}
		commits, err := f.Logs.After("", "")
		if err == nil {
			err = errors.Join(r.checkFeedsRecords(commits), r.checkFeedsJobs(commits),
				f.Logs.CheckResuming(r.rng, "", commits), f.Logs.CheckResuming(r.rng, recordName(1), commits))
		}
		if r.counts["commits in the feed"] = len(commits); err != nil {
			r.Failf("the change feed: %w", err)
		}
	}
}

// checkFeedsRecords demands that the commits lead to the records that a witness has.
func (r *run) checkFeedsRecords(commits []*changes.Commit) error {
	records, err := changestest.Records(commits)
	for shard := range uint16(r.Shards) {
		for k := range r.Idle(r.Witnesses[slices.IndexFunc(r.Witnesses, (*Node).Up)].Witness(shard).Replica).Written {
			if w := records[string(k.Name)]; err == nil && !wire.IsOnce(k.Name) && (w.Version != k.Version || !bytes.Equal(w.New, k.Value)) {
				err = fmt.Errorf("it leaves %s at version %d, and the ledger at %d", k.Name, w.Version, k.Version)
			}
		}
	}
	return err
}

// checkFeedsJobs demands that each commit which a client was told of under its locks is one commit of the feed, with all its writes.
func (r *run) checkFeedsJobs(commits []*changes.Commit) error {
	byWrite := map[string]*changes.Commit{}
	for _, c := range commits {
		for _, w := range c.Writes {
			byWrite[fmt.Sprintf("%s %d", w.Name, w.Version)] = c
		}
	}
	for _, j := range r.load.jobs {
		var in []*changes.Commit
		for _, l := range j.Locks {
			if l.Writes && j.End == history.Committed && !j.OneRound {
				in = append(in, byWrite[fmt.Sprintf("%s %d", recordName(l.Record), l.VersionFloor+l.Version+1)])
			}
		}
		if writes := len(in); writes > 0 && (len(slices.Compact(in)) > 1 || in[0] == nil || len(in[0].Writes) != writes || (in[0].Once() != "") != (j.Once != 0)) {
			return fmt.Errorf("job %d is not one whole commit: %+v", j.ID, j.Job)
		}
	}
	return nil
}
