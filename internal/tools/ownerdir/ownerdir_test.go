package ownerdir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestALineageKnowsEveryIncarnationThatItWasToldOf(t *testing.T) {
	dir, first, second := t.TempDir(), cluster.Generate(1, 3, 1, 1), cluster.Generate(2, 3, 1, 1)
	second.File.Incarnation = 4
	second.File.Sign(second.Owner)
	l := &Lineage{dir: dir}
	if err := errors.Join(l.Remember("cluster", first.File), l.Remember("local", second.File), os.WriteFile(filepath.Join(dir, "notes.json"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	l, err := LoadLineage(dir)
	if err != nil {
		t.Fatal(err)
	}
	if l.Highest() != 4 || len(l.Hosted) != 1 || !Vouch(l.Local, second.File) || Vouch(l.Hosted, second.File) {
		t.Errorf("%+v", l)
	}
	if l.Inherited(first.File.Owner) || !l.Inherited(second.File.Owner) {
		t.Error("it takes a local cluster's key for an owner's")
	}
}

func TestAnOrderIsRemembered(t *testing.T) {
	dir, x := t.TempDir(), cluster.Generate(1, 3, 2, 1)
	barred, other := x.File.Coordinators[0].Key, x.File.Coordinators[1].Key
	if err := KeepOrders(dir, x.File, x.Owner, []sig.PublicKey{barred, barred}); err != nil {
		t.Fatal(err)
	}
	keys, err := Revoked(dir)
	if err != nil || !slices.Equal(keys, []sig.PublicKey{barred}) || !HasOrder(dir, barred) || HasOrder(dir, other) {
		t.Errorf("%v, %v", keys, err)
	}
}
