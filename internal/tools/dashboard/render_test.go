package dashboard

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/tools/history"
)

// These states take minutes or wrong clocks to reach, so they are given to the page's templates directly.

func shows(t *testing.T, template string, data any, pattern string) {
	t.Helper()
	page := httptest.NewRecorder()
	if render(page, template, data); !regexp.MustCompile("(?s)" + pattern).MatchString(page.Body.String()) {
		t.Errorf("%s is not in:\n%s", pattern, page.Body)
	}
}

// waitsOn gives the long waits of a record with a holder and a waiter.
func waitsOn(l listing.Lock) overview {
	l.Name, l.Holders, l.Waiters = []byte("a"), 1, 1
	now := time.Now()
	return overview{Queues: answer[*queues]{Value: (&waitTimer{monitor: new(monitor)}).time(&listing.Locks{Locked: 1, Records: []listing.Lock{l}}, now, now), At: now}}
}

func TestAWaitOutlastsItsWitnessesAndAHoldItsOutages(t *testing.T) {
	for pattern, l := range map[string]listing.Lock{
		"<b>2m1s</b>.*for 2m10s": {Waited: 12 * time.Second, Stalled: 12 * time.Second, Tickets: []listing.Ticket{{Held: true, Elapsed: 130 * time.Second}, {Elapsed: 122 * time.Second}}},
		"<b>1m0s</b>.*for 1m0s":  {Waited: time.Minute, Stalled: time.Minute, Tickets: []listing.Ticket{{Held: true, Elapsed: 9 * time.Second}, {Elapsed: 8 * time.Second}}},
	} {
		shows(t, "waits", waitsOn(l), pattern)
	}
}

// timeInDoubt gives the timeline of a ticket whose receipt has only a range of times.
func timeInDoubt() any {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	w := newReplay(&history.History{Entries: []history.Entry{
		{Ticket: 1, Kind: "queued", Time: at(0), Latest: at(5)}, {Ticket: 1, Kind: "granted", Time: at(7)}, {Ticket: 1, Kind: "released", Time: at(8)},
	}}).window(0, nil)
	return overview{Timeline: answer[*window]{Value: w, At: time.Now()}}
}

func TestATimeInDoubtIsShownAsARange(t *testing.T) {
	shows(t, "timeline", timeInDoubt(), `00:00:00.000 to 00:00:05.000.*"Waited">2 s to 7 s<.*"Held">1 s<`)
}

// RareStates serves them to the browser's tests, with the page's style. They are made for each request, or they would be out of date.
func RareStates() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/assets/", http.FileServerFS(assets))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		render(w, "head", nil)
		render(w, "state", health{Troubles: slices.Repeat([]string{"A witness is unreachable, so start it again."}, 30)})
		render(w, "waits", waitsOn(listing.Lock{Waited: 12 * time.Second, Tickets: []listing.Ticket{{Held: true, Elapsed: 130 * time.Second}, {Elapsed: 122 * time.Second}}}))
		render(w, "timeline", timeInDoubt())
	})
	return mux
}
