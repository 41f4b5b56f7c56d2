package witness

import (
	"strings"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file hands requests that change nothing to packages serve and listing.

func (w *Witness) receiveRead(from core.Peer, m wire.Message) {
	// Until the replay has ended, the ledger may lack the revocation of this key.
	if _, query := m.(*wire.Query); w.Loading() && from.Role.IsClient() && !query {
		w.env.Send(from, &wire.Response{Problem: core.NotServing + "it is replaying its log"})
		return
	}
	if from.Role == cluster.Coordinator && w.Ledger.Revoked(w.File.Coordinators[from.N].Key) {
		w.refuseRevoked(from) // it may finish its epoch, but reads no more
		return
	}
	switch m := m.(type) {
	case *wire.Fetch, *wire.FetchChunk:
		w.lend(from, m)
	case *wire.FetchSigned:
		w.server.SignedChunk(from, m)
	case *wire.FetchVoucher:
		w.server.Voucher(from, m)
	case *wire.Query:
		w.answer(from, m)
	}
}

// lend answers a request for the log or the state.
func (w *Witness) lend(to core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Fetch:
		if m.Fresh {
			w.saveFor(to, m)
		} else {
			w.server.Batches(to, m)
		}
	case *wire.FetchChunk:
		if m.Checkpoint == wire.LiveSnapshot {
			w.serveLiveSnapshot(to, m)
		} else {
			w.server.Chunk(to, m)
		}
	}
}

func (w *Witness) refuseRevoked(from core.Peer) {
	w.env.Send(from, &wire.Response{Problem: "this key has been revoked"})
}

// serveLiveSnapshot takes the core's time, so it is only for the leader that the shard waits for:
// once for a share, and once for the whole in case another share fails.
func (w *Witness) serveLiveSnapshot(to core.Peer, m *wire.FetchChunk) {
	e := &w.epoch
	awaited := !e.opened && to == core.Coordinator(w.File.Coordinator(e.leader.Key))
	had := &e.hadWhole
	if m.Share != (wire.Share{}) {
		had = &e.hadShare
	}
	if began := w.ServeLiveSnapshot(to, m, awaited && !*had); began {
		*had = true
	}
}

func (w *Witness) answer(to core.Peer, q *wire.Query) {
	switch {
	case q.Topic == "status":
		s := w.Status()
		if store, ok := w.Store.(interface{ LastUsage() *Disk }); ok { // measuring may block
			s.Disk = store.LastUsage()
		}
		if len(q.Argument) > 0 && to.Rights.ReadsAll() && !w.Loading() && !w.Ledger.Busy() {
			s.UnchangedSince = new(w.Ledger.UnchangedSince(q.Argument))
		}
		w.env.Send(to, listing.Response(s))
	case q.Topic == "coordinators":
		names := map[string]string{} // by key
		for _, node := range w.File.Coordinators {
			names[node.Key.String()] = node.Name
		}
		w.env.Send(to, listing.Response(names))
	case q.Topic == feed.StoodTopic:
		w.answerStood(to, q)
	case q.Topic == feed.WatchTopic && w.Loading(): // its ledger may lack the revocation of this key
		w.env.Send(to, &wire.Response{Problem: core.NotServing + "it is replaying its log"})
	case q.Topic == feed.WatchTopic:
		w.changes.Watch(to, q.Argument)
	case q.Topic == service.Topic:
		w.answerService(to, q)
	case q.Topic == "evidence":
		// The list of pieces, or the bytes of the one in a slot: none if it has since lost its room.
		slot, rest := strings.CutSuffix(string(q.Argument), wire.RestOfPiece)
		piece := w.custody.Piece(slot)
		first := min(len(piece), wire.PiecePerResponse)
		var answer any = piece[:first]
		if rest {
			answer = piece[first:]
		}
		if len(q.Argument) == 0 {
			answer = w.Evidence()
		}
		w.server.Reply(to, q, func() (wire.Message, error) { return listing.Response(answer), nil })
	case !w.good() && (listing.OfLocks(q) || q.Topic == access.KeysTopic):
		w.env.Send(to, &wire.Response{Problem: "the witness is " + w.standing.String() + ", so its view of the locks may be old"})
	case q.Topic == access.KeysTopic:
		w.answerKeys(to, q)
	default:
		w.listing.Answer(to, q)
	}
}

func (w *Witness) answerKeys(to core.Peer, q *wire.Query) {
	if found, err := access.Curtailments(w.Ledger, to.Rights, q.Argument); err != nil {
		w.env.Send(to, &wire.Response{Problem: err.Error()})
	} else {
		w.env.Send(to, listing.Response(found))
	}
}

func (w *Witness) answerStood(to core.Peer, q *wire.Query) {
	stood := w.server.Stood(q.Argument)
	search := w.server.BeforeStart(q.Argument, &stood)
	if search == nil {
		w.env.Send(to, listing.Response(stood))
		return
	}
	w.server.Reply(to, q, func() (wire.Message, error) {
		err := search()
		return listing.Response(stood), err
	})
}

// PrepareNames builds the index if this is the witness that clients ask first. It must be called in the core's turn.
func (w *Witness) PrepareNames() {
	w.namesWanted = w.Loading()
	if w.namesWanted {
		return
	}
	if w.me == w.File.FirstLister(w.Shard) {
		w.WhenIdle(w.listing.WantNames)
	}
}

// TimeQueues looks for queues that stand still. It must be called in the core's turn.
func (w *Witness) TimeQueues() { w.WhenIdle(w.listing.TimeQueues) }

// LongestStall returns the queue that had stood still longest at the last look, or nil.
func (w *Witness) LongestStall() *listing.Lock { return w.listing.LongestStall() }
