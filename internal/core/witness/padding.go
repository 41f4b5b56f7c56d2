package witness

import (
	"errors"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds what no honest leader puts into a batch. The rules would skip it, but it would fill the archive, and keep
// the witnesses so busy that a claim would put the leader's delays down to them.

var (
	errRepeats = errors.New("it has a frame, a parcel or a witness's notice twice")
	errStale   = errors.New("it has a certificate or notices of room that change nothing")
	errSkipped = errors.New("it has frames that the rules do not take")
)

// repeats needs no ledger, so it can come before any signature is checked.
func repeats(body *wire.Body) bool {
	for i := 1; i < len(body.Frames); i++ {
		if body.Frames[i].Digest() == body.Frames[i-1].Digest() {
			return true
		}
	}
	return twice(body.Carried, (*wire.Carried).Origin) ||
		twice(body.Notices, func(n *wire.Notice) uint8 { return n.Witness }) ||
		twice(body.Room, func(n *wire.RoomNotice) uint8 { return n.Witness })
}

// twice reports whether two items have the same name.
func twice[T any, N comparable](items []T, name func(*T) N) bool {
	names := map[N]bool{}
	for i := range items {
		names[name(&items[i])] = true
	}
	return len(names) < len(items)
}

// stale reports whether the tip's child has statements that its leader's own ledger must have found useless.
func (w *Witness) stale(body *wire.Body) bool {
	return body.Settles != nil && body.Settles.Position.Index <= w.Ledger.Settled().Index || len(body.Room) > 0 && !w.Ledger.Heeds(body.Room)
}

// skips reports whether the batch has frames that its leader's own ledger must have dropped. A false result is the graver charge.
func (r *replaying) skips() bool {
	return len(r.run.Frames) < len(r.Parsed.Frames) && r.run.Result.Tree.Root() == r.Header.Root
}
