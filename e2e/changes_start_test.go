package e2e

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/host/profiles"
)

func TestAReaderThatStartsInAnOutageMissesNoCommit(t *testing.T) {
	startCutOff(t, func(*cluster) {})
}

func TestAReaderThatIsCutOffUntilTheWitnessesHaveRestartedMissesNoCommit(t *testing.T) {
	startCutOff(t, func(c *cluster) {
		c.kill(t, "witness-0", "witness-1", "witness-2")
		c.start(t, "witness-0", "witness-1", "witness-2")
	})
}

// startCutOff has a reader begin while it reaches nobody. Ten commits follow, then meanwhile, and then its links return.
func startCutOff(t *testing.T, meanwhile func(*cluster)) {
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
		if err != nil {
			t.Error(err)
		}
		cursor <- cut.String()
	}()
	time.Sleep(time.Second) // far more than a round trip
	pay()
	meanwhile(c)
	links.Heal()
	commits := 0
	for commit, err := range client.Changes(ctx, "acct/", <-cursor, lockledger.UntilNow()) {
		if commits++; err != nil || len(commit.Writes) != 2 {
			t.Fatal(commit, err)
		}
	}
	if commits != 10 {
		t.Errorf("%d commits follow its start, and not the 10 that were made since", commits)
	}
}
