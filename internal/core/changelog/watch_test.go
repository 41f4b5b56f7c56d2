package changelog

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// watching is a witness that keeps what it tells each watcher.
type watching struct {
	*witness
	told map[int][]string // by link
}

func startWatching() *watching {
	w := &watching{start(), map[int][]string{}}
	w.Attach(w, w, func(wire.Message) {})
	return w
}

func (w *watching) Send(to core.Peer, m wire.Message) {
	r := m.(*wire.Response)
	var answer feed.Watched
	_ = json.Unmarshal(r.JSON, &answer)
	said := r.Problem
	for write := range answer.Writes.All {
		said += fmt.Sprintf("%s=%d ", write.Name, len(write.New))
	}
	if answer.Gone {
		said = "gone"
	} else if answer.Denied != nil {
		said = fmt.Sprint("denied ", answer.Denied)
	}
	w.told[to.N] = append(w.told[to.N], strings.TrimSpace(said))
}

// watcher has a list of its own, on a link with the same number.
type watcher struct {
	*watching
	peer   core.Peer
	polled uint64
}

func (w *watching) open(n int, key byte, rights cluster.Rights, names ...string) *watcher {
	c := &watcher{watching: w, peer: core.Peer{Role: cluster.Reader, N: n, Key: sig.PublicKey{key}, Rights: rights}}
	c.send(feed.OpenWatch, names, nil)
	return c
}

func (c *watcher) send(kind feed.WatchKind, add, remove []string) {
	q := feed.Watch{Kind: kind, List: uint64(c.peer.N), Polled: c.polled}
	for _, name := range add {
		q.Add = append(q.Add, []byte(name))
	}
	for _, name := range remove {
		q.Remove = append(q.Remove, []byte(name))
	}
	if c.Watch(c.peer, codec.Append(nil, &q)); kind == feed.PollWatch {
		c.polled++
	}
}

func (c *watcher) poll() { c.send(feed.PollWatch, nil, nil) }

// hears checks all that it has been told since the last check.
func (c *watcher) hears(t *testing.T, want ...string) {
	t.Helper()
	if c.run(); !slices.Equal(c.told[c.peer.N], want) {
		t.Errorf("link %d is told %q, and not %q", c.peer.N, c.told[c.peer.N], want)
	}
	delete(c.told, c.peer.N)
}

func TestAWatcherGetsEachWriteToItsNamesAndNoOther(t *testing.T) {
	w := startWatching()
	own, _ := cluster.NewRights([]string{"own/"}, nil, 0)
	house, tenant := w.open(1, 1, cluster.Rights{}, "own/a", "b"), w.open(2, 2, own, "b", "own/a", wire.OncePrefix+"own/id")
	house.hears(t, "")
	tenant.hears(t, "denied [0 2]")
	house.poll()
	w.commit(1, "c")
	house.hears(t)
	w.commit(1, wire.OncePrefix+"own/id", "b", "own/a")
	house.hears(t, "b=1 own/a=1")
	w.commit(2, "own/a")
	tenant.poll()
	tenant.hears(t, "own/a=1 own/a=2")

	house.send(feed.EditWatch, []string{"c"}, []string{"b"})
	w.commit(3, "b", "c")
	house.poll()
	house.hears(t, "", "own/a=2 c=3")
	house.poll()
	w.now += pollPatience
	house.hears(t, "")
	if w.Wanted() {
		t.Error("watchers have the feed saved")
	}
}

func TestEditsPutOffNoPollsAnswer(t *testing.T) {
	c := startWatching().open(1, 1, cluster.Rights{}, "a")
	c.poll()
	c.now += pollPatience / 2
	c.send(feed.EditWatch, []string{"b"}, nil)
	c.hears(t, "", "") // the opening and the edit
	c.now += pollPatience / 2
	c.hears(t, "")
}

func TestAListThatMayHaveMissedAWriteIsGone(t *testing.T) {
	for why, lose := range map[string]func(*watcher){
		"an answer was lost":       func(c *watcher) { c.poll(); c.commit(1, "a"); c.run(); c.polled--; clear(c.told) },
		"it was not asked about":   func(c *watcher) { c.now += listLasts; c.run() },
		"too much waits":           func(c *watcher) { c.commit(mostPending/2, "a"); c.commit(mostPending/2, "a") },
		"the witness was refilled": func(c *watcher) { c.Begin(new(feed.Batch)) },
		"its key was curtailed":    func(c *watcher) { c.commit(1, "a"); c.curtailed = true },
		"its link has new rights":  func(c *watcher) { c.commit(1, "a"); c.peer.Rights, _ = cluster.NewRights([]string{"b"}, nil, 0) },
	} {
		t.Run(why, func(t *testing.T) {
			c := startWatching().open(1, 1, cluster.Rights{}, "a")
			c.hears(t, "")
			lose(c)
			c.poll()
			if c.hears(t, "gone"); c.watchers.used != 0 || len(c.watchers.byName)+len(c.watchers.lists)+len(c.watchers.byKey) > 0 {
				t.Errorf("the witness keeps %+v", c.watchers)
			}
		})
	}
}

func TestAWatcherWhoseCertificateExpiresGetsNoMore(t *testing.T) {
	rights, _ := cluster.NewRights(nil, nil, int64(time.Second/2))
	c := startWatching().open(1, 1, rights, "a")
	c.poll()
	c.now += time.Second / 2
	c.commit(1, "a")
	c.hears(t, "", "not allowed: "+cluster.ErrExpired.Error())
}

func TestOneKeyLeavesRoomForAnothersNames(t *testing.T) {
	w := startWatching()
	for n := 1; len(w.told[n-1]) == 0 || w.told[n-1][0] == ""; n++ {
		if w.open(n, 1, cluster.Rights{}, "a"); w.watchers.used > maxUnsaved/2 {
			t.Fatalf("one key has %d bytes", w.watchers.used)
		}
	}
	w.open(0, 2, cluster.Rights{}, "a").hears(t, "")
}
