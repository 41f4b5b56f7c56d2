package ledger_test

import (
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// FuzzWholeBatch gives the ledger any body that its leader, workers and witnesses could sign. A panic would stop every witness.
func FuzzWholeBatch(f *testing.F) {
	l := newLog(f)
	holder := l.Worker(1)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "held")))
	commit := holder.Frame(lt.Commit(1, "v"))
	frames := []wire.Frame{commit, l.Worker(2).Frame(lt.Acquire(1, lock.Shared, "held"))}
	silent := wire.Silent{Session: commit.Session, Renewed: 1}
	notices := []wire.Notice{l.Notice(0, silent), l.Notice(1, silent), l.Notice(2, silent)}
	f.Add(codec.Append(nil, &wire.Body{Frames: frames, Date: l.Now}))
	f.Add(codec.Append(nil, &wire.Body{Frames: frames[1:], Notices: notices, Room: l.RoomNotices(true), Settles: l.Settle(l.Ledger.Tip())}))
	unknown := func(witness uint8) bool { return int(witness) >= len(l.File.Shards[0].Witnesses) }
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var body wire.Body
		if codec.Decode(encoded, &body) != nil || len(body.Carried)+len(body.ViewChanges) > 0 ||
			slices.ContainsFunc(body.Notices, func(n wire.Notice) bool { return unknown(n.Witness) }) ||
			slices.ContainsFunc(body.Room, func(n wire.RoomNotice) bool { return unknown(n.Witness) }) ||
			body.Settles != nil && slices.ContainsFunc(body.Settles.Certificate.Signers, func(c wire.Countersignature) bool { return unknown(c.Witness) }) {
			return
		}
		l := l.For(t)
		if _, err := l.Try(body); err == nil {
			l.Undo()
		}
	})
}
