package vectors

import (
	"encoding/binary"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func overtakings() []piece {
	// The write is called now, sent after 10 ms and answered after 100.
	const ms = int64(1e6)
	of := func(it wire.Item, edits ...func(*evidence.Overtaking)) *evidence.Overtaking {
		e := evidence.Overtaking{Receipt: show(partOf(it)), Trip: evidence.Trip{Called: now, Sent: now + 10*ms, Answered: now + 100*ms}, Count: 3}
		e.Receipt.Content, e.Receipt.Wrote = wire.Content{Name: []byte(record)}, wire.Content{}
		e = with(e, edits...)
		b := encode(&e)
		e.Signature = worker.Key.Sign(digest("overtaking", id, b[:len(b)-64]))
		return &e
	}
	after := func(it wire.Item, latest int64) wire.Item {
		it.After.LatestSend, it.Predecessor.After.LatestSend = now+max(latest, 10*ms), now+latest
		if it.Kind.Grants() {
			rechain(&it)
		}
		return it
	}
	behind := func(it wire.Item, latest int64, edits ...func(*evidence.Overtaking)) *evidence.Overtaking {
		return of(after(it, latest), edits...)
	}
	entered := func(it wire.Item, before, own int64) *evidence.Overtaking {
		return of(with(after(it, before), func(it *wire.Item) { it.After.LatestSend = now + own }))
	}
	shows := func(name string, e *evidence.Overtaking, magnitude, exact byte) piece {
		h, key := &e.Receipt.Header, worker.Key.Public()
		v := accuse(evidence.KindOvertaking, evidence.Accusation{Charge: evidence.OvertakenWrite, Shard: h.Shard, Epoch: h.Epoch}, h, record,
			append(binary.BigEndian.AppendUint64(key[:], uint64(now/1e9)), magnitude, exact)...)
		v.Signers = []string{key.String()}
		return piece{name, "main", evidence.Encode(x.File, e), v, ""}
	}
	queued := wire.Item{Entry: with(taken.Entry, func(e *wire.Entry) { e.Kind = lock.Queued })}
	afterwards := func(edit func(*evidence.Overtaking)) *evidence.Overtaking {
		return new(with(*behind(taken, 40*ms), edit))
	}
	return []piece{
		shows("a write that waits", behind(queued, 40*ms), 6, 1),
		shows("a free lock", behind(taken, 40*ms), 6, 1),
		shows("an Apply, passed before it was sent", behind(applied, 5*ms), 3, 1),
		shows("hidden by its own send time", behind(queued, 5*ms), 4, 0),
		shows("hidden by a postdated request", behind(taken, 60_000*ms), 7, 0),
		fails("hidden by a stale log", entered(taken, -2000*ms, -2000*ms), "no-cheat"),
		shows("behind a later peek", entered(applied, -ms, 40*ms), 6, 1),
		shows("behind a peek from before it was sent", entered(applied, -ms, 10*ms+wire.BehindPeek), 4, 0),
		shows("a free lock, passed before it was sent", entered(taken, 5*ms, 10*ms), 3, 1),
		shows("a garbled signature on the header", behind(taken, 40*ms, func(e *evidence.Overtaking) { e.Receipt.Header.Signature[0]++ }), 6, 1),
		fails("no later request", behind(taken, -ms), "no-cheat"),
		fails("a read", behind(with(queued, func(it *wire.Item) { it.Mode = lock.Shared }), 40*ms), "no-cheat"),
		fails("a grant after waiting", behind(waited, 40*ms), "no-cheat"),
		fails("an altered entry", behind(queued, 40*ms, func(e *evidence.Overtaking) { e.Receipt.After.LatestSend++ }), "unsigned"),
		fails("too few signers", behind(taken, 40*ms, func(e *evidence.Overtaking) { e.Receipt.Certificate = certify(e.Receipt.Header, epoch, 0, 2) }), "unsigned"),
		fails("an altered count", afterwards(func(e *evidence.Overtaking) { e.Count++ }), "unsigned"),
		fails("signed by another worker", afterwards(func(e *evidence.Overtaking) { e.Sign(x.Client(cluster.Worker, 1)) }), "unsigned"),
		fails("answered before it was sent", behind(taken, 40*ms, func(e *evidence.Overtaking) { e.Answered = now }), "malformed"),
		fails("a count of zero", behind(taken, 40*ms, func(e *evidence.Overtaking) { e.Count = 0 }), "malformed"),
	}
}
