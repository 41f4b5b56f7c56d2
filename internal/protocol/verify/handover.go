package verify

import (
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ErrHandOver refuses a hand-over.
var ErrHandOver = errors.New("the hand-over is false")

// HandOver checks that the witnesses whom the caller trusts in a shard have certified their stop, and returns the file
// that follows. The owner's signature alone would not do, since the owner also signs orders that never take effect.
func HandOver(trusted *cluster.File, shard uint16, h *wire.HandOver) (*cluster.File, error) {
	next, err := handOver(trusted, shard, h)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrHandOver, err)
	}
	next.Limits, next.Hasty = trusted.Limits, trusted.Hasty
	if trusted.Newest().Includes(next) {
		return trusted.OfSet(next.Set()), nil // which still knows the later files
	}
	return next, nil
}

// Skips reports whether a hand-over claims to lead from before the trusted file to after it. Only a shard other than the first can do that.
func Skips(trusted *cluster.File, shard uint16, h *wire.HandOver) bool {
	order, _ := wire.StopFor(h.ViewChanges)
	for f := range trusted.Line {
		if f.Set() == h.Header.Epoch.Set() {
			return shard != 0 && f != trusted
		} else if f.Digest() == order {
			break
		}
	}
	return false
}

// MaySkip reports whether a client may follow a true hand-over that Skips its file, and leads to next. The keys that certified
// it may have been removed because they had leaked. So a witness must have sent it, or another shard have led the client to next.
func MaySkip(client *cluster.Member, trusted, next *cluster.File, sender cluster.Role) bool {
	return next.Set() > trusted.Set() && next.Includes(trusted) && (sender == cluster.Witness || client.Newest().File.Includes(next))
}

func handOver(trusted *cluster.File, shard uint16, h *wire.HandOver) (*cluster.File, error) {
	order, stops := wire.StopFor(h.ViewChanges)
	switch set := trusted.Set(); {
	case h.Header.Shard != shard || h.Header.Epoch.Set() != set || h.Certificate.Epoch.Set() != set:
		return nil, errors.New("it ends another set or shard")
	case !stops || h.Body().Hash() != h.Header.Body:
		return nil, errors.New("its batch is no stop")
	}
	// Witnesses have checked the view changes before they countersigned them.
	if err := Certificate(trusted, shard, h.Header.Position(trusted.ID), &h.Certificate); err != nil {
		return nil, err
	}
	next, err := cluster.Parse(h.File)
	switch {
	case err != nil:
		return nil, err
	case next.Digest() != order || next.Set() <= trusted.Set() || !next.Includes(trusted):
		return nil, errors.New("its file is not an order that the stop names")
	case shard == 0:
		return next, next.Succeeds(trusted)
	}
	return next, nil
}
