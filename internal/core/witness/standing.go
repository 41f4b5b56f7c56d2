package witness

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file decides when a witness that has restarted may be trusted again. An
// old disk looks like a good one, so it cannot tell by itself (rules 10 to 13).

// A witness asks for an epoch only when it is at most this many batches behind.
const nearTip = 200

// ErrEmptied refuses the operator's word for a disk that has lost its data.
var ErrEmptied = errors.New("this disk was emptied and has not caught up since, so nobody can vouch for it")

type standing struct {
	wire.Standing
	run     wire.Run
	vouched bool
	crossed bool    // see Crossing.Good
	late    bool    // see Crossing.Vouched
	nonce   uint64  // while resuming
	found   *marker // while resuming: what an earlier process left, if anything
	listed  bool    // f+1 peers know this run, so it may pre-vote and sign view changes
	notices uint64  // that the run has signed
	// While it is good: by Env.Now, no run has signed one since.
	noticedAt time.Duration
	// A resumed run echoes only above this, which has no hash. Its index is forgotten unless the last process has noted it.
	echoAbove wire.Position
	resumeAt  time.Duration // while resuming on the operator's word, once f peers have answered
	askAt     time.Duration
	asked     int
}

const forgotten = math.MaxUint64

// marker says how far a run in good standing had got.
type marker struct {
	run     wire.Run
	promise wire.Epoch
	tip     wire.Position
	// confirms has, for each peer, the run that it would confirm, or zero. An earlier release's marker has none.
	confirms []wire.Run
	// sinceRespite lets the next process keep this one's word to holders.
	sinceRespite time.Duration
	notices      uint64
	// seeds may give this machine a seat in a set after that of promise. A learner's marker has nothing else.
	seeds []wire.Run
	// noticedAt is the run's, by the machine's two clocks. It is zero if that is not known.
	noticedAt   time.Duration
	noticedWall int64
	// echoed is the index of the run's last echo, in the epoch of promise. It is zero unless its process will send no more.
	echoed uint64
}

func (m *marker) Code(c *codec.Coder) {
	codec.U64(c, &m.run)
	codec.U64(c, &m.promise)
	m.tip.Code(c)
	if !c.Reading() || len(c.Rest()) > 0 {
		codec.U64s(c, &m.confirms)
		codec.U64(c, &m.sinceRespite)
		codec.U64(c, &m.notices)
	}
	if !c.Reading() || len(c.Rest()) > 0 {
		codec.U64s(c, &m.seeds)
	}
	if !c.Reading() || len(c.Rest()) > 0 {
		codec.U64(c, &m.noticedAt)
		codec.U64(c, &m.noticedWall)
	}
	if c.Reading() && len(c.Rest()) > 0 || m.echoed != 0 {
		codec.U64(c, &m.echoed)
	}
}

// sinceNotice includes the time for which no process ran. It goes by the clock that has gained
// less, since the wall clock can jump, and a new time namespace can move the other.
func (m *marker) sinceNotice(now time.Duration, wall int64) time.Duration {
	if m.noticedAt == 0 {
		return 0
	}
	return max(0, min(now-m.noticedAt, time.Duration(wall-m.noticedWall)))
}

// mark records the saved state, and reports whether the witness may go on. While it resumes,
// the marker stays for the next process, but must keep up with the runs that this one hears.
func (w *Witness) mark() bool {
	m, set := w.standing.found, w.Store.AmendMarker
	if w.good() {
		m, set = &marker{run: w.standing.run, promise: w.disk.vote.ViewChange.Epoch, tip: w.disk.tip}, w.Store.SetMarker
		m.sinceRespite, m.notices = w.leases.SinceRespite(w.env.Now()), w.standing.notices
		m.noticedAt, m.noticedWall = w.standing.noticedAt, w.env.Wall()-int64(w.env.Now()-w.standing.noticedAt)
		if w.stopping.sparesAll {
			m.sinceRespite = 0
		}
	}
	var encoded []byte
	if m != nil {
		m.confirms, m.seeds = make([]wire.Run, len(w.peers)), withSeeds(m.seeds, w.seeds...)
		for n := range w.peers {
			if p := &w.peers[n]; p.vouched || p.inherited {
				m.confirms[n] = p.run
			}
		}
		encoded = codec.Append(nil, m)
	}
	if err := set(encoded); err != nil {
		w.env.Fail(fmt.Errorf("marker: %w", err))
		return false
	}
	return true
}

