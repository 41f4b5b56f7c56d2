package e2e

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/netfault"
)

func TestADistantReaderMissesNoCommitThatFollowsItsCall(t *testing.T) {
	ctx := begin(t)
	c := ownCluster(t, t.TempDir())
	profile, links := c.distantProfile(t)
	near, far := open(ctx, t, c.profile()), open(ctx, t, profile)
	links.each(func(p *netfault.Proxy) { p.SetRoundTrip(200 * time.Millisecond) })
	_, err := near.Apply(ctx, lockledger.Add("before", 1))
	must(t, err)
	feed := far.Changes(ctx, "after", "", lockledger.UntilNow())
	_, err = near.Apply(ctx, lockledger.Add("after", 1))
	must(t, err)
	commits := 0
	for _, err := range feed {
		must(t, err)
		commits++
	}
	if commits != 1 {
		t.Errorf("the feed has %d commits", commits)
	}
}
