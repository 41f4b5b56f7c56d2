package shell

import (
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A witness answers each question for changes or log, whether or not its last answer has left.
func TestRepliesThatNobodyReadsStayWithinTheMemory(t *testing.T) {
	n := newNetwork(t)
	w := n.start(n.Witness(0))
	const limit = 128 << 20
	w.shell.KeepTo(core.NewBudget(limit, 1), 1)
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
	other := n.dial(n.Client(cluster.Reader, 1), core.Witness(0))
	if err := other.Send(&wire.FetchChanges{}); err != nil {
		t.Fatal(err)
	}
	honest := next(t, w.got).from
	page, waiting := &wire.Changes{Page: make([]byte, core.ChangesPerPage)}, make(chan int, 1)
	w.loop.Do(func() {
		bytes := 0
		for _, reader := range readers {
			for range 60 {
				w.env.Send(reader, page)
			}
		}
		w.env.Send(honest, page)
		for _, reader := range readers {
			k := w.loop.linkTo(reader)
			if k.mu.Lock(); k.ctx.Err() == nil {
				bytes += k.queue.bytes + k.bulk.bytes
			}
			k.mu.Unlock()
		}
		waiting <- bytes
	})
	if bytes := next(t, waiting); bytes > limit/4 {
		t.Errorf("%d MiB wait for one key's links", bytes>>20)
	}
	if _, err := other.Receive(t.Context()); err != nil {
		t.Errorf("another key's reader: %v", err)
	}
	w.shell.Close()
	if u := &w.shell.unsent[pages]; u.bytes != 0 || len(u.byLink) != 0 {
		t.Errorf("%d bytes of %d links still count", u.bytes, len(u.byLink))
	}
}
