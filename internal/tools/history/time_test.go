package history_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
	"github.com/lockledger/lockledger/internal/tools/history"
)

// shards is an archive of several, in which one may be lost.
type shards []*lt.Log

func (s shards) Runs(shard uint16, f func(*ledger.Ledger, follow.Source) error) error {
	if s[shard] == nil {
		return errors.New("it is lost")
	}
	return followtest.Whole{Log: s[shard]}.Runs(shard, f)
}

func TestATransfersWritesAreDatedByItsDecision(t *testing.T) {
	b := followtest.NewBank(t)
	var steps []time.Time
	b.Transfer(func(shard int) {
		steps = append(steps, time.Unix(0, b.Disks[shard].Now).UTC())
		for _, d := range b.Disks {
			d.Stamp()
			d.Now += int64(time.Second)
		}
	})
	granted, decided, written := steps[1], steps[2], steps[3]
	both := shards{b.Disks[0].Log, b.Disks[1].Log}
	w, err := history.ByKey(t.Context(), follow.Scope{File: b.File, Archive: both}, b.Client(cluster.Worker, 0).Credential.Key.String(), history.Period{}, 2)
	if err != nil || !w.Writes[0].Time.Equal(decided) || !w.Writes[1].Time.Equal(decided) {
		t.Errorf("decided at %v, but %+v (%v)", decided, w, err)
	}
	for _, c := range []struct {
		archive shards
		want    follow.When
	}{{both, follow.When{Earliest: decided}}, {shards{nil, both[1]}, follow.When{Earliest: granted, Latest: written}}} {
		h, err := history.Read(t.Context(), history.Query{Name: b.Names[1], File: b.File, Archive: c.archive, Last: 1})
		if err != nil || !h.Entries[0].Time.Equal(c.want.Earliest) || !h.Entries[0].Latest.Equal(c.want.Latest) {
			t.Errorf("want %+v, but %+v (%v)", c.want, h, err)
		}
	}
}

// The key writes to a shard between a transfer's decision and its write there.
func TestTheLastWritesOfAKeyAreTheLatest(t *testing.T) {
	b, steps := followtest.NewBank(t), 0
	b.Transfer(func(int) {
		for _, d := range b.Disks {
			d.Stamp()
			d.Now += int64(time.Second)
		}
		if steps++; steps == 3 {
			b.Put(1, 3, "{"+b.Names[1]+"}", "latest")
			b.Disks[1].Stamp()
		}
	})
	scope := follow.Scope{File: b.File, Archive: shards{b.Disks[0].Log, b.Disks[1].Log}}
	w, err := history.ByKey(t.Context(), scope, b.Client(cluster.Worker, 0).Credential.Key.String(), history.Period{}, 1)
	if err != nil || len(w.Writes) != 1 || *w.Writes[0].Value != "latest" || w.Total != 5 {
		t.Errorf("%+v (%v)", w, err)
	}
}

func TestAPeriodGoesByTheTimeOfATransfersDecision(t *testing.T) {
	b := followtest.NewBank(t)
	var steps []time.Time
	b.Transfer(func(shard int) {
		steps = append(steps, time.Unix(0, b.Disks[shard].Now).UTC())
		for range 3 {
			for _, d := range b.Disks {
				d.Stamp()
				d.Now += int64(300 * time.Millisecond)
			}
		}
	})
	decided, both := steps[2], shards{b.Disks[0].Log, b.Disks[1].Log}
	after, key := decided.Add(time.Millisecond), b.Client(cluster.Worker, 0).Credential.Key.String()
	for _, c := range []struct {
		history.Period
		entries, writes int // of the pinned record, and of the key
		last            string
	}{
		{history.Period{To: decided}, 3, 2, "taken"},
		{history.Period{To: after}, 4, 4, "written"},
		{history.Period{From: decided}, 1, 2, "written"},
		{history.Period{From: after}, 0, 0, ""},
	} {
		h, err := history.Read(t.Context(), history.Query{Name: b.Names[1], File: b.File, Archive: both, Period: c.Period, Last: 1})
		if err != nil || h.Total != c.entries || len(h.Entries) != min(c.entries, 1) || c.entries > 0 && h.Entries[0].Kind != c.last {
			t.Errorf("%v: %+v (%v)", c.Period, h, err)
		}
		w, err := history.ByKey(t.Context(), follow.Scope{File: b.File, Archive: both}, key, c.Period, 0)
		if err != nil || w.Total != c.writes || len(w.Writes) != c.writes {
			t.Errorf("%v: %+v (%v)", c.Period, w, err)
		}
	}
}

