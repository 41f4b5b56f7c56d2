// Package ask puts one question at a time to a server, for callers that run no core.
package ask

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Refusal is a witness's reason for not answering.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Is matches session.ErrDenied if the key's prefixes or expiry are the reason.
func (r Refusal) Is(target error) bool {
	return target == session.ErrDenied && strings.HasPrefix(string(r), access.NotAllowed)
}

// ErrNotServing comes from a node that is joining or leaving, or is between two cluster files.
var ErrNotServing = errors.New("not serving")

// A witness takes a node's key for that node, and sends it a node's messages unasked.
var errNoReply = errors.New("it sent something other than the reply; if this profile is a node's, use a client's")

// Link is one caller's way to a server. It dials when it is needed, and again after any error. It must be closed.
type Link struct {
	member  *cluster.Member
	shard   int
	server  core.Peer
	silence time.Duration
	conn    *shell.Conn
	renewed *cluster.Issued // the member's, before the last dial
	looked  time.Time       // at the profile's certificate
	dial    *dial           // until a question takes its outcome
}

// dial outlives the question that began it, or a caller whose questions are all short would never reach a distant server.
type dial struct {
	cancel context.CancelFunc
	done   chan struct{}
	conn   *shell.Conn
	err    error
}

func (d *dial) ended() bool {
	select {
	case <-d.done:
		return true
	default:
		return false
	}
}

// To returns a link that gives up on a server once that has been silent for so long. A witness's
// reply that keeps coming may take any time. A coordinator is not trusted to end one, and gets no longer for the whole.
func To(member *cluster.Member, shard int, server core.Peer, silence time.Duration) *Link {
	return &Link{member: member, shard: shard, server: server, silence: silence}
}

// Close hangs up, and ends any dial.
func (l *Link) Close() {
	if d := l.dial; d != nil {
		d.cancel()
		<-d.done
		l.conn, l.dial = d.conn, nil
	}
	l.hangUp()
}

// Set is that of the cluster file by which the link knows its server.
func (l *Link) Set() uint32 { return l.member.File.Set() }

// Dialled reports whether a dial that the last question could not wait for has succeeded since.
func (l *Link) Dialled() bool { return l.dial != nil && l.dial.ended() && l.dial.err == nil }

func (l *Link) hangUp() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}

func (l *Link) address() string {
	if l.server.Role == cluster.Coordinator {
		return l.member.File.Coordinators[l.server.N].Address
	}
	return l.member.File.Shards[l.shard].Witnesses[l.server.N].Address
}

// exchange repeats the request if a link that was kept turns out to have died in the meantime.
func (l *Link) exchange(ctx context.Context, request wire.Message) (m wire.Message, err error) {
	if l.dial != nil && l.dial.ended() {
		l.conn, l.dial = l.dial.conn, nil
	}
	if l.conn != nil {
		m, err = l.roundTrip(ctx, request)
		if err == nil || timedOut(err) || ctx.Err() != nil {
			return m, err
		}
		l.hangUp()
	}
	if l.dial == nil {
		l.dial = l.begin(ctx)
	}
	select {
	case <-l.dial.done:
	case <-ctx.Done():
		return nil, fmt.Errorf("no link to %s yet: %w", l.address(), ctx.Err())
	}
	d := l.dial
	if l.conn, l.dial = d.conn, nil; d.err != nil {
		return nil, d.err
	}
	return l.roundTrip(ctx, request)
}

func (l *Link) begin(ctx context.Context) *dial {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	l.renewed = l.member.Renewed()
	d := &dial{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(d.done)
		defer cancel()
		if d.err = shell.Resolve(ctx, l.address()); d.err == nil { // a slow name server is not the server's fault
			d.conn, d.err = shell.DialHeard(ctx, l.member, uint16(l.shard), l.server, l.silence)
		}
	}()
	return d
}

func (l *Link) roundTrip(ctx context.Context, request wire.Message) (wire.Message, error) {
	if l.server.Role == cluster.Coordinator {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, l.silence)
		defer cancel()
	}
	if err := l.conn.Send(request); err != nil {
		return nil, err
	}
	return l.conn.Receive(ctx)
}

// outdated reports whether the member has a newer certificate than the link was made with.
// It reads the profile itself, since a command that runs no core has nothing else that does.
func (l *Link) outdated(refused bool) bool {
	if refused || time.Since(l.looked) >= shell.RereadCertificate {
		_ = l.member.Refresh() // the last one stands if the profile has no better
		l.looked = time.Now()
	}
	return l.member.Renewed() != l.renewed
}

// For sends a request, which must be safe to repeat, and returns its reply.
func For[Reply wire.Message](ctx context.Context, l *Link, request wire.Message) (none Reply, _ error) {
	link, giveBack, err := l.borrow(ctx)
	if err != nil {
		return none, err
	}
	defer giveBack()
	return replyTo[Reply](ctx, link, request)
}

func replyTo[Reply wire.Message](ctx context.Context, l *Link, request wire.Message) (none Reply, err error) {
	defer func() {
		if err != nil {
			l.hangUp()
		}
	}()
	m, err := l.exchange(ctx, request)
	if err != nil {
		return none, err
	}
	// A link has the rights of its handshake, which may be narrower or wider than the member's are now.
	response, ok := m.(*wire.Response)
	if l.outdated(ok && strings.HasPrefix(response.Problem, access.NotAllowed)) {
		l.hangUp()
		return replyTo[Reply](ctx, l, request)
	}
	if ok && response.Problem != "" {
		if why, unseated := strings.CutPrefix(response.Problem, core.NotServing); unseated {
			return none, fmt.Errorf("%w: %s", ErrNotServing, why)
		}
		return none, Refusal(response.Problem)
	}
	reply, ok := m.(Reply)
	if !ok {
		return none, errNoReply
	}
	return reply, nil
}

// Untimed returns a question's error for a user to see. A server's timeout must not pass for the end of the user's context.
func Untimed(ctx context.Context, err error) error {
	if ctx.Err() == nil && timedOut(err) {
		return errors.New(err.Error())
	}
	return err
}

func timedOut(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// Query decodes the response that answers q.
func (l *Link) Query(ctx context.Context, q wire.Query, answer any) error {
	response, err := For[*wire.Response](ctx, l, &q)
	if err != nil {
		return err
	}
	return json.Unmarshal(response.JSON, answer)
}
