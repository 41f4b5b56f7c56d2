package explore

import (
	"flag"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also run the larger searches, which take minutes and gigabytes")

// Large reports whether the test was asked for its larger searches.
func Large() bool { return *large }

// Holds checks that a model keeps every promise in all its states, and that each of the events can happen.
func Holds[S comparable](t *testing.T, name string, model Model[S], events ...string) {
	t.Run(name, func(t *testing.T) {
		if !Large() { // those would need their memory all at once
			t.Parallel()
		}
		res := Search(model, "", "")
		if res.Broken != "" {
			t.Fatalf("broken: %s: %s", res.Broken, strings.Join(res.Trace, "; "))
		}
		for _, event := range events {
			if !res.Reached[event] {
				t.Errorf("this never happens: %s", event)
			}
		}
		t.Logf("%s: %d states", name, res.States)
	})
}

// Needs checks that a model breaks a promise once a safeguard is removed.
func Needs[S comparable](t *testing.T, rule Rule, model Model[S], want Promise) {
	breaks(t, string(rule), model, rule, want)
}

// Limit checks that a model breaks a promise with all its safeguards, since it has a fault that they do not cover.
func Limit[S comparable](t *testing.T, name string, model Model[S], want Promise) {
	breaks(t, name, model, "", want)
}

func breaks[S comparable](t *testing.T, name string, model Model[S], without Rule, want Promise) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		res := Search(model, without, want)
		if res.Broken != want {
			t.Fatalf("%d states keep the promise that %s", res.States, want)
		}
		t.Logf("%s: broken in %d steps: %s", name, len(res.Trace), strings.Join(res.Trace, "; "))
	})
}
