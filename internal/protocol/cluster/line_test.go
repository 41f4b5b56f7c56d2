package cluster

import (
	"crypto/x509"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
)

func TestSignaturesCoverEveryValueOfALine(t *testing.T) {
	f := Generate(1, 3, 1, 1).ChangeOwner().File
	text := marshal(t, f)
	if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, f) {
		t.Fatalf("got %v, %v", got, err)
	}
	for i := range text {
		text[i] ^= 1
		if got, err := Parse(text); err == nil && !reflect.DeepEqual(got, f) {
			t.Fatalf("a change at byte %d passed:\n%s", i, text)
		}
		text[i] ^= 1
	}
}

func TestEachEpochHasItsFile(t *testing.T) {
	first := Generate(1, 3, 1, 1)
	second := first.Change(func(f *File) { f.Version, f.Retention = 4, time.Minute })
	third := second.ChangeWitnesses(0, 1, 2, 3, 4)
	for _, from := range []*File{third.File, third.File.OfSet(0), third.File.OfSet(4)} {
		for set, want := range map[uint32]*File{0: first.File, 4: second.File, 5: third.File} {
			if got := from.At(FirstEpoch(set) + 7); got == nil || got.Digest() != want.Digest() || got.Newest() != third.File {
				t.Errorf("from set %d, set %d has the file %v", from.Set(), set, got)
			}
		}
		for _, set := range []uint32{1, 2, 6} {
			if from.OfSet(set) != nil {
				t.Errorf("set %d never served, and has a file", set)
			}
		}
	}
}

func TestAnOrderReplacesOnlyItsPredecessor(t *testing.T) {
	x := Generate(1, 3, 1, 1)
	order, withdrawal := x.ChangeWitnesses(0, 1, 3), x.Change(func(f *File) { f.Version = 3 })
	later := order.ChangeOwner()
	if err := errors.Join(order.File.Succeeds(x.File), withdrawal.File.Succeeds(x.File), later.File.Succeeds(order.File)); err != nil {
		t.Error(err)
	}
	wantError(t, withdrawal.File.Succeeds(order.File), "replaces version 1")
	wantError(t, later.File.Succeeds(x.File), "replaces version 2")
	wantError(t, order.File.Succeeds(later.File), "already in force")
	wantError(t, order.File.Succeeds(Generate(2, 3, 1, 1).File), "another cluster")
	if !later.File.Includes(x.File) || later.File.Includes(withdrawal.File) || withdrawal.File.Includes(order.File) || x.File.Includes(order.File) {
		t.Error("Includes does not follow the line")
	}

	// Anybody can sign a line of their own that has the cluster's id and witnesses.
	thief := Generate(1, 3, 1, 1)
	thief.Owner = sig.NewPrivateKey([32]byte{1})
	thief.File.Sign(thief.Owner)
	forged := thief.ChangeWitnesses(3, 4, 5).File
	if wantError(t, forged.Succeeds(x.File), "has not signed"); forged.Includes(x.File) {
		t.Error("a forged line includes the true file")
	}
}

func TestBadChangesAreNamed(t *testing.T) {
	other := sig.NewPrivateKey([32]byte{1})
	for want, spoil := range map[string]func(f *File){
		"cannot replace version 1": func(f *File) { f.Version = 1 },
		"its number of shards":     func(f *File) { f.Shards = f.Shards[:1] },
		"its incarnation":          func(f *File) { f.Incarnation++ },
		"only a former owner":      func(f *File) { f.Issuers = append(f.Issuers, other.Public()) },
		"was that of a": func(f *File) {
			f.Shards[0].Witnesses[0], f.Shards[1].Witnesses[0] = f.Coordinators[1], f.Coordinators[1]
			f.Coordinators = f.Coordinators[:1]
		},
	} {
		_, err := Generate(1, 3, 2, 2).Change(spoil).File.Marshal()
		wantError(t, err, want)
	}
	f := Generate(1, 3, 1, 1).File.Next(2)
	f.Sign(other)
	_, err := f.Marshal()
	wantError(t, err, "previous owner's consent")
	f.SignOver(other, other)
	_, err = f.Marshal()
	wantError(t, err, "does not match")
}

func TestOldCertificatesCountUntilRetired(t *testing.T) {
	x := Generate(1, 3, 1, 1)
	changed := x.ChangeOwner()
	retired := changed.Change(func(f *File) { f.Issuers = nil })
	for i, c := range []struct {
		under  *Fixture
		member *Member
		want   error
	}{
		{changed, x.Client(Worker, 0), nil},
		{changed, changed.Client(Worker, 0), nil},
		{x, changed.Client(Worker, 0), ErrForeign},
		{retired, x.Client(Worker, 0), ErrRetired},
		{retired, x.Witness(0), nil},
	} {
		der, _ := c.member.Certificate()
		cert, err := x509.ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.under.File.Admit(cert); !errors.Is(err, c.want) || c.under.File.Enrolled(c.member.Credential) != (c.want == nil) {
			t.Errorf("case %d: got %v, want %v", i, err, c.want)
		}
	}
	if changed.File.Ordered(x.File.Revoke(x.Owner, sig.PublicKey{1})) {
		t.Error("a former owner can still revoke")
	}
}

func TestParsingALineCostsInProportionToItsLength(t *testing.T) {
	x := Generate(1, 3, 1, 1)
	allocationsAt := func(version uint32) float64 {
		for x.File.Version < version {
			x = x.Change(func(f *File) { f.Tolerance++ })
		}
		text := marshal(t, x.File)
		return testing.AllocsPerRun(1, func() {
			if _, err := Parse(text); err != nil {
				t.Fatal(err)
			}
		})
	}
	if short, long := allocationsAt(25), allocationsAt(200); long > 12*short {
		t.Errorf("25 files take %v allocations, and 200 take %v", short, long)
	}
}
