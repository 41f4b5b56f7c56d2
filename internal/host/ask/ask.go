// Package ask puts one question at a time to a server, for callers that run no core.
package ask

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Refusal is a witness's reason for not answering.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Link is one caller's way to a server. It dials when it is needed, and again after any error.
type Link struct {
	member  *cluster.Member
	shard   int
	server  core.Peer
	silence time.Duration
	conn    *shell.Conn
}

// To returns a link that gives up on a server once that has been silent for so long. A witness's
// reply that keeps coming may take any time. A coordinator is not trusted to end one, and gets no longer for the whole.
func To(member *cluster.Member, shard int, server core.Peer, silence time.Duration) *Link {
	return &Link{member: member, shard: shard, server: server, silence: silence}
}

// Close hangs up.
func (l *Link) Close() {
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
	if l.conn != nil {
		m, err = l.roundTrip(ctx, request)
		if silent := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded); err == nil || silent || ctx.Err() != nil {
			return m, err
		}
		l.Close()
	}
	if err := shell.Resolve(ctx, l.address()); err != nil { // a slow name server is not the server's fault
		return nil, err
	}
	if l.conn, err = shell.DialHeard(ctx, l.member, uint16(l.shard), l.server, l.silence); err != nil {
		return nil, err
	}
	return l.roundTrip(ctx, request)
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

// For sends a request, which must be safe to repeat, and returns its reply.
func For[Reply wire.Message](ctx context.Context, l *Link, request wire.Message) (none Reply, err error) {
	defer func() {
		if err != nil {
			l.Close()
		}
	}()
	m, err := l.exchange(ctx, request)
	if err != nil {
		return none, err
	}
	if response, ok := m.(*wire.Response); ok && response.Problem != "" {
		return none, Refusal(response.Problem)
	}
	reply, ok := m.(Reply)
	if !ok {
		return none, fmt.Errorf("it answered with a %T", m)
	}
	return reply, nil
}

// Query decodes the response that answers q.
func (l *Link) Query(ctx context.Context, q wire.Query, answer any) error {
	response, err := For[*wire.Response](ctx, l, &q)
	if err != nil {
		return err
	}
	return json.Unmarshal(response.JSON, answer)
}
