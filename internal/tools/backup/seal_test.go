package backup

import (
	"path/filepath"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestABackupIsSealedOnlyIfNoLeaderCanDropTheSeal(t *testing.T) {
	lengthy.Test(t)
	for name, c := range map[string]struct {
		witnesses int
		certified bool
		want      cluster.State
	}{"one has it": {1, false, cluster.Thawed}, "one has its certificate": {1, true, cluster.Sealed}, "two have it": {2, false, cluster.Sealed}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := followtest.NewDisk(t)
			d.Stamp(d.Open(1, d.Client(cluster.Operator, 0)).Frame(wire.Op{Verb: wire.Freeze, Number: 1, Freeze: new(d.File.Freeze(d.Owner, cluster.Sealed, 1))}))
			if c.certified {
				d.Stamp()
			}
			d.Show()
			followtest.Serve(t, c.witnesses, d)
			path := filepath.Join(t.TempDir(), "backup")
			w, err := Create(path, d.File)
			check(t, err)
			cut, err := follow.RecordCut(t.Context(), d.Client(cluster.Reader, 0), true, w)
			check(t, err)
			_, err = w.Commit(cut)
			check(t, err)
			read, err := Open(path)
			if check(t, err); read.State != c.want {
				t.Errorf("it is %v", read.State)
			}
		})
	}
}
