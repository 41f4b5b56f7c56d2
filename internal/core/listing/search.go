package listing

import (
	"bytes"
	"strings"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says which records and tickets a listing of locks is about.

// Search is the argument of the topic "find". It asks for the next page, in the order of their names, of the locked
// records that start with Text, or that a client holds or waits for whose name, label, key or session fits it.
type Search struct {
	Text  string
	After string // the last record of the page before
}

// Code implements codec.Format.
func (s *Search) Code(c *codec.Coder) {
	c.String(&s.Text)
	c.String(&s.After)
	c.Require(max(len(s.Text), len(s.After)) <= wire.MaxName, "too long for a name")
}

// Fewer hex digits than this would fit keys and sessions by chance.
const leastDigits = 6

func (s *Search) fits(id wire.SessionID, h *ledger.Holder) bool {
	text := strings.ToLower(s.Text)
	return strings.Contains(strings.ToLower(h.Badge.Name), text) || strings.Contains(strings.ToLower(h.Badge.Label), text) ||
		len(text) >= leastDigits && (strings.HasPrefix(h.Key.String(), text) || strings.HasPrefix(id.String(), text))
}

// QueuePage is the argument of the topic "lock". It asks for a record's tickets after one.
type QueuePage struct {
	Name  string
	After uint64
}

// Code implements codec.Format.
func (p *QueuePage) Code(c *codec.Coder) {
	c.String(&p.Name)
	codec.U64(c, &p.After)
}

// subject is what a scan of the locks looks for: what a Search finds, a session's, or else all.
type subject struct {
	searches bool
	Search
	session string
	rights  cluster.Rights // of those who ask, unless they may read every record
}

// isAll reports whether the scan lists every lock that its askers may see.
func (s *subject) isAll() bool { return !s.searches && s.session == "" }

// scan is one pass over the queues.
type scan struct {
	subject
	found   Locks
	clients map[wire.SessionID]bool // whether each fits the Search
}

// wants reports whether the scan looks for a ticket of a record. A scan of all looks for no ticket in particular.
func (s *Server) wants(k *scan, r *ledger.Record, t ledger.Ticket) bool {
	if !k.searches {
		return k.session != "" && strings.HasPrefix(t.Session.String(), k.session)
	} else if bytes.HasPrefix(r.Name, []byte(k.Text)) {
		return true
	}
	fits, known := k.clients[t.Session]
	if !known {
		h, _ := s.view.Ledger().Holder(t.Session)
		fits = k.fits(t.Session, &h)
		k.clients[t.Session] = fits
	}
	return fits
}

// covers reports whether a record, of which so many tickets are counted, belongs in the scan's list.
func (s *Server) covers(k *scan, r *ledger.Record, tickets int) bool {
	if !k.rights.Reads(wire.UserName(r.Name)) {
		return false
	} else if k.isAll() {
		return true
	}
	for t := range r.Tickets {
		if tickets--; tickets < 0 || string(r.Name) <= k.After {
			break
		} else if s.wants(k, r, t) {
			return true
		}
	}
	return false
}
