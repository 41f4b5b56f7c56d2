// Package followtest turns the signed logs of ledgertest into what a follower reads.
package followtest

import (
	"context"
	"io"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Stretch returns the batches from first to last, certified.
func Stretch(l *ledgertest.Log, first, last int) *follow.Stretch {
	s := &follow.Stretch{Settlement: *l.Settle(l.Batches[last-1].Position())}
	for _, b := range l.Batches[first-1 : last] {
		batch := wire.Batch{Header: b.Header, Body: codec.Append(nil, &b.Body)}
		s.Batches = append(s.Batches, &replica.Batch{Logged: wire.Logged{Batch: batch}, Position: b.Position(), Parsed: &b.Body})
	}
	return s
}

// Time adds the nth witness's signed times for the whole of a stretch.
func Time(l *ledgertest.Log, s *follow.Stretch, n int, handled func(index uint64) wire.Handled) {
	t := wire.Times{Shard: l.Shard, Witness: uint8(n), Last: s.Settlement.Position}
	for _, b := range s.Batches {
		t.Batches = append(t.Batches, handled(b.Header.Index))
	}
	t.Signature = l.Witness(n).Key.Sign(t.Digest(l.File.ID))
	s.Times = append(s.Times, t)
}

// Skew has the first signers certify a stretch again, and so many witnesses give times for it, each by a clock that is off by so much.
func Skew(l *ledgertest.Log, s *follow.Stretch, tellers int, off ...time.Duration) *follow.Stretch {
	now := l.Now
	for n := range off {
		if l.Now = now + int64(off[n]); n < len(s.Settlement.Certificate.Signers) {
			s.Settlement.Certificate.Signers[n] = l.Countersign(n, 1, s.Settlement.Position.Hash)
		}
		if n < tellers {
			Time(l, s, n, func(uint64) wire.Handled { return wire.Handled{Seen: l.Now} })
		}
	}
	l.Now = now
	return s
}

// Falsify changes the body of the log's last batch and has the leader sign it
// again. The batch keeps the entries of the body as it was.
func Falsify(l *ledgertest.Log, change func(*wire.Body)) *ledgertest.Batch {
	b := l.Batches[len(l.Batches)-1]
	change(&b.Body)
	b.Header.Body = b.Body.Hash()
	b.Header.Signature = l.Coordinator(0).Key.Sign(b.Header.Digest(l.File.ID))
	return b
}

// Source is a follow.Source that ends after its stretches.
type Source []*follow.Stretch

// Next implements follow.Source.
func (s *Source) Next(context.Context) (next *follow.Stretch, _ error) {
	if len(*s) == 0 {
		return nil, io.EOF
	}
	next, *s = (*s)[0], (*s)[1:]
	return next, nil
}

// After returns a copy from the stretch that has the batch after one.
func (s Source) After(batch uint64) *Source {
	for len(s) > 0 && s[0].Settlement.Position.Index <= batch {
		s = s[1:]
	}
	return &s
}

// Whole is an archive of one shard from its first batch.
type Whole struct {
	Log       *ledgertest.Log
	Stretches Source
}

// Runs implements follow.Archive.
func (w Whole) Runs(shard uint16, f func(*ledger.Ledger, follow.Source) error) error {
	if w.Stretches == nil {
		w.Stretches = Source{Stretch(w.Log, 1, len(w.Log.Batches))}
	}
	return f(ledger.New(w.Log.File, shard), &w.Stretches)
}

// FromTheStart gives the ledgers of a backup that has no batch.
func FromTheStart(file *cluster.File) follow.Load {
	return func() (ledgers []*ledger.Ledger, _ error) {
		for shard := range uint16(len(file.Shards)) {
			ledgers = append(ledgers, ledger.New(file, shard))
		}
		return ledgers, nil
	}
}
