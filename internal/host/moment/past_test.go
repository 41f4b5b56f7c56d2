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
	var err error
	for range 10 { // a slow machine can make witnesses seem silent
		if _, err = past.Find(t.Context(), d.Client(cluster.Reader, 0)); err == nil {
			break
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if late := time.Unix(0, latest.Load()).Sub(at); late.Abs() > time.Minute {
		t.Errorf("the witnesses are asked about %v after the instant", late)
	}
}
