package changelog

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A delete takes a few bytes of log, so such batches can come faster than any disk takes their old values.
func TestAMassDeleteLeavesNoGap(t *testing.T) {
	w, old := start(), make([]byte, wire.MaxValue)
	w.ask(wire.FetchChanges{})
	for range 8 {
		step := feed.Step{Number: 1}
		for n := range wire.MaxRecords {
			step.Writes.Add(feed.Write{Name: []byte{byte(w.certified.Batch), byte(n)}, Old: old})
		}
		w.Add(&feed.Batch{Mark: feed.Mark{Batch: w.certified.Batch + 1}, Steps: []feed.Step{step}}, true)
	}
	w.run()
	lacks := func(batch uint64) bool { return w.ask(after(batch)).Lack == wire.NotKept }
	knownbug.Shows(t, "mass-delete-gaps-the-feed", slices.ContainsFunc([]uint64{0, 1, 2, 3, 4, 5, 6, 7}, lacks), "the changes of one of eight deletes are not kept")
}
