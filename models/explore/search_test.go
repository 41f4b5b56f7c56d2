package explore

import (
	"slices"
	"testing"
)

const (
	stops     Rule    = "it stops at 5"
	owesSteps Rule    = "it goes on from 3"
	small     Promise = "it stays below 6"
)

func counter(m *Mover[int]) {
	m.Done(m.Now >= 5)
	if m.Now < 5 && (m.Now != 3 || m.Keeps(owesSteps)) {
		m.Must(func(n *int) { *n++ }, "add one to %d", m.Now)
	}
	if m.Now < 4 || !m.Keeps(stops) {
		m.May(func(n *int) { *n += 2; m.Require(small, *n < 6) }, "add two to %d", m.Now)
	}
}

func TestSearch(t *testing.T) {
	if res := Search(counter, "", ""); res.States != 6 || res.Broken != "" {
		t.Errorf("with every rule: %+v", res)
	}
	res := Search(counter, stops, "")
	if res.Broken != small || !slices.Equal(res.Trace, []string{"add two to 0", "add two to 2", "add two to 4"}) {
		t.Errorf("want the shortest way to 6, got %+v", res)
	}
	// Only a step that is not owed leads on from 3, so the first state is stuck already.
	if res := Search(counter, owesSteps, ""); res.Broken != Progress {
		t.Errorf("want a stuck state, got %+v", res)
	}
}
