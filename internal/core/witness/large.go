package witness

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file passes large frames on, and keeps those that come ahead of their batch. A witness that holds batches for one
// names it to its peers too, and they fetch it while the leader does. So it crosses the leader's link once, and any f+1 witnesses can take its batch.

const (
	// This is twice what an honest leader sends ahead.
	maxAheadBytes = 16 << 20
	// Each peer names at most two frames at a time.
	maxFetched = 2 * cluster.MaxWitnesses
)

// ahead is the large frames that the epoch's leader or a peer has sent, and the log lacks.
type ahead struct {
	copies  []copied // oldest first
	bytes   int
	fetched []sig.Hash    // the last that it has asked a peer for. It asks once, since the leader makes up for a loss.
	sentAt  time.Duration // of a copy for the leader, until it has left
	namedAt time.Duration // to the standbys
}

type copied struct {
	*wire.Frame
	fingerprint wire.Fingerprint
}

func (a *ahead) add(f *wire.Frame, p wire.Fingerprint) {
	a.copies, a.bytes = append(a.copies, copied{f, p}), a.bytes+f.Size()
	a.drop(func(*wire.Frame) bool { return a.bytes > maxAheadBytes })
}

func (a *ahead) find(p wire.Fingerprint) *wire.Frame {
	if i := slices.IndexFunc(a.copies, func(c copied) bool { return c.fingerprint == p }); i >= 0 {
		return a.copies[i].Frame
	}
	return nil
}

func (a *ahead) drop(which func(*wire.Frame) bool) {
	a.copies = slices.DeleteFunc(a.copies, func(c copied) bool {
		if !which(c.Frame) {
			return false
		}
		a.bytes -= c.Size()
		return true
	})
}

// stepLarge forgets the copies that the log has, and notices when the leader's has left.
func (w *Witness) stepLarge() {
	a := &w.epoch.ahead
	a.drop(func(f *wire.Frame) bool { return w.Ledger.Stamp(f.Session).Frame >= f.Number })
	if a.sentAt != 0 && w.now-a.sentAt > gossipEvery && !(ruled{w}).Backlogged() {
		a.sentAt = 0
	}
}

// feedsLeader reports whether a large frame is still leaving any witness for the leader.
func (w *Witness) feedsLeader() bool {
	return w.epoch.ahead.sentAt != 0 || w.count(func(p *peer) bool { return p.Sending && p.Promise == w.promise() && w.up(p) }) > 0
}

// receiveCopies takes the frames that a proposal lacks, or one large frame.
func (w *Witness) receiveCopies(m *wire.Copies) {
	size := wire.Size(m) // any frame keeps the whole message in memory
	for i := range m.Frames {
		f := &m.Frames[i]
		if p := f.Fingerprint(); w.fillGap(f, p, size) {
			size = 0
		} else if len(m.Frames) == 1 && f.Large(len(w.peers)) {
			if w.frame(p) == nil {
				w.epoch.ahead.add(f, p)
			}
			w.offerToLeader(&wire.Kept{Digest: f.Digest()})
		}
	}
}

// tellKept tells the leader of the large frames that a client has relayed, since it sends their batches only to the witnesses that have them.
// Offers name just two at a time. With more under way, each batch would miss another witness, and all three would fall behind.
func (w *Witness) tellKept(m *wire.Relay) {
	for i := range m.Frames {
		if f := &m.Frames[i]; f.Large(len(w.peers)) && w.epoch.opened && w.rule.Relayed(f.Fingerprint()) != nil {
			w.offerToLeader(&wire.Kept{Digest: f.Digest()})
		}
	}
}

// receiveNamed asks a peer for the large frames that it offers and this witness lacks.
func (w *Witness) receiveNamed(from core.Peer, m *wire.Named) {
	a := &w.epoch.ahead
	for _, name := range m.Frames {
		has := w.rule.Frame(name.Digest) != nil || slices.ContainsFunc(a.copies, func(c copied) bool { return c.Digest() == name.Digest })
		if w.good() && !has && !slices.Contains(a.fetched, name.Digest) && w.Ledger.Stamp(name.Session).Frame < name.Number {
			a.fetched = append(a.fetched[max(len(a.fetched)+1-maxFetched, 0):], name.Digest)
			w.env.Send(from, &wire.FetchFrame{Digest: name.Digest})
		}
	}
}

// sendLarge gives a server a large frame that this witness has named to it, and reports whether there is one.
func (w *Witness) sendLarge(to core.Peer, digest sig.Hash) bool {
	f := w.rule.Frame(digest)
	if f == nil || !f.Large(len(w.peers)) {
		return false
	}
	w.env.Send(to, &wire.Copies{Frames: []wire.Frame{*f}})
	return true
}

// receiveFetchFrame answers the leader's question for a frame of any size.
func (w *Witness) receiveFetchFrame(leader core.Peer, m *wire.FetchFrame) {
	w.rule.Heard()
	w.rule.Asked(m.Digest)
	if m.Digest != (sig.Hash{}) && w.rule.Frame(m.Digest) == nil {
		w.offerToLeader(w.rule.Named()) // so that it asks no more
	} else if !w.Ledger.Revoked(w.epoch.leader.Key) && !w.env.Backlogged(leader) && w.sendLarge(leader, m.Digest) {
		w.epoch.ahead.sentAt = w.instant()
	}
}

// nameToStandbys has them fetch what the leader is slow to read, which shows whether a failover would help.
func (w *Witness) nameToStandbys() {
	names := w.rule.Slow()
	if len(names) == 0 || w.now-w.epoch.ahead.namedAt < 5*gossipEvery {
		return
	}
	w.epoch.ahead.namedAt = w.now
	for n := range w.File.Coordinators {
		if w.standby(n) {
			w.env.Send(core.Coordinator(n), &wire.Named{Frames: names})
		}
	}
}

// standby reports whether the nth coordinator could take the leader's place.
func (w *Witness) standby(n int) bool {
	return !w.leads(n) && w.election.Answers(n) && !w.Ledger.Revoked(w.File.Coordinators[n].Key)
}