func (w *Witness) begin() {
	w.leases.Restarted()
	s, m := &w.standing, w.findMarker()
	if s.found = m; m != nil {
		w.inheritRoll(m.confirms)
	}
	switch {
	case s.crossed:
		w.beginGood()
	case s.vouched:
		s.run, s.nonce = w.newRun(), w.env.Rand()|1
		w.setStanding(wire.Resuming)
	case s.found != nil && !w.vote.Emptied && w.promise() >= m.promise &&
		(w.Ledger.Has(m.tip) || m.tip.Index < w.Ledger.Settled().Index || w.Loading()): // see mayStartEarly
		s.run, s.nonce = m.run, w.env.Rand()|1
		w.setStanding(wire.Resuming)
	default:
		w.recover()
	}
}

func (w *Witness) inheritRoll(runs []wire.Run) {
	for n, run := range runs {
		if run != 0 && n < len(w.peers) && n != w.me {
			w.peers[n] = peer{run: run, challenge: w.env.Rand() | 1, inherited: true}
		}
	}
}

// takeOver adopts the marker's confirmations if its run goes on, and otherwise
// drops them: another run of this witness may have heard of later ones (rule 12).
func (w *Witness) takeOver(sameRun bool) {
	for n := range w.peers {
		p := &w.peers[n]
		p.vouched, p.inherited = p.vouched || p.inherited && sameRun, false
	}
	w.standing.found = nil
}

func (w *Witness) newRun() wire.Run { return wire.Run(w.env.Rand() | 1) }

func (w *Witness) setStanding(s wire.Standing) {
	if w.standing.Standing != s {
		w.env.Log().Info("standing", "is", s.String(), "epoch", w.promise(), "batch", w.Ledger.Tip().Index)
	}
	w.standing.Standing, w.standing.noticedAt, w.gossipAt = s, w.env.Now(), 0
}

// recover starts a new run, which countersigns nothing until an epoch opens in
// the knowledge of it (rule 10).
func (w *Witness) recover() {
	w.takeOver(false)
	w.standing = standing{run: w.newRun()}
	w.setStanding(wire.Recovering)
	w.mark()
}

// resume takes the disk as current (rules 11 and 13).
func (w *Witness) resume() {
	s := &w.standing
	above := wire.Position{Epoch: w.promise(), Index: forgotten}
	s.echoAbove = above
	if w.setStanding(wire.Good); !s.vouched {
		if s.found.echoed != 0 && s.found.promise == above.Epoch {
			above.Index = s.found.echoed
			w.learnLeader(&wire.Header{Epoch: above.Epoch, Leader: w.epoch.leader.Key}, nil) // the shard may be waiting for its echoes
		}
		s.noticedAt -= s.found.sinceNotice(s.noticedAt, w.env.Wall())
		w.leases.Inherit(s.found.sinceRespite)
		s.notices = s.found.notices
		w.seeds = withSeeds(s.found.seeds, w.seeds...)
	}
	w.takeOver(!s.vouched)
	// The marker must lose that index before any echo, or the process after a kill would go by it.
	if s.nonce, s.listed = 0, true; w.mark() {
		s.echoAbove = above
	}
}

// markLastEcho spares the next process a new epoch, which every busy client would have to follow. The core must have ended for good.
func (w *Witness) markLastEcho() error {
	last, m := w.standing.echoAbove, w.findMarker()
	if b := w.round.lastEcho; b != nil && b.Position.Rank(last) > 0 {
		last = b.Position
	}
	if !w.good() || m == nil || m.run != w.standing.run || last.Index == forgotten {
		return nil
	}
	// The next process must find the epoch open in its log, and the leader in its vote.
	if last.Epoch != w.promise() || m.tip.Epoch != w.promise() || w.epoch.leader.Key != w.vote.ViewChange.Leader.Key {
		return nil
	}
	m.echoed = last.Index
	if encoded := codec.Append(nil, m); len(encoded) <= core.MaxMarker {
		return w.Store.SetMarker(encoded)
	}
	return nil
}

