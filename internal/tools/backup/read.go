package backup

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// ErrAltered means that a backup's checksums match, but not the witnesses' signatures.
var ErrAltered = errors.New("the backup has been altered")

var errChanged = errors.New("the backup changed while it was being read")

// signed is a backup's shards, before their transfers are completed.
type signed struct {
	file     *cluster.File
	sum      sig.Hash
	ledgers  []*ledger.Ledger
	vouchers []follow.Vouchers
	denials  []wire.Voucher
	// changed has the last batch of each shard that began, completed or ended a freeze.
	changed []uint64
}

// readSigned reads the file twice, since a ledger takes its input on trust and the vouchers come last.
func readSigned(path string) (*signed, error) {
	a := &authority{content: newContent()}
	sum, err := pack.Read(path, kind, a.add)
	if err != nil {
		return nil, err
	}
	vouchers, err := a.finish()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	ledgers, changed, err := replay(path, sum, a)
	return &signed{a.file, sum, ledgers, vouchers, a.denials, changed}, err
}

func openSigned(path string) (*Backup, error) {
	s, err := readSigned(path)
	if err != nil {
		return nil, err
	}
	cut, err := follow.NewCut(s.file, s.ledgers, s.vouchers, s.denials...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for shard, l := range s.ledgers {
		if s.changed[shard] > l.Fixed() && !s.vouchers[shard].Bind(s.file) { // the next leader may drop the order
			cut.State = cluster.Thawed
		}
	}
	return fromCut(s.file, cut, s.sum), nil
}

// authority checks that witnesses stand behind every block.
type authority struct {
	file    *cluster.File
	content content
	shards  []trail
	denials []wire.Voucher
}

// trail is one shard's blocks so far.
type trail struct {
	begins   int
	chunk    *wire.SignedChunk // the last
	batch    *wire.Position    // likewise
	set      uint32            // the latest that has the chunks' signer in that position
	vouchers follow.Vouchers
}

func altered(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrAltered, fmt.Sprintf(format, args...))
}

func (a *authority) add(encoded []byte) (err error) {
	var b block
	if err := codec.Decode(encoded, &b); err != nil {
		return err
	}
	a.content.add(encoded)
	switch first := a.file == nil; {
	case first != (b.tag == tagCluster) || !first && int(b.shard()) >= len(a.shards):
		return altered("a block is out of place")
	case first:
		if a.file, err = cluster.Parse(b.cluster); err != nil {
			return altered("its cluster file: %v", err)
		}
		a.shards = make([]trail, len(a.file.Shards))
		return nil
	}
	t := &a.shards[b.shard()]
	switch b.tag {
	case tagBegin:
		*t = trail{begins: t.begins + 1}
	case tagChunk:
		k := &b.chunk
		set, signed := a.setOf(k)
		if t.batch != nil || !continues(t.chunk, k) || !signed || t.chunk != nil && set != t.set {
			return altered("no witness signed its records of shard %d", k.Shard)
		}
		t.chunk, t.set = k, set
	case tagBatch:
		h := &b.batch.Header
		if _, err := verify.Body(&b.batch); err != nil || t.batch != nil && h.Prev != t.batch.Hash {
			return altered("batch %d of shard %d is not that of the log", h.Index, h.Shard)
		}
		t.batch = new(h.Position(a.file.ID))
	case tagVoucher:
		t.vouchers = append(t.vouchers, b.voucher)
	case tagDenial:
		a.denials = append(a.denials, b.voucher)
	}
	return nil
}

func (a *authority) setOf(k *wire.SignedChunk) (set uint32, signed bool) {
	digest := k.Digest(a.file.ID)
	for f := range a.file.Line {
		if verify.Witness(f, k.Shard, k.Witness, digest, k.Signature) {
			return f.Set(), true
		}
	}
	return 0, false
}

func continues(before, k *wire.SignedChunk) bool {
	if before == nil {
		return k.Offset == 0
	}
	return k.Offset != 0 && k.Offset == before.Next && k.Checkpoint == before.Checkpoint && k.Witness == before.Witness && k.Run == before.Run
}

func (a *authority) finish() (all []follow.Vouchers, _ error) {
	if a.file == nil {
		return nil, errors.New("the backup is empty")
	}
	for shard, t := range a.shards {
		if len(t.vouchers) == 0 || t.begins == 0 || t.chunk != nil && t.chunk.Next != 0 || t.batch != nil && !t.vouchers.For(*t.batch) {
			return nil, altered("no witness vouches for shard %d as it is here", shard)
		}
		set := t.vouchers[0].Tip.Epoch.Set()
		if t.chunk != nil && t.set < set {
			return nil, altered("its records of shard %d are signed by a witness that had been removed", shard)
		}
		for i, v := range t.vouchers {
			repeated := slices.ContainsFunc(t.vouchers[:i], func(o wire.Voucher) bool { return o.Witness == v.Witness })
			if repeated || v.Tip.Epoch.Set() != set || v.End != t.vouchers[0].End || !a.signed(v) {
				return nil, altered("the witnesses of shard %d did not vouch for this content", shard)
			}
		}
		all = append(all, t.vouchers)
	}
	if slices.ContainsFunc(a.denials, func(v wire.Voucher) bool { return !a.signed(v) }) {
		return nil, altered("no witness denied a cite for this content")
	}
	return all, nil
}

func (a *authority) signed(v wire.Voucher) bool {
	return v.Content == a.content.sum() && verify.Voucher(a.file, &v)
}

// replay rebuilds the shards side by side, from a file that has been checked.
func replay(path string, checked sig.Hash, a *authority) (_ []*ledger.Ledger, changed []uint64, _ error) {
	changed = make([]uint64, len(a.shards))
	ledgers, queues := make([]*ledger.Ledger, len(a.shards)), make([]chan *block, len(a.shards))
	var group errgroup.Group
	for shard := range queues {
		queues[shard] = make(chan *block, 16)
		group.Go(func() (err error) {
			ledgers[shard], changed[shard], err = rebuild(a.file, uint16(shard), queues[shard])
			for range queues[shard] { // so that the reader never waits
			}
			return err
		})
	}
	sum, err := pack.Read(path, kind, func(encoded []byte) error {
		b := new(block)
		if err := codec.Decode(encoded, b); err != nil || int(b.shard()) >= len(queues) {
			return errChanged
		}
		// Only the blocks after a shard's last beginning count.
		if t := &a.shards[b.shard()]; b.tag == tagBegin {
			t.begins--
		} else if t.begins == 0 {
			queues[b.shard()] <- b
		}
		return nil
	})
	for _, queue := range queues {
		close(queue)
	}
	if err == nil && sum != checked {
		err = errChanged
	}
	return ledgers, changed, errors.Join(err, group.Wait())
}

func rebuild(file *cluster.File, shard uint16, blocks <-chan *block) (_ *ledger.Ledger, changed uint64, err error) {
	l, loader := ledger.New(file, shard), ledger.NewLoader(file, shard)
	for b := range blocks {
		switch b.tag {
		case tagChunk:
			if err = loader.Add(b.chunk.Bytes); err == nil && b.chunk.Next == 0 {
				l, err = loader.Ledger()
			}
		case tagBatch:
			var body *wire.Body
			if body, err = verify.Body(&b.batch); err == nil {
				before := l.State()
				if _, err = l.Replay(&b.batch.Header, body); l.State() != before {
					changed = l.Tip().Index
				}
			}
		}
		if err != nil {
			return nil, 0, fmt.Errorf("shard %d of the backup: %w", shard, err)
		}
	}
	return l, changed, nil
}
