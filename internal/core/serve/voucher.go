package serve

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file vouches for backups. Each answer is one bounded read of the disk and
// one signature, both beside the core.

// SignedChunk answers with a piece of a checkpoint, signed.
func (s *Server) SignedChunk(to core.Peer, m *wire.FetchSigned) {
	k := &wire.SignedChunk{FetchSigned: *m, Shard: s.Shard, Witness: s.Witness, Run: s.view.Run()}
	s.Reply(to, m, func() (_ wire.Message, err error) {
		if k.Bytes, k.Next, err = s.readChunks(m.Checkpoint, m.Offset, replica.ChunkBytes); err == nil {
			k.Signature = s.Key.Sign(k.Digest(s.File.ID))
		}
		return k, err
	})
}

// Voucher answers whether the log has the batch at which a backup ends, signed.
func (s *Server) Voucher(to core.Peer, m *wire.FetchVoucher) {
	tip, emptied := s.view.Saved().Tip, s.view.Saved().Emptied
	v := &wire.Voucher{FetchVoucher: *m, Shard: s.Shard, Witness: s.Witness, Has: m.End == tip, Tip: tip, Good: s.view.Good()}
	var listed bool
	if v.Witness, listed = s.positionAt(tip.Epoch); !listed {
		s.Reply(to, m, func() (wire.Message, error) { return v, nil }) // unsigned
		return
	}
	if s.view.Stopped() { // the log may go on in the next set, so its tip must not pass for the end
		v.Good, emptied = false, true
	}
	now, read := s.env.Wall(), s.reader()
	s.Reply(to, m, func() (_ wire.Message, err error) {
		// The batch after End names it, even if a checkpoint has taken the place of End itself.
		var after [][]byte
		if m.End.Index < v.Tip.Index {
			after, err = read(m.End.Index+1, m.End.Index+1, 1)
		}
		if len(after) > 0 {
			var b wire.Logged
			if err := codec.Decode(after[0], &b); err != nil {
				return nil, err
			}
			v.Has = b.Header.Prev == m.End.Hash
			if b.Seen != 0 {
				v.Since = time.Duration(now - b.Seen)
			}
		}
		if !v.Good && !emptied {
			v.Since = wire.DiskKept
		}
		v.Signature = s.Key.Sign(v.Digest(s.File.ID))
		return v, err
	})
}

// positionAt returns the witness's position in the set of an epoch, if it was a member of that.
func (s *Server) positionAt(e wire.Epoch) (_ uint8, listed bool) {
	n := s.File.At(e).Shards[s.Shard].Witness(s.Credential.Key)
	return uint8(n), n >= 0
}

// readChunks joins a checkpoint's chunks, which hold whole items, into one reply.
func (s *Server) readChunks(checkpoint uint64, offset int64, size int) (_ []byte, next int64, _ error) {
	var chunks [][]byte
	for size > 0 {
		chunk, next, err := s.Store.ReadChunk(checkpoint, offset)
		if err != nil {
			return nil, 0, err
		}
		chunks, size, offset = append(chunks, chunk), size-len(chunk), next
		if next == 0 {
			break
		}
	}
	return slices.Concat(chunks...), offset, nil
}
