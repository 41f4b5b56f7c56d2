package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// told is what verify prints of an entry that two witnesses have seen, one by a clock that is two hours slow.
func told(s wire.Shown) string {
	var out strings.Builder
	was := stdout
	stdout = &checkedWriter{to: &out}
	defer func() { stdout = was }()

	f := &cluster.File{Shards: []cluster.Shard{{Witnesses: []cluster.Node{{Name: "oslo"}, {Name: "rome"}, {Name: "bern"}}}}}
	right := time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC)
	s.Certificate.Signers = []wire.Countersignature{{Witness: 0, Seen: right.UnixNano()}, {Witness: 1, Seen: right.Add(-2 * time.Hour).UnixNano()}}
	printEntries([]provenEntry{describeShown(f, &s)})
	return out.String()
}

func TestOneSlowClockDoesNotDateAProof(t *testing.T) {
	if out, want := told(wire.Shown{}), "between 2027-01-05 07:00:00.000 UTC and 2027-01-05 09:00:00.000 UTC"; !strings.Contains(out, want) {
		t.Errorf("verify does not say %q:\n%s", want, out)
	}
}

func TestALaterBatchDoesNotDateAProof(t *testing.T) {
	for name, place := range map[string]wire.Place{"its own batch": {}, "a hop": {Later: make([]wire.Hop, 1)}, "a later epoch": {Certificate: wire.Certificate{Epoch: 2}}} {
		out := told(wire.Shown{Place: place})
		if dated := name == "its own batch"; strings.Contains(out, "Stamped by") != dated || strings.Contains(out, "much earlier") == dated {
			t.Errorf("with %s, verify says:\n%s", name, out)
		}
	}
}
