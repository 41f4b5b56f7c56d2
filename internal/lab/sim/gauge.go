package sim

import (
	"cmp"
	"math"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

// LimitDisk gives each shard a disk of so many bytes, and the node a real one's gauge. The node must then never run out of room.
func (n *Node) LimitDisk(bytes int64) {
	n.diskBytes = bytes
	for _, d := range n.disks {
		d.SetCapacity(bytes)
	}
}

func (n *Node) gauge(footprint int64) core.Fill {
	if n.diskBytes != 0 {
		return core.Capacity{Memory: 64 << 30, Disk: n.diskBytes, Volume: n.diskBytes, Shards: 1, Segment: n.w.Store.SegmentBytes}.Fill(footprint, footprint)
	}
	fill := core.Fill{Data: footprint, Limit: cmp.Or(n.Capacity, math.MaxInt64), Of: "memory", ByMemory: n.Capacity, Allowance: n.Allowance}
	if n.SmallDisk {
		fill.Of, fill.ByMemory = "disk", 0
	}
	return fill
}

// ratedStore holds a node's checkpoints to its SaveRate.
type ratedStore struct {
	core.Store
	node *Node
}

func (s ratedStore) NewCheckpoint(index uint64) (core.CheckpointWriter, error) {
	w, err := s.Store.NewCheckpoint(index)
	return ratedWriter{w, s.node}, err
}

// DropSupplements would hide a bug in writing them.
func (s ratedStore) DropSupplements() error {
	s.node.w.Failf("%s cannot load its own checkpoint with its supplements", s.node)
	return s.Store.DropSupplements()
}

type ratedWriter struct {
	core.CheckpointWriter
	node *Node
}

func (w ratedWriter) Write(chunk []byte) error {
	if rate := w.node.SaveRate; rate != 0 {
		w.node.saveTime += time.Duration(len(chunk)) * time.Second / time.Duration(rate)
	}
	return w.CheckpointWriter.Write(chunk)
}
