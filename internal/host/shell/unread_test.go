package shell

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A witness answers each question for changes or log, whether or not its last answer has left.
func TestRepliesThatNobodyReadsStayWithinTheMemory(t *testing.T) {
	n := newNetwork(t)
	w := n.start(n.Witness(0))
	const limit = 128 << 20
	w.shell.Memory = func() (_, _ int64) { return 0, limit }
	if err := w.shell.serve(n.ports[n.File.Shards[0].Witnesses[0].Name]); err != nil {
		t.Fatal(err)
	}
	var readers []core.Peer
	for range 4 {
		if err := n.dial(n.Client(cluster.Reader, 0), core.Witness(0)).Send(&wire.FetchChanges{}); err != nil {
			t.Fatal(err)
		}
		readers = append(readers, next(t, w.got).from)
	}
	page, waiting := &wire.Changes{Page: make([]byte, core.ChangesPerPage)}, make(chan int, 1)
	w.loop.Do(func() {
		bytes := 0
		for _, reader := range readers {
			for range 60 {
				w.env.Send(reader, page)
			}
			k := w.loop.linkTo(reader)
			k.mu.Lock()
			bytes += k.queue.bytes + k.bulk.bytes
			k.mu.Unlock()
		}
		waiting <- bytes
	})
	knownbug.Shows(t, "unread-pages-pass-memory", next(t, waiting) > limit, "more than the node's memory waits for one key's links")
}
