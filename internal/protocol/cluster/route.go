package cluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// LastShardTag is an ordinary tag, whose hash happens to choose the last of any number of shards up to 22.
const LastShardTag = "{last-8452112}"

// ShardOf returns the shard that keeps the named record. Only the text inside
// a name's first {braces}, if there is any, decides.
func (f *File) ShardOf(name []byte) uint16 {
	if len(f.Shards) == 1 {
		return 0
	}
	return f.ShardAt(Route(name))
}

// ShardAt is ShardOf for a name of which only the Route is known.
func (f *File) ShardAt(route uint64) uint16 { return uint16(route % uint64(len(f.Shards))) }

// Route is all of a name that chooses its shard, however many there are.
func Route(name []byte) uint64 {
	sum := sha256.Sum256(routed(name))
	return binary.BigEndian.Uint64(sum[:])
}

// RouteGiven is Route for a caller that has the SHA-256 of the whole name.
func RouteGiven(name []byte, sum *[sha256.Size]byte) uint64 {
	if len(routed(name)) < len(name) {
		return Route(name)
	}
	return binary.BigEndian.Uint64(sum[:])
}

func routed(name []byte) []byte {
	if _, rest, ok := bytes.Cut(name, []byte("{")); ok {
		if tag, _, ok := bytes.Cut(rest, []byte("}")); ok && len(tag) > 0 {
			return tag
		}
	}
	return name
}

// ProbePrefix starts the name of every probe.
const ProbePrefix = "lockledger/ready/"

// Probes names one record in each shard, to lock as a test that the shard serves.
func (f *File) Probes() map[uint16]string {
	names := make(map[uint16]string)
	for i := 0; len(names) < len(f.Shards); i++ {
		name := fmt.Sprint(ProbePrefix, i)
		names[f.ShardOf([]byte(name))] = name
	}
	return names
}

// ProbeWithin is a shard's probe for a key, which it may lock if it may lock anything there.
// The refusal of any other name would not show that the shard is frozen.
func (f *File) ProbeWithin(shard uint16, r Rights) string {
	probe := f.Probes()[shard]
	if r.Reads([]byte(probe)) {
		return probe
	}
	for _, prefix := range slices.Concat(r.Prefixes()) {
		for i, last := 0, uint64(0); ; i++ {
			name := fmt.Appendf(nil, "%s%d.%s", prefix, i, probe)
			route := Route(name)
			if f.ShardAt(route) == shard {
				return string(name)
			} else if route == last {
				break // the prefix alone chooses the shard
			}
			last = route
		}
	}
	return probe
}

// FirstLister is the witness that clients ask for a shard's names while it answers, so that only one keeps an index.
func (f *File) FirstLister(shard uint16) int { return int(shard) % len(f.Shards[shard].Witnesses) }
