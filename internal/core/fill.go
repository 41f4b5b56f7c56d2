package core

// Fill compares the data of all a node's shards with what the node should hold, in bytes.
type Fill struct {
	Data  int64  `json:"data"`
	Limit int64  `json:"limit"`
	Of    string `json:"of"` // what sets the limit: memory or disk
	// ByMemory is what the limit would be on any disk, or zero for none.
	ByMemory int64 `json:"-"`
	// Allowance is the memory that one shard may take beside its records, or zero for any.
	Allowance int64 `json:"allowance"`
}

// Share is Data as a share of Limit.
func (f Fill) Share() float64 { return float64(f.Data) / float64(max(f.Limit, 1)) }
