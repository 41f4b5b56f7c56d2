package witness

import (
	"fmt"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/accuse"
	"github.com/lockledger/lockledger/internal/core/custody"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file acts on evidence. Package accuse finds it, and package custody keeps and spreads it.

func (w *Witness) loadEvidence() (err error) {
	w.custody, err = custody.Load(custody.Config{File: w.File, Shard: w.Shard, Store: w.Store}, view{w}, w.convict)
	if err != nil {
		return err
	}
	w.accuser = accuse.New(accuse.Config{Member: w.Member, Shard: w.Shard, Witness: w.me, Log: w.Store, Custody: w.custody, MaxAhead: maxAhead}, view{w})
	w.accuser.Recall()
	return err
}

// convict makes the witness vote against a coordinator, now and in later choices.
func (w *Witness) convict(v *evidence.Verdict) {
	w.diary.convicted = append(w.diary.convicted, v)
	if n := w.File.Coordinator(v.Accused); n >= 0 { // or a change has removed it
		w.election.Convict(n)
	}
	// Old news must not end the epoch of a cheat who leads because no other answers.
	if v.Shard == w.Shard && v.Epoch == w.promise() && v.Accused == w.epoch.leader.Key && w.epoch.charge == "" {
		w.epoch.charge = fmt.Sprintf("a %s stands against it: %v", v.Kind, v.Charge)
	}
}

func (w *Witness) receiveEvidence(from core.Peer, m wire.Message) {
	fromWitness := from.Role == cluster.Witness
	if from.Role == cluster.Coordinator {
		return
	}
	switch m := m.(type) {
	case *wire.Custody, *wire.Evidence, *wire.Portion, *wire.FetchPortion:
		w.custody.Receive(from, m)
	case *wire.Uncertified:
		if fromWitness {
			w.accuser.Saw(&m.Header, m.Position(w.File.ID))
		} else {
			w.accuser.Uncertified(from, &m.Header)
		}
	case *wire.Notice:
		if fromWitness {
			w.expiries.unheeded[from.N] = ignored{m.Silent, w.now}
		}
	}
}

// show gives the peers a header that no echo will bring them, since one of them may have its rival.
func (w *Witness) show(h *wire.Header) { w.toPeers(&wire.Uncertified{Header: *h}) }

// passOn shows a batch's header, if that has come.
func (w *Witness) passOn(b *pending) {
	if b.came != 0 {
		w.show(&b.Header)
	}
}

// Evidence lists what the witness holds, oldest first. It must be called in the core's turn.
func (w *Witness) Evidence() []*evidence.Verdict { return w.custody.List() }
