package shell

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file dials gateways. No cluster file lists them, so any key that the owner has enrolled as a gateway will do.

// DialGateway connects to a gateway's core for one shard, to ask about its state. It also reports whether the
// gateway's prefixes cover the member's, without which it may be sent no call. The context bounds only the dial.
func DialGateway(ctx context.Context, member *cluster.Member, shard uint16, address string) (_ *Conn, covers bool, _ error) {
	t := gatewayAt(address, rosterOf(member, shard), shard, core.Gateway(0))
	t.anyPrefixes = true
	c, err := dial(ctx, member, t, 0, 0)
	if err != nil {
		return nil, false, err
	}
	who, err := profiles.PeerOf(c.tls)
	return c, err == nil && who.Rights.Covers(member.Rights()), nil
}

func gatewayAt(address string, roster *core.Roster, shard uint16, peer core.Peer) target {
	return target{Node: cluster.Node{Name: "gateway", Address: address}, roster: roster, peer: peer, shard: shard}
}

// target returns the server or gateway that p stands for, and whether there is one.
func (l *Loop) target(p core.Peer) (target, bool) {
	if p.Role == core.Via {
		return gatewayAt(l.shell.Gateways[p.N], l.roster.Load(), l.shard, p), true
	}
	return targetOf(l.roster.Load(), l.shard, p)
}

// isGateway also refuses one that may not read all that the worker would send it.
func (t target) isGateway(state tls.ConnectionState, worker cluster.Rights) error {
	c, err := t.roster.File.Admit(state.PeerCertificates[0])
	if err == nil && c.Role != cluster.Gateway {
		return fmt.Errorf("a %s answers there, not a gateway", c.Role)
	} else if err == nil && !t.anyPrefixes && !c.Rights.Covers(worker) {
		return errors.New("its prefixes do not cover all of this client's")
	}
	return err
}

// noteKey has a gateway's messages come with its key, so that a report names the right one.
func (k *link) noteKey(c *Conn) {
	if who, err := profiles.PeerOf(c.tls); err == nil && who.Role == cluster.Gateway {
		k.loop.Do(func() { k.peer.Key, k.peer.Rights = who.Key, who.Rights })
	}
}
