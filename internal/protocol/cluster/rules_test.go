package cluster

import (
	"reflect"
	"testing"
)

func withRules(x *Fixture, rules uint16) *File {
	f := *x.File
	f.Rules = rules
	f.Sign(x.Owner)
	return &f
}

func TestANewClusterNamesItsRulesAndAChangeKeepsThem(t *testing.T) {
	x := Generate(1, 3, 1, 1)
	x.File = New(x.File.Coordinators, [][]Node{{x.Node(Witness, 0)}, {x.Node(Witness, 1)}, {x.Node(Witness, 2)}}, 1)
	x.File.Sign(x.Owner)
	for _, f := range []*File{x.File, x.ChangeOwner().File} {
		if got, err := Parse(marshal(t, f)); err != nil || got.Rules != KnownRules || !reflect.DeepEqual(got, f) {
			t.Errorf("version %d reads as %v, %v", f.Version, got, err)
		}
	}
}

// Otherwise two checkers could hold one set to different rules.
func TestAFirstFileStandsForNoneWithOtherRules(t *testing.T) {
	x := Generate(1, 3, 1, 1)
	if f := withRules(x, KnownRules+1); f.Includes(x.File) || x.File.Includes(f) {
		t.Error("they pass for one file")
	}
}

func TestAFileWithRulesListsItsCoordinators(t *testing.T) {
	f := withRules(Generate(1, 3, 1, 1), KnownRules)
	if keys := f.CoordinatorsIn(f.Listing()); len(keys) != 1 || keys[0] != f.Coordinators[0].Key {
		t.Errorf("its listing has %v", keys)
	}
}
