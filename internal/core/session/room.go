package session

import (
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a full shard from freeing the ids of a job that has acted elsewhere, which would then act again.

var (
	// ErrNoRoomForJob refuses such a job before it acts.
	ErrNoRoomForJob = fmt.Errorf("%w, so it starts no job that holds a Once id and may write there. Delete some records, or see `lockledger status`", ErrFull)
	// ErrFailedForRoom ends one whose shard has filled since.
	ErrFailedForRoom = fmt.Errorf("%w, so no record was written. The job may have acted elsewhere, so its Once ids are saved as failed", ErrFull)
)

// room is what a full shard has told a request, if anything.
type room uint8

const (
	warned        room = iota + 1 // it was drawn there
	failedForRoom                 // its commit was refused, and now only saves its ids as failed
)

// takesWarning reports whether Full would only warn the request. Otherwise it refuses a job, an order or a commit.
func (r *Request) takesWarning() bool {
	return r.isPin() || (r.Op.Verb == wire.Acquire || r.Op.Verb == wire.Try) && r.Records[0].Ticket == 0
}

// LacksRoom reports whether the request may write a record in a shard that was full when it asked. Any goroutine may call it after Granted.
func (r *Request) LacksRoom() bool {
	return r.room == warned && slices.ContainsFunc(r.Op.Claims, func(c wire.Claim) bool { return c.Mode == lock.Exclusive && !wire.IsOnce(c.Name) })
}

// Failure returns the writes that save the ids among claims as failed. A shard always has room for those.
func (ids *IDs) Failure(claims []wire.Claim) (writes []wire.Write) {
	memo := ids.Job.Failed()
	for i := range wire.IDs(claims) {
		writes = append(writes, wire.Write{Claim: uint16(i), Value: memo[:]})
	}
	return writes
}

// saveAsFailed follows a commit that found no room, which leaves the locks held. It reports whether it has sent another in its place.
func (s *Session) saveAsFailed(r *Request) bool {
	if r.IDs == nil || !r.IDs.Outside || r.closing != wire.Commit || !r.sent || r.room == failedForRoom {
		return false
	}
	if leg, ok := r.leg(); ok {
		leg.Failed()
	}
	r.room, r.sent, r.writes = failedForRoom, false, r.IDs.Failure(r.Op.Claims)
	s.outbox.close(r)
	return true
}
