// Package access decides which of a client's messages a node may act on, by the rights in its link's certificate.
//
// Whatever is not listed here counts as showing every record. So a new message or topic is
// refused to a confined or expired key, until somebody has made it safe and added it to a list.
package access

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// NotAllowed starts the Problem in a response that a key's rights have caused.
const NotAllowed = "not allowed: "

// Refusal tells a client why it gets no answer.
func Refusal(why error) *wire.Response { return &wire.Response{Problem: NotAllowed + why.Error()} }

// Check refuses a message that the rights do not allow at a time, in Unix nanoseconds.
func Check(rights cluster.Rights, m wire.Message, now int64) error {
	switch {
	case showsNothing(m):
		return nil
	case rights.ExpiredAt(now):
		return cluster.ErrExpired
	case rights.ReadsAll() || KeepsToPrefixes(m):
		return nil
	}
	return rights.RefuseRead(Everything)
}

// CheckReplaced refuses a feed of all that a certificate may read, if a newer one has left it less. Its reader would take a part for the whole.
func CheckReplaced(certified, left cluster.Rights, m wire.Message) error {
	if f, ok := m.(*wire.FetchChanges); ok && string(f.Prefix) == feed.Readable && !left.Covers(certified) {
		return left.RefuseRead("all that its earlier certificate covers")
	}
	return nil
}

// Keys is what a shard's log says of them.
type Keys interface {
	Revoked(sig.PublicKey) bool
	Rights(sig.PublicKey, cluster.Rights) cluster.Rights
}

// Curtailed reports whether a key has been revoked or narrowed while a peer's question waited.
func Curtailed(keys Keys, p core.Peer) bool {
	return keys.Revoked(p.Key) || keys.Rights(p.Key, p.Rights) != p.Rights
}

// Everything describes what only a key that reads all records may have.
const Everything = "the log, or anything else that covers all records"

// showsNothing picks the messages whose answers have no name or value, beyond the parts of the key's
// own sessions. The lock rules limit those, by the session's credential, which may be newer than the link's.
func showsNothing(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Frame, *wire.MACs, *wire.Relay, *wire.Hello, *wire.Plea, *wire.FetchHandOver, *wire.HandOver:
		return true
	case *wire.Attach, *wire.Awaited: // a gateway gets a part only if it is that part's Carrier
		return true
	case *wire.Evidence, *wire.Portion, *wire.Custody, *wire.Uncertified: // these hand evidence in
		return true
	case *wire.Query:
		return m.Topic == "" || m.Topic == "version"
	}
	return false
}

// KeepsToPrefixes picks the messages whose handlers look at the peer's rights themselves, or give only totals and the cluster's members.
func KeepsToPrefixes(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.FetchChanges:
		return true
	case *wire.Query:
		switch m.Topic {
		case "locks", "session", "find", "lock", wire.NamesTopic, wire.PinsTopic, wire.DecidedTopic, feed.FrozenTopic, feed.WatchTopic:
			return true
		case "status", "coordinators", "members", feed.StoodTopic, KeysTopic, core.CallersTopic, core.ProgramsTopic, core.SightedTopic:
			return true
		}
	}
	return false
}
