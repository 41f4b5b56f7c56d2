package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/eager"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/seats"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// This file serves enrolled keys over TLS. They share the agent's sessions, and so the limits of those.

// bytesPerLock is how much of a request weighs as much as a lock. A session may have about 100,000 of either waiting.
const bytesPerLock = 128

var (
	errShare = fmt.Errorf("%w: this caller or its key has its share of --max-grants", errFull)
	// errSilent has the reason that makes a caller queue again.
	errSilent = fmt.Errorf("%w its service to this stream, which was silent while a hold lapsed", errStopping)
)

// network is the part of an agent that serves them.
type network struct {
	keys     keys
	standing standing
	poller   *eager.Poller

	barred      atomic.Bool // the cluster denies the agent itself
	newlyBarred chan struct{}
}

// serveNetwork returns once the links that it accepts need it no more, which is when until ends.
func (a *Agent) serveNetwork(accepting, until context.Context, l net.Listener, poller *eager.Poller) {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for an unknown resource
	limit, member := int(min(files.Cur, math.MaxInt32)), unwaited.Member(a.sessions.usual)
	n := &network{poller: poller, newlyBarred: make(chan struct{}, 1), keys: keys{member: member, files: int(waitersShare * float64(limit)), byCert: map[cluster.Credential]*key{}, arrived: make(chan struct{})}}
	n.standing.keys, n.standing.lines, n.standing.patience = &n.keys, &a.lines, blindAfter
	n.standing.heard.Store(int64(clock()))
	a.health.standing.Store(&n.standing)
	n.keys.seen.Note(cluster.KnownRules, member.Credential.Key) // so that it always reports, and the witnesses learn when it has got its name
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { n.keys.review(until) })
	running.Go(func() { n.watchOwnKey(until, a) })
	running.Go(func() { ask.TellOfCallers(until, member, n.keys.count, &n.keys.seen) })
	for shard := range member.File.Shards {
		running.Go(func() { n.standing.follow(until, shard) })
	}
	context.AfterFunc(accepting, func() { l.Close() })
	guests := shell.Guests{
		Config: func() (*tls.Config, error) { return profiles.ServerTLS(member.Newest()) },
		Begin: func(raw net.Conn) (net.Conn, func(*tls.Conn), error) {
			link, err := a.newLink(raw)
			return link.socket, func(t *tls.Conn) { n.serve(link, t) }, err
		},
		Failed: func(err error) {
			if !errors.Is(err, io.EOF) { // a probe of the port
				a.metrics.handshakes.Inc()
			}
		},
	}
	guests.Serve(accepting, l, limit)
}

// guest is a caller on the network.
type guest struct {
	*network
	key    *key
	weight int64 // under the table's mutex
	seats  seats.Caller
	// By shell.Now, bytes have last come then, and its line was last served then. The later saves each call a reading of that clock.
	heard    atomic.Int64
	caughtUp time.Duration // under the table's mutex
	// program is what its Hello has said, if anything. It is under the keys' mutex.
	program cluster.Program
}

func (n *network) serve(l *link, t *tls.Conn) {
	who, err := profiles.PeerOf(t)
	if l.conn, l.guest = t, (&guest{network: n}); err == nil && !who.Role.May(cluster.Reader) {
		err = fmt.Errorf("%w: a %s's key makes no calls", lockledger.ErrDenied, who.Role)
	}
	if err == nil {
		l.guest.key, err = n.keys.join(l, who)
	}
	l.open(func(hello *stream.Call) (maxCalls int, _ error) {
		if err := cmp.Or(err, n.keys.noteProgram(l, hello.Program)); err != nil {
			return 0, err
		} else if n.barred.Load() {
			return 0, errBarred
		}
		select {
		case <-l.guest.key.known:
		case <-time.After(helloTimeout):
			return 0, errBlind
		}
		return (l.agent.limits.Grants + 2) / 3, n.keys.denied(l.guest.key)
	})
	if !n.poller.Add(l.socket, l.read) {
		l.read()
	}
}

// weightOf is never more than a link's share, so that any request can be admitted.
func weightOf(c *call) int64 {
	return int64(max(1, min(max(c.Claims(), c.size/bytesPerLock), c.table.agent.limits.Grants/3)))
}

