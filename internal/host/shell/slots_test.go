package shell

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// takeAll opens idle links of a key until one is refused.
func takeAll(s *slots, role cluster.Role, key byte) (links []*slot, verdict answer) {
	for {
		link, verdict := s.take(core.Peer{Role: role, Key: sig.PublicKey{key}})
		if link == nil {
			return links, verdict
		}
		links = append(links, link)
	}
}

func TestEachKeyLeavesAnEighthOfTheFreeFiles(t *testing.T) {
	s := &slots{files: 800}
	first, verdict := takeAll(s, cluster.Worker, 1)
	if len(first) != 700 || verdict != crowded {
		t.Fatalf("one key gets %d of 800, and then %v", len(first), verdict.err())
	}
	second, _ := takeAll(s, cluster.Worker, 2)
	again, _ := takeAll(s, cluster.Worker, 1)
	third, _ := takeAll(s, cluster.Reader, 3)
	if len(second) != 88 || len(again) != 0 || len(third) != 11 {
		t.Errorf("a second key gets %d, the first then %d, and a third %d", len(second), len(again), len(third))
	}
	for _, link := range first {
		s.give(link)
	}
	if s.used != len(second)+len(third) || len(s.byKey) != 2 {
		t.Errorf("%d links of %d keys are left", s.used, len(s.byKey))
	}
}

func TestLinksTakeOnlyTheirShareOfTheMemoryThatIsLeft(t *testing.T) {
	s, records := &slots{files: 1 << 20, staff: 2}, 0
	s.memory = func() (used, limit int64) { return int64(records+s.used) * perLink, 1000 * perLink }
	links, verdict := takeAll(s, cluster.Worker, 1)
	if len(links) != 219 || verdict != noMemory { // seven eighths of 250
		t.Fatalf("%d links are admitted, and then %v", len(links), verdict.err())
	}
	for key := range byte(5) {
		more, _ := takeAll(s, cluster.Worker, 2+key)
		links = append(links, more...)
	}
	if len(links) != 2*1000/linksShare {
		t.Fatalf("all keys together get %d links", len(links))
	}
	for _, link := range links {
		s.give(link)
	}
	records = 700
	if links, _ = takeAll(s, cluster.Worker, 1); len(links) != 200 {
		t.Errorf("%d links are admitted to a node that has room for 200", len(links))
	}
	for _, link := range links {
		s.give(link)
	}
	records = 2000
	if links, _ = takeAll(s, cluster.Worker, 1); len(links) != 1000/linksShare+1 {
		t.Errorf("%d links are admitted to a node that something else has filled", len(links))
	}
	if other, _ := takeAll(s, cluster.Operator, 2); len(other) <= s.staff {
		t.Errorf("another key gets %d", len(other))
	}
}

func TestTheSameLinksFitInAnyOrder(t *testing.T) {
	withRecords := func(records int) func() *slots {
		return func() *slots {
			s := &slots{files: 1 << 20}
			s.memory = func() (used, limit int64) { return int64(records+s.used) * perLink, 1000 * perLink }
			return s
		}
	}
	for name, node := range map[string]func() *slots{
		"files": func() *slots { return &slots{files: 800} }, "links' memory": withRecords(0), "nearly full": withRecords(700), "full": withRecords(2000),
	} {
		var admitted []*slot
		for before, key := node(), byte(0); key < 5; key++ {
			links, _ := takeAll(before, cluster.Worker, key)
			admitted = append(admitted, links...)
		}
		slices.Reverse(admitted)
		random := rand.New(rand.NewPCG(1, 2))
		for order := range 20 {
			after := node()
			for i, link := range admitted {
				if again, verdict := after.take(core.Peer{Role: cluster.Worker, Key: link.key}); again == nil {
					t.Fatalf("%s, order %d: link %d of %d is refused: %v", name, order, i+1, len(admitted), verdict.err())
				}
			}
			random.Shuffle(len(admitted), func(i, j int) { admitted[i], admitted[j] = admitted[j], admitted[i] })
		}
	}
}
