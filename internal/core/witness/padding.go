package witness

import (
	"errors"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file finds what no honest leader puts into a batch. The rules would skip it, but it would fill the archive, and keep
// the witnesses so busy that a claim would put the leader's delays down to them.

var (
	errRepeats = errors.New("it has a frame or a parcel twice, or more notices than there are witnesses")
	errSkipped = errors.New("it has frames that the rules do not take")
)

// repeats needs no ledger, so it can come before any signature is checked.
func repeats(body *wire.Body, witnesses int) bool {
	for i := 1; i < len(body.Frames); i++ {
		if body.Frames[i].Digest() == body.Frames[i-1].Digest() {
			return true
		}
	}
	origins := map[wire.Origin]bool{}
	for i := range body.Carried {
		origins[body.Carried[i].Origin()] = true
	}
	return len(origins) < len(body.Carried) || len(body.Notices) > witnesses
}

// skips reports whether the batch has frames that its leader's own ledger must have dropped. A false result is the graver charge.
func (r *replaying) skips() bool {
	return len(r.run.Frames) < len(r.Parsed.Frames) && r.run.Result.Tree.Root() == r.Header.Root
}
