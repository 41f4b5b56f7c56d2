package listing

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/nameset"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lists names in order. The index is sorted and searched beside the
// core, one job at a time, and a witness has none until it is wanted.

// A lister hears something within this time, so that it can tell a busy witness from a dead one.
const listPatience = 200 * time.Millisecond

// A witness whose scan has had no certificate for this long is cut off, or its shard has stopped.
const certainWithin = time.Second

const behind = "the witness is behind"

type names struct {
	feed    *ledger.Names
	index   nameset.Set // as of a certified batch
	built   bool
	working bool
	scanned time.Duration // when the scan last moved
	listers []lister
}

type lister struct {
	wire.NamesWanted
	peer   core.Peer
	giveUp time.Duration
	later  []nameset.Changes // from the index up to its certified batch
	answer *wire.Response
}

// WantNames begins the index, unless there is one of this ledger.
func (s *Server) WantNames() {
	if n := &s.names; n.feed == nil || !s.view.Ledger().Feeds(n.feed) {
		n.feed, n.index, n.built, n.scanned = s.view.Ledger().WatchNames(), nameset.Set{}, false, s.view.Now()
	}
}

// ListNames is the one place that decides who may list which prefix.
func (s *Server) ListNames(from core.Peer, argument []byte) {
	l := lister{peer: from, giveUp: s.view.Now() + listPatience}
	switch err := codec.Decode(argument, &l.NamesWanted); {
	case err != nil:
		s.env.Send(from, &wire.Response{Problem: err.Error()})
	case !from.Role.IsClient():
		s.env.Send(from, &wire.Response{Problem: "only a client may list names"})
	case !s.mayRead(from, l.Prefix):
	case len(s.names.listers) >= maxAskers:
		s.env.Send(from, &wire.Response{Problem: "too many are asking"})
	default:
		s.WantNames()
		s.names.listers = append(s.names.listers, l)
	}
}

// reaches reports whether the ledger has the writes of a certified batch. That
// depends only on the log, so a witness in any standing may answer.
func (s *Server) reaches(certified wire.Position) bool {
	return certified.Index <= s.view.Ledger().Fixed() || s.view.Ledger().Has(certified)
}

// Step moves the index on, and answers those who wait for names.
func (s *Server) Step() {
	n := &s.names
	if n.feed == nil {
		return
	}
	s.WantNames()
	s.refuseListers()
	switch {
	case n.working:
	case n.feed.Scan():
		n.working, n.scanned = true, s.view.Now()
		s.env.Go(func() {}, func() { n.working = false }) // for another turn
	case n.feed.Certain():
		s.serveListers()
	}
}

func (s *Server) refuseListers() {
	n := &s.names
	n.listers = slices.DeleteFunc(n.listers, func(l lister) bool {
		switch {
		case s.view.Now() < l.giveUp:
			return false
		case s.reaches(l.Certified) && (n.feed.Certain() || s.view.Now()-n.scanned < certainWithin):
			s.respond(wire.Names{Building: true}, l.peer)
		default:
			s.env.Send(l.peer, &wire.Response{Problem: behind})
		}
		return true
	})
}

// serveListers brings the index up to date, and answers those whose batch the ledger has.
func (s *Server) serveListers() {
	n := &s.names
	feed, index, changes := n.feed, n.index, n.feed.Take()
	var due []lister
	n.listers = slices.DeleteFunc(n.listers, func(l lister) bool {
		if !n.built || !s.reaches(l.Certified) {
			return false
		}
		l.later = feed.Upto(l.Certified.Index)
		due = append(due, l)
		return true
	})
	if len(changes)+len(due) == 0 {
		return
	}
	n.working = true
	s.env.Go(func() {
		index.Apply(changes)
		for i, l := range due {
			// Only the lister says that its batch is certified, so that changes a copy.
			view := index
			view.Apply(l.later)
			due[i].answer = Response(wire.Names{Names: view.List(l.Prefix, l.After, wire.NamesPerPage)})
		}
	}, func() {
		n.working = false
		if n.feed == feed {
			n.index, n.built = index, true
		}
		for _, l := range due {
			s.send(l.peer, l.answer)
		}
	})
}
