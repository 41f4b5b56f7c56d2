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
	// Sessions is what that shard's next checkpoint may need for them, beside its records.
	Sessions int64 `json:"-"`
}

// Share is Data as a share of Limit.
func (f Fill) Share() float64 { return float64(f.Data) / float64(max(f.Limit, 1)) }

// Capacity is what a node's shards share, in bytes.
type Capacity struct {
	Memory int64
	Disk   int64 // what the stores have and what is free, since older log makes way
	Volume int64 // the whole disk, with what other programs have
	Shards int64
	// Segment is the size of a file of the log.
	Segment int64
}

// Fill measures the data of all shards, of which the one that asks has own.
// A disk must hold two checkpoints and a log as long as the data. Each checkpoint also has the sessions, which the allowance bounds.
func (c Capacity) Fill(own, data int64) Fill {
	b, usable := NewBudget(c.Memory, int(c.Shards)), c.usable(c.Disk)
	byDisk := usable / 4
	f := Fill{Data: data, Limit: b.Records, Of: "memory", ByMemory: b.Records, Allowance: b.Allowance}
	if byDisk < f.Limit {
		f.Limit, f.Of = byDisk, "disk"
	}
	// The least allowance counts for the whole shard, even while its witness is down. So it must not shrink when another program fills one disk.
	if most := c.forSessions(c.Volume); most < f.Allowance {
		f.Allowance = coarse(most)
	}
	f.Sessions = min(f.Allowance, c.forSessions(c.Disk))
	// The shards divide the disk by their data, and what that leaves of the limit counts for all alike.
	part := float64(own+max(byDisk-data, 0)/c.Shards+1) / float64(max(byDisk, data)+1)
	f.Disk = int64(part*float64(usable)) + (c.Disk-usable)/2/c.Shards
	return f
}

// usable leaves out the four segments that even an empty shard needs: two of log, the upcoming one, and one to spare.
func (c Capacity) usable(disk int64) int64 { return max(disk-4*c.Segment*c.Shards, disk/4) }

// forSessions is a shard's part of half the limit on data, as in memory.
func (c Capacity) forSessions(disk int64) int64 { return max(c.usable(disk)/8/c.Shards, 1) }

// coarse rounds down to three binary digits. Each change of an allowance is logged, and some file systems vary the size that they report.
func coarse(n int64) int64 {
	shift := max(bits.Len64(uint64(n))-3, 0)
	return n >> shift << shift
}
