// Package listing answers a witness's queries about locks, sessions and names.
// It only reads the ledger, a little in each turn, and no grant rests on an answer.
package listing

import (
	"encoding/json"
	"iter"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This many may wait for one answer that takes more than a turn.
const maxAskers = 256

// View is what a Server can see of its witness.
type View interface {
	Now() time.Duration
	// Today is the time by which credentials expire.
	Today() int64
	// Ledger may be another one in each turn, after a refill.
	Ledger() Ledger
}

// Ledger is the part of a [ledger.Ledger] that changes none of the shard's state.
type Ledger interface {
	State() cluster.State
	access.Keys
	Tip() wire.Position
	Has(wire.Position) bool
	Fixed() uint64
	Record(name []byte) (ledger.Record, bool)
	Timed(*ledger.Record) iter.Seq2[ledger.Ticket, time.Duration]
	Locked(yield func(ledger.Record) bool)
	Queues() int
	Numbering() uint32
	Queued(i int) (ledger.Record, bool)
	Pinned(i int) (name []byte, _ wire.PinnedRecord, ok bool)
	Owed() func(home wire.Ref) wire.Legs
	Holder(wire.SessionID) (ledger.Holder, bool)
	Sessions(wire.ShortID) []wire.SessionID
	Client(wire.SessionID) wire.Identity
	WatchNames() *ledger.Names
	Feeds(*ledger.Names) bool
}

// Server runs in its witness's turn, while the ledger is idle. Its Env must also wait for that.
type Server struct {
	view View
	env  core.Env
	// scans holds who waits for each scan of the locks. They share it, so no number of askers multiplies the work.
	scans  map[subject][]core.Peer
	stalls stalls
	names  names
}

// New returns a Server that has no index of names until one is wanted.
func New(view View, env core.Env) *Server {
	return &Server{view: view, env: env, scans: map[subject][]core.Peer{}}
}

// OfLocks reports whether a query asks who holds or waits, which an old ledger would get wrong.
func OfLocks(q *wire.Query) bool {
	return q.Topic == "locks" || q.Topic == "session" || q.Topic == "find" || q.Topic == "lock"
}

// Answer takes a query of any topic.
func (s *Server) Answer(to core.Peer, q *wire.Query) {
	switch q.Topic {
	case "locks":
		s.ListLocks(to, "")
	case "session":
		s.ListLocks(to, string(q.Argument))
	case "find":
		if wanted := (subject{searches: true}); s.decode(to, q, &wanted.Search) {
			s.list(to, wanted)
		}
	case "lock":
		if page := new(QueuePage); s.decode(to, q, page) && s.mayRead(to, []byte(page.Name)) {
			s.respond(s.queue(page), to)
		}
	case "sessions":
		s.ListSessions(to, string(q.Argument))
	case wire.NamesTopic:
		s.ListNames(to, q.Argument)
	case feed.FrozenTopic:
		if names := new(feed.Wanted); s.decode(to, q, names) {
			s.listFrozen(to, *names)
		}
	case wire.PinsTopic:
		s.ListPins(to, q.Argument)
	case wire.DecidedTopic:
		s.ListDecided(to, q.Argument)
	default:
		s.env.Send(to, &wire.Response{Problem: "unknown topic"})
	}
}

// decode reads a query's argument, and answers the query if that is malformed.
func (s *Server) decode(from core.Peer, q *wire.Query, argument codec.Format) bool {
	err := codec.Decode(q.Argument, argument)
	if err != nil {
		s.env.Send(from, &wire.Response{Problem: err.Error()})
	}
	return err == nil
}

// mayRead reports whether a peer may read all that starts with a prefix. If not, it has been answered.
func (s *Server) mayRead(from core.Peer, prefix []byte) bool {
	err := from.Rights.CheckPrefix(wire.UserName(prefix))
	if err != nil {
		s.env.Send(from, access.Refusal(err))
	}
	return err == nil
}

// Response encodes the answer to a query.
func Response(v any) *wire.Response {
	response := new(wire.Response)
	var err error
	if response.JSON, err = json.Marshal(v); err != nil {
		response.Problem = err.Error()
	}
	return response
}

func (s *Server) respond(v any, to ...core.Peer) {
	response := Response(v)
	for _, p := range to {
		s.send(p, response)
	}
}

// send looks at the asker's rights again, since its question may have waited through a pause.
func (s *Server) send(to core.Peer, answer *wire.Response) {
	if to.Rights.Expires() != 0 && to.Rights.ExpiredAt(s.view.Today()) {
		answer = access.Refusal(cluster.ErrExpired)
	} else if access.Curtailed(s.view.Ledger(), to) {
		answer = &wire.Response{Problem: "this key's rights have just changed; ask again"}
	}
	s.env.Send(to, answer)
}
