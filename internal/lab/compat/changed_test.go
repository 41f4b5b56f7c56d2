package compat

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// changeEverything gives a released cluster's directory a file in which no key or setting is what it was, and returns its path.
func changeEverything(dir string) string {
	_, old := adopt(dir)
	node := func(n int) cluster.Node {
		return cluster.Node{Name: fmt.Sprint("new-", n), Key: sig.GenerateKey().Public(), Address: fmt.Sprintf("new-%d.invalid:1", n)}
	}
	var sites [][]cluster.Node
	for n := range 7 {
		sites = append(sites, []cluster.Node{node(n)})
	}
	f, path := old.Next(old.Version+1), filepath.Join(dir, cluster.FileName)
	f.Coordinators, f.Shards = []cluster.Node{node(7)}, cluster.New(nil, sites, len(old.Shards)).Shards
	f.Retention, f.Tolerance = time.Second, time.Microsecond
	f.SignOver(must(profiles.LoadKey(filepath.Join(dir, "owner"))), sig.GenerateKey())
	check(profiles.Save(f, path))
	return path
}

func TestWhatWasReleasedVerifiesWithAChangedFile(t *testing.T) {
	t.Parallel()
	verifies := func(file string, paths ...string) {
		if out, err := command(t, append([]string{"verify", "--cluster", file}, paths...)...); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
	}
	root := unpackClusters(t, rulesTwo)
	file := changeEverything(filepath.Join(root, "stopped"))
	for _, name := range []string{"archive", "transfer.proof", "transfer.exhibit", "repeated.exhibit"} {
		verifies(file, filepath.Join(root, name))
	}
	verifies(changeEverything(unzip(t, filepath.Join(formatOne, "cluster.zip"))), filepath.Join(formatOne, "proof"))
	root = unzip(t, filepath.Join(formatOne, "killed.zip"))
	changeEverything(filepath.Join(root, "cluster"))
	sameAuditAndHistory(t, root)
}
