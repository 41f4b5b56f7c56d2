package shell

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	firstBackoff = 5 * time.Millisecond
	maxBackoff   = 200 * time.Millisecond
	// A link that breaks sooner than this counts as a failed dial, or a peer
	// that hangs up on every message would be dialled without pause.
	steadyAfter = time.Second
)

var errReplaced = errors.New("the peer made a newer link")

// dials says who opens the link. The other side sends over the same link,
// except that two witnesses or two coordinators have one each way, so that neither needs a rule
// for dials that cross.
func dials(from, to cluster.Role) bool {
	return to == cluster.Witness || to == core.Abroad || to == cluster.Coordinator && from != cluster.Witness ||
		(to == core.Via || to == cluster.Gateway) && from.May(cluster.Reader)
}

// linkID packs a peer and a direction into a key that is quick to look up.
type linkID uint64

func idOf(p core.Peer, dialled bool) linkID {
	id := linkID(p.N)<<9 | linkID(p.Role)<<1
	if dialled {
		id++
	}
	return id
}

func (id linkID) dialled() bool { return id&1 == 1 }

// retry paces the dials to one server.
type retry struct {
	backoff   time.Duration
	notBefore time.Duration
}

func (r *retry) broke(lived time.Duration) {
	if lived > steadyAfter {
		*r = retry{}
		return
	}
	r.backoff = min(max(2*r.backoff, firstBackoff), maxBackoff)
	r.notBefore = Now() + r.backoff - rand.N(r.backoff/2)
}

// linkTo returns the link that carries messages to p, which may still be
// dialling. It returns nil if the roster lacks p, or if it is for p to dial and p has not.
func (l *Loop) linkTo(p core.Peer) *link {
	dialled := dials(l.shell.member.Credential.Role, p.Role)
	id := idOf(p, dialled)
	if k := l.links[id]; k != nil || !dialled {
		return k
	}
	to, listed := l.target(p)
	if !listed {
		return nil
	}
	k, pause := newLink(l, p, id), l.retry(id).notBefore-Now()
	k.server, l.links[id] = to.Node, k
	l.shell.goroutines.Go(func() { l.dial(k, to, pause) })
	return k
}

// linkFor is linkTo, but a hand-over or an order for a server that cannot be dialled goes back on that server's own link.
// Only from these can it learn where to listen, if it has missed its own move or was moved to an address that it lacks.
func (l *Loop) linkFor(m wire.Message, p core.Peer) *link {
	k := l.linkTo(p)
	switch m.(type) {
	case *wire.HandOver, *wire.Order:
		if p.Role != core.Abroad && k != nil && !k.connected() { // links between shards carry no replies
			return cmp.Or(l.links[idOf(p, false)], k)
		}
	}
	return k
}

func (l *Loop) retry(id linkID) *retry {
	if l.retries[id] == nil {
		l.retries[id] = new(retry)
	}
	return l.retries[id]
}

// dial runs on the link's own goroutine, until the link is over.
func (l *Loop) dial(k *link, to target, pause time.Duration) {
	if pause > 0 {
		select {
		case <-time.After(pause):
		case <-k.ctx.Done():
		}
	}
	c, err := dial(k.ctx, l.shell.member, to, 0, l.shell.Lease)
	if k.ctx.Err() == nil {
		l.shell.dials.note(l.shard, to.peer, err)
	}
	if errors.Is(err, ErrDenied) {
		_ = l.shell.member.Refresh() // the next dial may have a better certificate
	}
	if errors.Is(err, ErrVersion) {
		l.shell.warn(&l.shell.quietOnReleases, "refused by another release", "error", err)
	}
	start := Now()
	ended := func() {
		lived := Now() - start
		l.Do(func() {
			if !k.forgotten {
				l.retry(k.id).broke(lived)
			}
			l.broke(k)
			if proved, ok := errors.AsType[*farewellError](err); ok {
				l.core.Receive(k.peer, &proved.handOver)
			}
		})
	}
	if err != nil {
		k.cancel(err)
		ended()
		return
	}
	k.noteKey(c)
	k.serve(c, nil, ended)
}

// accept serves a link, and calls ended once that is over. It may return before then.
func (l *Loop) accept(c *Conn, p core.Peer, key sig.PublicKey, from dialler, admitted func(*core.Roster) bool, ended func()) {
	k, client := newLink(l, p, idOf(p, false)), p.Role.IsClient()
	k.server.Key, k.dialler = key, &from
	poller, leave, err := l.crowd.seat(l, p)
	if err != nil {
		l.shell.warn(&l.shell.quiet, "cannot poll a link", "error", err)
		k.cancel(err)
	}
	// These go through the same queue as the link's messages, to stay in order.
	l.inbox.put(event{task: Func(func() { l.adopt(k, admitted) })}, client, byOwner)
	k.serve(c, poller, func() {
		leave()
		l.inbox.put(event{task: Func(func() { l.broke(k) })}, client, byOwner)
		ended()
	})
}

// adopt prefers the newer link: a peer only dials again once it has given up
// on the old one, which from here may look healthy for seconds more.
func (l *Loop) adopt(k *link, admitted func(*core.Roster) bool) {
	if roster := l.roster.Load(); !admitted(roster) || k.tooOldFor(roster) { // SetRoster could not see a link that was still in its handshake
		k.forgotten = true
		k.cancel(errReadmit)
		return
	}
	if !l.renumber(k) {
		return
	}
	old := l.links[k.id]
	l.links[k.id] = k
	if old != nil {
		old.cancel(errReplaced)
		l.broke(old)
	}
}

func (l *Loop) broke(k *link) {
	if k.forgotten {
		return
	}
	l.forget(k)
	if l.shell.ctx.Err() == nil {
		l.log.Debug("link down", "role", k.peer.Role, "n", k.peer.N, "cause", context.Cause(k.ctx))
		l.core.Disconnected(k.peer)
	}
}

func (l *Loop) forget(k *link) {
	k.forgotten = true
	if l.links[k.id] == k {
		delete(l.links, k.id)
	}
}
