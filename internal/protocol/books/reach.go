package books

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file decides whether an answer is complete, for every way of asking.

// Reach says how much of the log an answer has seen.
type Reach struct {
	Shard uint16
	// Mark is the last batch that was read. No write after it is dated before Time.
	Mark feed.Mark
	Time int64
	// Gaps are the times in the period for which there is no log. One at the log's start has no Earliest.
	// For a job, the first also stands for all that are before its last use.
	Gaps []When
	// Current is set if the log was read up to the time of the question, whatever Time says.
	Current bool
	// Stopped is set for an archive that nobody adds to, when no witness is asked. A keeper never sends it.
	Stopped bool
}

// Code implements codec.Format.
func (r *Reach) Code(c *codec.Coder) {
	codec.U16(c, &r.Shard)
	r.Mark.Code(c)
	codec.U64(c, &r.Time)
	codec.List(c, &r.Gaps, (*When).Code)
	c.Bool(&r.Current)
}

// Shortfall is the log that an answer needs and has not seen.
type Shortfall struct {
	Gaps []When
	// Behind is set if the period goes on after the Time of the reach.
	Behind bool
}

// Covers reports whether no write of a period can be missing from its answer.
// A period without a start begins with the log. One without an end ends at the time of the question, or with an archive that has stopped.
func (r *Reach) Covers(p Period) (lacks Shortfall, whole bool) {
	if lacks.Gaps = r.Gaps; len(r.Gaps) > 0 && r.Gaps[0].Earliest == 0 && p.From == 0 {
		lacks.Gaps = r.Gaps[1:]
	}
	endsWithLog := r.Stopped && p.To == 0 && r.Time > p.From
	lacks.Behind = !r.Current && !p.EndsBy(r.Time) && !endsWithLog
	return lacks, len(lacks.Gaps) == 0 && !lacks.Behind
}

// CoversJobs is Covers for the uses of an id. The last must be known to be the last, since a forgotten id can be used again.
// That there is none takes the log from the beginning of time.
func (r *Reach) CoversJobs(found []Job) (lacks Shortfall, whole bool) {
	if len(found) == 0 {
		return r.Covers(Period{From: 1})
	}
	return r.Covers(Period{})
}
