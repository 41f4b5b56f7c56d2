package members

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has a witness that has left serve its log and its changes, since newcomers start from a checkpoint.
// Its own log shows no later revocation. So it answers each request only when a present witness admits the reader's key.

const (
	topicAdmits = "admits" // the Response repeats the argument, and there is none for a key that is barred
	// Beyond so many waiting requests, the oldest is dropped.
	maxLateReaders = 1024
)

type lateReader struct {
	core.Peer
	request wire.Message
	shown   admission
}

// hasLeft reports whether the node is a witness with no part in the present file or a later one.
func (c *Core) hasLeft() bool {
	return c.isWitness() && c.learner != nil && !c.crossing.leaving && !c.takesPart(c.key) && c.cfg.Member.File.Set() <= c.file.Set()
}

// admission is the certificate that a reader has shown.
type admission struct {
	key       sig.PublicKey
	role      cluster.Role
	certified cluster.Rights
}

func (a *admission) Code(c *codec.Coder) {
	c.Fixed(a.key[:])
	cluster.CodeRole(c, &a.role, &a.certified)
}

// judge adds what this node's log says of a reader: the set, since a later file may have retired its issuer, and what later certificates have left it.
func (c *Core) judge(a admission) []byte {
	left := c.replica.Ledger.Rights(a.key, a.certified)
	read, write := left.Prefixes()
	return fmt.Appendf(codec.Append(nil, &a), "%d %q %q %t %d", c.file.Set(), read, write, left.ReadsAll(), left.Expires())
}

func (c *Core) askAdmission(from core.Peer, certified cluster.Rights, request wire.Message) {
	shown := admission{from.Key, from.Role, certified}
	c.lateReaders = slices.DeleteFunc(c.lateReaders, func(r lateReader) bool { return r.Peer == from })
	c.lateReaders = append(c.lateReaders[max(0, len(c.lateReaders)+1-maxLateReaders):], lateReader{from, request, shown})
	for n := range c.file.Shards[c.cfg.Shard].Witnesses {
		c.env.Send(core.Witness(n), &wire.Query{Topic: topicAdmits, Argument: c.judge(shown)})
	}
}

func (c *Core) answerAdmission(to core.Peer, q *wire.Query) {
	a, r := admission{}, codec.Reader(q.Argument)
	switch a.Code(&r); {
	case r.Err() != nil || to.Role != cluster.Witness || !c.seated() || c.witness == nil || !c.witness.Current():
	case !bytes.Equal(q.Argument, c.judge(a)):
		c.peer(to).owed = true // it lacks a hand-over
	case !c.replica.Ledger.Revoked(a.key):
		c.env.Send(to, &wire.Response{JSON: q.Argument})
	}
}

func (c *Core) serveAdmitted(from core.Peer, m *wire.Response) {
	if node, _ := c.roster.Node(from); from.Role != cluster.Witness || !c.lists(c.file, node.Key) || !c.hasLeft() {
		return
	}
	c.lateReaders = slices.DeleteFunc(c.lateReaders, func(r lateReader) bool {
		admitted := bytes.Equal(m.JSON, c.judge(r.shown))
		if admitted && c.allows(r.Peer, r.Rights, r.request) {
			c.learner.Lend(r.Peer, r.request)
		}
		return admitted
	})
}
