package span

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// shardOf goes by a name's first letter.
func shardOf(name []byte) uint16 {
	return uint16(bytes.TrimPrefix(name, []byte(wire.OncePrefix))[0] - 'a')
}

func applyTo(names ...string) *session.Request {
	r := &session.Request{Job: new(session.Job)}
	for _, name := range names {
		change := wire.Change{Action: wire.Add, Floor: math.MinInt64}
		if wire.IsOnce([]byte(name)) {
			change = wire.Change{Action: wire.Spend}
		}
		r.Op.Claims, r.Job.Plan.Changes = append(r.Op.Claims, wire.Claim{Name: []byte(name)}), append(r.Job.Plan.Changes, change)
	}
	return r
}

func begin(h *Homes, names ...string) Plan { return h.Begin(shardOf, applyTo(names...)) }

func TestOnlyARecordThatIsBusyBecomesTheHome(t *testing.T) {
	var h Homes
	for range 3 {
		p := begin(&h, "b-fees")
		if p.End(nil); p.Posts {
			t.Fatal("a job posts, though none has met another")
		}
	}
	waits := begin(&h, "b-fees")
	waits.End([]*Request{{legs: []*leg{{shard: 0}, {shard: 1, waited: true}}}})
	if p := begin(&h, "b-fees"); !p.Posts {
		t.Fatalf("after a wait: %+v", p)
	}
	begin(&h, "c-fees")
	if p := begin(&h, "c-fees"); !p.Posts {
		t.Fatalf("beside another job: %+v", p)
	}
}

func TestTheMostUsedOfTheBusyRecordsIsTheHomeAndIsForgottenInTime(t *testing.T) {
	var h Homes
	for _, fees := range []string{"c-fees", "b-fees"} {
		first := begin(&h, fees)
		for n := range 4 * followedNames {
			warm := begin(&h, "a-warm", fees)
			p := begin(&h, fmt.Sprint("a-", n), "a-warm", fees)
			for i := range 4 {
				cold := begin(&h, fmt.Sprint("a-", i, "-", n), fees)
				cold.End(nil)
			}
			if n > followedNames && !p.Posts {
				t.Fatalf("job %d: %+v", n, p)
			}
			warm.End(nil)
			p.End(nil)
		}
		first.End(nil)
	}
	if p := begin(&h, "c-fees"); p.Posts {
		t.Fatal("a record that is no longer used is still taken for busy")
	}
}

func TestAJobWithBusyRecordsInTwoShardsLocksInOrder(t *testing.T) {
	var h Homes
	for n := range 3 {
		if p := begin(&h, "a-fees", "b-tax"); p.Posts {
			t.Fatalf("job %d: %+v", n, p)
		}
	}
}

func TestAJobWhoseBusyRecordIsNotInItsHighestShardLocksInOrder(t *testing.T) {
	var h Homes
	for n := range 3 {
		if p := begin(&h, "a-fees", fmt.Sprint("b-", n)); p.Posts {
			t.Fatalf("job %d: %+v", n, p)
		}
	}
	if p := begin(&h, wire.OncePrefix+"b", "a-fees"); p.Posts {
		t.Fatal("it posts to its id's shard")
	}
}

func TestTheLastShardsTagMakesAFirstCallPost(t *testing.T) {
	if p := begin(new(Homes), "a", "b"+cluster.LastShardTag); !p.Posts {
		t.Errorf("in its highest shard: %+v", p)
	}
	if p := begin(new(Homes), "b"+cluster.LastShardTag, "c"); p.Posts {
		t.Errorf("in a cluster so large that the tag chooses another: %+v", p)
	}
}

func TestOnlyAJobThatAPostCanEndMayPost(t *testing.T) {
	const id = wire.OncePrefix
	with := func(r *session.Request, k wire.Change, trail *session.Trail) *session.Request {
		r.Job.Plan.Changes[len(r.Op.Claims)-1], r.Trail = k, trail
		return r
	}
	put := func(bytes int) wire.Change { return wire.Change{Action: wire.Put, Value: make([]byte, bytes)} }
	for name, c := range map[string]struct {
		apply *session.Request
		may   bool
	}{
		"ids at home":                {applyTo(id+"c1", id+"c2", "a", "c"), true},
		"ids in two pins":            {applyTo(id+"a", id+"b", "a", "c"), true},
		"ids at home and in a pin":   {applyTo(id+"a", id+"c", "a", "c"), false},
		"a value that needs no room": {with(applyTo("c", "a"), put(wire.FreeGrowth), nil), true},
		"one that may":               {with(applyTo("c", "a"), put(wire.FreeGrowth+1), nil), false},
		"a delete":                   {with(applyTo("a", "c"), wire.Change{Action: wire.Delete}, nil), true},
		"one behind an agent":        {with(applyTo("a", "c"), wire.Change{Action: wire.Delete}, new(session.Trail)), false},
	} {
		if last, may := MayPost(shardOf, c.apply); may != c.may || may && last != 2 {
			t.Errorf("%s: it may post: %v, to shard %d", name, may, last)
		}
	}
}
