package moment_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/moment"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestAPromptStartIsNoLaterForHavingWaited(t *testing.T) {
	var latest atomic.Int64
	d := followtest.NewDisk(t)
	d.Asked = func(m wire.Message) {
		if q, ok := m.(*wire.Query); ok {
			then, _ := strconv.ParseInt(string(q.Argument), 10, 64)
			latest.Store(max(latest.Load(), then))
		}
	}
	followtest.Serve(t, 3, d)
	at := time.Now().Add(-1000 * time.Hour) // the margin for drift is an hour
	past := moment.At(at)
	past.Prompt = true
	find(t, past, d.Client(cluster.Reader, 0))
	if late := time.Unix(0, latest.Load()).Sub(at); (late + time.Hour).Abs() > time.Minute {
		t.Errorf("the witnesses are asked about %v after the instant, and not the margin before it", late)
	}
}

// Both shards make a batch just before the instant. The late one is so far that its doubt covers that batch, which the other's may cite.
func TestAPromptStartLeavesOutNoBatchOfALateShardThatAnotherMayCite(t *testing.T) {
	b := followtest.NewBank(t)
	var away atomic.Bool
	b.Disks[1].Troubles = func(int, wire.Message) followtest.Trouble {
		return followtest.Trouble{Away: away.Load(), Late: 150 * time.Millisecond}
	}
	followtest.Serve(t, 3, b.Disks[:]...)
	member := b.Client(cluster.Reader, 0)
	b.Disks[1].Show()
	b.Disks[0].Show()
	time.Sleep(50 * time.Millisecond)
	past := moment.At(time.Now())
	past.Prompt = true
	away.Store(true)
	if _, err := past.Find(t.Context(), member); err == nil {
		t.Fatal("a shard that is away has answered")
	}
	away.Store(false)
	if bounds := find(t, past, member); bounds[0].Before > 0 && bounds[1].After == 0 {
		t.Errorf("the bounds are %v", bounds)
	}
}

func find(t *testing.T, past *moment.Past, member *cluster.Member) (bounds map[uint16]moment.Bounds) {
	t.Helper()
	var err error
	for range 10 { // a slow machine can make witnesses seem silent
		if bounds, err = past.Find(t.Context(), member); err == nil {
			return bounds
		}
	}
	t.Fatal(err)
	return nil
}
