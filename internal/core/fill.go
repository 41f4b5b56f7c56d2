package core

import "math/bits"

// Fill compares the data of all a node's shards with what the node should hold, in bytes.
type Fill struct {
	Data  int64  `json:"data"`
	Limit int64  `json:"limit"`
	Of    string `json:"of"` // what sets the limit: memory or disk
	// ByMemory is what the limit would be on any disk, or zero for none.
	ByMemory int64 `json:"-"`
	// Allowance is the memory that one shard may take beside its records, or zero for any.
	Allowance int64 `json:"allowance"`
	// Disk is what the shard that asks has for its last checkpoint, its next and the log between, or zero for any.
	Disk int64 `json:"-"`
}

// Share is Data as a share of Limit.
func (f Fill) Share() float64 { return float64(f.Data) / float64(max(f.Limit, 1)) }

// Capacity is what a node's shards share, in bytes.
type Capacity struct {
	Memory int64
	Disk   int64 // what the stores have and what is free, since older log makes way
	Shards int
	// Segment is the size of a file of the log.
	Segment int64
}

// Fill measures the data of all shards, of which the one that asks has own.
// A disk must hold two checkpoints and a log as long as the data. Each checkpoint also has the sessions, which the allowance bounds.
func (c Capacity) Fill(own, data int64) Fill {
	// Even an empty shard needs four segments: two of log, the upcoming one, and one to spare.
	b, shards := NewBudget(c.Memory, c.Shards), int64(c.Shards)
	usable := max(c.Disk-4*c.Segment*shards, c.Disk/4)
	byDisk := usable / 4
	f := Fill{Data: data, Limit: b.Records, Of: "memory", ByMemory: b.Records, Allowance: b.Allowance}
	if byDisk < f.Limit {
		f.Limit, f.Of, f.Allowance = byDisk, "disk", min(f.Allowance, coarse(max(byDisk/2/shards, c.Segment/8)))
	}
	// The shards divide the disk by their data, and what that leaves of the limit counts for all alike.
	part := float64(own+max(byDisk-data, 0)/shards+1) / float64(max(byDisk, data)+1)
	f.Disk = int64(part*float64(usable)) + (c.Disk-usable)/2/shards
	return f
}

// coarse rounds down to three binary digits. Each change of an allowance is logged, and other programs change a disk's room all the time.
func coarse(n int64) int64 {
	shift := max(bits.Len64(uint64(n))-3, 0)
	return n >> shift << shift
}
