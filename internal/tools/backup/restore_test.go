package backup

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// Release 0.4.0 makes another state of a backup, so neither may load what the other has signed.
func TestTwoReleasesNeverLoadOneRestore(t *testing.T) {
	bank := followtest.NewBank(t)
	bank.Transfer(func(int) {})
	path, _ := take(t, bank)
	b, err := Open(path)
	check(t, err)
	dir, owner, witness := t.TempDir(), sig.GenerateKey(), ""
	check(t, local.CreateAs(dir, local.Options{Witnesses: 3, Coordinators: 1, Shards: 1}, owner, func(f *cluster.File) error {
		check(t, b.Succeed(f, 0))
		ours, earlier := f.ID, sig.Digest("lockledger/1/restore", b.Sum, f.ID[:randomBytes])
		if copy(f.ID[randomBytes:], earlier[:]); f.ID == ours {
			t.Error("0.4.0 would load what this release has signed")
		}
		f.Sign(owner)
		witness = f.Witnesses()[0].Name
		return nil
	}))
	if err := b.Seed(filepath.Join(dir, witness)); err == nil || !strings.Contains(err.Error(), "the same release") {
		t.Errorf("loading what 0.4.0 has signed: %v", err)
	}
}
