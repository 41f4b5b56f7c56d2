package dashboard

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/tools/history"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

func TestASharedSessionShowsEveryTicketAndWhatEvictingEnds(t *testing.T) {
	l := listing.Lock{Name: []byte("a"), Holders: 1, Waiters: 20, More: true, Tickets: []listing.Ticket{
		{Number: 1, Session: "agent", Held: true}, {Number: 2, Session: "other"}, {Number: 3, Session: "agent"},
	}}
	page := overview{Places: answer[*places]{Value: placesOf("agent", &listing.Locks{Locked: 1, Records: []listing.Lock{l}}), At: time.Now()}}
	for _, pattern := range []string{
		`<b>holds</b>.*"Ticket">1\s.*waits to.*"Ticket">3\s`, "more tickets on some", "may be of different workers", "share a session.*of them all.*lockledger evict",
	} {
		shows(t, "places", page, pattern)
	}
}

func TestAWideJobHidesNoOtherLongWait(t *testing.T) {
	locks := &listing.Locks{Locked: 2*listed + 1}
	for n := range locks.Locked {
		locks.Records = append(locks.Records, listing.Lock{
			Name: fmt.Append(nil, "r", n), Holders: 1, Waiters: 1, Waited: time.Duration(100-n) * time.Second,
			Tickets: []listing.Ticket{{Session: fmt.Sprint("job", n/listed), Held: true}, {Number: 1}},
		})
	}
	now := time.Now()
	page := overview{Queues: answer[*queues]{Value: (&waitTimer{monitor: new(monitor)}).time(locks, now, now), At: now}}
	shows(t, "waits", page, ">r0<.*>r10<.*>r20<.*</table>.*on 11 more.*>r9<.*>r19<")
}

func TestNothingIsPartlyServedWhileTheShardsThatAreUpRefuseAll(t *testing.T) {
	for state, want := range map[cluster.State]string{cluster.Thawed: "Partly serving", cluster.Frozen: "Frozen", cluster.Sealed: "Sealed"} {
		status := &inspect.Cluster{Shards: make([]inspect.Shard, 2)}
		status.Shards[1].Serving, status.Shards[1].State = true, state
		if got, _ := verdict(status, nil); got != want {
			t.Errorf("the banner says %q, and not %q", got, want)
		}
	}
}

func TestAnEmptyListSpeaksOnlyForTheShardsThatAnswer(t *testing.T) {
	down, now := errors.New("shard 1 is not serving"), time.Now()
	page := overview{
		health:  new(health),
		Found:   answer[*found]{Value: new(found), At: now, LeftOut: down},
		Places:  answer[*places]{Value: new(places), At: now, LeftOut: down},
		Queues:  answer[*queues]{Value: new(queues), At: now, LeftOut: down},
		Hottest: answer[[]inspect.Hot]{At: now, LeftOut: down},
	}
	for template, data := range map[string]any{"found": page, "places": page, "waits": page, "queues": page, "hottest": page.Hottest} {
		shows(t, template, data, `left out.* in the shards that answer\.`)
	}
}

func TestARefusedApplyWroteNothing(t *testing.T) {
	for mode, want := range map[lock.Mode]string{lock.Exclusive: "wrote nothing", lock.Shared: "read"} {
		r := newReplay(&history.History{Entries: []history.Entry{{Ticket: 1, Kind: lock.Read.String(), Mode: mode.String()}}})
		if got := r.lanes[0].Outcome(); got != want {
			t.Errorf("a %v pass ends as %q", mode, got)
		}
	}
	shows(t, "hottest", answer[[]inspect.Hot]{Value: []inspect.Hot{{Name: "a", Exclusive: 1}}, At: time.Now()}, "requests a second.*To write")
}
