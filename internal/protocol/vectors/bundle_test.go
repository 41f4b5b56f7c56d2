package vectors

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

var gateway = x.Client(cluster.Gateway, 0)

func bundle(frames ...wire.Frame) wire.Frame {
	return with(frame(9, now), func(f *wire.Frame) { f.Carry(frames) }, signFrame)
}

func bundles() []piece {
	of := func(frames ...wire.Frame) wire.Batch { return batch(wire.Body{Frames: frames}) }
	altered := with(frame(3, now, acquire(record)), func(f *wire.Frame) { f.Acked++ })
	via := func(f *wire.Frame) { f.Via = &stranger.Session }
	naming := with(frame(1, now), via, func(f *wire.Frame) { f.SignFirst(worker.Key, signer) })
	// A bundle with this and the altered frame has operations of exactly that length.
	padding := func(length int) wire.Frame {
		room := length - len(bundle(altered, frame(2, now)).Ops)
		return with(frame(2, now), func(f *wire.Frame) { f.Ops = make([]byte, room) }, signFrame)
	}
	tokens := func(n int) func(*wire.Frame) { return func(f *wire.Frame) { f.Tokens = make([]byte, n) } }
	light := with(frame(2, now, acquire(record)), tokens(16), func(f *wire.Frame) { f.Light = true }, signFrame)
	unsigned := with(light, func(f *wire.Frame) { f.Signature = sig.Signature{} })
	blank := with(bundle(light), func(f *wire.Frame) { clear(f.Ops[len(f.Ops)-len(f.Signature):]) }, signFrame)
	return []piece{
		voidBatch("light frames in a bundle, with and without a signature", of(bundle(unsigned, light)), "no-cheat"),
		voidBatch("the most tokens, in a frame that names a gateway", of(with(frame(2, now), via, tokens(16*wire.MaxTokens), signFrame)), "no-cheat"),
		voidBatch("tokens in a first frame", of(with(naming, tokens(16), func(f *wire.Frame) { f.SignFirst(worker.Key, signer) })), "no-cheat"),
		badBatch("an unsigned frame outside a bundle", of(unsigned), evidence.ForgedFrame, record),
		badBatch("an altered light frame in a bundle", of(bundle(unsigned, with(light, func(f *wire.Frame) { f.Acked++ }))), evidence.ForgedFrame, record),
		voidBatch("a token too many", of(with(frame(2, now), tokens(16*wire.MaxTokens+16), signFrame)), "unsigned"),
		voidBatch("half a token", of(with(frame(2, now), tokens(24), signFrame)), "unsigned"),
		voidBatch("a light frame with a blank signature", of(blank), "unsigned"),
		voidBatch("a light frame that names a gateway", of(with(light, via, signFrame)), "unsigned"),
		voidBatch("a bundle with tokens", of(with(bundle(altered), tokens(16), signFrame)), "unsigned"),
		voidBatch("a gateway's first frame", of(firstFrame(gateway, 1)), "no-cheat"),
		voidBatch("frames that name a gateway", of(with(frame(2, now-1), via, signFrame), naming), "no-cheat"),
		badBatch("a frame whose gateway is altered", of(with(naming, func(f *wire.Frame) { f.Via = &session })), evidence.ForgedFrame, ""),
		voidBatch("a bundle whose frames are in any order", of(bundle(frame(3, now), naming, frame(2, now+1))), "no-cheat"),
		badBatch("an altered frame in a bundle", of(bundle(frame(2, now, acquire("honest")), altered)), evidence.ForgedFrame, record),
		badBatch("another shard's frame in a bundle", of(bundle(with(frame(2, now), func(f *wire.Frame) { f.Shard = 1 }, signFrame))), evidence.ForgedFrame, ""),
		badBatch("an altered bundle comes before the frames in it", of(with(bundle(altered), func(f *wire.Frame) { f.Acked++ })), evidence.ForgedFrame, ""),
		voidBatch("a plain frame with a bundle's operations", of(with(frame(2, now), func(f *wire.Frame) { f.Ops = bundle(altered).Ops }, signFrame)), "no-cheat"),
		voidBatch("a bundle of two frames that is a byte too large", of(bundle(altered, padding(wire.MaxBundle+1))), "unsigned"),
		voidBatch("an empty bundle", of(bundle()), "unsigned"),
		voidBatch("a bundle in a bundle", of(bundle(bundle(altered))), "unsigned"),
		voidBatch("a bundle with a trailing byte", of(with(bundle(altered), func(f *wire.Frame) { f.Ops = slices.Concat(f.Ops, []byte{2}) }, signFrame)), "unsigned"),
		voidBatch("a bundle that names a gateway", of(with(bundle(altered), via, signFrame)), "unsigned"),
		voidBatch("a bundle as a first frame", of(with(frame(1, now), func(f *wire.Frame) { f.Carry([]wire.Frame{altered}) }, signFrame)), "unsigned"),
	}
}

func aboutGateway(e *evidence.Report) { e.Accusation.Accused = gateway.Credential.Key }