// admit lets a key have as much as all callers leave free, and a link as much as its key leaves of that.
// A request may take half of what is then left. So whoever has little always finds room.
func (g *guest) admit(c *call) error {
	confirmed := g.isConfirmed() // first, since an answer takes rights away before it confirms the rest
	c.rights = g.key.rights.Load()
	switch err := g.check(c); {
	case err != nil:
		return err
	case !confirmed && g.barred.Load():
		return errBarred
	case !confirmed && g.standing.blindAt(c.asked):
		return errBlind
	case !confirmed:
		return errUnconfirmed
	case g.weight+g.key.weight.Load()+g.keys.weight.Load()+2*(weightOf(c)-1) >= int64(c.table.agent.limits.Grants):
		return errShare
	}
	g.weigh(weightOf(c))
	return nil
}

// silentFor is false for a local caller, which need not send anything while it waits.
func (g *guest) silentFor(d time.Duration) bool {
	return g != nil && shell.Now()-time.Duration(g.heard.Load()) >= d
}

// isConfirmed is called under the table's mutex.
func (g *guest) isConfirmed() bool {
	return g.key.confirmedAt(max(time.Duration(g.heard.Load()), g.caughtUp))
}

// mustConfirm reports whether a grant's writes have to wait for confirm.
func (g *guest) mustConfirm(grant *call) bool {
	return !g.isConfirmed() || grant.rights != g.key.rights.Load()
}

// confirm is the session.Consent to a grant's writes. It is given once the witnesses have said that the key may still make them.
// A job's mark waits for that even after its caller has gone.
func (g *guest) confirm(grant *call) (bool, error) {
	g.keys.remember(g.key)
	confirmed := g.key.confirmedAt(shell.Now()) // first, as in admit
	return confirmed, cmp.Or(g.keys.denied(g.key), g.check(grant))
}

func (g *guest) weigh(by int64) {
	g.weight += by
	g.key.weight.Add(by)
	g.keys.weight.Add(by)
}

// check refuses a request that the witnesses would refuse to the caller's own session.
func (g *guest) check(c *call) error {
	rights := g.key.rights.Load()
	if c.other != nil {
		return c.other.confine(rights)
	}
	if rights.IsZero() && g.key.Role.May(cluster.Worker) {
		return nil
	}
	claims := make([]wire.Claim, 0, 4)
	for _, l := range c.Locks {
		claims = append(claims, wire.Claim{Mode: l.Mode, Name: []byte(l.Name)})
	}
	for _, k := range c.Changes {
		claims = append(claims, wire.Claim{Mode: lock.Exclusive, Name: []byte(k.Name)})
	}
	for _, id := range c.IDs {
		claims = append(claims, wire.Claim{Mode: lock.Exclusive, Name: []byte(wire.OncePrefix + id.Name)})
	}
	for _, claim := range claims {
		if claim.Writes() && !g.key.Role.May(cluster.Worker) {
			return fmt.Errorf("%w: a reader's key takes only shared locks, and no id", lockledger.ErrDenied)
		}
	}
	if wire.IsProbe(claims) {
		return nil
	}
	return session.CheckClaims(*rights, claims)
}

// confine refuses a prefix that the caller may not read. A feed's first cursor shows nothing.
func (o *other) confine(rights *cluster.Rights) error {
	if o.rights == nil {
		o.rights = rights
	}
	var prefix string // which asks for all, if the request is of an unknown kind
	switch r := o.request.(type) {
	case *agentpb.ListRequest:
		prefix = r.Prefix
	case *agentpb.ChangesRequest:
		if prefix = r.Prefix; r.After == "" {
			return nil
		}
	case *agentpb.WatchRecordRequest:
		prefix = r.Name
	case *agentpb.StatementRequest:
		prefix = r.Name
	case *agentpb.JobRequest:
		prefix = r.Once
	}
	if err := rights.CheckPrefix([]byte(prefix)); err != nil {
		return fmt.Errorf("%w: %w", lockledger.ErrDenied, err)
	}
	return nil
}

// hideIDs takes the ids that a caller may not see out of a page of the feed.
func hideIDs(page *agentpb.ChangesResponse, rights *cluster.Rights) {
	for _, c := range page.Commits {
		c.Ids = slices.DeleteFunc(c.Ids, func(id string) bool { return !rights.Reads([]byte(id)) })
		c.BinaryIds = slices.DeleteFunc(c.BinaryIds, func(id []byte) bool { return !rights.Reads(id) })
		if c.Once = ""; len(c.Ids) > 0 {
			c.Once = c.Ids[0]
		}
	}
}

// confine ends a stream that has a request or grant outside its key's new prefixes.
func (l *link) confine() {
	l.mu.Lock()
	outside := false
	for _, c := range l.calls {
		outside = outside || c.request != nil && l.guest.check(c) != nil
	}
	l.mu.Unlock()
	if outside {
		l.dismiss(errNarrowed)
	}
}
