package verify_test

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestOnlyTheTrustedSetCanHandOver(t *testing.T) {
	x := cluster.Generate(1, 3, 1, 2)
	next := x.ChangeWitnesses(3, 4, 5, 0, 1)
	log := ledgertest.New(t, x)
	good := log.HandOver(next)
	if f, err := verify.HandOver(x.File, 0, good); err != nil || f.Digest() != next.File.Digest() {
		t.Fatal(f, err)
	}
	withdrawn, _ := x.ChangeWitnesses(0, 1, 7).File.Marshal()
	for name, spoil := range map[string]func(h *wire.HandOver){
		"another order of the owner's": func(h *wire.HandOver) { h.File = withdrawn },
		"too few signers":              func(h *wire.HandOver) { h.Certificate.Signers = h.Certificate.Signers[:1] },
		"certified by the new set":     func(h *wire.HandOver) { h.Certificate = log.Settle(h.Header.Position(x.File.ID)).Certificate },
		"other view changes":           func(h *wire.HandOver) { h.ViewChanges = h.ViewChanges[:1] },
		"another shard's":              func(h *wire.HandOver) { *h = *ledgertest.NewShard(t, x, 1).HandOver(next) },
		"a skipped file":               func(h *wire.HandOver) { *h = *ledgertest.New(t, x).HandOver(next.ChangeOwner()) },
		"an ordinary new-view batch": func(h *wire.HandOver) {
			other := ledgertest.New(t, x)
			b := other.Batches[0]
			h.Header, h.ViewChanges, h.Certificate = b.Header, b.Body.ViewChanges, other.Settle(b.Position()).Certificate
		},
	} {
		var h wire.HandOver
		if err := codec.Decode(codec.Append(nil, good), &h); err != nil {
			t.Fatal(err)
		}
		spoil(&h)
		if _, err := verify.HandOver(next.File.OfSet(0), 0, &h); !errors.Is(err, verify.ErrHandOver) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := verify.HandOver(x.File, 1, ledgertest.NewShard(t, x, 1).HandOver(next.ChangeOwner())); err != nil {
		t.Errorf("a later shard may skip a file: %v", err)
	}
}
