// Package knownbug marks a check in a Go test as expected to fail. Each bug is described in docs/known-issues.md.
package knownbug

import "testing"

// Shows is for a case that always meets the named bug. The symptom is what the test has just seen of it.
// Without one the test fails, so that the mark goes when the bug does.
func Shows(t testing.TB, bug string, seen bool, symptom string) {
	t.Helper()
	if !seen {
		t.Errorf("expected %s, in which %s. If it is fixed, remove its mark here and its known issue", bug, symptom)
		return
	}
	Met(t, bug, symptom)
}

// Met is for a test on the real clock that meets the bug only now and then, and has recognised its symptom.
// Another test must show the same bug every time.
func Met(t testing.TB, bug, symptom string) {
	t.Helper()
	t.Logf("KNOWN BUG %s: %s", bug, symptom)
}
