package changelog

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file serves watchers of single records. Each write is looked up once, however many lists there are.
// A list may be dropped at any time, since its client then begins another and reads the records again.

const (
	// A poll waits this long for a write.
	pollPatience = time.Second
	// A list that nobody has asked about for this long is dropped. Both times are looked at this often.
	listLasts, sweepEvery = 5 * time.Second, 100 * time.Millisecond
	// A list is dropped if more than this many bytes of writes wait for its client.
	mostPending = 1 << 20
	// A list and a name weigh this much, beside the name's bytes.
	listWeight, nameWeight = 4 << 10, 128
)

// watchers is all lists.
type watchers struct {
	lists   map[listID]*list
	byName  map[string][]*list
	due     []*list // that have writes and a poll
	sweepAt time.Duration
	// A key may take as much of the room as all leave free, so whoever has little always finds some.
	room, used int
	byKey      map[sig.PublicKey]int
}

type listID struct {
	key    sig.PublicKey
	number uint64
}

type list struct {
	listID
	rights  cluster.Rights // under which its names were added
	names   map[string]bool
	pending feed.Writes
	weight  int
	polled  uint64
	poller  *core.Peer // that waits
	asked   time.Duration
	dropped bool
}

// weigh reports whether there is room.
func (w *watchers) weigh(l *list, bytes int) bool {
	if bytes > 0 && w.byKey[l.key]+bytes > w.room-w.used-bytes {
		return false
	}
	l.weight, w.used = l.weight+bytes, w.used+bytes
	if w.byKey[l.key] += bytes; w.byKey[l.key] == 0 {
		delete(w.byKey, l.key)
	}
	return true
}

func (w *watchers) remove(l *list, name string) {
	if !l.names[name] {
		return
	}
	delete(l.names, name)
	w.weigh(l, -nameWeight-len(name))
	if w.byName[name] = slices.DeleteFunc(w.byName[name], func(o *list) bool { return o == l }); len(w.byName[name]) == 0 {
		delete(w.byName, name)
	}
}

// drop leaves a poll that waits to be answered.
func (w *watchers) drop(l *list) {
	if l.dropped {
		return
	}
	for name := range l.names {
		w.remove(l, name)
	}
	w.weigh(l, -l.weight)
	delete(w.lists, l.listID)
	if l.pending, l.dropped = nil, true; l.poller != nil {
		w.due = append(w.due, l)
	}
}

func (w *watchers) dropAll() {
	for _, l := range w.inOrder() {
		w.drop(l)
	}
}

// inOrder keeps a simulated run the same.
func (w *watchers) inOrder() []*list {
	all := make([]*list, 0, len(w.lists))
	for _, l := range w.lists {
		all = append(all, l)
	}
	slices.SortFunc(all, func(a, b *list) int { return int(int64(a.number>>1) - int64(b.number>>1)) })
	return all
}

// note takes a certified batch.
func (w *watchers) note(d *feed.Draft) {
	if len(w.byName) == 0 {
		return
	}
	var full []*list
	for i := range d.Steps {
		if d.Steps[i].Kind == feed.Pinned { // which only names its records
			continue
		}
		for write := range d.Steps[i].Writes.All {
			write.Old = nil
			for _, l := range w.byName[string(write.Name)] {
				had := len(l.pending)
				if had > mostPending {
					continue
				}
				if l.pending.Add(write); len(l.pending) > mostPending || !w.weigh(l, len(l.pending)-had) {
					full = append(full, l)
				} else if had == 0 && l.poller != nil {
					w.due = append(w.due, l)
				}
			}
			for _, l := range full {
				w.drop(l)
			}
			full = full[:0]
		}
	}
}

// Watch answers a query on feed.WatchTopic.
func (s *Server) Watch(from core.Peer, argument []byte) {
	var q feed.Watch
	if err := codec.Decode(argument, &q); err != nil || !from.Role.May(cluster.Reader) {
		s.env.Send(from, &wire.Response{Problem: "only a client may watch, in this release's format"})
		return
	}
	w, id := &s.watchers, listID{from.Key, q.List}
	l := w.lists[id]
	if l == nil && q.Kind == feed.OpenWatch {
		if l = (&list{listID: id, rights: from.Rights, names: map[string]bool{}}); !w.weigh(l, listWeight) {
			s.refuseWatch(from)
			return
		}
		w.lists[id] = l
	} else if l != nil && (l.rights != from.Rights || q.Kind == feed.PollWatch && q.Polled != l.polled) {
		w.drop(l)
	}
	switch {
	case l == nil || l.dropped:
		s.tell(from, feed.Watched{Gone: true})
	case q.Kind == feed.PollWatch:
		if l.poller, l.asked = &from, s.view.Now(); len(l.pending) > 0 {
			w.due = append(w.due, l)
		}
	default:
		if l.poller == nil { // or frequent edits would keep a poll unanswered, and its client would see an outage
			l.asked = s.view.Now()
		}
		s.edit(from, l, &q)
	}
}

func (s *Server) edit(from core.Peer, l *list, q *feed.Watch) {
	w, answer := &s.watchers, feed.Watched{}
	for _, name := range q.Remove {
		w.remove(l, string(name))
	}
	for i, name := range q.Add {
		switch name := string(name); {
		case wire.IsOnce(name) || !from.Rights.Reads([]byte(name)):
			answer.Denied = append(answer.Denied, i)
		case l.names[name]:
		case !w.weigh(l, nameWeight+len(name)):
			w.drop(l)
			s.refuseWatch(from)
			return
		default:
			l.names[name], w.byName[name] = true, append(w.byName[name], l)
		}
	}
	s.tell(from, answer)
}

func (s *Server) refuseWatch(to core.Peer) {
	s.env.Send(to, &wire.Response{Problem: core.NotServing + "it has no room for more watched names of this key"})
}

func (s *Server) tell(to core.Peer, answer feed.Watched) {
	answer.Certified, answer.Lags = s.certified.Batch, s.view.Lags()
	encoded, _ := json.Marshal(answer) // it has only plain fields
	s.served += uint64(len(answer.Writes))
	s.env.Send(to, &wire.Response{JSON: encoded})
}

// stepWatchers answers the polls that have writes or have waited long enough.
func (s *Server) stepWatchers() {
	w := &s.watchers
	if len(w.lists) > 0 && s.view.Now() >= w.sweepAt {
		w.sweepAt = s.view.Now() + sweepEvery
		for _, l := range w.inOrder() {
			if idle := s.view.Now() - l.asked; l.poller != nil && idle >= pollPatience {
				w.due = append(w.due, l)
			} else if idle >= listLasts {
				w.drop(l)
			}
		}
	}
	for i := 0; i < len(w.due); i++ {
		if l := w.due[i]; l.poller != nil {
			s.answerPoll(l)
		}
	}
	clear(w.due)
	w.due = w.due[:0]
}

func (s *Server) answerPoll(l *list) {
	to := *l.poller
	switch l.poller = nil; {
	case to.Rights.Expires() != 0 && to.Rights.ExpiredAt(s.view.Today()):
		s.watchers.drop(l)
		s.env.Send(to, access.Refusal(cluster.ErrExpired))
	case l.dropped || s.view.Curtailed(to): // its next list is judged afresh
		s.watchers.drop(l)
		s.tell(to, feed.Watched{Gone: true})
	default:
		s.tell(to, feed.Watched{Writes: l.pending})
		s.watchers.weigh(l, -len(l.pending))
		l.pending, l.polled, l.asked = nil, l.polled+1, s.view.Now()
	}
}
