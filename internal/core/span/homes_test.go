package span

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// begin starts a job on records whose first letters say their shards.
func begin(h *Homes, names ...string) Plan {
	var claims []wire.Claim
	for _, name := range names {
		claims = append(claims, wire.Claim{Name: []byte(name)})
	}
	return h.Begin(func(name []byte) uint16 { return uint16(name[0] - 'a') }, claims, make([]wire.Change, len(names)))
}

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
	if p := begin(&h, "b-fees"); !p.Posts || p.Home != 1 {
		t.Fatalf("after a wait: %+v", p)
	}
	begin(&h, "c-fees")
	if p := begin(&h, "c-fees"); !p.Posts || p.Home != 2 {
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
			if n > followedNames && (!p.Posts || p.Home != uint16(fees[0]-'a')) {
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

func TestAJobGivesWayOnlySoOften(t *testing.T) {
	p, attempts := Plan{Posts: true}, 1
	for p.Again(ErrGaveWay) && p.Posts {
		attempts++
	}
	if attempts != mostWaysGiven || p.Again(ErrGaveWay) {
		t.Fatalf("it posts %d times", attempts)
	}
}
