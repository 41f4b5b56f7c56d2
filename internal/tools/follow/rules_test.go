package follow_test

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestOnlyTheFileExcusesABatchOfUnknownRules(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	s := followtest.Stretch(l, 1, 1)
	b := s.Batches[0]
	b.Header.Rules = wire.Rules + 1
	b.Position = b.Header.Position(l.File.ID)
	b.Header.Signature = l.Coordinator(0).Key.Sign(b.Position.Hash)
	s.Settlement = *l.Settle(b.Position)
	for rules, excused := range map[uint16]bool{0: false, wire.Rules: false, wire.Rules + 1: true} {
		file := *l.File
		file.Rules = rules
		r := follow.NewReplay(t.Context(), &file, 0, ledger.New(&file, 0), &followtest.Source{s})
		err := r.To(1)
		r.Close()
		if _, blames := errors.AsType[*follow.Fault](err); blames == excused || errors.Is(err, cluster.ErrLaterRelease) != excused {
			t.Errorf("under a file with rules %d: %v", rules, err)
		}
	}
}
