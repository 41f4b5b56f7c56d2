package backup

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// clusterID is half a new id, so that no two restores share one, and half a hash of
// the backup. So by signing the cluster file the owner also names the one backup
// that every site must load. It names the rules too, since another release may make another state of that backup.
func clusterID(random []byte, backup sig.Hash) (id sig.Hash) {
	bound := sig.Digest("lockledger/1/restore", backup, binary.BigEndian.AppendUint16(slices.Clone(random), wire.Rules))
	copy(id[copy(id[:], random):], bound[:])
	return id
}

const randomBytes = 16

// ForgetDeleted makes a restore leave out deleted records, as if their retention had passed.
func (b *Backup) ForgetDeleted() {
	for _, deleted := range b.deleted {
		for k := range deleted {
			b.floor = max(b.floor, k.Version)
		}
	}
	b.deleted = nil
}

// contents names what a restore loads. Deleted records change it, so that all sites follow the
// owner's choice, and one whose release would leave them out refuses.
func (b *Backup) contents() sig.Hash {
	if b.deleted == nil {
		return b.Sum
	}
	return sig.Digest("lockledger/2/restore-deleted", b.Sum, nil)
}

// Succeed makes f, which the owner has yet to sign, the cluster that continues
// from the backup. Highest is the highest incarnation that the owner has signed.
func (b *Backup) Succeed(f *cluster.File, highest uint16) error {
	highest = max(highest, b.File.Incarnation)
	if highest == math.MaxUint16 {
		return fmt.Errorf("incarnation %d is the last", highest)
	}
	fresh := cluster.NewID()
	f.ID, f.Incarnation = clusterID(fresh[:randomBytes], b.contents()), highest+1
	// The workers may know no later rules, and an archive's state may need these. A file that names none stays readable by its own release.
	f.Rules = cmp.Or(b.newest, b.File).Rules
	return nil
}

// Seed gives the nodes in dirs, which have no data yet, the backup as their first state.
func (b *Backup) Seed(dirs ...string) error {
	var file *cluster.File
	ledgers := map[uint16]*ledger.Ledger{}
	members := map[string]*cluster.Member{}
	for _, dir := range dirs {
		member, err := profiles.LoadMember(dir)
		if err != nil {
			return err
		}
		file, members[dir] = member.File, member
		for shard := range uint16(len(file.Shards)) {
			if serves(member, shard) && ledgers[shard] == nil {
				ledgers[shard] = b.emptyShard(file, shard)
			}
		}
	}
	if file.ID == clusterID(file.ID[:randomBytes], b.Sum) {
		b.ForgetDeleted()
	} else if file.ID != clusterID(file.ID[:randomBytes], b.contents()) {
		return fmt.Errorf("the owner did not sign %s for this backup and this release; get the files that the owner's `lockledger restore` made, the same backup and the same release",
			filepath.Join(dirs[0], cluster.FileName))
	}
	restore := func(k *ledger.Kept) {
		if l := ledgers[k.Shard(file)]; l != nil {
			l.Restore(k)
		}
	}
	if err := b.Each(restore); err != nil {
		return err
	}
	for _, deleted := range b.deleted {
		for k := range deleted {
			restore(&k)
		}
	}
	var group errgroup.Group
	for shard, l := range ledgers {
		l.RestoreVersionFloor(b.floor)
		l.EndRestore()
		serving := slices.DeleteFunc(slices.Clone(dirs), func(dir string) bool { return !serves(members[dir], shard) })
		group.Go(func() error { return node.Install(l, shard, serving) })
	}
	return group.Wait()
}

// emptyShard returns a shard of the new cluster, with what every shard gets from the backup.
func (b *Backup) emptyShard(file *cluster.File, shard uint16) *ledger.Ledger {
	l := ledger.Restored(file, shard)
	l.RestoreLapsed(b.lapsed)
	for _, key := range b.Revoked {
		l.RestoreRevocation(key)
	}
	return l
}

func serves(m *cluster.Member, shard uint16) bool {
	return m.Credential.Role == cluster.Coordinator || m.File.Shards[shard].Witness(m.Credential.Key) >= 0
}
