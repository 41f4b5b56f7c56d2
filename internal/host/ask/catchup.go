package ask

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file learns new cluster files for callers that have no session.

// A node that is silent for this long has no hand-over to give.
const handOverWithin = time.Second

// CatchUp follows every shard's hand-overs, and returns the member with the newest file.
// Nodes that do not answer are no error here, since the caller's own questions will show that.
func CatchUp(ctx context.Context, member *cluster.Member) *cluster.Member {
	var wg sync.WaitGroup
	for shard := range uint16(len(member.File.Shards)) {
		wg.Go(func() { CatchUpIn(ctx, member, shard) })
	}
	wg.Wait()
	return member.Newest()
}

// CatchUpIn follows one shard's hand-overs, saves what it learns, and returns the member with that shard's file.
func CatchUpIn(ctx context.Context, member *cluster.Member, shard uint16) *cluster.Member {
	in := member.In(shard)
	for member.Credential.Role.IsClient() { // a node keeps its own profile up to date
		next := later(ctx, in, in.File, shard)
		if newest := member.Newest(); next == nil && newest.File.Set() > in.File.Set() {
			next = later(ctx, newest, in.File, shard) // another shard has shown the way
		}
		if next == nil {
			break
		}
		member.Adopt(shard, next)
		if err := member.SaveTrust(); err != nil {
			slog.Warn(Unsaved, "version", next.Version, "err", err)
		}
		in.File = next
	}
	return in
}

// Unsaved is the warning for a profile that cannot be written.
const Unsaved = "lockledger: could not save the new cluster file; copy the current cluster.json into this profile"

// later returns a file that follows the trusted one, or nil once a majority of the member's witnesses knows of none.
func later(ctx context.Context, member *cluster.Member, trusted *cluster.File, shard uint16) *cluster.File {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		file    *cluster.File
		witness bool
	}
	set := &member.File.Shards[shard]
	answers, waiting := make(chan answer, len(set.Witnesses)+len(member.File.Coordinators)), 0
	askAll := func(role cluster.Role, nodes []cluster.Node) {
		for n := range nodes {
			waiting++
			wg.Go(func() {
				answers <- answer{lastKnownTo(ctx, member, trusted, shard, core.Peer{Role: role, N: n}), role == cluster.Witness}
			})
		}
	}
	askAll(cluster.Witness, set.Witnesses)
	for none, failed := 0, 0; waiting > 0 && none < set.Quorum(); waiting-- {
		switch a := <-answers; {
		case a.file != nil && a.file != trusted:
			return a.file
		case !a.witness:
		case a.file != nil:
			none++
		default:
			if failed++; failed == set.Quorum() {
				askAll(cluster.Coordinator, member.File.Coordinators)
			}
		}
	}
	return nil
}

// lastKnownTo returns the file to which one node's hand-overs lead, or nil if it does not answer.
func lastKnownTo(ctx context.Context, member *cluster.Member, trusted *cluster.File, shard uint16, node core.Peer) (last *cluster.File) {
	own := To(member, int(shard), node, handOverWithin)
	defer own.Close()
	link, giveBack, err := own.borrow(ctx)
	if err != nil {
		return nil
	}
	defer giveBack()
	for ; ; last = trusted {
		reply, err := link.exchange(ctx, &wire.FetchHandOver{Set: trusted.Set()})
		if err != nil {
			return last
		}
		h, ok := reply.(*wire.HandOver)
		if !ok {
			return trusted
		}
		ended, skips := trusted, verify.Skips(trusted, shard, h)
		if skips {
			ended = trusted.At(h.Header.Epoch)
		}
		next, err := verify.HandOver(ended, shard, h)
		if err != nil || skips && !verify.MaySkip(member, trusted, next, node.Role) {
			return last
		}
		trusted = next
	}
}