// muted reports whether the run may echo nothing more in the promised epoch.
func (w *Witness) muted() bool {
	return w.standing.echoAbove == wire.Position{Epoch: w.promise(), Index: forgotten}
}

func (w *Witness) stepStanding() {
	defer w.keepLastSetsWord() // in any standing, and after a marker's word has been inherited
	s, quorum := &w.standing, w.shard.Quorum()
	answered := func(p *peer) bool { return p.YourNonce == s.nonce }
	switch {
	case s.Standing == wire.Resuming && s.late && w.count(func(p *peer) bool { return answered(p) && p.YourProgress != nil && p.YourProgress.Promise != 0 }) > 0:
		// The process ends, or its other shards and its next crossing would still take the word.
		w.env.Fail(fmt.Errorf("nobody can vouch for this disk, which is an old copy: it was made before version %d of the cluster file, under which this witness has served", w.File.Version))
	case s.Standing == wire.Resuming && s.vouched:
		if n := slices.IndexFunc(w.peers, func(p peer) bool { return answered(&p) && w.lacks(p.YourProgress) }); n >= 0 {
			heard := w.peers[n].YourProgress
			w.env.Fail(fmt.Errorf("nobody can vouch for this disk, which is an old copy: it ends in epoch %d at batch %d, and %s heard this witness in epoch %d at batch %d",
				w.promise(), w.disk.tip.Index, w.shard.Witnesses[n].Name, heard.Promise, heard.Tip.Index))
		} else if n := w.count(answered); n >= quorum-1 {
			if s.resumeAt = cmp.Or(s.resumeAt, w.now+refuteWithin); n == len(w.peers)-1 || w.now >= s.resumeAt {
				w.resume()
			}
		}
	case s.Standing == wire.Resuming:
		if w.count(func(p *peer) bool { return answered(p) && p.Confirmed }) >= quorum-1 {
			if !w.Loading() {
				w.resume()
			}
		} else if w.count(answered) == len(w.peers)-1 ||
			w.count(func(p *peer) bool { return answered(p) && p.Standing == wire.Good }) >= quorum {
			w.recover()
		}
	case !s.listed:
		s.listed = w.count(func(p *peer) bool { return p.YourRun == s.run }) >= quorum
	}
}

// lacks reports whether the disk is older than p: it has neither p's tip, nor a later one, nor has it undone one.
// Its promise excuses nothing, since an old disk follows its peers' at its first start.
func (w *Witness) lacks(p *wire.Progress) bool {
	return p != nil && (w.promise() < p.Promise || w.disk.tip.Rank(p.Tip) < 0 && w.vote.Undone.Rank(p.Tip) < 0)
}

// fresh reports whether every view change of a new-view batch knows of this run (rule 5).
func (w *Witness) fresh(viewChanges []wire.ViewChange) bool {
	return len(viewChanges) > 0 && !slices.ContainsFunc(viewChanges, func(s wire.ViewChange) bool { return s.Roll[w.me] != w.standing.run })
}

// asks reports whether the witness needs a new epoch, and is ready for one.
func (w *Witness) asks() bool {
	s, tip := &w.standing, w.disk.tip
	if !s.listed || w.good() && !w.muted() || w.now < s.askAt {
		return false
	}
	// A resumed run cannot echo this epoch's new-view batch, which may then never be stored.
	if tip.Epoch != w.promise() && (!w.good() || !w.epoch.opened) {
		return false
	}
	return w.count(func(p *peer) bool { return w.up(p) && (p.Tip.Epoch > tip.Epoch || p.Tip.Index > tip.Index+nearTip) }) == 0
}

// askedInVain spaces out the epochs that one witness can cause, should they not help it.
func (w *Witness) askedInVain() {
	s := &w.standing
	s.askAt = w.now + 100*time.Millisecond<<min(s.asked, 6)
	s.asked++
}
