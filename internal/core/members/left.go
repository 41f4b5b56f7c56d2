package members

import (
	"bytes"
	"fmt"
	"slices"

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
}

// hasLeft reports whether the node is a witness with no part in the present file or a later one.
func (c *Core) hasLeft() bool {
	return c.isWitness() && c.learner != nil && !c.crossing.leaving && !c.takesPart(c.key) && c.cfg.Member.File.Set() <= c.file.Set()
}

// admission names the set and the key's serial too, since a later file may have retired its issuer, or a later certificate narrowed it.
func (c *Core) admission(key sig.PublicKey) []byte {
	return fmt.Append(key[:], c.file.Set(), c.replica.Ledger.Rights(key, cluster.Rights{}).Serial())
}

func (c *Core) askAdmission(from core.Peer, request wire.Message) {
	c.lateReaders = slices.DeleteFunc(c.lateReaders, func(r lateReader) bool { return r.Peer == from })
	c.lateReaders = append(c.lateReaders[max(0, len(c.lateReaders)+1-maxLateReaders):], lateReader{from, request})
	for n := range c.file.Shards[c.cfg.Shard].Witnesses {
		c.env.Send(core.Witness(n), &wire.Query{Topic: topicAdmits, Argument: c.admission(from.Key)})
	}
}

func (c *Core) answerAdmission(to core.Peer, q *wire.Query) {
	var key sig.PublicKey
	copy(key[:], q.Argument)
	switch {
	case to.Role != cluster.Witness || !c.seated() || c.witness == nil || !c.witness.Current():
	case !bytes.Equal(q.Argument, c.admission(key)):
		c.peer(to).owed = true // it lacks a hand-over
	case !c.replica.Ledger.Revoked(key):
		c.env.Send(to, &wire.Response{JSON: q.Argument})
	}
}

func (c *Core) serveAdmitted(from core.Peer, m *wire.Response) {
	if node, _ := c.roster.Node(from); from.Role != cluster.Witness || !c.lists(c.file, node.Key) || !c.hasLeft() {
		return
	}
	c.lateReaders = slices.DeleteFunc(c.lateReaders, func(r lateReader) bool {
		admitted := bytes.Equal(m.JSON, c.admission(r.Key))
		if admitted && c.allows(r.Peer, r.Rights, r.request) {
			c.learner.Lend(r.Peer, r.request)
		}
		return admitted
	})
}
