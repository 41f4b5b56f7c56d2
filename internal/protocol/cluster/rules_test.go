package cluster

import (
	"reflect"
	"testing"
)

func TestANewClusterNamesItsRulesAndAChangeKeepsThem(t *testing.T) {
	x := Generate(1, 3, 1, 1)
	for _, f := range []*File{x.File, x.ChangeOwner().File} {
		if got, err := Parse(marshal(t, f)); err != nil || got.Rules != KnownRules || !reflect.DeepEqual(got, f) {
			t.Errorf("version %d reads as %v, %v", f.Version, got, err)
		}
	}
}

// Otherwise two checkers could hold one set to different rules.
func TestAFirstFileStandsForNoneWithOtherRules(t *testing.T) {
	x := Generate(1, 3, 1, 1)
	if f := x.Under(KnownRules + 1).File; f.Includes(x.File) || x.File.Includes(f) {
		t.Error("they pass for one file")
	}
}

func TestAFileWithRulesListsItsCoordinators(t *testing.T) {
	f := Generate(1, 3, 1, 1).File
	if keys := f.CoordinatorsIn(f.Listing()); len(keys) != 1 || keys[0] != f.Coordinators[0].Key {
		t.Errorf("its listing has %v", keys)
	}
}
