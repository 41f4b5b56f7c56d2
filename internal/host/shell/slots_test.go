package shell

import (
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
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

func TestAKeyThatLeaksLeavesRoomBesideKeysThatAreInUse(t *testing.T) {
	s := &slots{files: 800}
	for i := range 240 {
		s.take(core.Peer{Role: cluster.Worker, Key: sig.PublicKey{byte(i % 4)}})
	}
	takeAll(s, cluster.Worker, 9)
	for _, key := range []byte{0, 4} {
		if link, verdict := s.take(core.Peer{Role: cluster.Worker, Key: sig.PublicKey{key}}); link == nil {
			t.Errorf("key %d is refused: %v", key, verdict.err())
		}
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
	before, after := &slots{files: 800}, &slots{files: 800}
	large, _ := takeAll(before, cluster.Worker, 1)
	small, _ := takeAll(before, cluster.Worker, 2)
	for range small {
		after.take(core.Peer{Role: cluster.Worker, Key: sig.PublicKey{2}})
	}
	again, _ := takeAll(after, cluster.Worker, 1)
	knownbug.Shows(t, "redial-refuses-admitted-client", len(again) < len(large), "links that fitted are refused when another key dials first")
}