func TestAPeriodHasATransfersWriteThoughItsShardsClocksAreAhead(t *testing.T) {
	b := followtest.NewBank(t)
	tick := func() {
		for range 3 {
			for _, d := range b.Disks {
				d.Stamp()
				d.Now += int64(300 * time.Millisecond)
			}
		}
	}
	b.Disks[1].Now += int64(20 * time.Second)
	for range 10 {
		tick()
	}
	b.Transfer(func(int) { tick() })
	both := shards{b.Disks[0].Log, b.Disks[1].Log}
	all, err := history.Read(t.Context(), history.Query{Name: b.Names[1], File: b.File, Archive: both, Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	write := all.Entries[0]
	for to, want := range map[time.Time]bool{write.Time: false, write.Time.Add(time.Millisecond): true} {
		h, err := history.Read(t.Context(), history.Query{Name: b.Names[1], File: b.File, Archive: both, Period: history.Period{To: to}})
		if err != nil || slices.ContainsFunc(h.Entries, func(e history.Entry) bool { return e.Batch == write.Batch }) != want {
			t.Errorf("written at %v, and up to %v there is %+v (%v)", write.Time, to, h, err)
		}
		w, err := history.ByKey(t.Context(), follow.Scope{File: b.File, Archive: both}, b.Client(cluster.Worker, 0).Credential.Key.String(), history.Period{To: to}, 0)
		if err != nil || slices.ContainsFunc(w.Writes, func(w history.Write) bool { return w.Shard == 1 && w.Batch == write.Batch }) != want {
			t.Errorf("written at %v, and up to %v the key has %+v (%v)", write.Time, to, w, err)
		}
	}
}

func TestAWriteAfterAnOutageIsNotDatedBeforeIt(t *testing.T) {
	for _, told := range []bool{true, false} {
		l := lt.New(t, cluster.Generate(1, 3, 1, 1))
		began, before := time.Unix(0, l.Now), followtest.Stretch(l, 1, 2)
		l.Now += int64(6 * time.Second)
		called := time.Unix(0, l.Now)
		l.Append(wire.Body{Frames: []wire.Frame{l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, "x"), lt.Commit(1, "v"))}})
		l.Append(wire.Body{})
		after, want := followtest.Stretch(l, 3, 4), follow.When{Earliest: began, Latest: called}
		if told {
			followtest.Time(l, after, 2, func(uint64) wire.Handled { return wire.Handled{Seen: l.Now} })
			want = follow.When{Earliest: called}
		}
		h, err := history.Read(t.Context(), history.Query{
			Name: "x", File: l.File, Period: history.Period{From: called}, Archive: followtest.Whole{Log: l, Stretches: followtest.Source{before, after}},
		})
		if err != nil || h.Total != 2 || !h.Entries[1].Time.Equal(want.Earliest) || !h.Entries[1].Latest.Equal(want.Latest) {
			t.Errorf("want %+v, but %+v (%v)", want, h, err)
		}
	}
}

func TestAKeysHistoryReportsAForgery(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	frame := l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, "x"), lt.Commit(1, "v"))
	frame.Signature[40] ^= 1
	l.Stamp(frame)
	w, err := history.ByKey(t.Context(), follow.Scope{File: l.File, Archive: shards{l}}, l.Client(cluster.Worker, 0).Credential.Key.String(), history.Period{}, 0)
	if err != nil || w.Forged == nil || w.Forged.Batch != 3 {
		t.Errorf("%+v (%v)", w, err)
	}
}

func TestAWriteThatAHigherShardHasDecidedIsDatedByTheRunOfItsPost(t *testing.T) {
	b := followtest.NewBank(t)
	var steps []time.Time
	b.Post(func(shard int) {
		steps = append(steps, time.Unix(0, b.Disks[shard].Now).UTC())
		for range 3 {
			for _, d := range b.Disks {
				d.Stamp()
				d.Now += int64(300 * time.Millisecond)
			}
		}
	})
	decided, both := steps[3], shards{b.Disks[0].Log, b.Disks[1].Log}
	period := history.Period{From: decided, To: decided.Add(time.Millisecond)}
	h, err := history.Read(t.Context(), history.Query{Name: b.Names[0], File: b.File, Archive: both, Period: period})
	if err != nil || len(h.Entries) != 1 || h.Entries[0].Kind != "written" || !h.Entries[0].Time.Equal(decided) {
		t.Errorf("decided at %v, but %+v (%v)", decided, h, err)
	}
	w, err := history.ByKey(t.Context(), follow.Scope{File: b.File, Archive: both}, b.Client(cluster.Worker, 0).Credential.Key.String(), period, 0)
	if err != nil || len(w.Writes) != 2 || !w.Writes[0].Time.Equal(decided) || !w.Writes[1].Time.Equal(decided) {
		t.Errorf("decided at %v, but the key has %+v (%v)", decided, w, err)
	}
}
