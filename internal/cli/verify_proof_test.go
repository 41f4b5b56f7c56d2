package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestOneSlowClockDoesNotDateAProof(t *testing.T) {
	var out strings.Builder
	was := stdout
	stdout = &checkedWriter{to: &out}
	defer func() { stdout = was }()

	f := &cluster.File{Shards: []cluster.Shard{{Witnesses: []cluster.Node{{Name: "oslo"}, {Name: "rome"}, {Name: "bern"}}}}}
	right := time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC)
	var s wire.Shown
	s.Certificate.Signers = []wire.Countersignature{{Witness: 0, Seen: right.UnixNano()}, {Witness: 1, Seen: right.Add(-2 * time.Hour).UnixNano()}}
	printEntries([]provenEntry{describeShown(f, &s)})
	if want := "between 2027-01-05 07:00:00.000 UTC and 2027-01-05 09:00:00.000 UTC"; !strings.Contains(out.String(), want) {
		t.Errorf("verify does not say %q:\n%s", want, &out)
	}
}
