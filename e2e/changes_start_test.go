package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestAReaderThatStartsInAnOutageMissesNoCommit(t *testing.T) {
	lengthy.Test(t)
	startCutOff(t, nil, func(*cluster) {})
}

func TestAReaderThatIsCutOffUntilTheWitnessesHaveRestartedMissesNoCommit(t *testing.T) {
	lengthy.Test(t)
	startCutOff(t, nil, func(c *cluster) {
		c.kill(t, "witness-0", "witness-1", "witness-2")
		c.start(t, "witness-0", "witness-1", "witness-2")
	})
}

var allWitnesses = []string{"witness-0", "witness-1", "witness-2", "witness-3", "witness-4"}

func TestAReadersStartOutlastsARestartOfEveryWitness(t *testing.T) {
	lengthy.Test(t)
	startCutOff(t, nil, func(c *cluster) {
		c.kill(t, allWitnesses...)
		c.start(t, allWitnesses...)
	})
}

// A test cannot set the machine's clock, so it alters what the witnesses have noted of it.
func TestAReaderGetsAGapIfNoClockSpansTheTimeSinceItsStart(t *testing.T) {
	lengthy.Test(t)
	startCutOff(t, lockledger.ErrGap, func(c *cluster) {
		c.kill(t, allWitnesses...)
		must(t, filepath.WalkDir(c.dir, func(path string, file fs.DirEntry, _ error) error {
			if file == nil || file.Name() != "clock" {
				return nil
			}
			note, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path, bytes.ReplaceAll(note, []byte(`est":1`), []byte(`est":2`)), 0o600))
		}))
		c.start(t, allWitnesses...)
	})
}

// Until they hear of a reader, witnesses keep only 8 MiB of changes.
func TestAFirstReaderSkipsNoCommitThatIsNoLongerKept(t *testing.T) {
	lengthy.Test(t)
	startCutOff(t, lockledger.ErrGap, func(c *cluster) {
		var puts []lockledger.Step
		for n := range 16 {
			puts = append(puts, lockledger.Put(fmt.Sprint("{large}", n), make([]byte, 64<<10)))
		}
		client := open(t.Context(), t, c.profile())
		for range 5 {
			_, err := client.Apply(t.Context(), puts...)
			must(t, err)
		}
	})
}

// startCutOff has a reader begin while it reaches nobody. Ten commits follow, then meanwhile, and then its links return.
// It must start before those commits, or get the allowed error.
func startCutOff(t *testing.T, allowed error, meanwhile func(*cluster)) {
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--shards", "2")
	client := open(ctx, t, c.profile())
	pay := func() {
		for n := range int64(10) {
			from, to, amount := payment(n)
			_, err := client.Apply(ctx, lockledger.Add(from, -amount), lockledger.Add(to, amount))
			must(t, err)
		}
	}
	profile, links := c.distantProfile(t)
	member, err := profiles.LoadMember(profile)
	must(t, err)
	pay()
	links.Cut()
	began, cursor := changes.Begin(), make(chan string)
	go func() {
		cut, err := changes.Witnesses{Member: member}.Cut(ctx, began)
		if err == nil {
			cursor <- cut.String()
		} else if !errors.Is(err, allowed) {
			t.Error(err)
		}
		close(cursor)
	}()
	time.Sleep(time.Second) // far more than a round trip
	pay()
	meanwhile(c)
	links.Heal()
	after, commits := <-cursor, 0
	if after == "" {
		return
	}
	for commit, err := range client.Changes(ctx, "acct/", after, lockledger.UntilNow()) {
		if commits++; err != nil || len(commit.Writes) != 2 {
			t.Fatal(commit, err)
		}
	}
	if commits != 10 {
		t.Errorf("%d commits follow its start, and not the 10 that were made since", commits)
	}
}
