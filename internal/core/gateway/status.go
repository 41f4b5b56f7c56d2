package gateway

import (
	"encoding/json"

	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Counts are totals since the gateway started.
type Counts struct {
	Frames     uint64 `json:"frames"`
	Bundles    uint64 `json:"bundles"`
	Deliveries uint64 `json:"deliveries"`
	Skipped    uint64 `json:"skipped"`  // frames that the log did not take
	Expelled   uint64 `json:"expelled"` // workers that were hung up on
}

// Status is what a gateway says about itself in one shard.
type Status struct {
	Shard   uint16 `json:"shard"`
	Version string `json:"version,omitempty"`
	// Problem says why it cannot carry frames now. It is empty if it can.
	Problem string `json:"problem,omitempty"`
	Workers int    `json:"workers"` // sessions that it carries
	Links   int    `json:"links"`   // theirs, and spare ones
	Queued  int    `json:"queued"`  // frames that wait for a bundle
	Batch   uint64 `json:"batch"`   // the last that has answered it
	Counts
}

// Status runs in the core's turn.
func (g *Gateway) Status() Status {
	s := Status{
		Shard: g.uplink.Shard, Workers: len(g.bySession), Links: len(g.workers), Queued: g.bundles.queued.frames,
		Batch: g.uplink.Certified().Index, Counts: g.counts, Version: build.Version,
	}
	switch {
	case g.barred:
		s.Problem = "it has been evicted, or its key revoked"
	case g.uplink.Expired():
		s.Problem = "its credential has expired"
	case !g.uplink.InTouch():
		s.Problem = "most witnesses do not answer it"
	case !g.serves() || g.uplink.Stalled():
		s.Problem = "the shard has not certified its last frame"
	}
	return s
}

func (g *Gateway) answerQuery(w *worker) {
	text, err := json.Marshal(g.Status())
	if err != nil {
		panic(err)
	}
	g.env.Send(w.Peer, &wire.Response{JSON: text})
}
