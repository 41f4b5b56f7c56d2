package ledgertest

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// NewView appends the new-view batch of an epoch, whose view changes name the order, if there is one.
func (l *Log) NewView(epoch wire.Epoch, order *wire.Naming) *Batch {
	l.Epoch = epoch
	var body wire.Body
	for n := range l.File.Shards[l.Shard].Quorum() {
		body.ViewChanges = append(body.ViewChanges, l.ViewChange(n, func(s *wire.ViewChange) { s.Tip, s.Order = l.Ledger.Tip(), order }))
	}
	return l.Append(body)
}

// HandOver appends the set's stop, and then the first batch of the next file's set.
func (l *Log) HandOver(next *cluster.Fixture) *wire.HandOver {
	l.tb.Helper()
	text, err := next.File.Marshal()
	if err != nil {
		l.tb.Fatal(err)
	}
	stop := l.NewView(l.Epoch+1, &wire.Naming{File: next.File.Digest()})
	h := &wire.HandOver{Header: stop.Header, ViewChanges: stop.Body.ViewChanges, Certificate: l.Settle(stop.Position()).Certificate, File: text}
	l.Fixture = next
	l.Ledger.Learn(next.File)
	l.NewView(cluster.FirstEpoch(next.File.Set())+1, nil)
	return h
}

// witnessKey is that of the witness in the nth position.
func (l *Log) witnessKey(n int) *sig.PrivateKey {
	if witnesses := l.File.Shards[l.Shard].Witnesses; n < len(witnesses) {
		return l.Server(witnesses[n]).Key
	}
	return l.Witness(n).Key
}
