package changes_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

func TestARoguesTransferComesWhole(t *testing.T) {
	b := newBank(t, 1)
	steps := b.transfer(false)
	steps[1], steps[2] = steps[2], steps[1] // the pin is written before its home decides
	for _, step := range steps {
		step()
	}
	clear(b.honest)
	_, commits := b.readAll()
	parts := len(commits) == 2 && !slices.ContainsFunc(commits, func(c *changes.Commit) bool { return len(c.Writes) != 1 })
	knownbug.Shows(t, "feed-splits-or-repeats-commit", parts, "one transfer comes as two commits")
}

// The worker dies once its home has decided. The reader is given all the log that there is.
func TestADeadWorkersTransferHoldsUpNoLaterCommit(t *testing.T) {
	b := newBank(t, 1)
	steps := b.transfer(false)
	steps[0]()
	steps[1]()
	for range 20 {
		b.local()
	}
	_, logs := b.replay(feed.CutID{})
	commits, err := logs.After("", "")
	// Either the source or the reader may give up first.
	waits := errors.Is(err, session.ErrUnavailable) || err != nil && strings.Contains(err.Error(), "waits for ever")
	steps[2]()
	_, all := b.readAll()
	knownbug.Shows(t, "feed-reader-waits-and-grows", waits && len(commits) < len(all)-1, "other commits are kept back until the transfer's last shard is written")
}
