package store

import (
	"errors"
	"testing"
)

func TestVouchingNeedsTheMarkersMachine(t *testing.T) {
	dir := t.TempDir()
	for i, step := range []struct {
		Options
		marks   bool
		refusal string
	}{
		{Options: Options{Machine: "a", Vouched: true}, marks: true},
		{Options: Options{Machine: "b", Vouched: true}, refusal: "a"},
		{Options: Options{Machine: "b"}}, // a start that never reaches good standing
		{Options: Options{Machine: "b", Vouched: true, Rebooted: "c"}, refusal: "a"},
		{Options: Options{Machine: "a", Vouched: true}},
		{Options: Options{Machine: "b", Vouched: true, Rebooted: "a"}, marks: true},
		{Options: Options{Machine: "a", Vouched: true}, refusal: "b"},
		{Options: Options{Machine: "b", Vouched: true}},
	} {
		s, err := Open(dir, step.Options)
		if moved, ok := errors.AsType[*MovedError](err); ok && moved.From == step.refusal {
			continue
		} else if err != nil || step.refusal != "" {
			t.Fatalf("step %d: got %v, want a refusal that names %q", i, err, step.refusal)
		}
		if step.marks {
			check(t, s.SetMarker([]byte("run")))
		}
		check(t, s.Close())
	}
}

// A newcomer's marker can give its machine a seat, though it has never been in good standing.
func TestAnAmendedMarkerTiesOnlyADiskThatNamesNoMachine(t *testing.T) {
	dir := t.TempDir()
	for _, machine := range []string{"a", "b"} {
		s, err := Open(dir, Options{Machine: machine})
		check(t, err)
		check(t, s.AmendMarker([]byte("seed")))
		check(t, s.Close())
	}
	_, err := Open(dir, Options{Machine: "b", Vouched: true})
	if moved, ok := errors.AsType[*MovedError](err); !ok || moved.From != "a" {
		t.Fatalf("got %v, want a refusal that names the first machine", err)
	}
}
