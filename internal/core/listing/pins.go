package listing

import (
	"bytes"
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A transfer is saved once its home has decided, and its other shards get their writes later.
// This file lets a lister find the names that such a write is about to make or delete.

// One answer looks at this many queues.
const queuesPerAnswer = 16 * scanStep

// anyClaim stands for a record's place in its pin. A home has no names, so it cannot tell a confined key's places from
// those of hidden records. Such a key is given no place, and is told only whether the transfer is decided.
const anyClaim = math.MaxUint16

// asked decodes a client's query, and reports whether the ledger has the batch that it names. If not, it has been answered.
func (s *Server) asked(from core.Peer, argument []byte, into codec.Format, certified *wire.Position) bool {
	var problem string
	switch err := codec.Decode(argument, into); {
	case err != nil:
		problem = err.Error()
	case !from.Role.IsClient():
		problem = "only a client may list names"
	case !s.reaches(*certified):
		problem = behind
	default:
		return true
	}
	s.env.Send(from, &wire.Response{Problem: problem})
	return false
}

// ListPins answers with a page of the records that are pinned for a write.
func (s *Server) ListPins(from core.Peer, argument []byte) {
	var wanted wire.PinsWanted
	if !s.asked(from, argument, &wanted, &wanted.Certified) || !s.mayRead(from, wanted.Prefix) {
		return
	}
	var page wire.Pins
	l := s.view.Ledger()
	// A place means nothing in another witness's ledger, or after a refill. So the scan then starts over.
	i, numbering := 0, uint64(l.Numbering())<<32
	if wanted.From&^math.MaxUint32 == numbering {
		i = int(min(wanted.From-numbering, uint64(l.Queues())))
	}
	for end := min(i+queuesPerAnswer, l.Queues()); i < end && len(page.Pins) < wire.NamesPerPage; i++ {
		if name, pin, ok := l.Pinned(i); ok && bytes.HasPrefix(name, wanted.Prefix) && bytes.Compare(name, wanted.After) > 0 {
			if !from.Rights.ReadsAll() {
				pin.Claim = anyClaim
			}
			page.Pins = append(page.Pins, pin)
		}
	}
	if i < l.Queues() {
		page.Next = numbering + uint64(i)
	}
	s.respond(page, from)
}

// ListDecided answers with those of some pins whose record this shard has decided to make or delete, and does not know to be written.
func (s *Server) ListDecided(from core.Peer, argument []byte) {
	var wanted wire.DecidedWanted
	if !s.asked(from, argument, &wanted, &wanted.Certified) {
		return
	}
	if !from.Rights.ReadsAll() && slices.ContainsFunc(wanted.Pins, func(p wire.PinnedRecord) bool { return p.Claim != anyClaim }) {
		s.env.Send(from, access.Refusal(from.Rights.RefuseRead("a transfer's writes")))
		return
	}
	// A commit can be large, so each is read once.
	homes, owed := map[wire.Ref]wire.Legs{}, s.view.Ledger().Owed()
	s.respond(wire.Pins{Pins: slices.DeleteFunc(wanted.Pins, func(p wire.PinnedRecord) bool {
		legs, read := homes[p.Home]
		if !read {
			legs = owed(p.Home)
			homes[p.Home] = legs
		}
		return !slices.ContainsFunc(legs, func(leg wire.Leg) bool {
			at, written := slices.BinarySearchFunc(leg.Writes, int(p.Claim), wire.Write.Compare)
			return leg.Pin.Partial() == p.Pin && (p.Claim == anyClaim || written && leg.Writes[at].Delete == p.HasValue)
		})
	})}, from)
}
