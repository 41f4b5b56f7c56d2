package coordinator

import "time"

// A batch costs each witness a sync and several signatures, however little it has. So shards that have
// the same witnesses divide one pace among them. See journal/thin-shards.md.

// Together they cut this many batches in a round, or one each if they are more.
const sharedPerRound = 8

// sharedDue is when the shard's part of that pace allows a batch of so many bytes. A large one gains little by
// waiting. Nor does a long path cost the witnesses anything, so only a queue stretches the gap beyond one sync for each shard.
func (t *term) sharedDue(bytes int) time.Duration {
	if t.sharing == 1 || bytes >= batchBytes/4 {
		return 0
	}
	round := t.pacer.Round()
	part := round * time.Duration(min(t.sharing, sharedPerRound)) / sharedPerRound
	return t.pacer.Last() + min(part, time.Duration(t.sharing)*batchGap+round-t.pacer.Path(), idleEvery)
}
