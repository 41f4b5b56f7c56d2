package cli

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestTheOwnersCommandsTakeTurns(t *testing.T) {
	const each = 4
	dir := t.TempDir()
	owner := OwnerFlag{filepath.Join(dir, "owner")}
	if err := (&keygenCommand{Dir: owner.Owner}).Run(); err != nil {
		t.Fatal(err)
	}
	node := func(name string) nodeFlag {
		return nodeFlag{cluster.Node{Name: name, Address: name + ".invalid:7400", Key: sig.GenerateKey().Public()}, name}
	}
	var inits sync.WaitGroup
	var made atomic.Int32
	for n := range each {
		c := initCommand{
			Owner: owner.Owner, Out: filepath.Join(dir, fmt.Sprint("public-", n)), Shards: 1, Retention: time.Hour, Tolerance: time.Millisecond,
			Witness: []nodeFlag{node("a"), node("b"), node("c")}, Coordinator: []nodeFlag{node("first")},
		}
		inits.Go(func() {
			if c.Run() == nil {
				made.Add(1)
			}
		})
	}
	if inits.Wait(); made.Load() != 1 {
		t.Errorf("%d clusters were made", made.Load())
	}

	var changes errgroup.Group
	for n := range each {
		c := node(fmt.Sprint("provider-", n))
		changes.Go(func() error {
			return (&enrolCommand{OwnerFlag: owner, Role: "coordinator", Key: c.Key, Out: filepath.Join(dir, c.Name), Name: c.Name, Address: c.Address}).Run(t.Context())
		})
		changes.Go((&toleranceCommand{owner, 5 * time.Millisecond}).Run)
	}
	if err := changes.Wait(); err != nil {
		t.Fatal(err)
	}
	f, err := profiles.Load(filepath.Join(owner.Owner, cluster.FileName))
	if err != nil {
		t.Fatal(err)
	}
	if f.Version != 1+2*each || len(f.Coordinators) != 1+each {
		t.Errorf("version %d, with %d coordinators", f.Version, len(f.Coordinators))
	}
}
