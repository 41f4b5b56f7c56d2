package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

// disk is one witness's fenced directory for one shard.
type disk struct {
	fence
	dir      string
	store    *format1.Store // nil if it is damaged
	evidence [][]byte
}

// old is a shard as format 1 left it.
type old struct {
	Shard
	ledger   *format1.Ledger
	holders  []format1.Holder
	evidence [][]byte
}

// Convert writes the cluster's new state to the file out. Each of dirs is a fenced witness's
// directory, or a copy of its data/. It takes every witness's, since any f disks may be old.
// Vouched is the operator's word that those given are current, and then f+1 are enough.
func Convert(ctx context.Context, f *cluster.File, dirs []string, vouched bool, out string) (*Summary, error) {
	disks, err := find(f, dirs)
	if err != nil {
		return nil, err
	}
	w, err := pack.CreateNew(out, kind)
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	shards, ledgers := make([]*old, len(f.Shards)), make([]*format1.Ledger, len(f.Shards))
	var group errgroup.Group
	for n := range uint16(len(shards)) {
		group.Go(func() (err error) {
			if shards[n], err = load(f, n, disks[n], vouched); err != nil {
				return fmt.Errorf("shard %d: %w", n, err)
			}
			ledgers[n] = shards[n].ledger
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s := &Summary{Cluster: f.ID}
	if s.Finished, err = format1.Complete(ledgers); err != nil {
		return nil, fmt.Errorf("%w, so the disks of too many witnesses are old", err)
	}
	for _, o := range shards {
		s.count(o)
	}
	if err := write(ctx, w, f, s, shards); err != nil {
		return nil, err
	}
	return s, change(ctx, out, func() (err error) {
		s.Sum, err = w.Commit()
		return err
	})
}

// find returns the disks in dirs, by shard.
func find(f *cluster.File, dirs []string) ([][]*disk, error) {
	disks := make([][]*disk, len(f.Shards))
	for _, dir := range dirs {
		found := false
		for shard := range uint16(len(disks)) {
			d := &disk{dir: node.ShardDir(dir, shard)}
			if !exists(d.dir) {
				d.dir = filepath.Join(dir, filepath.Base(d.dir))
			}
			var err error
			switch d.fence, err = readFence(d.dir); {
			case errors.Is(err, fs.ErrNotExist):
				continue
			case err != nil:
				return nil, err
			case d.Cluster != f.ID:
				return nil, fmt.Errorf("%s belongs to another cluster, %v", dir, d.Cluster)
			case !slices.ContainsFunc(f.Shards[shard].Witnesses, func(w cluster.Node) bool { return w.Name == d.Node }):
				return nil, fmt.Errorf("%s is the data of %s, which is no witness of shard %d", dir, d.Node, shard)
			case slices.ContainsFunc(disks[shard], func(other *disk) bool { return other.Node == d.Node }):
				return nil, fmt.Errorf("the data of %s is given twice", d.Node)
			}
			disks[shard], found = append(disks[shard], d), true
		}
		if !found {
			return nil, fmt.Errorf("%s holds no fenced data; run `lockledger upgrade --dir DIR` at the witness, and then copy its data/", dir)
		}
	}
	return disks, nil
}

func (d *disk) open(f *cluster.File, shard uint16) (err error) {
	if d.evidence, err = format1.Evidence(os.DirFS(d.dir)); err != nil || d.Damaged {
		return err
	}
	d.store, err = format1.OpenStore(os.DirFS(d.dir), f, shard)
	if err == nil && d.store.Tip != d.Tip {
		err = fmt.Errorf("it ends at batch %d, and ended at %d when it was fenced", d.store.Tip.Index, d.Tip.Index)
	}
	if err != nil {
		return fmt.Errorf("%s is not a whole copy: %w", d.dir, err)
	}
	return nil
}

// load gives the shard at the highest tip, which is what a new epoch would have continued from.
func load(f *cluster.File, shard uint16, disks []*disk, vouched bool) (*old, error) {
	var group errgroup.Group
	for _, d := range disks {
		group.Go(func() error { return d.open(f, shard) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := enough(&f.Shards[shard], disks, vouched); err != nil {
		return nil, err
	}
	o := &old{Shard: Shard{Tips: map[string]format1.Position{}}}
	var stores []*format1.Store
	for _, d := range disks {
		o.Tips[d.Node], o.evidence = d.Tip, append(o.evidence, d.evidence...)
		if d.store != nil {
			// No epoch or index of the old log is used again, certified or not.
			o.Epoch, o.Batch = max(o.Epoch, d.store.Promise+1), max(o.Batch, d.Tip.Index+1)
			stores = append(stores, d.store)
		}
	}
	err := format1.ErrTookBack
	for errors.Is(err, format1.ErrTookBack) {
		o.ledger, err = slices.MaxFunc(stores, func(a, b *format1.Store) int { return a.Tip.Rank(b.Tip) }).Load()
	}
	if err != nil {
		return nil, err
	}
	o.holders, o.evidence = o.ledger.Holders(), format1.JoinEvidence(f, o.evidence)
	return o, nil
}

// enough says why the disks may lack a certified batch. It is the rule for opening an epoch.
func enough(shard *cluster.Shard, disks []*disk, vouched bool) error {
	var missing, lost []string
	for _, w := range shard.Witnesses {
		if i := slices.IndexFunc(disks, func(d *disk) bool { return d.Node == w.Name }); i < 0 {
			missing = append(missing, w.Name)
		} else if disks[i].store == nil || disks[i].store.Emptied {
			lost = append(lost, w.Name)
		}
	}
	switch whole := len(disks) - len(lost); {
	case whole < shard.Quorum():
		return fmt.Errorf("it takes the whole data of %d witnesses, and %d are here (missing: %v; emptied or damaged: %v). If there are no more, restore a backup",
			shard.Quorum(), whole, missing, lost)
	case len(missing) > 0 && !vouched:
		return fmt.Errorf("the data of %s is missing. Give that of every witness or, if a site is gone for good, see --vouch", strings.Join(missing, ", "))
	}
	return nil
}

func (s *Summary) count(o *old) {
	s.Shards, s.Holders, s.Evidence = append(s.Shards, o.Shard), s.Holders+len(o.holders), s.Evidence+len(o.evidence)
	for r := range o.ledger.Records {
		if r.Name[0] == 0 {
			s.OnceIDs++
		} else {
			s.Records++
		}
	}
}

func write(ctx context.Context, w *pack.Writer, f *cluster.File, s *Summary, shards []*old) error {
	head, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := w.Add(head); err != nil {
		return err
	}
	// Conversions of different tips must not pass for one another, nor for one whose ids are in no order.
	name := sig.Digest("lockledger/2/upgraded-in-order", f.ID, head)
	for n, o := range shards {
		add := func(evidence bool, b []byte) error {
			return errors.Join(ctx.Err(), w.Add(codec.Append(nil, &piece{uint16(n), evidence, b})))
		}
		for _, b := range o.evidence {
			if err := add(true, b); err != nil {
				return err
			}
		}
		l := o.upgraded(f, uint16(n), sig.Digest("lockledger/2/upgraded-shard", name, []byte{byte(n >> 8), byte(n)}))
		if err := l.Save(func(chunk []byte) error { return add(false, chunk) }); err != nil {
			return err
		}
	}
	return nil
}

func (o *old) upgraded(f *cluster.File, shard uint16, name sig.Hash) *ledger.Ledger {
	l := ledger.Upgraded(f, shard, wire.Position{Epoch: wire.Epoch(o.Epoch), Index: o.Batch, Hash: name}, o.ledger.Tickets())
	l.RestoreLapsed(ledger.Lapsed{Horizon: o.ledger.Time() - int64(f.Remembers())}) // format 1 kept no dates, so all that it can have forgotten counts
	for _, key := range o.ledger.Revoked() {
		l.RestoreRevocation(key)
	}
	// The order numbers the ids, and the same disks must give the same state.
	for _, r := range slices.SortedFunc(o.ledger.Records, func(a, b format1.Record) int { return bytes.Compare(a.Name, b.Name) }) {
		l.Restore(&ledger.Kept{Name: r.Name, Value: r.Value, Version: r.Version, Idle: r.Idle})
	}
	l.EndRestore()
	for _, h := range o.holders {
		claims := make([]wire.Claim, len(h.Locks))
		for i, held := range h.Locks {
			claims[i] = (wire.Claim{Mode: lock.Shared, Name: held.Name})
			if held.Mode == format1.Exclusive {
				claims[i].Mode = lock.Exclusive
			}
		}
		l.RestoreHolder(wire.ShortID(h.Session), h.Key, h.Lease, claims)
	}
	return l
}
